# 930. An empty guard over gRPC passes for none

**How it showed.** A caller of gRPC sets `if_match`, `if`, `if_current`, `idempotency_key`, `after`, a bound or a
filter to an empty string, as after a read that failed. The request is served as if it had none. HTTP and the options
of the Go client refuse it. **This is open.**

**Cause.** These fields are not `optional`, so most protobuf libraries do not send an empty one. A node refuses one
that does arrive.

**Fix.** None yet.

**Cost.** None.

**Why no node can mend it.** With the published schema, a request with an empty guard is the same, byte for byte, as
one with none, which must be served.

**An attempt that failed.** Marking the fields `optional` would mend it for callers who generate their code again. But
it turned them into pointers in Go, and code that uses them stopped compiling. That would be every program that gives
the Go client an `Op` with a guard, however correctly.

**Test.** `TestAnEmptyGuardFromAStockProtobufLibraryIsRefused`, which is marked as expected to fail.

**Found by** an independent test of the clients, made by a model.
