# 790. A flood of connections closes slow callers

**Open.**

**How it showed.** Strangers at one address filled their pool with half-sent requests. A caller at that address, whose token was still on its way, was closed with them.

**Cause.** Until its token is read, only its address and its pace set a caller apart (`api/lobby.go`).

**No fix was tried.** A node that closed nobody would keep every newcomer waiting instead. To tell them apart it needs the callers' own addresses from the balancer.

**Test.** `TestASlowCallerOutlastsAFloodFromItsOwnAddress`, marked. The peers' port has the same lobby.

**Found by** the project, which had admitted it.
