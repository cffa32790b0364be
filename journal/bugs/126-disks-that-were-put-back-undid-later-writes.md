# 126. Disks that were put back undid later writes that both regions had

Fixed: [an operator chooses between two histories](../decisions/forks-wait-for-a-choice.md). That replaced `supersedes`, `onFormerMachines` and every date below. The twelve tests that this page
calls expected to fail now pass, with that choice. The rest of the page is what was tried before.

**How it showed.** On real processes. Both regions went on from old copies of their disks, and acknowledged `both` writes. East alone was then put back on its former, newer disks, while West stayed up.
98 of those writes were undone in West too, and went to the ledger. The older writes, of lower epochs, were in force again.

**The cause.** Each shard lacked entries that the other had, so each had reason to surrender. The first to hear the other's surrender took over, or else the one with the longer logs. Nothing asked which history was the later.

**The fix.** `supersedes`, in `ownership/reconcile.go`, asks that before either surrenders. The later history is that of a shard which is known to be current: it has been on the same disks since its peer shard confirmed it.
If both are, or neither is, it is the one with the later epoch bump. Only a later bump passes a later term. The later shard goes on serving, and the other surrenders and is re-seeded. What only the former disks had goes to the ledger.

**The test** is `TestDisksThatArePutBackUndoNoWriteThatBothRegionsHadSince`, in `test/stories`. `model/reseed.pml` has one restore, and so does not cover this rule.

**The cost.** None in service, and no format changes. A command to reconcile two such shards that is already in a Raft log is judged by the new rule.

**Trimmed writes.** A re-seed handed over only logs, so a shard that gave way lost what it had trimmed and the survivor lacked. To avoid that, former disks that had trimmed still won. If both histories had trimmed, one lost those writes.
Such a shard now sets aside all that the survivor lacks, as [a single returning replica](13-a-returning-replica-was-erased-with-its-unsent-writes.md) does: entries, records, deletes, creations and settings (`shard/trimmed.go`).
The leader's file is durable before it proposes the snapshot's last piece, and the other replicas write theirs as they apply that. If the leader has no room, the shard keeps its keys, with an alarm.
Shards that did so together at first each counted on the same room, and a tester filled a disk that way. Each write now takes its room (`TestGroupsThatSetWritesAsideTogetherShareTheRoom`).
So trimming no longer favours former disks, whether they have an open takeover, or were taken over while they were swapped.
A tester showed the first of those on real processes, with only one region's disks lost: a survivor that had abandoned its log was put back, and eight later `both` writes were neither in force nor in the ledger.

It does not salvage the entries that it still has. They would pass for a whole branch, so a write whose tenant's creation was trimmed would be shown to another tenant of that name.

**Lost epoch bumps.** If [no machine remembered](33-a-failover-asked-for-a-false-vouch.md) the bumps of the lost history, the later one counted them again, and could have as many or fewer.
Each log now has the offset and the date of its last raise. If both histories have a bump of their own, dated from 2025 to 2049, the later date wins (`datedLater`). Otherwise the counts decide, as before.

**A term that was used twice.** Former disks that had rejoined a lost takeover won against an open one of the same term, whose shard took itself for the one that had gone back. The later epoch bump now decides that too.

The tests of all three are in `test/stories/olddisks/put_back_disks_test.go`.

**Their cost.** Each replica of such a shard reads it once at the switch, and needs room for the writes with no dictionary. Its items are `outcome_unknown`, have no token, and are replayed only by force. It asks for an epoch bump, since the survivor is not shown its epochs.
A put that was overwritten, and whose entry was trimmed, is not filed. The writes of a replica whose own file fails rest on the other two until they are filed. A log's description has two new fields.
And where both histories have a bump and both regions have restarted, a calendar that has gone back past the lost bump now misleads, though the witness remembered the counts (`TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBackBesideAWitness`, expected to fail).

**Former machines that never rebooted.** Their restart is proved, which shows only that they ran nothing since. They were known to be current, so they beat a later history whose region had lost power: 12 of 12 `both` writes went to the ledger.
A shard now notes where its inbox stood at a proved restart. Until it has had more from the other region, it gives way to a history that has other entries of its log and a later epoch bump (`onFormerMachines`), even if it has gone on alone or taken over.
Between two sites the directories still wait for an operator. The test is `TestFormerMachinesThatNeverRebootedUndoNoLaterWrite`. It costs a field in a shard's state, and a later history that has only just made a proved restart now rests on the bumps too.
An independent tester of re-seeds found this form, on real processes.

That rule has another cost. `onFormerMachines` is true after any proved restart while the other region is away, even one that follows a takeover on `vouch disks`.
So if a survivor took over on disks from before an epoch bump, a plain restart of its processes decides whether its takeover stands. With one, it gives way when the other region returns: all that it has written since goes to the ledger,
however long it has served, and the earlier `both` writes are in force again. Without one, those go to the ledger instead. Nothing is lost, and it ends by itself.
An independent tester found this on real processes, between two sites, in 3 of 3 runs.

**A true vouch.** A survivor that had gone on by `vouch region` took any entry that it lacked for proof that the word was false, even one that only former disks had. It no longer does
(`TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayToFormerDisks`). A developer found this form.

