# 791. Checks used up the room for deletes

**How it showed.** On nearly full disks, in a cut, one tenant's commits of only a `check` were taken until another tenant's delete was `disk_full`.

**Cause.** `OnlyDeletes` was true of a commit with no delete. Deletes of missing records, or with large conditions, could do the same.

**Fix.** Such a commit must have a delete. A tenant whose undelivered commits on a full disk have logged 64 KiB more than their deletes explain is refused until they are delivered.

Many tenants could still add up. So once a shard's have wasted a sixteenth of its room for deletes, it takes only commits of under 2 KiB, and refuses a tenant that has wasted that much.

**Cost.** Honest tenants must then delete in small commits, until the link heals.

**What stands.** A new leader counts afresh, against the room that is left. Tenants without quotas can fill a disk with their records, and credentials a shard with tenants, as [security.md](../../docs/operations/security.md) says. That breaks no promise: it is the use that an operator allowed them, the excess is refused, and reads and deletes go on.

**Test.** `TestCommitsThatFreeNothingDoNotUseUpTheRoomForDeletes`, `TestManyTenantsTogetherDoNotUseUpTheRoomForDeletes`.

**Found by** an independent test, made by a model.
