# 133. A vouch made itself too old

**How it showed.** In a cut, shards [waited for a dead machine](124-processes-that-return-apart-count-as-a-loss.md), and the directory did not. `vouch region` was recorded, but some shards stayed fenced until it was given again.

**Cause.** A replica that has stayed up uses no vouch from before it saw its shard restart. But the vouch was recorded at once, and the restart that it had brought about came later.

**Fix.** If the vouch found one of the shard's voters silent, it counts for a restart in the next 30 s, unless a voter has been started since it was given (`noticeRestart` in `mirror/upkeep.go`).

**Test.** `TestOneVouchEndsTheWaitOfAShardForADeadMachine`, in `internal/core`.

**Cost.** None.

**Found by** an independent tester of the core, on real processes.
