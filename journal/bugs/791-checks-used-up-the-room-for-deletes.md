# 791. Checks used up the room for deletes

**How it showed.** On nearly full disks, in a cut, one tenant's commits of only a `check` were taken until another tenant's delete was `disk_full`.

**Cause.** `OnlyDeletes` was true of a commit with no delete. Deletes of missing records, or with large conditions, could do the same.

**Fix.** Such a commit must have a delete. A tenant whose undelivered commits on a full disk have logged 64 KiB more than their deletes explain is refused until they are delivered.

**Still open.** The bound is for each tenant and each leader, so many tenants can add up. The other ways in which callers can exhaust what others need, in [security.md](../../docs/security.md), are unchanged.

**Test.** `TestCommitsThatFreeNothingDoNotUseUpTheRoomForDeletes`.

**Found by** an independent test, made by a model.
