# 42. A stale follower called an empty ledger complete

**How it showed.** One replica fell behind before a write was stranded and filed. When its shard's leader died, the status said that no stranded write was open, and that this was complete.

**The cause.** With no leader's report, the status took a follower's. This one had missed the whole takeover, so it knew of nothing that was yet to come.

**The fix.** Only a leader calls its ledger complete, in the status and in a page of the ledger.

**The test.** `TestOnlyALeaderCanCallTheLedgerComplete`.

**What it cost.** `stranded_complete` is false while any shard has no leader.

**Found by** an independent review of `cd3f5b49`.
