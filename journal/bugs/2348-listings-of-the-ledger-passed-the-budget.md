# 2348. Listings of the ledger passed the memory budget

The parsed definitions of indexes passed it too: see [2346](2346-repeated-names-stalled-an-indexed-shard.md).

**How it showed.** A tenant with 8 indexes had 14 large stranded commits, and a small one behind them. Four listings of that one at a time took a node of 256 MiB to 388.

**Cause.** A page rehearses the earlier items, in up to 64 MiB twice over. That bound was for each request, and every worker could run one.

**Fix.** A rehearsal may hold a sixteenth of that freely. Beyond it the page needs the node's one turn, and drops the rehearsals that an earlier page left. A page that cannot have the turn is
read again, as after any passing obstacle. To give it a vaguer conflict would have made answers depend on other callers, and to block would have held the gate's slots. A leader's screening of a bulk
replay stays within the small bound.

**Cost.** In the same load, with 8 threads on 4 cores, the node peaked at 189 MiB. It gave 28 pages and 16 refusals as `overloaded`, where it had given 10 pages and 13 as `unavailable`.

**Test.** `TestOnePageOfANodeAtATimeHasLargeQueues`.

**Found by** a model, testing on real processes.
