# 133. A vouch made itself too old

Still open in part.

**How it showed.** In a cut, shards [waited for a dead machine](124-processes-that-return-apart-count-as-a-loss.md), and the directory did not. `vouch region` was recorded, but some shards stayed fenced until it was given again.

**Cause.** A replica that has stayed up uses no vouch from before it saw its shard restart. But the vouch was recorded at once, and the restart that it had brought about came later.

**Fix.** If the vouch found one of the shard's voters silent, it counts for a restart in the next 30 s, unless a voter has been started since it was given (`noticeRestart` in `mirror/upkeep.go`).

**Test.** `TestOneVouchEndsTheWaitOfAShardForADeadMachine`, in `internal/core`.

**Cost.** None.

**What is still open.** A fix of [bug 3](03-a-former-folder-passed-for-current.md) brought one form back. In a cut, one of a shard's nodes is down, and the other two start on former machines, which the witness disputes.
`vouch region` succeeds, but the region stays fenced until it is given again. Nothing is lost. An independent tester of that fix found this on real processes, in 12 of 13 tries.

The vouch lets the Lossy Restarts commit, and `outrank` (`replica/witnessed.go`) then raises each node's disk ID. Its peer meets it anew (`recordDisk` in `replica/namesake.go`), which moves `metAt` past the vouch.
`noticeRestart` takes that for a voter that has been started since. Built without the call of `outrank`, one vouch was enough.
The tester's idea for a fix is to leave `metAt` alone when the process and the disk's name are the same. It has not been tried.
`TestOneVouchEndsTheWaitOfMachinesThatTheWitnessHasDisputed` is expected to fail.

**Found by** an independent tester of the core, on real processes.
