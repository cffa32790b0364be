# 126. Disks that were put back undid later writes that both regions had

Still open in part.

**How it showed.** On real processes. Both regions went on from old copies of their disks, and acknowledged `both` writes. East alone was then put back on its former, newer disks, while West stayed up.
98 of those writes were undone in West too, and went to the ledger. The older writes, of lower epochs, were in force again.

**The cause.** Each shard lacked entries that the other had, so each had reason to surrender. The first to hear the other's surrender took over, or else the one with the longer logs. Nothing asked which history was the later.

**The fix.** `supersedes`, in `ownership/reconcile.go`, asks that before either surrenders. The later history is that of a shard which is known to be current: it has been on the same disks since its peer shard confirmed it.
If both are, or neither is, it is the one with more epoch bumps. Only more epoch bumps pass a later term. The later shard goes on serving, and the other surrenders and is re-seeded. What only the former disks had goes to the ledger.

**The test** is `TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince`, in `internal/core`. `model/reseed.pml` has one restore, and so does not cover this rule.

**The cost.** None in service, and no format changes. A command to reconcile two such shards that is already in a Raft log is judged by the new rule.

**What is still open.** In these cases the former disks can still win, and the later writes then go to the ledger:

- The former disks have trimmed entries that the later history lacks, as they do after `--log-retention`, and the later history has trimmed none of its own. Their records are then the only copy of those writes. A re-seed hands over only logs, so to give way would destroy them, and we prefer the ledger.
  A fix would have a re-seed make up trimmed writes and deletes from the records, as [a single returning replica](13-a-returning-replica-was-erased-with-its-unsent-writes.md) does. It was not built.
  `TestTrimmedDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince` is expected to fail.
- The lost history had as many epoch bumps as the later one, because [no machine remembered them](33-a-failover-asked-for-a-false-vouch.md). And either it had a takeover too, or the other region is not known to be current. A shard that seems current may be on machines that were replaced and left running, so that alone does not pass a later term. This case is from reading, and has no test.

If each history has trimmed what the other lacks, the trimmed writes of one must go. The longer logs used to win, which could destroy the later writes. Now the later history is kept if it has taken a write in a log that it has trimmed
(`TestTrimmedDisksThatArePutBackDestroyNoTrimmedWrite`). What the former disks had trimmed then stays lost, under a listed loss, and does not reach the ledger. The same fix would close that.
In the second case above the longer logs or the later term still win, and later writes that were trimmed are lost.

**An attempt that failed.** At first any trimmed entry of the later history was enough. Its restarts and raises then outweighed the only copy of a quota (`TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether`).
