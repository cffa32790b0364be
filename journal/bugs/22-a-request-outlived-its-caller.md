# 22. A request outlived its caller

**How it showed,** in three ways.

1. The Go client sent a change of quota again when a node was silent. The first attempt arrived after the call had succeeded, and undid a later change.
2. A write waited at a follower for an election, and was proposed a second after its `timeout_ms`.
3. A gateway held a write through a takeover, and made it although its caller had hung up. The caller had sent a further request on the same connection.

**The causes, and the fixes.**

1. Nothing ended an attempt that was given up. Now it expires, as in [bug 2](02-a-gateway-queued-writes-in-a-cut.md), and even a call that has succeeded waits for that, unless a repeat could change nothing.
2. Each node counted the timeout afresh. The router now turns it into an instant on arrival, and translates that to the receiver's clock at each hop (`router/expiry.go`). Operators' orders obey it too.
3. Both HTTP servers notice a hang-up by reading on, and stop at the first byte. Now the kernel is asked, before a write starts and every 25 ms while it is held (`api/hangup.go`).

**The tests.** `TestAnEarlierAttemptAtAQuotaDoesNotUndoALaterCall` in `client`, `TestAWriteThatWaitsForAnElectionDiesWithItsTimeout` and `TestAChangeThatArrivesAfterItsExpiryIsNotMade` in `test/stories`,
and `TestAGatewayGivesUpTheWritesOfACallerThatPipelinedAndHungUp` in `internal/node/api`.

**What it cost.** A system call and a timer for each write over HTTP. A caller that closes its sending side before it has its answer now always counts as gone; before, that was a race.
A change of quota or of a credential that had to go around a silent node takes 3 to 5 s.

**Found by** an independent review of `cd3f5b49`.
