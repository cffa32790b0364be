# 1271. An upgrade frees a resolved write

**How it showed.** Under 0.2.0 a tenant was stranded with a write, and created again without its key. A commit resolved the write, whose retry was refused. After the upgrade the retry was made, over the commit, against promise F16.

**Cause.** No creation of 0.2.0 is by name, so the write counted as another tenant's, and `judgeResolves` left it out. [Bug 1160](1160-a-commit-resolved-a-namesakes-write.md)'s fix refuses only new commits.

**Fix.** A resolved write excludes its retry unless its tenant is known to be deleted. So it does the replay of a stranded retry. Before an upgrade is finished, the leader refuses both without proposing them (`shard/screening.go`).

**Cost.** Another customer of that name cannot make the very same write under the same key, until the item is emptied. F16 outranks B14 here, so `TestAResolvedWriteKeepsNoOtherTenantFromItsKey` has given way to tests of a different write and of a deleted tenant.

**Test.** `TestAWriteThatTheSecondReleaseResolvedIsNotMadeBesideTheCommit` and `TestALeaderRefusesTheRetryOfAResolvedWriteBeforeTheUpgradeIsFinished`.

**Found by** an independent test of the ledger on real processes, made by a model.
