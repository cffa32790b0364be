# 2406. A backup joined old indexes to new records

**How it showed.** An expiring index was dropped while a backup read other tenants. The restore brought it back, and it deleted orders that were written after the drop.

**Cause.** A tenant's settings came from the listing at the backup's start, and its records from its turn.

**Fix.** The tenant is described again once its snapshot has begun. If its indexes have changed, the snapshot begins again.

**Cost.** An export makes one more quorum read for each tenant, as a backup did already.

**Test.** `TestABackupHasTheIndexesOfItsRecordsMoment`.

**Found by** a model, testing on real processes.
