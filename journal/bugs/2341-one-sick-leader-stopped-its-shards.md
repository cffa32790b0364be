# 2341. One sick leader stopped its shards

**How it showed.** A leader lost its large packets, or a quarter of all, or one of its checkpoints hung. Its shards took no writes, or took a hundred times as long, for as long as that lasted.
Both followers were well. No alarm named it, and the status said to stop no node.

**Cause.** Health timed a list of calls: a sync, a job, a heartbeat's round trip. None of these faults lengthens one. Nothing looked at whether entries were committed and applied.

**Fix.** [The judge is told the outcome](../decisions/judging-a-leader-by-its-progress.md). A node whose entries wait while its peers stand ready is `Hung`, and then `Sick`.
A hung leader that cannot hand over steps down, and stays out of the election for 2 s. That replaces `watchWorkers`, which knew only of a job that hangs.

**Cost.** The writes that such a leader held end as `unknown`. One that committed badly is named for a minute, or four after a relapse, even if it is mended sooner, and is then given the lead again.

**Test.** `TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed`, `TestANetworkThatLosesEveryNodesPacketsLetsLeadershipRest` and `TestWhoseCommitsAreOverdue`.

`TestAHandOverThatKeepsFailingIsTriedLessAndLess` made handovers fail by losing all of Raft's messages, and expected the leader to stay for a minute. That is this bug. It now loses only the invitations, with the same limits.
`TestATakeoverThatAShardHasYetToCommitIsNotForgotten` needs a leader that keeps an uncommitted entry for a minute. It now pauses one follower, so that nobody can replace that leader.

**Found by** a model, testing on real processes.
