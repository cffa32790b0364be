# 1570. A forced write meets the next item's guard

**How it showed.** East put an order, and then cancelled it under the put's ETag, with an add to the stock. Both were stranded, and West cancelled the order too. Forcing both items restocked twice. A merge to `packed`, and then a cancellation with an `if` on that, did the same. So did a client's retry of the put.

**Cause.** Force passes the failed condition of a commit that has no add ([1303](1303-a-replay-restocked-twice.md)). What it left then met the next item's guard: an ETag as that write made again, and an `if` by its value.

**Fix.** A replay that overrides leaves marks, and no condition of a commit with an add holds on those. See [the decision](../decisions/no-add-rests-on-an-override.md).

**Before the upgrade.** An override leaves no mark until an upgrade from 0.3.0 is finished. So for a write from before then, any replay counts as one: its `if`, `*` or `if_none_match` fails on what a replay has set (`restsOnRemake`). Some sound commits are refused for that.

Its ETag at first went by its own record alone, and so matched a commit that had been forced over another. It now fails on a replay that put, deleted, merged or checked any other record. An add elsewhere does not count, so a reservation and its cancellation still replay.

**Needless refusals.** [The rule that replaced this one](../decisions/a-replay-never-makes-a-guard-true.md) refused sound commits in three ways, which are mended.

- A client wrote a record after its branch's write had been replayed, with marks. Those marks already say whether it overrode anything. The first narrowing also trusted the replay of a stranded retry, and the enumeration showed 12 double restocks for that.
- A put that only *another* branch had found was taken for the item's own (seeds 62008500169 and 20012007501011).
- A retried add from before its tenant was watched passed for a put (62001500133 and 60607501070).

A mark still outlives a client's later write, and must: a client that adds a memo to a wrongly reopened order puts the same status again.

A rescued item took the start of a watch for its fork, though each region ends a watch in its own time. So its guard held in one region and not in the other (20063000500286). It has no fork now.
Marks that only one region has kept can still give such an item `guard` there and `unknown` in the other. The owner's verdict is the one that a replay meets.

**Test.** `test/stories/ledger/forced_chains_test.go`, `TestAClientsMemoAfterAFaithfulReplaySpoilsNoGuard`, `TestAnotherBranchsPutOfTheStockSpoilsNoGuard`, and those seeds.

**Found by** a tester, which was a model.
