# 2200. A page understates its lag

**How it showed.** Nine of 3,220 fresh seeds. A page's `lag_seconds` was less than the age of a write that it lacked, and once 0. The archive takes its progress from that figure.

**Cause.** A cursor carried a time for each shard, by the calendar of the node that gave it, so that a page need not ask every shard. In five seeds the calendar stepped back during a page. In four the cursor came from a calendar that was ahead, which was noticed only while the cursor's date was still in the future. We first wrote that seed 92017401313 had no wrong calendar. It had: one node had drifted by 3.7 s.

**Fix.** No time leaves a node. A page works out its lag on its own node's steady clock, from what each shard has answered to this request. A page that fills up first asks the remaining shards for their lag alone. Cursors keep their format, with no times in it, so both releases read each other's. The checker no longer allows a second for skew, and judges the lag of pages that are behind too.

We could also have kept the times while a consumer stays at one process. That would be two mechanisms, and a consumer behind a balancer would still need this one.

**Cost.** A full page makes one more round of questions, one for each shard that it had not asked. That was not timed. The lag is unknown while a shard is silent or the region has no lease, and for a consumer that is further behind than any read of its replica since that started.

**Test.** `TestAFullPageKnowsItsLagWhateverTheCalendarsSay`, and seeds 92017401313 and 152608400729.

**Found by** the simulator. A model traced it.
