# 1570. A forced write meets the next item's guard

**Open.** It gives a wrong answer.

**How it showed.** East put an order, and then cancelled it under the put's ETag, with an add to the stock. Both were stranded, and West cancelled the order too. Forcing both items restocked twice. A merge to `packed`, and then a cancellation with an `if` on that, did the same.

**Cause, by reading.** Force passes the failed condition of a commit that has no add ([1303](1303-a-replay-restocked-twice.md)). What it leaves then meets the next item's guard: an ETag through `holdsRemakeOf` in `shard/rework.go`, and an `if` through its value.

**Until it is fixed.** Before you force an item, look for later items with an add and a condition on the same record. Decide those yourself: discard them, or send a commit in their place.

**The likely fix.** A version that force made over a conflict meets no guard of a later stranded commit that has an add. An item does not record that it was forced over one, and the mark must pass along a run of edits, and reach both regions. It belongs behind a feature level.

**Not enough, by reading.** To have `holdsRemakeOf` look at what a forced put replaced. That leaves the `if`, and [1571](1571-force-restocks-what-was-never-taken.md), where only an unmade item lies beneath the note.

**Test.** The first two stories in `test/stories/ledger/forced_chains_test.go`, which are expected to fail.

**Found by** a tester, which was a model.
