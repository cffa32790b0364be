# 321. A rival was never outvoted

**How it showed.** A shard had moved to other nodes. Two of its former nodes returned on disks from before that, and restarted it among themselves. One of them was still a voter of the true group, and never rejoined it, so its node was never ready.

**Cause.** A replica gives way to a leader of another history once most of its own voters have that leader's term. Its own voters had left the group, and reported none.

**Fix.** If it has no leader, and those of its voters that are still placed and have not gone over are no majority, the other leader's voters count (`outvoted` in `replica/lineage.go`).
The first fix counted the voters that had left and those that had gone over apart, so one of each still left it stuck.

**Tests.** `TestARivalWhoseVotersHaveLeftGivesWayToTheGroup` and `TestARivalWhoseVotersHaveLeftOrGoneOverGivesWayToTheGroup`.

**Found by** the simulator: 3070001980 with splits, and 153541000258 on `25bedfdd`.
