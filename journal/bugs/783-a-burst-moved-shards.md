# 783. A burst of 16 s moved shards

**How it showed.** Shards were copied to another cell after a burst that was shorter than the promised 20 s.

**Cause.** Some gain in each of four periods of 5 s passed for 20 s of load. A burst may barely touch the first and the last, nodes' periods are not the controller's, and the
last report of a node that fell quiet could count twice. A move for size did not wait at all, once the controller had watched for 20 s.

**Fix.** A move of either kind must be called for in four periods in a row (`confirmingPeriods`). A node reports once that it has fallen quiet.

**Cost.** A lasting load is relieved 15 s later.

**Test.** `TestABurstOfLessThanTwentySecondsMovesNoShard` and `TestANodeReportsOnceThatItHasFallenQuiet`.

**Found by** an independent test of ownership, made by a model.
