# 1140. A force during a rejoin undid a later write

**How it showed.** An order was stranded as `placed` and then as `paid`, and its client retried `paid` on the survivor. While the rejoin was still filing, an operator forced several items. The order ended `placed`, and `paid` was filed as `superseded`.

**Cause.** A replay `in_order` ([135](135-a-repeated-forced-replay-ended-on-an-older-write.md)) knows a retry only by the item that it has closed. That item had not arrived. After a second takeover it could also be there, but not yet matched.

**Fix.** Such a replay is `unavailable` until the ledger is complete and its older items are matched (`outOfOrder` in `shard/resolve.go`).

**Cost.** Forcing several items waits through an outage. An unforced replay does not, nor does the force of one id.

**Tests.** `TestAReplayInOrderWaitsUntilALaterWritesRetryIsFiled` and `TestAReplayInOrderWaitsUntilALaterWritesRetryIsMatched`.

**Found by** an independent audit of recorded requests, made by a model.
