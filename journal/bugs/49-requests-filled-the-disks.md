# 49. Clients' own requests filled the disks and stopped the nodes

**How it showed.** One client wrote to a region with small disks, and all three nodes stopped for want of room before any write was refused. And during a cut, a tenant that
deleted keys which did not exist stopped nodes whose disks were already refusing its puts.

**The cause.** A node judged its disk by a measurement, made once a second. That leaves out what waits in memory for a checkpoint, which can be more than the whole margin.
Deletes were paced by the room that was left, but never refused, and in a cut each takes room and frees none.

**The fix.** `replica/room.go` counts all that a node has accepted as used: what was unsaved at the last measurement, and three times what has been proposed or logged since. There are three limits:

| With less left than | What stops |
|---|---|
| 1/16 of the disk, or 1 GiB | Writes other than deletes, as before |
| 1/64, or 64 MiB, besides the reserve | Deletes, as `disk_full` with nothing applied |
| Half of that | Entries from the other region, which keeps them |

The last is there because the other region's clients could otherwise do the same. It is lowest so that two regions which both filled up in a cut can still drain to each other.
A write that only the estimate keeps out waits for the next measurement.

A follower still takes whatever its leader sends. So a node whose disk is fuller than its leaders' can stop, which to the others is the failure of one machine.

**The tests.** `TestWritesThatAreNotYetOnTheDiskCountAsUsed`, `TestDeletesAreRefusedBelowAFloor` and `TestTheOtherRegionsWritesDoNotTakeTheLastOfADisk`, in `internal/core`.
`TestDeletesTakeAFullDisksRoomOnlySlowly` now has its 4 MiB of room above the floor.

**What it cost.** Writes are refused sooner, by what is unsaved. Below the floor a client can no longer make room by deleting, and an operator must.
