# 2571. A restore from a file confirmed an undone order

**How it showed.** A tenant was restored to before an order, backed up, restored to after the order, and then restored from the backup. The order was gone, and its repeat was confirmed.

**Cause.** The fix of [2522](2522-a-corrected-restore-disowned-a-write.md). The second restore had ended, and so cancelled the first. The third had undone the second, but a restore from a file never says that it has ended.

**Fix.** A restore's end counts only if no later restore may have undone it, ended or not. This is within level 5.

**Cost.** None.

**Test.** `TestARestoreThatHasEndedCountsOnlyUntilAnotherMayUndoIt`.

**Found by** a model, testing on real processes.
