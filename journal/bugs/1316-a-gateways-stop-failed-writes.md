# 1316. A gateway's planned stop failed writes

**How it showed.** In 8 planned stops under 8 callers with kept-alive connections, 4 writes got no answer and 10 were refused.
Stock clients do not repeat a POST.

**Cause.** SIGTERM closed every connection that was between two requests, and refused what had just been read. Over gRPC
the refusals began before GOAWAY was sent, and one connection of the Go client, or one that was silent, held GOAWAY back.

**Fix.** A gateway first withdraws: see [the decision](../decisions/withdrawing-a-gateway.md).

**Tests.** Those of `internal/node/api/drain_test.go` that begin `TestAGatewayThatStops`.

**Found by** a model that used the product as its documents say.
