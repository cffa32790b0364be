# 930. An empty guard over gRPC passes for none

**How it showed.** A caller of gRPC sets `if_match`, `if`, `if_current`, `idempotency_key`, `after`, a bound or a
filter to an empty string, as after a read that failed. The request is served as if it had none. HTTP and the options
of the Go client refuse it. **This is open.**

**Cause.** These fields are not `optional`, so most protobuf libraries do not send an empty one. A node refuses one
that does arrive.

**Fix.** None yet.

**Cost.** None.

**Not done.** Marking the fields `optional` would mend it for callers who generate their code again. But it turns them
into pointers in Go, so every program that sets one would stop compiling.

**Test.** `TestAnEmptyGuardFromAStockProtobufLibraryIsRefused`, which is marked as expected to fail.

**Found by** an independent test of the clients, made by a model.
