# 1271. An upgrade frees a resolved write

**Open.**

**How it showed.** Under 0.2.0 a tenant was stranded with a write, and created again without its key. A commit resolved the write, whose retry was refused. After the upgrade the retry was made, over the commit, against promise F16.

**Cause.** No creation of 0.2.0 is by name, so the write now counts as another tenant's, and `judgeResolves` leaves it out. [Bug 1160](1160-a-commit-resolved-a-namesakes-write.md)'s fix refuses only new commits.

**Tried.** Refusing the retry unless a tenant of the name was ever deleted passes the test, but has not been through the other stories. It reverses `TestAResolvedWriteKeepsNoOtherTenantFromItsKey`, which demands by promise B14 that the same write be made.

**Test.** `TestAWriteThatTheSecondReleaseResolvedIsNotMadeBesideTheCommit`, which is expected to fail.

**Found by** an independent test of the ledger on real processes, made by a model.
