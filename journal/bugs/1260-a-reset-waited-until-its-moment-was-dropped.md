# 1260. A reset waited for its turn until its moment was dropped

**How it showed.** A consumer asked for a page five times a second, and a busy tenant's reset began again every minute, without end. That broke H5. No item was wrong.

**Cause.** A node drops a moment that nobody has read for 30 s. Only a page of that tenant's records, or a write to it, counted as a read. But the feed itself withholds those: while any log has a backlog, and while up to four resets take turns. The fix of [779](779-smaller-stalls.md) had missed both.

**Fix.** Every page keeps all the moments that its cursor names. A shard counts any question about the place as a read, and the router asks the shards whose turn did not come for nothing (`keepMoments` in `router/feed_page.go`).

**Cost.** Up to four small questions for each round of a page, and only during resets. A moment can now be held for as long as its consumer goes on asking, within the same budgets of memory and disk. A consumer that is slower than the writes never clears its backlog, so its resets still wait.

**Attempts that failed.** None.

**Tests.** `TestAResetOutlastsAnotherTenantsBacklog` and `TestResetsThatTakeTurnsAllEnd`.

**Found by** an independent attempt to break the fix of 779, made by a model.
