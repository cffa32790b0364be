# 2347. An index's build took the disks' last room

**How it showed.** A large tenant's writes were refused so that small ones could go on. Its index's build then used up that room for everyone, and the index could not be deleted.

**Cause.** A build stopped only at a full disk. Deleting an index did not count as freeing room, and the steps that clear one waited as builds do.

**Fix.** No build takes the room that is kept for small tenants. A full disk accepts the deletion. From level 5 the rows then go at the pace of deletes, while builds wait.

**Cost.** A small tenant's build waits in the last room too, beyond its first 32 records. Below level 5, so does clearing.

**Test.** `TestABuildLeavesTheLastRoomToOthersAndItsIndexCanBeDroppedFromAFullDisk`.

**Found by** a model, testing on real processes.
