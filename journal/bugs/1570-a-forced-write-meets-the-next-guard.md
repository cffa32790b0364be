# 1570. A forced write meets the next item's guard

**How it showed.** East put an order, and then cancelled it under the put's ETag, with an add to the stock. Both were stranded, and West cancelled the order too. Forcing both items restocked twice. A merge to `packed`, and then a cancellation with an `if` on that, did the same. So did a client's retry of the put.

**Cause.** Force passes the failed condition of a commit that has no add ([1303](1303-a-replay-restocked-twice.md)). What it left then met the next item's guard: an ETag as that write made again, and an `if` by its value.

**Fix.** A replay that overrides leaves marks, and no condition of a commit with an add holds on those. See [the decision](../decisions/no-add-rests-on-an-override.md).

**Left.** An override from before an upgrade from 0.3.0 is finished leaves no mark, so an `if` can still rest on it.

**Test.** `test/stories/ledger/forced_chains_test.go`.

**Found by** a tester, which was a model.
