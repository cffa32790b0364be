# 140. A gateway knew only its seeds for large requests

**How it showed.** A gateway had served writes and found every node. The nodes in its `cluster.json` then died. Large pages and large writes got 503 until they were back, while the gateway said that it was ready.

**Cause.** Large requests have a client of their own. A gateway's client asks for routes with a token that it has seen served, and that one had served nothing yet.

**Fix.** The two clients share the borrowed token (`loan` in `client/gateway.go`).

**Test.** `TestAGatewaysSecondClientFindsTheNodesOnceTheFirstHasBeenServed`, in `client`.

**Cost.** A gateway that serves no large request asks for routes twice as often.

**Found by** an independent tester of the clients, on real processes.
