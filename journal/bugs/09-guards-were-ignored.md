# 09. Guards were ignored

**How it showed.** A `DELETE` with `if_match` in its body deleted. `upgrade/finish` and `drain` were carried out despite `dry_run`. A field that was given twice dropped a condition, or a whole put.
A change of quota was made again despite its `Idempotency-Key`. `"if_match": null` made a write unconditional, and so did a guard that a node did not know, over gRPC.

**The cause.** A route without a body never looked at one. Package `json` keeps the last value of a repeated field, as protobuf does. Only headers that begin with `Homeport-` were checked against their route.

**The fix.** All these are `invalid`, with nothing changed.

- Every route reads its body, and one that takes none accepts only `{}`. One decoder refuses a field that is unknown or repeated, at any depth outside a document (`rest/body.go`). A condition cannot be `null`.
- A standard header that guards a request is refused by every route that would not obey it, and in gRPC's metadata (`validate/names.go`).
- In protobuf, a change may have no unknown field, no field of a body may be sent twice, and an ETag, an idempotency key or a token may not be sent empty (`validate/decode.go`).
- A request's `bearer` is refused on a stream that would judge it by another token. The Go client obeys a request's own `timeout_ms`, which it used to overwrite.

**Three holes in the first fix.** An `if_current` that was sent empty over gRPC left a forced replay unguarded. The Go client dropped a commit's `bearer` when it added an idempotency key, so the commit was judged by
the client's own token. And it overwrote a request's own `expiry`. All three are now `invalid`.

**The tests** are in `internal/node/api/guards_test.go`. One tries every route of `/openapi.json`. The client's are `TestACommitThatIsGivenAKeyKeepsWhatANodeWouldRefuseItFor` and `TestARequestsOwnExpiryIsNotReplaced`.

**What it cost.** Callers that sent `null` for no condition, or an `Idempotency-Key` with an operator's order, must stop.

**What remains.** Most protobuf libraries do not send an empty string, so an empty ETag still reaches a node as no ETag. `optional` in the published messages would make them send it, but would change
the fields' types in every program that is built on them, which the API promises not to do. A caller may declare them `optional` in its own copy. The Go client's options already refuse an empty value.

**Found by** an independent review of `cd3f5b49`.
