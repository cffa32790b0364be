# 706. Another tenant's write closed a stranded one

**How it showed.** Ann's tenant was stranded whole, and Bob got its name. Both began with the same write under the same key. Ann's item was `superseded`, and once her tenant was back not even force could make it. A discard, a replay and a `resolves` were shared likewise.

**Cause.** Items were matched with writes, and with each other, by name, key and fingerprint.

**Fix.** Every such match asks `shard/whose.go`, which uses the test that already refused a replay into another tenant. So an item is either matched with retries or cannot be replayed. The key of a write that is like another tenant's item is still kept, since a forced creation makes the two tenants one. Commands of 0.2.0 apply as they did, and an item that 0.2.0 closed stays closed.

**Rejected.** Putting the identity into the hash of the key: the stored lists of 0.2.0 lack it, and a forced creation joins two identities later.

The history checker had demanded the bug: it takes a name for one tenant, and its clients retry into whichever has the name. It now lets such an item stay open, but only behind a creation that was never made again. So does the audit.

**Cost.** A write whose key an item shares also reads the name's stranded creations.

**Test.** `test/stories/deletions/namesakes_keys_test.go`.

**Found by** an independent test of the data, made by a model.
