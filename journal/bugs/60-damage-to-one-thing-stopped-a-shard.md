# 60. Damage to one thing stopped a whole shard, or a rejoin, for ever

It showed in many forms. Two waits stay on purpose, and some deletes are beyond any rescue. The end of this page has those.

| How it showed | The cause | The fix | The test |
|---|---|---|---|
| A rejoin met a lost undo after it had undone some writes. The re-seed that followed never began | The oldest write that was undone referred to one that the ledger did not have yet | The salvage takes that document from the outbox, or sends the write without what it overwrote (`ReadSalvage`) | `TestARejoinThatMeetsALostUndoAfterSomeStepsBecomesAReseed` |
| One region had lost an item of the ledger, and the other discarded it. The shard stopped | Repair goes by the checksum, and no replica had the item in its old state | A replica also offers a closed item as it was while open (`Recall`) | `TestAnItemThatOneRegionHasLostCanBeDiscardedInTheOther` |
| The sender of a re-seed had lost a part of a large item. The re-seed never ended | A snapshot could not go without such a part | It can, and the part is [sought afterwards](17-a-reseed-deleted-what-its-snapshot-lacked.md). Meanwhile the item is `incomplete`, and its replay is refused | `TestAReseedGoesOnWithoutALostPartOfAnItem` |
| An item was lost on all six replicas. A batch with a decision on it was made void and sent again for ever, so the link stopped. If it was open, the matching after a takeover never ended, and the deposed region was not reinstated | No replica could apply a command that read the item | The item is set aside: see below | `TestTheDiscardOfAnItemThatBothRegionsHaveLostDoesNotStopTheLink`, `TestAnItemThatBothRegionsHaveLostDoesNotHoldUpAReinstatement`, `TestAnItemThatBothRegionsHaveLostDoesNotStopTheSurvivorOfATakeover` |
| All three replicas lost both manifests of a shard that had an unsent write. The shard stayed stopped, though every segment was intact | Only the manifest said where the pages of the index lay | Segments end in a footer: see below | `TestAShardThatHasLostItsManifestsHandsOverAnUnsentWrite` |
| No copy of the index located an unsent write, on any replica. The shard stayed stopped. Seed 1061003835 came to that with one ruined store, the newest of a region's old disks | Only the index knew where an entry lay, and the shard would not give way without it | Entries have labels, and the shard gives way: see below | `TestAShardThatHasLostItsWholeIndexHandsOverAnUnsentWrite`, and `test/stories/damage/unindexed_test.go` |

The review's story of the lost item demanded that its discard be acknowledged in a cut, which [it no longer is](23-a-takeover-undid-decisions.md). The test only has it saved.

**An item that is set aside.** Once an item is written off, the leader proposes a note for it, the same that a re-seed leaves for an item that it went without (`shard/lostitems.go`). Every command then takes the item for missing,
and the note keeps any decision on it. We had rejected two simpler ways. To put the note in the item's place would have a replica that was only down delete the last sound copy, so the item stays where it is.
To pass over it would let its retry be forgotten, so a write that has its idempotency key keeps its record for as long as the tenant is watched. When a copy turns up, the note goes and the decision takes effect.
`TestAnItemThatWasSetAsideComesBackWithItsLastCopy` and `shard/lostitems_test.go` show that.

Meanwhile the item cannot be replayed or discarded, the ledger is not called complete, and the leader goes through the shard's records once a minute, as it does for a stand-in.
A region that took the decision without the item goes on counting it as open. While a node is down, the item is written off only after a minute, and no step of the matching is proposed until then.

Missing is not always a harmless answer. With a tenant's stranded creation set aside, its writes could be replayed into somebody else's tenant of that name, or be discarded with that tenant's token,
and the name could be created again under a lower epoch. A rescued item was also filed a second time by a rejoin. So a decision whose checks meet such an item is now refused, and the other two go by the item's note.
An admin's discard checks nothing, and still works. `shard/lostitems_test.go` has all three.

There were three more (`shard/missing_items_test.go`). The matching after a takeover closed a write as superseded, though only the missing item could show that its key had been used by another write: it now leaves that open.
A second disk's copy of a rescued request was filed beside the missing one, and could be made twice: it is still filed, since it may be the last copy, but its replay is refused.
And a discard that a takeover had stranded was forgotten: the note now keeps it.

**Footers.** Each segment that has blocks of the index ends with a description of their pages, and the last that a change writes also lists the segments and the pages that are in force (`segments/footer.go`). A start that has no manifest
puts the exact version together from those, and writes both manifests again. So the shard needs no re-seed, and a returning disk gives the ledger its outbox.
We did not search the files for blocks instead. That needs no new format, but it cannot tell a page that was dropped from one in force, so deleted keys would come back.

Our first version demanded that the disk have just the segments that the footer lists. A power loss brings back those that the last change deleted, so the footer now names them too.
It costs about 5 bytes for each page and 16 for each segment, twice, at each checkpoint, and some 40 for each page that is written. Segments from before have none, and are read as ever.

