# 2335. Python collapsed under a gather, and leaked sockets

**How it showed.** Half of 3,000 gathered gets failed against an idle cluster. Cancelled calls left sockets open without bound.

**Cause.** httpx's pool looks at every connection for each idle one whenever a request begins or ends. It does not survive a cancellation while it ends a response.

**Fix.** The client keeps its own connections, and uses h11, the library beneath httpx, for the protocol. A connection goes back to the pool or is closed in one `finally` that never waits, so nothing can interrupt it.
See [the decision](../decisions/the-client-owns-every-wait.md).

**Cost.** OpenTelemetry's instrumentation of httpx makes no span for the client's requests. They still carry the caller's trace.

**Test.** `TestOneFrozenNodeFailsNoCallOfACrowd` and `TestCancelledCallsLeaveNoSocketAndNoAnswerBehind`, in `test/clients`.

**Found by** a model, testing on real processes.
