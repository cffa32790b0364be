# 1080. Nodes never found a leader that they followed in Raft

**How it showed.** Seed 153588340196 never settled, on 0.2.0 too. West had been copied to new addresses. One copy was kept,
with the originals of the other two nodes. Both regions stayed fenced, and `homeport recover` did not end that.

**Cause.** The copy led the directory, and the originals followed it in Raft, which answers a heartbeat where it came from.
But they looked the leader's address up in their cluster maps and settings, which had its original's. The leader hailed them
at their copies' addresses. Only a session with the leader could have corrected either map. Without one they had no lease,
and their statuses listed none of the directory's waits.

**Fix.** A node seeks the leader of its own replica of the directory where it hears that node (`Leader` in
`directory/service.go`). It hears only the latest disk of a name.

**Cost.** None.

**Not done.** `Resolve` could go by the heartbeats for every node. But the lease takes the directory's seats from it, and
judges by those whether a predecessor may run.

If the kept copy's `founders` still name the dead copies, neither side has an address of the other. In the simulator the
originals then go on without it, and it lists `voters_missing`. It needs the right `founders`, as it has in the test.

**Test.** `TestNodesFindALeaderThatOnlyItsHeartbeatsLeadTo`.

**Found by** the simulator's fresh seeds, run by a model.
