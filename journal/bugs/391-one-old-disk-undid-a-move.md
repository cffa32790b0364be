# 391. One old disk undid a move that a voter had missed

**How it showed.** A simulated region of several cells lost a write, and listed a possible loss. No word had been false, and the write was on a machine of the region.

**Cause.** It needs no cells. A drain, a replacement and the balancer all take these steps.

1. b is away while the group moves from {a, b, c} to {a, b, d}. Most voters know of that, so c erases its replica.
2. a and d acknowledge a write.
3. All lose power, and a comes back on a disk from before the move.
4. a and b ask every voter that they know of. c has nothing, and so they go on without d.

Only one disk was old, which a restart is meant to survive. We had emptied the second ourselves.

**Fix.** A replica that has been removed keeps its log until every voter has the new membership in its own (`voterUninformed` in `replica/membership_change.go`). In step 4 it tells of d, and the group waits for that.

**Test.** `TestOneOldDiskLosesNothingAfterAMoveThatAVoterMissed`.

**Cost.** While a voter is down, a shard that moves keeps its room on the former node. That ends when the voter returns or is replaced. The move does not wait, and the former replica answers nobody.
If that node is wiped meanwhile, two disks have forgotten, and the loss is possible again.

**Not chosen.** To count d whenever it is heard would be a race, since a and b need not hear it first. To put the removal off would stop a drain for as long as any voter is down.
