# 710. A shard went on without the new voter that alone had a write

This is [391](391-one-old-disk-undid-a-move.md), whose page has the cause, the fix and its cost.

**Test.** `TestAShardWaitsForANewVoterThatAloneHasAWrite` tells it on a whole cluster: a drain beside a paused voter, a power loss of both regions, and one old disk.

**Found by** the project's simulator, made by a model.
