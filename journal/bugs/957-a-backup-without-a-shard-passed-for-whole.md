# 957. A backup without a shard passed for whole

**How it showed.** With two shards leaderless in both regions, `backup` failed but saved the rest. A restore called that file whole.

**Cause.** The fix of bug 767 went on without a shard that no region could list, and no line of the file said so.

**Fix.** No backup is made then.

**Cost.** The other tenants must be named to be saved.

**Test.** `TestABackupThatCannotListItsTenantsIsNotSealed`.

**Found by** an independent test of the fixes of backups, made by a model.
