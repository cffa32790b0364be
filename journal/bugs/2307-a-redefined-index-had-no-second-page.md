# 2307. A redefined index had no second page, and no definition could be repeated in a cut

**How it showed.** Every new snapshot of a redefined index failed at its second page, until the tenant was written. And a service that declared its indexes as it started could not start in a cut.

**Cause.** A held moment was named by the last write and the index's name, so a new snapshot joined one with the old definition. The router refused every definition in a cut before comparing it.

**Fix.** A moment is also named by the tag of the definition, which each cursor has. Two indexes with one definition have the same rows after one write, so that is all the identity that a reader needs.
From level 5 an index says which entry defined it. In a cut the owner answers a repeat if both regions have that entry.

**Cost.** None.

**Tests.** `TestASnapshotOfARedefinedIndexCanBeReadToItsEnd`, `TestWhatBothRegionsHaveCanBeRepeatedInACut`.

**Found by** a model, testing on real processes.
