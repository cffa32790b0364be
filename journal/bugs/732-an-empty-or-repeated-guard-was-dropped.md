# 732. An empty or repeated guard was dropped

**How it showed.** Of two `Epoch`, `IdempotencyKey` or `After` options the Go client kept the last, and it took
`Resolves()` for none. HTTP took `"resolves": []`, a null verb and an empty `tenant=`, `partition=`, `start=` or
`end=` for absent. So an unset variable made one tenant's consumer follow them all.

**Cause.** Each option and parameter had to ask for strictness, and some did not.

**Fix.** Strictness is the rule. Options go through `guard` in `client/options.go`. Every empty parameter is refused
where it is looked up, except `cursor`, `mark` and `prefix`, whose empty values have a meaning. `In(0)` fails, where
it used to pin nothing. The client copies a commit whole when it adds a key or a condition, so that no field can be
left behind.

**Cost.** Programs that send empty filters must leave them out; `consumer.py --tenant ''` of 0.2.0 is one. The
contract tests that sent them now do. A commit with no key of its own is copied once more.

**Not done.** An empty guard over gRPC is [bug 930](930-an-empty-guard-over-grpc-passes-for-none.md).

**Test.** `TestNoOptionIsDroppedForAnother` and `TestNothingEmptyIsTakenForAbsentOverHTTP`.

**Found by** an independent test of the clients, made by a model.
