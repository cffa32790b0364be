# 1200. A discarded creation let a resolved write be made

**How it showed.** A tenant that was created by name was stranded with a write, and created again. A commit resolved the write, and an operator discarded the leftover creation. The write's retry was then made, over the commit, against promise F16.

**Cause.** The discard stops a write from going by name, so it became another tenant's, and excluded no retry. [Bug 1160](1160-a-commit-resolved-a-namesakes-write.md)'s fix asked whose a write is only when the commit was first made. So a stranded commit could also be replayed after the discard, beside the retry.

**Fix.** A write whose place a commit has taken goes on going by name (`goesByName`). A stranded commit is not replayed while a write that it resolves may be another tenant's (`excludedByResolves`). Entries of the released versions apply as before.

**Cost.** Such a commit has the conflict `guard`, and must be sent again without `resolves`.

**Tests.** `TestAResolvedWriteIsNotMadeOnceItsCreationIsDiscarded` and `TestAStrandedCommitIsNotReplayedInPlaceOfAWriteThatHasBecomeAnothers`.

**Found by** an independent test of the ledger on real processes, made by a model.
