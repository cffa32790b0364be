# 1270. A commit resolved a namesake's write through a stranded commit

**How it showed.** A tenant was stranded with a write, and created again. A commit resolved the write, and was stranded too. The write then became another tenant's, because its creation was discarded, or the force of that creation was stranded. A second commit resolved the first, which closed the write as well, and was in force beside the write's retry, against promise F16.

**Cause.** A commit closes the items that it names, and those that they resolve in their turn. [Bug 1160](1160-a-commit-resolved-a-namesakes-write.md)'s fix asked only whose the named ones are.

**Fix.** Both checks of a commit, that the items are open and that they are the tenant's, go through the same items (`findResolved`). So do those of its replay. Entries of the released versions apply as before.

**Cost.** Such a commit is `precondition_failed`. Force the creation first, or commit without `resolves`.

**Test.** `TestNoCommitResolvesAnothersWriteThroughAStrandedCommit`.

**Found by** an independent test of the ledger on real processes, made by a model.
