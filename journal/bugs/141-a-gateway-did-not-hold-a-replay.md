# 141. A gateway did not hold a replay through a takeover

**How it showed.** Just after the owner had died, a replay through a gateway got `owner_unreachable` in 1.4 s. A put at the same moment was held for 4 s, and succeeded. A gateway's callers are promised that they need no retries for a takeover.

**Cause.** The client counts a replay among an operator's orders, which are refused at once.

**Fix.** A gateway's client holds a replay or a discard as it does any write (`Send` in `client/call.go`).

**Test.** `TestAGatewayHoldsAReplayUntilItsTenantHasAnOwner`, in `client`.

**Cost.** Such a request can take 10 s to fail.

**Found by** an independent tester of the clients, on real processes.
