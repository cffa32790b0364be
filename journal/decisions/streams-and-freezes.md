# No stream outlives a freeze

2027-01-04

A node that wakes from a freeze reads old requests from its sockets as if they were new. For HTTP and unary gRPC it
[looks whether the caller has hung up](../findings/bugs-found-by-fault-tests.md#a-frozen-node-queued-far-writes). An `Exchange` stream stays open when one
call in it is given up, so such a write still started, any time after its caller was told `unknown`.

| Option | |
|---|---|
| An expiry in each batch, on the node's clock, as between nodes | It would cover a slow network too. But every client must take part, and one that was idle has no good reading of that clock, so its first write is refused |
| Refuse a stream's writes for two seconds after the thaw | Nothing says that the old ones are read by then |
| **End every stream that was open during the freeze** | Chosen; the others were not built. It needs nothing of the client, and costs one clock reading a batch |

The check is made by the worker that submits a batch, since a batch may wait there too. What was already in the loop's queue is refused if it has
waited for longer than a write may live.

The same now goes for a connection of gRPC ([bug 177](../bugs/177-a-frozen-node-made-calls-that-had-been-given-up.md)), and for a write that a gateway holds ([bug 178](../bugs/178-a-frozen-gateway-made-writes-that-had-been-given-up.md)).

A stream that is *opened* on a frozen node looks new. The Go client pings first and sends nothing until that is answered; [api.md](../../docs/reference/api.md) asks the same of others.
A write that a network holds on its way to a running node is not covered, on any protocol.
