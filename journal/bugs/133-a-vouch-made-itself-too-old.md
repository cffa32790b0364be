# 133. A vouch made itself too old

**How it showed.** In a cut, shards [waited for a dead machine](124-processes-that-return-apart-count-as-a-loss.md), and the directory did not. `vouch region` was recorded, but some shards stayed fenced until it was given again.

**Cause.** A replica that has stayed up uses no vouch from before it saw its shard restart. But the vouch was recorded at once, and the restart that it had brought about came later.

**Fix.** If the vouch found one of the shard's voters silent, it counts for a restart in the next 30 s, unless a voter has been started since it was given (`noticeRestart` in `mirror/upkeep.go`).

**Test.** `TestOneVouchEndsTheWaitOfAShardForADeadMachine`, in `test/stories`.

**Cost.** None.

**A second form.** A fix of [bug 3](03-a-former-folder-passed-for-current.md) brought it back. In a cut, one of a shard's nodes was down, and the other two started on former machines, which the witness disputed.
`vouch region` succeeded, but the region stayed fenced until it was given again. An independent tester of that fix found this on real processes, in 12 of 13 tries.

The vouch let the Lossy Restarts commit, and each node then raised its disk's ID. Its peer met it anew, which deposed the leader and looked like a voter that had been started since the vouch.
A peer now only records an ID that has kept its name (`recordDisk` in `replica/disk_id.go`). Another process under that ID is still met anew. The test is `TestOneVouchEndsTheWaitOfMachinesThatTheWitnessHasDisputed`.

**An attempt that failed.** Keeping only the time at which the peer was met was not enough. The new leader begins an incarnation, and a shard that still waits uses no vouch from before that.

**Found by** an independent tester of the core, on real processes.
