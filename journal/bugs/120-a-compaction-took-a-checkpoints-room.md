# 120. A compaction took the room that a checkpoint needed

**How it showed.** A simulated follower had 3.6 MB free, and 3.2 MB waiting for a checkpoint. A compaction took the free room down to 2 MB before it gave any back. On a real process the two run side by side, and a checkpoint that finds no room ends it.

**Cause.** A compaction sized its sweep by the disk's free room, all of which may be [promised already](49-requests-filled-the-disks.md). Nor did the node count what a compaction had written since the last measurement.

**Fix.** Both use one account (`owed` in `replica/room.go`). A compaction chooses its victims by the room that is not promised, and gives up a step that would pass it (`takeSpare` in `segments/compact.go`). What it writes counts as used until the next measurement.

**The same by a snapshot.** A follower took the snapshot of one shard into room that another shard's checkpoint needed, and exited. `roomForSnapshots` now uses that account too.

**And by one on its way.** The room was checked only at the offer. Another shard's writes were accepted during the transfer, and the snapshot then filled the disk.
Each chunk is now checked, and counts as used until the next measurement. The snapshot gives way, and is offered again. To hold its room back would have refused the writes of every other shard on the node.

**Tests.** `TestACompactionLeavesTheRoomThatACheckpointNeeds`, `TestASnapshotLeavesTheRoomThatACheckpointNeeds` and `TestASnapshotOnItsWayLeavesTheRoomOfWritesThatCameSince`, in `test/stories`.

**Cost.** On a nearly full disk, snapshots and compactions wait for checkpoints, and compactions write no more in a second than is free. Writes may wait for the next measurement while one runs.

**Found by** a developer or a second reader, during the work on other bugs. Which was not recorded.
