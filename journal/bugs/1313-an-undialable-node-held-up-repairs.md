# 1313. A node that nobody could dial held up repairs

**How it showed.** A new node had a wrong `peer` address. When an old node died, most shards stayed at two replicas, with no alarm.

**Cause.** The node was heard over the connections that it had opened, so it counted as up. Snapshots need one that the leader opens. Moves to it never ended, and a group is not repaired in the middle of a move.

**Fix.** The controller tests whether each node can be dialled, and one that cannot is [sick](../decisions/one-judgement-of-health.md). Any move that makes no progress is given up (`directory/stuck_moves.go`), and a repair goes to another node.

**Tests.** `TestANodeThatCannotBeDialledIsNamedAndHoldsUpNoRepair` and `TestAMoveThatGetsNowhereIsGivenUpAndHoldsUpNoRepair`.

**Found by** a model, which tried situations from other systems' public reports.
