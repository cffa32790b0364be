# 21. The ledger was given writes that were in force, or never acknowledged

**How it showed.** One node started on an old copy of its disk, and the ledger got writes that both regions had long had. The runbook's forced replay then turned `shipped` back into `placed`.
A region that was vouched for in a cut filed a write that the other region had. And one ruined disk filed a write that was never committed, though no loss was listed.

**The cause.** A command in a Raft log has no place in the outbox. The leader looked for it there by its content and its time, and filed whatever it did not find, although the outbox keeps only five minutes.
It did so as soon as it could write, even if it had not heard from the other region. And a replica whose heads had lost their lineage took all its entries for ones from before a loss.

**The fix** has four parts.

- A replica that is erased applies its old log in memory, which gives each accepted command its place ([bug 13](13-a-returning-replica-was-erased-with-its-unsent-writes.md)). The place says whether it is in force, and refused commands drop out.
- The leader files nothing until the other region has taken an entry of its present incarnation. That region then has no entry that the leader lacks.
- Damage may leave a command with no place. The leader then searches the whole outbox, with no regard to the calendar. If the outbox may have trimmed the write, the item has `may_be_in_force`, and the runbook says not to force it.
- Every head of a Raft log has the last restart ID.

We did not let the leader judge by Raft terms alone whether an entry was committed. A rival history may have used the same terms, and a mistake would drop an acknowledged write.

**The tests** are `TestAnOldDiskFilesNoWriteThatIsInForce`, `TestARegionThatWasVouchedForFilesNoWriteThatTheOtherHas`, `TestAnItemSaysThatItMayBeInForceIfNothingTells` and `TestARuinedDiskFilesNothingIfItsGroupHasLostNothing` in `test/stories`.

**A hole in the fix.** Seed 1006600022 of the simulator, at `0ad1e098`, filed a record that had long been overwritten, and did not mark it. A replica that could not read its state was left behind, and dropped its log's summary of that state as well.
All its entries and records then seemed to be of incarnation zero, which no log has, so all passed for writes that were out of force. Now the summary is kept, and the entries themselves say what it does not. A write whose incarnation
is still unknown is left out if its records show it, and otherwise has `may_be_in_force`. The tests are `TestAnOldDiskThatHasLostItsStateFilesNoWriteThatIsInForce` and `TestARecordOfAnUnknownIncarnationIsNotFiledAsOutOfForce`.

The checker had caught that by luck: it demanded that every item of unknown outcome be a whole request, which an `incomplete` one rightly is not. It now demands that such an item be part of one, and have `may_be_in_force` if that write survived.

**The cost.** Rescued writes wait on their nodes' disks while the link is cut or the other region is down. A head is six bytes longer. Many items that follow a lost entry have `may_be_in_force` though they are not in force.

**Writes that an election overruled.** A leader stopped with a write that no follower had. The others elected another and went on, and later lost power. The old leader's write was filed when it returned, though its group could know that it was never committed.
A replica's record of what it has applied now keeps the ends of the terms that a proposal followed before any restart that lists a loss, each with its restart ID (`replica/overruled.go`). A new term alone proves nothing, since a leader's first entry precedes its restart.
Each write that is set aside names the entry that accepted it, and the leader leaves out those past such an end. The name's restart ID comes from the replica's checkpoint and an unbroken run of entries, so neither a rival's terms nor damage can make it drop an acknowledged write.
The tests are `TestAWriteThatAnElectionOverruledIsNotFiled` and `TestAWriteThatOnlyALossyRestartOverruledIsFiled`.

The checker had excused any unanswered call by any later possible loss. It now does so only if the call's shard took no later write before that loss.

**What stands.** If a restart that lists a possible loss follows a write at once, nobody can tell whether it was acknowledged: [every node sees the same either way](../decisions/entries-that-leave-a-log.md#what-we-saw). It is filed as `outcome_unknown`.
So is an overruled write if the returning disk is too damaged to say which history it is of, if its entry was torn, or if the group has been through more than 32 terms since. In doubt we file, since a mistake the other way would drop an acknowledged write.
That breaks no promise. Its client was never told that it had failed, it is not in force, its item says that the outcome is unknown, and nothing is written unless an operator forces it. Any bound on the terms would leave such a case, and the record of them is saved with every checkpoint.

`TestAWriteThatWasNeverCommittedIsNotFiledAfterALossyRestart` and `TestAQuotaThatWasNeverCommittedIsNotMadeAfterALossyRestart` show it, and `promises.md` lists it among the runs that no machine can tell apart. In the first, the three disks have nothing that they could not have in `TestAWriteThatOnlyALossyRestartOverruledIsFiled`, whose write was acknowledged. A leader could sync a note of each commit before it answers, but that would add a sync to every write, and the note could be on the disk that is old.

**Found by** an independent review of `cd3f5b49`.
