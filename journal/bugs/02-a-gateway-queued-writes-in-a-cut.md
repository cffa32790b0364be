# 02. A gateway queued writes in a cut

**How it showed.** East's gateway refused a write to West's tenant during a cut. West's own clients then saved the same record. At the heal the refused write was made, over theirs.

**The cause.** Before it refuses, the Go client inside the gateway tries the other region. It gave that attempt up when the node stayed silent, but the bytes waited in TCP.
The request's `timeout_ms` counted from its arrival, so it looked new after a cut of any length.

**The fix** is in `client/expiry.go`. Every batch of answers has a reading of the node's monotonic clock, and every attempt at a change has an `expiry` on that clock. An attempt has 3 s to start, which is what
a node gives a write anyway, and never more than its call has left. It has 0.9 s if a fence or a cut sent it to the other region, and 5 s if it is an order. A large one gets time for its size.
A call that has given an attempt up does not end until that attempt has expired. To expire at the call's deadline would not have been enough: a gateway refuses after 2 s, and its deadline is 10 s.
A gateway passes on the expiry that its own caller has set.

**The tests.** `TestAWriteThatAGatewayRefusedInACutIsNotMadeAtTheHeal` in `test/gateway`, and `TestAWriteThatWasHeldUpDiesWithItsDeadline` in `client`.

**What it cost.** Nine bytes on each request and each batch of answers. After a node has fallen silent, a call that fails may return up to 3 s later than it did, and an order up to 5 s.
A commit that succeeds does not wait, since its idempotency key covers it. A write to a node that has not been heard for 12 s first waits for a ping, because the allowance for the clocks' drift grows with the age of the reading.

**What remains.** A caller that cancels, or hangs up, is not made to wait, so an attempt that had been sent may start in the next 3 s. A plain HTTP or unary gRPC request that is itself held up on its way
to a node carries no reading of that node's clock. An HTTP write is refused if its caller's hang-up has arrived with it.

**No design avoids that.** A plain request that a network has held, with the hang-up behind it, reaches the node as the very bytes of a fresh one from a caller that waits. The node must serve the second, and so serves the first.
A cancellation is a message too, and can always arrive just after the write has started. The same holds of pipelined writes that wait in the caller's own socket, which probably explains [those that were made 100 s late](../findings/the-callers-promises-checked-under-floods.md).
Each such caller has been told nothing, or `unknown`, which allows that the write is made. `TestAWriteThatTheNetworkHeldDoesNotStartOnceItsCallerHasGone` is expected to fail.

**Found by** an independent review of `cd3f5b49`.
