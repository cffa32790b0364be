# 95. A retry under a lower epoch is made twice

**How it showed.** In [the check of the promises](../../test/promises/verdicts.md), East took over on old disks, under lower epochs than West had used ([bug 33](33-a-failover-asked-for-a-false-vouch.md)). Clients retried there the writes that West had acknowledged.
West then returned, although the operator had given it up, and its writes went to the ledger. Twelve items stayed open though their retries were in force. One more write was repeated under its key, and was made a second time.

**Cause.** The ledger told a retry from an older use of the same key by epoch and `seq` (`precedesFork` in `shard/namesakes.go`). East's disks lacked some of its own writes, so a retry could have both a lower epoch than the item
and a `seq` from before the item's branch began. It then passed for an older use. The item stayed open, and the next repeat was taken for its first retry.

**Fix.** A write of a later term than the item's is never an older use, whatever its epoch and `seq`. The log has the term of every offset.

**Test.** `TestARetryUnderALowerEpochIsNotMadeTwice`, in `test/stories`.

**Cost.** None.

**Found by** an independent reader's check of the promises, on real processes.
