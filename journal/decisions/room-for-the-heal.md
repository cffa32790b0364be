# Room for the heal

2027-01-08

**The problem.** After a cut that nearly filled the disks, both regions answered `disk_full` for over two minutes, to tenants that had written next to nothing. And on a disk of 2 GiB a tenant with no quota got its neighbour refused.

| Cause | Now |
|---|---|
| Each tenant could take two thirds of the room that was left, so 24 together took all of it | Tenants with a backlog leave a sixteenth of the disk, or 1 GiB (`shard/undelivered.go`) |
| The other region's backlog had a lower limit than clients' writes, and went straight down to it | It waits while under half of that margin is left (`mirror/room.go`) |
| Room came back only at a tick, every 10 s, and a checkpoint, every 60 | Every 1 s and 2 s while room is short. The replay window gives way to a backlog that waits |
| Nothing was kept for the records that the other region had added | Each keeps as much as it has added itself |
| A large tenant was judged by the measured room, and its neighbours by that less what waits for a checkpoint, which can be more than the margin | All are judged by the second |

**A wrong guess.** We expected a drain to pay for itself, since each entry that arrives lets the other side trim one. But an undo may refer to any of the last 65,536 entries, so with large documents a shard frees nothing until its whole backlog has gone.
With only the first three rows, less the replay window, both regions of our test waited for each other for a minute and a half and then refused writes. The fourth row needs no trimming: the region that added more has room for all that the other added.
Bounding a reference by bytes would also help, but changes what replicas store.

**Results.** On six disks of 300 MiB, with 24 tenants that overwrite 40 KB documents until they are refused, a quiet tenant in each region was never refused, and the drain took 66 s, in one run. `TestAHealStopsNoWritesThoughTheCutFilledTheDisks` does the same on simulated machines, by overwriting and by adding.

**What it costs.** A cut that only adds records now ends for its busy tenants at a third of the room, where it ended at a half. A drain on such disks is slow.
If one region's disks are much smaller than the other's, what arrives can still fill them: after 20 s with no room freed the backlog goes first, since until then its writes are in one region only.
