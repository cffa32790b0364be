# 780. A planned handover left `both` writes unknown

**How it showed.** A node got SIGTERM. Every `both` write that was on the link as it handed its shards over was answered 503, with an unknown outcome. So were creations, quotas and discards.

**Cause.** The wait for delivery belonged to the leader's stream, and failed when that ended.

**Fix.** The wait is a job of its own, which goes to whoever leads the shard (`router/delivery.go`). It names the entry by its incarnation and offset, so the write is not made again and needs no idempotency key.

**Cost.** One more kind of question between nodes.

**Test.** `TestAPlannedHandoverLeavesNoWriteForBothRegionsInDoubt`.

**Found by** an independent test of ownership and an audit of recorded requests, both made by a model.
