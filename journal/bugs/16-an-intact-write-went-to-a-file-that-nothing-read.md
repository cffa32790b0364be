# 16. An intact stranded write went to a file that nothing read

**How it showed.** A stranded write was damaged on two replicas, and the third was down for long enough to be replaced. When that node returned, it copied its keys to a file that no tool reads, and the ledger never had the write.
Likewise a delete whose entry was destroyed in three outboxes was missing from the ledger, though three Raft logs had its command.

**The cause.** Once a re-seed had gone on without an entry, nothing could add it to the ledger.

**The fix.** A shard's state says which stranded entries were lost, or made up from their records. A replica that has any of those sets them aside before its keys are deleted, as in
[bug 13](13-a-returning-replica-was-erased-with-its-unsent-writes.md), whether it has moved away or is sent a snapshot. Such an item keeps its epoch and `seq`, so it is listed in its place. The copy of the keys is no longer made.

Before a salvage goes without an entry, the leader sets aside the commands that lie between those of the writes on either side of it in its Raft log. They are filed as `outcome_unknown`, since some may have been refused.

**The tests** are `TestAStrandedWriteThatOnlyAReplacedNodeHasReachesTheLedger` and `TestTheCommandOfADeleteWhoseEntryIsLostReachesTheLedger` in `internal/core`.

**The cost.** A write may be in the ledger twice, once `incomplete` and once whole. Each salvage that lacks a command reads the node's Raft log twice more.

**What is left.** Only the leader's Raft log is searched. A command that has left it, and is still in a follower's, is only in that follower's preserved log.
