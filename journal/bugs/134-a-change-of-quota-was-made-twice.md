# 134. A change of quota was made twice

**How it showed.** An admin set a quota just as the link was cut. A second admin read it, and set another. Both were answered 200, and the first quota was then in force again.

**Cause.** The first change was made at once, and its answer waited for the other region. A node that is not the leader sends a request again when its answer is slow, and so do the Go client and the gateway. Nothing told the shard that this was a repeat.
[Bug 22](22-a-request-outlived-its-caller.md) had mended only an attempt that arrives after its call has ended.

**Fix.** A change of quota has an idempotency key. The Go client draws one, or else the first node does. The entry carries a hash of it, and both regions keep an idempotency record (`setQuota` in `shard/quota.go`).
A repeat changes nothing, and is answered with the tenant as it then is.

**Tests.** `TestARepeatedChangeOfQuotaDoesNotUndoALaterOne` and `TestAChangeOfQuotaIsMadeOnceAcrossATakeover` in `internal/core`, and `TestTheRetryOfAQuotaDoesNotUndoAnotherCallersLaterOne` in `client`.

**Cost.** One idempotency record for each change. The request and the entry have a new field. The HTTP route takes no key, so a caller's own repeat there is a new change.

**Found by** an independent tester of the clients, on real processes.
