# 202. A withheld body locked operators out

**How it showed.** With no token, 2,500 connections to each node asked for `/openapi.json`, announced a body, and never sent it. An operator at another address waited 27 s for the status, and `homeport status` failed every time.

**Cause.** Before net/http sends the head of an answer, it reads whatever is left of the request's body. For an answer of over 2 KiB that happens inside the handler. The lobby takes a handler's time for the node's own, and so never closed such a stranger.

**Fix.** The node reads past the body itself before an answer begins, outside any turn, as it reads every other body (`afterBody` in `node/api/connection_http.go`). The caller has then stalled, and makes room. The same flood now delays the status by under 0.1 s.

**An attempt that failed.** To close every connection whose body was not read was simpler, but broke callers that send `{}` to a route which takes nothing.

**Test.** `TestAStrangerWhoWithholdsABodyThatNoRouteReadsHasStalled` in `internal/node/api`.

**Cost.** A gateway too now sends a refusal only once a body of under 256 KiB has arrived, unless the caller sent `Expect`.

**Found by** an independent tester of the front door, on real processes.
