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

We did not let the leader judge by Raft terms whether an entry was committed. A rival history may have used the same terms, and a mistake would drop an acknowledged write.

**The tests** are `TestAnOldDiskFilesNoWriteThatIsInForce`, `TestARegionThatWasVouchedForFilesNoWriteThatTheOtherHas`, `TestAnItemSaysThatItMayBeInForceIfNothingTells` and `TestARuinedDiskFilesNothingIfItsGroupHasLostNothing` in `internal/core`.

**A hole in the fix.** Seed 1006600022 of the simulator, at `0ad1e098`, filed a record that had long been overwritten, and did not mark it. A replica that could not read its state was left behind, and dropped its log's summary of that state as well.
All its entries and records then seemed to be of incarnation zero, which no log has, so all passed for writes that were out of force. Now the summary is kept, and the entries themselves say what it does not. A write whose incarnation
is still unknown is left out if its records show it, and otherwise has `may_be_in_force`. The tests are `TestAnOldDiskThatHasLostItsStateFilesNoWriteThatIsInForce` and `TestARecordOfAnUnknownIncarnationIsNotFiledAsOutOfForce`.

The checker had caught that by luck: it demanded that every item of unknown outcome be a whole request, which an `incomplete` one rightly is not. It now demands that such an item be part of one, and have `may_be_in_force` if that write survived.

**The cost.** Rescued writes wait on their nodes' disks while the link is cut or the other region is down. A head is six bytes longer. Many items that follow a lost entry have `may_be_in_force` though they are not in force.

**What is left.** After a restart that lists a possible loss, a replica cannot tell whether the last writes of its log were acknowledged, and they are filed as `outcome_unknown`.
That cannot be avoided in general. It could be where an ordinary election overruled them before that restart, which is still open: see the marked test `TestAWriteThatAnElectionOverruledIsNotFiled`.

We worked out a rule for it, and did not build it. An entry was overruled if its log has the lineage that the group had in its term, the group's history ends that term before it,
and the group then applied a client's command before any restart that lists a loss. A new term alone proves nothing, since a leader's first entry precedes its restart.
The record of what a replica has applied keeps the ends of 32 terms, but neither their lineage nor what followed them. And the writes that a replica sets aside have no Raft position,
so it would need the leader's record before it applies its old log. Damage can take a lineage, and a mistake would drop an acknowledged write, whereas today's costs an item that only force replays.
