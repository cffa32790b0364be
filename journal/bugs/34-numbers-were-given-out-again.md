# 34. After old or lost disks, numbers were given out again

**How it showed.** After a region returned on old or empty disks, two writes were acknowledged with one epoch and `seq`. A tenant's epoch fell for good, when a takeover on a false word had been lost with its disks.
And a reader that followed a log by `after` missed writes, with no error.

**Cause.** Epochs were raised only if the other region had no lease, and offsets never.

**Fix.** Every restart in which a directory may have lost entries now costs an epoch bump (`needsEpochBump` in `lease/epoch_bump.go`). The simulator and its checker no longer excuse a lost takeover that rested on a false word.

**Tests.** `TestNoTwoWritesAreAcknowledgedWithOneEpochAndSeq` and `TestNoEpochFallsForGoodAfterATakeoverOnAFalseWordIsLost`, in `test/stories`.

**Cost.** When a region returns from a power loss, every tenant's epoch in both regions rises by 1,000,000, and [since bug 32](32-a-reseed-was-given-up-under-old-epochs.md) by 10¹³. A client that names an epoch is told `stale_epoch` once, and writes in the other region wait for one commit of their shard.
A bump no longer makes a survivor wait out the old lease again.

**When only a shard went back,** nothing asked for a bump. Now a restart that may have lost entries sets `needs_epoch_bump` in the shard's state, and the fence refuses its writes. Its leader asks the directory for a bump that was proposed
after the restart (`EpochBumpSince`), so a region that restarts as a whole still pays for one only. A rejoin or a re-seed makes the bump needless, and a takeover raises the shard's own tenants in its place.
`TestNoTwoWritesHaveOneEpochAndSeqThoughOnlyTheirShardWentBack` shows it. The cost: two rebooted machines of one shard raise every tenant's epoch, and if the link is cut just after the shard was confirmed, it waits as if it had not been.

**A bug that this fix caused.** If the region had taken over already, and the other died again between confirming the shard and agreeing the bump, no true word ended the wait: an order to take over found nothing to do.
Such a shard is now reported as `waiting`, and its region as `fenced`, so `failover --confirm-down` takes over again and raises its epochs. `TestAnOrderEndsASurvivorsShardsWaitForAnEpochBump` shows it.
`TestAVouchEndsAShardsWaitForAnEpochBump` and `TestATakeoverEndsAShardsWaitForAnEpochBump` cover the other ends of the wait.

**A log's reader** is now refused as `lost` if it gives an offset past the start of a loss window, with no mark from after that (`ambiguous` in `shard/readlog.go`). The refusal says where to read again, and has a mark for a reader that began after the loss.
`TestALogsReaderMissesNoWriteInSilenceAfterDisksAreLost` shows it. The cost: such a log can never again be followed by `after` alone. Clearing the loss cannot end that, since nothing bounds the lost offsets or the time for which a reader may sleep.
So the cursor of a log's page now carries a mark, and `homeport log` and snapshots take the refusal's. Offsets that jump would spare readers this, but tokens, the inbox, the undo and the trimming all take them to be consecutive.

**After a false word.** A `vouch region` says that the disks are current, and lets a shard write without the other region, and so without a bump. If they were in fact old, the word was false, and the shard gives epochs and `seq`s out again. It cannot raise them alone, because the other region
would not know how far to go when it next took over. A possible loss is listed, and the tokens differ. The true words for such disks are `failover --confirm-down` and `vouch disks`, which raise the epochs.

**Found by** an independent review of `cd3f5b49`.