It had two more faults. It looked for a footer at the end of every segment, though one of values ends in a caller's bytes, which could crash the start (`TestAValueIsNeverTakenForAFooter`).
And it took the footer of a checkpoint that a power loss had torn, and deleted the segments of the one before (`TestAChangeThatWasTornDoesNotCostTheSegmentsThatItWouldHaveEmptied`).
If every file of the later checkpoints is gone, the footers give an older version. The Raft log shows that it is old, as for any old disk (`TestAnOlderVersionFromTheFootersDoesNotPassForTheCurrentOne`).

The scrub does not read footers. That breaks no promise: a footer is checked whenever it is used, and a damaged one is needed only after both manifests, which every checkpoint writes anew, are lost too.

**Labels.** The footers do not help if one that is needed is damaged in both its files, or with a page that is. So each run of the outbox and the inbox now follows a label with its key, sealed with the secret of the node's Raft log
(`segments/label.go`). A shard gives way even if no index locates some unsent entries. Before a replica's keys are replaced, it searches its files for those entries, sets them aside for the ledger, and keeps a copy of the files, with an alarm,
just as [a returning disk does](13-a-returning-replica-was-erased-with-its-unsent-writes.md). A reassembled state claims only the entries that the other region has, so the followers know to do that too (`Holdings` in `shard/salvage`).
A loss window is listed. If an entry's bytes are destroyed on every replica, to wait would not bring them back.

We did not put what is found into the reassembled state. A label cannot say that its run is in force, and a run of an abandoned branch would take another write's token. So the writes are filed as `outcome_unknown`, with `may_be_in_force`.
One whose records could still be read is listed twice: `incomplete` under its token, and whole. It is [made once](114-a-write-that-was-listed-twice-was-made-twice.md).

At first the search ignored the dictionaries that entries carry. If one had not crossed the link, every unsent write that was compressed with it was found and then dropped, with only a line in the log.
The search now gathers those first, and also sets aside the commands of the Raft log that need them (`TestUnsentWritesAreFoundWithTheDictionaryThatTheyCarry`). If the carrying entry is itself destroyed, those writes stay in the kept files.
At first a change of quota that was found in this way was not made again, since it might be of an abandoned branch. But it names its own entry and its term, and a branch is left only for a later term, so it is now judged like any other
that a disk brings (`TestAnUnsentQuotaThatNoIndexLocatesIsSetAgain`).

A label takes 27 bytes for each run. Each replica with a damaged index reads all its files and needs room to copy them, even if the others turn out to have had all that it hid.
Runs from before labels are found only through the index, so their files are kept and their writes are not filed.

`TestAShardDoesNotGiveWayWhileAnUnsentWriteIsOutOfReach` demanded the stop, and the tests above have taken its place. The labels gave the seed another course, in which no shard is reassembled.
With no value labelled it keeps its course up to the stop, gives way there, and passes.

**A lost item while a node is down.** A command that reads a lost value holds every replica until it is made void. That takes the word of all three, since one that is silent may have applied the command and shown its result.
So with a node down, the other region's discard of a lost item stopped the shard. The leader now reads the items that a batch names before it proposes the batch, whenever a node is out of reach (`mirror/unread.go`).
If one is lost, only the link waits, for the minute that it takes to set the item aside (`TestTheDiscardOfALostItemDoesNotStopAShardWhoseThirdNodeIsDown`). A replay or a discard of an item that is known to be lost is refused before it is proposed.

The wait stays for any other command that is the first to meet damage on both running replicas, such as a client's write or discard, and for a batch that was proposed before the node was missed. To skip such a command on two replicas' word
could take back an answer that the third has given. The status names the node, and starting it ends the wait, on an empty disk if need be (`TestAShardThatALostItemHasStoppedNamesItsThirdNodeAndGoesOnOnceThatStarts`).

