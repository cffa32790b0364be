# 320. `recover` asked its question from an incomplete status

**How it showed.** After a rescheduling, the command asked only about West's former machines. It then needed the same word for East, and stopped. Nothing was lost, and a second run would have done.

**Cause.** A step had to be called for during 3 s, but the question came from the last look alone. On a busy machine that look may lack a region's status, or the waits that only a leader knows of.
The logs do not show which it was. Either gives this failure in the simulator, in seven outages of ten.

**Fix.** A step must have had the same assumptions for 3 s, and the question must cover all that any plan assumed in that time. While a region that runs is silent, or neither serves nor says why, the question waits 12 s.

**Tests.** `TestTheQuestionCoversEveryWordThoughSomeStatusesAreIncomplete` records the statuses of each outage once, and plays them back from 24 moments with 168 gaps each.

**Found by** `TestRescheduling`, once in five runs on a loaded machine.
