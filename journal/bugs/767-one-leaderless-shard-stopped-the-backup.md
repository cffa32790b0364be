# 767. One leaderless shard stopped the whole backup

**How it showed.** A shard had no leader in West. No backup was made, though East had every tenant.

**Cause.** The first error in either region's listing ended the command.

**Fix.** After such an error the region is listed shard by shard. A shard that only one region lists is saved from there, with a warning. One that neither lists is named, and [no backup is made](957-a-backup-without-a-shard-passed-for-whole.md).

**Cost.** Such a backup begins 18 s later.

**Test.** `TestAnExportDoesWithoutAShardThatHasNoLeaderInOneRegion`.

**Found by** an independent test of the tools, made by a model.
