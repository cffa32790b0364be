# 321. A rival was never outvoted

**How it showed.** A shard had moved to other nodes. Two of its former nodes returned on disks from before that, and restarted it among themselves. One of them was still a voter of the true group, and never rejoined it, so its node was never ready.

**Cause.** A replica gives way to a leader of another history once most of its own voters have that leader's term. Its own voters had left the group, and reported none.

**Fix.** If it has no leader, and no majority of its voters is in the group's placement, the other leader's voters count (`outvoted` in `replica/lineage.go`).

**Test.** `TestARivalWhoseVotersHaveLeftGivesWayToTheGroup`.

**Found by** the simulator, with splits: 3070001980.
