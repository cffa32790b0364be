# 2417. A node that cannot hear another cell's leader refuses that cell's requests

**Open.** It costs time, and gives no wrong answer.

**How it showed.** In a region of six nodes, what one cell's leader sent to one node of the other cell was lost. That node refused the cell's writes and first reads for as long as the fault lasted, though it heard both followers. It stayed ready, and only it had an alarm, a false `no_leader`.

**Cause.** A replica declines a request that another node has passed to it, and does not pass it on. `nodes_apart` looks only at nodes that share a Raft group.

**A fix** would have a follower pass such a request on once, at the asker's wish, and have `nodes_apart` name any pair that a survey finds apart. It has not been tried.

**Test.** `TestANodeServesACellWhoseLeaderAloneItCannotHear`, which is expected to fail.

**Found by** a model, testing on real processes.
