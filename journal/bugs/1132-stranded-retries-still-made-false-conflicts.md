# 1132. Stranded retries still made false conflicts

**How it showed.** Three writes to one record were stranded, and a second takeover stranded the retry of the second. That retry's item was replayed, or the write was retried again. The third was then `written`, though nobody else had written.

**Cause.** Each item keeps what its replay or retry replaced, as judged from its own branch. The fix of 995 passed over a later attempt in asking whether a write came earlier, but not in asking what it had replaced.

**Fix.** An item goes by the attempts that it follows (`shard/attempts.go`).

**Cost.** If 0.2.0 replayed the later attempt, the conflict stays, since that release judged it from the later branch alone.

**What stands.** A write that only the second takeover stranded is `written` after a later retry of one that the first had stranded. That retry was answered after it. 0.2.0's `docs/api.md` has this rule, and the model of the ledger demands it. `docs/ledger.md` had left it out.

**Retries out of order.** If the second write was retried before the first, the third was `written`, even after one takeover. The first's retry had replaced a write later than its own, and the third went by that judgement. From feature level 4 an item looks behind retries for itself, through each retry's mark (`shard/retries_out_of_order.go`). The one number that an item notes would not do: a retry of two records may hide a client's write in one behind a later retry in the other. Forced replays leave no such mark, so those still count when they are out of order. `TestTheRestOfARunReplaysInWhateverOrderItsFirstWritesWereRetried` and `TestRetriesOutOfOrderHideNoNewerWrite` draw the orders.

**Test.** `TestARunOfWritesReplaysInOrderWhateverBecameOfItsRetriesAndReplays` draws mixes of retries, replays and two or three takeovers. Without the fix, 189 of 1,500 failed.

**Found by** an independent test of the tools and the ledger, made by a model.
