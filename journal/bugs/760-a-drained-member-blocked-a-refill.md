# 760. A drained member kept empty disks from being refilled

**How it showed.** A fourth node was drained and switched off. Two of the other three came back empty. The shards had no leader for good, and the status listed no wait.

**Cause.** A directory that has restarted places a group with a lone replica only once every member has reported, and told only its log of that.
A group with no replica at all was not placed even on `vouch disks`.

**Fix.** Members that are out of service and in no group are not awaited, if fewer than three are silent (`mayHide`). Any other such wait is listed as `voters_missing`,
so `homeport recover` ends it. For a group with no replica, the word counts the nodes of its placement.

**Not chosen.** To await no drained member at all. A directory on old disks may have forgotten that three were put back to work, and hold a whole shard.

**Cost.** If it has forgotten that of one or two, and a shard's other disks are old or empty too, the shard goes on without them and lists a possible loss. Their writes reach the ledger when they return.

**Test.** `test/stories/olddisks/drained_member_test.go`.

**Found by** an independent test of ownership, made by a model.
