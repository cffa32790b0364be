# 194. Only one region kept the quota of a stranded tenant

**How it showed.** East created a tenant in a cut and set its quota. Its rejoin was cut short, and it took over. After another takeover or a failback, West created the tenant again. It had no quota, or an older one.

**The cause.** The fix of [175](175-a-rejoin-that-was-cut-short-dropped-a-quota.md) kept the setting where it was undone, with no entry to tell the other region.

**The fix.** That takeover appends an entry for each kept setting whose tenant is missing, as a survivor does when it receives one (`restoreUndoneSettings`). So both regions keep it.

**The test** is `TestEitherRegionCreatesAStrandedTenantWithItsQuotaThoughItsRejoinIsCutShort` in `internal/core/shard`.

**The cost.** Each such takeover has one more entry for each of those settings.

**Found by** an independent tester of quotas, on real processes.
