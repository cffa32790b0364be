# 930. An empty guard over gRPC passes for none

**How it showed.** A caller of gRPC sets `if_match`, `if`, `if_current`, `idempotency_key`, `after`, a bound or a
filter to an empty string, as after a read that failed. The request is served as if it had none. HTTP and the options
of the Go client refuse it. **This is open for the Go structs, and for code that was generated earlier.**

**Cause.** These fields were not `optional`, so most protobuf libraries did not send an empty one. A node refuses one
that does arrive.

**Fix.** The `.proto` files mark them `optional`, and so does the schema that reflection serves (`validate/schema.go`).
`make generate` drops the word before it generates Go, so the Go types are as they were.

**Cost.** A caller that generates its code again must leave such a field unset to mean none.

**Why no node can mend the rest.** Earlier code encodes a request with an empty guard, byte for byte, as one with none,
which must be served. In a Go struct, `Op{IfMatch: ""}` and `Op{}` are one value, so no client can tell them apart
either. Only another type for the field could.

**An attempt that failed.** Generating Go from the marked fields turned them into pointers, and code that uses them
stopped compiling. That would be every program that gives the Go client an `Op` with a guard, however correctly.

**Tests.** `TestAnEmptyGuardFromAStockProtobufLibraryIsRefused` and `TestTheProtoFilesMakeJustTheGuardsOptional`.
`TestAnEmptyGuardInAGoStructIsRefused` is marked as expected to fail.

**Found by** an independent test of the clients, made by a model.
