# 958. A restore revived a tenant that its plan missed

**How it showed.** West created a tenant in a cut, and a backup had it. A restore was planned in East. The link healed, the tenant was deleted, and the operator confirmed. The tenant was back.

Three smaller bugs were seen with it:

1. In a cut, one reused name of the other region's failed the whole plan.
2. A damaged tenant near its quota failed with `quota_exceeded`.
3. A backup of 0.2.0 skipped a live tenant of a reused name as deleted, after 40 moves.

**Cause.** The plan asked one region, and whatever it had not seen was created with no second look. In the others, one name's error ended the plan, damage was met by putting every record before any room was freed, and a history that had lost its beginning passed for a young tenant's.

**Fix.** The shard refuses a restore's creation under a name that has had a deletion (`mayRevive`). It also refuses while a deposed region may have one that it has not heard of, unless the cluster is being rebuilt. A tenant that the plan missed is written only if it has the saved write.

1. Each name has its own verdict (`archive/plan.go`).
2. If the quota refuses all the records, the restore puts only the damaged one, or else deletes it until there is room.
3. The restore names that tenant and fails, and `--tenant` restores it. It cannot do more: the file has no identity, and in another cluster a successor can have the same epochs.

**Cost.** Two fields of a creation. Until a deposed region rejoins, a missing tenant must be named to be restored. Near its quota, each damaged record takes 30 s.

**Test.** `TestARestoreJudgesTheTenantsThatItsPlanDidNotSee`, `TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce`, `TestARestoreGetsPastDamageInATenantThatIsAtItsQuota` and `TestAHistoryThatHasLostItsBeginningDoesNotDateATenant`.

**Found by** an independent test of the fixes of backups, made by a model.
