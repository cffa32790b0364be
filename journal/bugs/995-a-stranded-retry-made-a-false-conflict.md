# 995. A stranded retry made a false conflict

**How it showed.** Two puts of one record were stranded. The first was retried, and another takeover stranded that. After the first's replay, the second was `written`, though nobody else had written.

**Cause.** The replay closed both attempts. `mayFollow` judged each by its own epoch, and so took the retry for a later write.

**Fix.** An attempt in a later branch stands where the same write does in the item's own.

**An attempt that failed.** Passing over earlier branches' attempts too let a replay undo a later retry, as the model of the ledger showed.

**Cost.** None.

**Test.** `TestAStrandedRetryOfAnEarlierWriteIsNoConflict`.

**Found by** an independent test of the data, made by a model.
