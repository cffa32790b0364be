# 50. One nearly full disk refused all puts to the shards that its node led

**How it showed.** Something else nearly filled one machine's disk. Its shards refused every put for as long as that lasted, though their other replicas had room.

**Cause.** A leader refuses puts when its disk is nearly full, but it handed over only once the disk was completely full.

**Fix.** A nearly full disk is a handicap of its own, less grave than a full one (`replica/succession/succession.go`). If all three disks are nearly full, nothing moves.

**Test.** `TestLeadershipLeavesANearlyFullDisk`, in `test/stories`.

**Cost.** The node goes on taking its shards' entries as a follower, as it always did where it did not lead. If nobody makes room it stops when its disk is full, and the other two go on.

**Found by** an independent review of `cd3f5b49`.
