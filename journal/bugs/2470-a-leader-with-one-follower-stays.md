# 2470. A leader with one follower stays

**Open.** It is what [2341](2341-one-sick-leader-stopped-its-shards.md) left, and takes two faults.

**How it shows.** One follower is down, and the leader's large packets are lost. Its shards take no writes, and it keeps the lead.

**Cause.** The other follower needs the leader's vote, and Raft refuses that to a shorter log. So to step down would only bring the same leader back. Nor can one bad path show which of its ends is at fault.

**What ends it.** Starting the follower, or mending the network.

**Test.** `TestALeaderThatCannotCommitGivesWayToItsOnlyFollower`, marked.

**Found by** a model, by reading.
