# 2340. A rejoin of many shards stopped for good

**How it showed.** With over 64 shards on a node, a region that needed more than 3 s to catch up stopped with `no_grant`, and was never reinstated.
The status said that it needed only time. Neither `recover` nor a restart helped.

**Cause.** A directory's leader with many shards renews their grants only as often as another node would. It went by when it had last *asked*.
While its region has no lease it asks the other nodes for one at every beat, and they cannot grant. So it never seemed due, its own grants ran out,
its shards fell silent, and the lease waited for those shards. No story or seed had both so many shards and a slow rejoin.

**Fix.** It goes by when it last *answered* its own ask. That instant belongs to the leadership, so a new leader renews at once.

**Cost.** None.

**Test.** `TestARejoinOfManyShardsOutlastsTheirGrants`, with 72 shards. Seeds with `ActsLarge` now take this path too. [Other such sizes](../details/thresholds.md) have a story.

**Found by** a model, testing on real processes.
