# 930. An empty guard over gRPC passes for none

**How it showed.** A caller of gRPC set `if_match`, `if`, `if_current`, `idempotency_key`, `after`, a bound or a
filter to an empty string, as after a read that failed. The request was served as if it had none. HTTP and the options
of the Go client refused it.

**Cause.** These fields were not `optional`, so most protobuf libraries did not send an empty one. In a Go struct,
`Op{IfMatch: ""}` and `Op{}` were one value.

**Fix.** The `.proto` files mark them `optional`, and the Go types are generated from those files as they are, so each is a
pointer. A node refuses any optional text that arrives empty, and needs no list of them.

**A half fix that came first.** Release 0.3.0 dropped the word `optional` before it generated Go, so that programs went on
compiling. That left the bug to every Go program, and needed a second schema for reflection. A compile error is the
better cost: it shows each place, and the changelog has the step.

**What is open.** Code that was generated from 0.2.0's schema encodes a request with an empty guard, byte for byte,
as one with none. A node cannot tell which schema a caller has, so to refuse the first it would have to refuse every write without a guard.
`TestAnEmptyGuardFromTheSecondReleasesSchemaIsRefused` shows the equal bytes, and is expected to fail. In Go, a nil `If` is none, and an empty one that is not nil is refused.

A model second reader found that this does not rule a fix out. Today's schema could have a field that every caller must set, and a node could refuse an unguarded write that lacks it.
That would stop the released gRPC callers until they were changed, which is a cost and no proof. It has not been tried.

**Tests.** `TestAnEmptyGuardFromAStockProtobufLibraryIsRefused`, `TestAnEmptyGuardInAGoStructIsRefused` and
`TestAnEmptyGuardInAStructFailsTheCall`. The program that first showed it sets `IfMatch` to a string, and no longer compiles.

**Found by** an independent test of the clients, made by a model.
