# 2304. The keyed repeat of an index's request acted again

**How it showed.** An expiring index was defined under a key, and deleted. The repeat brought it back, and it deleted a record. The repeat of a deletion dropped a later unique index. The clients' own retries did this.

**Cause.** The routes dropped the key, and the shard knew a repeat only by the index's present state. A creation's indexes had the same fault.

**Fix.** From level 5, the request's entry has its key, even if it changes nothing else ([the decision](../decisions/index-requests.md)). The Go client adds a key, as the other two did, and so does a gateway.
A node no longer retries a request without one whose outcome is unknown. A node of 0.4.0 refuses the new field, so the Go client then sends the request without it.

**Cost.** A keyed request that changes nothing adds an entry, and waits a round trip.

**What is left.** Below level 5 ([2451](2451-indexes-before-the-upgrade-is-finished.md)) the key is not kept.

**Tests.** `TestTheRepeatOfAKeyedRequestUndoesNoLaterOne`, `TestTheKeyOfAnUndoneDefinitionIsUndoneToo`, `TestARetryAtALaterRivalOutranksNothing`.

**Found by** a model, testing on real processes.
