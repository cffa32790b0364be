# 991. A deletion stayed in an isolated region

**How it showed.** `homeport tenant delete` failed in a region that was cut off, though the other would have taken it.

**Cause.** The Go client never let a deletion change its region once it had been sent.

**Fix.** It may after `fenced` or `owner_unreachable`, unless some attempt's outcome is unknown.

**Cost.** None.

**Test.** `TestADeletionLeavesARegionThatIsCutOff`, `TestADeletionStaysInARegionThatMayHaveTakenIt`. They replace a test that demanded the old behaviour.

**Found by** an independent test of the tools, made by a model.
