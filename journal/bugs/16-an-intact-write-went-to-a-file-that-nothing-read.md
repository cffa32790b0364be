# 16. An intact stranded write went to a file that nothing read

**How it showed.** A stranded write was damaged on two replicas, and the third was down for long enough to be replaced. When that node returned, it copied its keys to a file that no tool reads, and the ledger never had the write.
Likewise a delete whose entry was destroyed in three outboxes was missing from the ledger, though three Raft logs had its command.

**The cause.** Once a re-seed had gone on without an entry, nothing could add it to the ledger.

**The fix.** A shard's state says which stranded entries were lost, or made up from their records. A replica that has any of those sets them aside before its keys are deleted, as in
[bug 13](13-a-returning-replica-was-erased-with-its-unsent-writes.md), whether it has moved away or is sent a snapshot. Such an item keeps its epoch and `seq`, so it is listed in its place. The copy of the keys is no longer made.

Before a salvage goes without an entry, each replica sets aside the commands that lie between those of the writes on either side of it in its Raft log. They are filed as `outcome_unknown`, since some may have been refused.
At first only the leader searched, and then every replica that applied a command to do so. Neither was enough: the same damage holds the followers, and they are sent snapshots. So the state names the place, and a replica also searches as it loads that.

**The tests** are `TestAStrandedWriteThatOnlyAReplacedNodeHasReachesTheLedger` and `TestTheCommandOfADeleteWhoseEntryIsLostReachesTheLedger` in `test/stories`.

**A hole in the fix.** A write may be in the ledger twice, once `incomplete` and once whole, and forcing both made it twice. Now the whole item, which is listed first, supersedes the other once it has been made again
(`TestAWriteThatIsFiledIncompleteAndWholeIsReplayedOnce`). The reverse is allowed, since only the whole item has the deletes. A command from a Raft log has no `seq`, so nothing links it to an `incomplete` item, and it is listed after the takeover's items.

**The cost.** Each salvage that lacks a command has the shard's replicas read their Raft logs twice more, by a new command. Each leaves an empty file in `copies/searched`.

**Found by** an independent review of `cd3f5b49`.
