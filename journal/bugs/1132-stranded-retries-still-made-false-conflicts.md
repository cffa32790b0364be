# 1132. Stranded retries still made false conflicts

**How it showed.** Three writes to one record were stranded, and a second takeover stranded the retry of the second. That retry's item was replayed, or the write was retried again. The third was then `written`, though nobody else had written.

**Cause.** Each item keeps what its replay or retry replaced, as judged from its own branch. The fix of 995 passed over a later attempt in asking whether a write came earlier, but not in asking what it had replaced.

**Fix.** An item goes by the attempts that it follows (`shard/attempts.go`).

**Cost.** If 0.2.0 replayed the later attempt, the conflict stays, since that release judged it from the later branch alone.

**What stands.** A write that only the second takeover stranded is `written` after a later retry of one that the first had stranded. That retry was answered after it. 0.2.0's `docs/api.md` has this rule, and the model of the ledger demands it. `docs/ledger.md` had left it out.

**Open.** If the second write is retried before the first, the third is `written`, even after one takeover. The first's retry has then replaced a write that is later than its own, and the third goes by that judgement. `TestRetriesOutOfOrderMakeNoConflictForALaterWrite` is marked.

**Test.** `TestARunOfWritesReplaysInOrderWhateverBecameOfItsRetriesAndReplays` draws mixes of retries, replays and two or three takeovers. Without the fix, 189 of 1,500 failed.

**Found by** an independent test of the tools and the ledger, made by a model.
