# 34. After old or lost disks, numbers were given out again

Still open in part.

**How it showed.** After a region returned on old or empty disks, two writes were acknowledged with one epoch and `seq`. A tenant's epoch fell for good, when a takeover on a false word had been lost with its disks.
And a reader that followed a log by `after` missed writes, with no error.

**Cause.** Epochs were raised only if the other region had no lease, and offsets never.

**Fix.** Every restart in which a directory may have lost entries now costs an epoch bump (`needsEpochBump` in `lease/epoch_bump.go`). The simulator and its checker no longer excuse a lost takeover that rested on a false word.

**Tests.** `TestNoTwoWritesAreAcknowledgedWithOneEpochAndSeq` and `TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost`, in `internal/core`.

**Cost.** When a region returns from a power loss, every tenant's epoch in both regions rises by 1,000,000. A client that names an epoch is told `stale_epoch` once, and writes in the other region wait for one commit of their shard.
A bump no longer makes a survivor wait out the old lease again.

**What is still open.** Each has a test that is expected to fail.

- If a shard goes back while its region's directory does not, nothing asks for a bump, and two writes can have one epoch and `seq`. Their tokens and spans differ, and a possible loss is listed.
  `TestNoTwoWritesHaveOneEpochAndSeqThoughOnlyTheirShardWentBack` shows it. The shard would have to ask its directory for a bump, and not write until it has one.
- Offsets are still used again, so a reader that goes by `after` and not by `mark` can miss writes. `TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost` shows it. To refuse every `after` past a loss window would also refuse
  the readers that began after the loss, for good. Offsets would have to jump instead, and the inbox, the undo and the trimming all take them to be consecutive.
