# 1261. A tenant's snapshots ended its neighbours'

**How it showed.** One tenant took a fresh copy of its records from the feed every 5 s, with its own token. Another tenant's slow reset at that node began again each time, and never ended.

**Cause.** A tenant's tokens may hold four moments on a node. At the fifth, `Moments.hold` made room as it does when memory is short, by dropping every tenant's resting moments.

**Fix.** A tenant that is at its own limit gives up only the one of its own that it read longest ago, or is refused (`shard/moments.go`). When the moments' memory really is full, any that has rested for 3 s still gives way.

**Cost.** None.

**Attempts that failed.** The first fix dropped all of that tenant's resting moments, so its own quick copies still ended its slow one. They still do if it takes four between two pages of the slow one, which is now a stated limit.

**Tests.** `TestATenantsOwnSnapshotsGiveWayOnlyToEachOther` and `TestATenantAtItsLimitGivesUpOnlyItsIdlestSnapshot`.

**Found by** an independent attempt to break the fix of 779, made by a model.
