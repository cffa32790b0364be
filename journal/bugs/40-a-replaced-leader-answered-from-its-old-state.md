# 40. A replaced leader of the directory answered from its old state

**How it showed.** The directory's leader was paused and replaced. On waking it answered a failover with a takeover that had long ended, and called a live credential and an accepted operation `not_found`.

**Cause.** An answer that commits nothing never finds out that its node no longer leads.

**Fix.** Every request for the directory begins with a quorum read (`router/order.go`). If that fails, the request goes to the new leader.

**Tests.** `test/stories/requests/replaced_leader_test.go`.

**Cost.** One round trip within the region for each such request.

**Found by** an independent review of `cd3f5b49`.
