# 790. A flood of connections closes slow callers

**Open.**

**How it showed.** Strangers at one address filled their pool with half-sent requests. A caller at that address, whose token was still on its way, was closed with them.

**Cause.** Until its token is read, only its address and its pace set a caller apart (`api/conn/lobby.go`).

**No fix is possible in a node.** A flood can send the same bytes as the caller, from the same address and at the same pace, and more of them than any memory holds. The node must then close some of those connections or take no new ones, and the second locks out an operator at that address. To tell them apart it needs the callers' own addresses from the balancer. Nothing of a closed caller's request has been carried out, and `homeport_connections_evicted_total` counts it.

**Test.** `TestASlowCallerOutlastsAFloodFromItsOwnAddress`, marked. The peers' port has the same lobby.

**Found by** the project, which had admitted it.
