# 2417. A node that cannot hear another cell's leader refuses that cell's requests

**How it showed.** In a region of six nodes, what one cell's leader sent to one node of the other cell was lost. That node refused the cell's writes and first reads for as long as the fault lasted, though it heard both followers. It stayed ready, and only it had an alarm, a false `no_leader`.

**Cause.** A replica declines a request that another node has passed to it, and does not pass it on. `nodes_apart` looks only at nodes that share a Raft group.

**Fix.** From level 5, a node that has asked another something and heard nothing for half a second pings it, and after a second also by way of one of its cell. If only that is answered,
the packets between the two take that way until a direct ping is answered (`call/detour.go`). `nodes_apart` names the two after 3 s.

**Rejected.** A follower could pass the request on as its own. But it would then judge the leader's silence, and in every election turn writes that are now retried into unknown ones. Reads in flight, windows and surveys would each have needed the same again.
Beneath the line they all work unchanged.

**Cost.** What is sent in the first second is lost, so a write without a key ends as `unknown`. A cut that no request has met is not named. A node that is asked and is dead gets eight small pings a second.

**Test.** `TestANodeServesACellWhoseLeaderAloneItCannotHear`, `TestACutBetweenCellsIsGoneRoundAndNamedUntilItHeals` and `TestADetourOutlivesItsThirdNode`.

**Found by** a model, testing on real processes.
