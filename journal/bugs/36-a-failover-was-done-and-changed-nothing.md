# 36. A failover was answered `done` and changed nothing

**How it showed.** A survivor stalled for six seconds between two sites, or was itself taken over by a region that then died. It had no lease, and a second `failover --confirm-down` was
answered with the old takeover. The same happened after a re-seed had given one of the survivor's shards back to the deposed region. Those tenants had no writer.

**Cause.** An order counted as fulfilled whenever the lease record named the region as the survivor.

**Fix.** It is fulfilled only if a takeover was committed for it, or the survivor has its lease and no shard has given its tenants back (`lease/takeover.go`). Otherwise the region takes over again, on the same
conditions as the first time, and leaves out the terms that it may have missed. Without `confirm_down` such an order is refused.

**Tests.** `test/stories/takeovers/failover_again_test.go`.

**Cost.** Such an order waits a second, in case the lease returns by itself, and raises every tenant's epoch.

**Found by** an independent review of `cd3f5b49`.