**A shard that the other region cannot re-seed.** It stays stopped if its replicas cannot be merged while the other region lacks entries that they have trimmed, or if that region loses its disks just after the shard has given way.
[Neither can end by itself](../findings/loose-ends-repair.md#a-damaged-shard-waits-if-the-other-region-lacks-its-writes). The only way out used to be to move the shard's files aside by hand, which left its writes in files that nothing reads, and the status did not name it.

The status now names `homeport vouch damage`, which says that no sounder disks will come. Each replica of such a shard is then erased like any other that its group has left behind (`replica/giveup.go`), so what the other region lacks goes to the ledger,
and the shard is re-seeded. It is a word of its own, because an operator who gives `vouch disks` for a missing machine does not mean to put a shard's newer records out of force.

Reassembled keys cannot tell a deleted record from one that lay in a hole. So a missing record counts as deleted only if its tenant has as many records as its row says (`wholeTenant` in `shard/lost_deletes.go`),
and the files are kept, with an alarm. A hole that was filled from another checkpoint could match that count by chance. The ledger would then have a delete that nobody made, which only a forced replay carries out.

At first no loss was listed if the other region was empty and had never heard from the shard. The two then confirmed each other as in a new cluster, and the tenants were gone. A test on real processes showed it.
Keys that give way to empty logs now set aside the names of their own, and the leader lists a loss for those (`unlistedLosses` in `shard/losses.go`).

And the writes that only the Raft logs had were lost, if the keys could not be loaded. The group that formed afresh used the same Raft terms again, so its leader took the old entries for its own, and had them deleted.
Each write now names a restart ID of its history (`inHistory` in `replica/rescue.go`, and [bug 128](128-a-rivals-entries-passed-for-the-groups-own.md)). The test is `TestAShardThatIsGivenUpGivesTheLedgerTheWritesOfItsRaftLog`.

Two tests had demanded that these shards go on by themselves, with every record. Those of `test/stories/damage/giveup_test.go` have taken their place. They demand that the shard waits and names the word, that no other word ends the wait,
that sounder disks end it with nothing lost, and that after the word every record is in force or in the ledger.

If the node that has reassembled a shard dies just after its marker, the shard waits for it, with an alarm that names it. That needs two faults, and ends when the node starts, on an empty disk if need be:
`TestAShardIsReassembledAgainIfTheNodeThatDidSoLosesItsDisk`.

**Deletes beside a hole.** A tenant with a hole in its row or its records gave the ledger only the deletes that a log still had. The shard now keeps its extents: each range of keys that came whole from one checkpoint, with that checkpoint's summary
(`replica/reassemble.go`). A record that an extent lacks was deleted if that checkpoint had its put (`listExtents` in `shard/lost_deletes.go`). One age for all would not do, since a hole may be filled from an older checkpoint
(`TestARecordThatAnOlderCheckpointLacksIsNotTakenForDeleted`). Such a shard also trims nothing more, so the deletes of its replay stay in its logs. The test is `TestAShardThatHasGivenWayGivesTheLedgerADeleteBesideAHole`.

The extents are kept with the checkpoint's position, which is stored twice, since a second fault could take the shard's state. Keys that had lost the state and both copies gave only the deletes of whole tenants.
The heads of the Raft log now say whether the keys were reassembled. If not, they are of one checkpoint, which had all up to the last write that any record shows, so they are listed as far as that (`listUndated`).
The test is `TestADiskThatHasLostItsStateAndItsPositionGivesTheLedgerADeleteBesideAHole`.

If the log had also lost every head since a reassembly, a record that lay in a hole was filed as deleted. The keys now say so themselves: by their list of holes until the marker is applied, and then by two keys with no value,
one on each side of the records (`findsReassembled`). The tests are the two named `…ReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete`.

If the pages of the index that have those keys were destroyed too, the false deletes were still filed: 32 in `TestReassembledKeysThatHaveLostEveryTraceOfThatFileNoFalseDelete`. Now every page of reassembled keys has a mark
(`segments/mark.go`). A delete is inferred only from a page that can be read, and no page can be read without its mark. The store takes the mark from the checkpoint's position as that is saved, so a snapshot and a merge have it too.
It is a bit that earlier stores left zero, so those open as they are, and the two keys still speak for keys that 0.1.0 reassembled. Each checkpoint reads one more page, and the first after the re-seed writes the index again.

We first filed no such delete unless the index showed one of the two keys to be absent, and also weighed distrusting a log that has a gap.
Either would drop the real deletes of a disk that was never reassembled and has lost its first and last pages. That takes fewer faults, and loses data. So would a mark that stayed on a page until that was next written.

Some trimmed deletes have no copy left, like any write whose disks are all lost. A loss is listed for each, and the files are kept, with an alarm.

- The key lay in a hole of every replica. The page where it was missing was all that told of it (`TestAShardThatHasLostItsStateGivesTheLedgerADeleteFromBeforeItsLastRestart`).
- Reassembled keys have lost both copies of their extents, and the tenant is not whole. Those were all that told a delete from a hole (`TestReassembledKeysThatHaveLostTheirPositionFileNoFalseDelete`).
- Keys have lost their state and their position, and the record's put is later than all that they still show. Nothing says that they ever had it.

**Damage in both regions.** If each had lost pages of a shard's index on all its replicas, neither could re-seed the other, and the status named no word. To each it looked like a cut, since a shard that cannot be loaded greets nobody.
Its replicas now tell the other region that they are stuck (`tellStuck` in `mirror/giveup.go`), and both statuses name `vouch damage`. After both words the shard begins empty, and the ledger has every record that either region could read
(`TestAShardThatIsStoppedInBothRegionsGivesTheLedgerWhatEitherCanRead`). We did not merge the two regions' keys, since each may have writes that the other lacks.

**Found by** an independent review of `cd3f5b49`.