**When the regions last met.** A shard notes the date of the last word from a peer shard whose inbox copies its outbox. The date rides with the leader's next command, which comes within 10 s, or within 10 minutes if the shard has long been idle.
That closes two holes, which an independent tester of re-seeds found on real processes.

- The other region was put on disks from a rehearsal of a restore. If it had written nothing since the copy, `supersedes` saw no fork at all. It now sees one if the shard has met that region since the rehearsal's epoch bump, and the peer shard lacks entries that were delivered.
  The test is `TestTheDisksOfARehearsalUndoNoWriteOfARegionThatNeverStopped`.
- Former disks that were falsely vouched for won if only they had an epoch bump. That bump no longer excuses them if both regions were in the other history after it (`metSinceBumpOf`), a date that now outlasts a power loss.
  The test is `TestFalselyVouchedFormerDisksGiveWayThoughOnlyTheyHaveAnEpochBump`.

They cost a field in a command and one in a shard's state, and a command every 10 minutes in an idle shard.

**Former machines that the witness has disowned.** An independent tester found on real processes that machines which were left running also won beside a witness that remembered their successors: 4 of 4 `both` writes went to the ledger.
The witness now tells a directory that it disowns whether it has itself heard the one that took its place (`heardSuccessor`). It never hears a rehearsal, so the other region's word alone does not count.
If it has, and the directory has no lease, each shard notes where its inbox stands, just as at a proved restart (`noteSuccessor`), and `onFormerMachines` does the rest. A restart of its processes would have made the same note.
The directories still wait for an operator. The tests are in `test/stories/copies/left_running_test.go`. It costs a new command, and a field in the witness's answer and in the bulletin.

A first attempt had the other region ignore such machines' shards. That only put the surrender off until the operator had brought the directories together.

**What those left open.** If the lost history had a bump that nobody remembered, and the calendars are wrong, the former disks can still win. The later writes then go to the ledger, trimmed or not, under a listed loss.
`TestDisksThatArePutBackUndoNoLaterWriteThoughTheCalendarsWentBack` is expected to fail. No design closes this where both regions have restarted: the two histories begin from the same disks and neither has seen the other,
so only calendars differ from the run in which they came in the other order. A region that has stayed up is no proof against a later term either, since it may be on machines that were replaced and left running.

Former machines that never restart at all still count as current, unless the witness has told them otherwise. It cannot between two sites, if it has restarted since it heard their successors, or if it does not reach their directory in time
(`TestFormerMachinesThatCannotHearTheWitnessUndoNoLaterWrite`, expected to fail). They can then win once the other region returns to them from a power loss, whether their successors had the same addresses or others.
They do so in each shard where the other region had written since the copy. The later writes go to the ledger, under a listed loss, though both regions had them. Most of the tests `TestFormerMachinesThatWereLeftRunning…` are expected to fail. Stopping the former machines avoids it.

Disks from a rehearsal still win, by their epoch bump, if the region that ran on has restarted too (`TestTheDisksOfARehearsalUndoNoWriteThoughBothRegionsRestart`, expected to fail).
They also win in a shard where the region that is put on them had written nothing since the copy, if no meeting since the rehearsal is recorded (`TestTheDisksOfARehearsalAfterASilentRegionDiedUndoNoWriteOfTheOther` and `TestTheDisksOfARehearsalUndoNoWriteThoughLeadersChangeBeforeAMeetingIsRecorded`, expected to fail).
To let a meeting's date outweigh the counts there would let a wrong calendar overrule a witness. And a survivor that was truly vouched for gives way to former disks if the calendars went back past their last meeting
(`TestASurvivorThatWasTrulyVouchedForDoesNotGiveWayThoughTheCalendarsWentBack`, expected to fail). Its shards then look just as they do after the false vouch above.

**A fix that was undone.** For a time a shard that had stayed up gave way, even after a takeover, if its peer shard had an epoch bump of its log that it never had. That beat machines that were left running, and twice broke a region that had never stopped.
First a shard that only sent passed for left running, when the other region was put on a rehearsal's disks. That was mended. Then an independent tester let East die before the rehearsal: West stopped serving with no operator's word, and 12 of 12 `both` writes were undone, with all that it had written since.

No rule can mend that and keep the fix, because the two stories are one run. West runs on alone, copies of both regions run elsewhere and share writes, and East comes to West on disks from there. Both histories have `both` writes, and only the operator knows which had the real clients.
The old bug was no worse. It takes machines that were left running against the documents' advice, while the new one stopped the only region that was still serving. So the rule is gone, and the region that stayed up wins (`TestTheDisksOfARehearsalAfterARegionDiedUndoNoWriteOfTheOther`).

**An attempt that failed.** Before trimmed writes were filed, any trimmed entry of the later history was at first enough to keep it. Its restarts and raises then outweighed the only copy of a quota (`TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether`).

**Another that failed.** The undone rule failed if the machines that were left running had more bumps than their successors, which looks like a run with a witness in which the calendars went back. To tell those two apart, each log recorded the highest count of bumps that it had passed over. A history that began above a remembered count would have skipped it, and one that counted again would not.
That made the test of more lost bumps pass, but broke the run with a witness: a shard raises its epochs to the remembered count itself before it goes higher, so it skips nothing.
To mark the bumps that were made without a witness would tell the runs apart. But it would only trade this form for others, in which a region that never stopped gives way, so it was not built.

**Found by** an independent reader's check of the promises, on real processes.
