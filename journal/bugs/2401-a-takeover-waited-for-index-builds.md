# 2401. A takeover waited for other shards' index builds

**How it showed.** West died during `index create --all-tenants`, and 21 of 48 shards took no takeover for 20 to 49 s. With no fault, a due record stayed for 184 s.

**Cause.** The lowest shard won every tie for a turn, and had always asked again in time. A shard whose step waited proposed nothing else. Within a shard, the first tenant by name took every step.

**Fix.** The step that has waited longest goes first. A shard gives up a waiting step when it must take over or raise its epochs. From level 5, a shard's tenants take turns too.

**Cost.** Builds that run together end together, and so later on average.

**Tests.** `TestShardsThatKeepAskingGetEqualTurns`, `TestASmallBuildWaitsForNoLargeOneOfItsShard`. A story of 40 shards passed without the fix, since simulated steps
take no time and all fit in one window. So only the run on real processes shows the takeover itself.

**Found by** a model, testing on real processes.
