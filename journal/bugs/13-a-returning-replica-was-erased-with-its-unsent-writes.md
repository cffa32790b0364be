# 13. A returning replica was erased with its unsent writes

**How it showed.** East took writes in a cut, started once with its volumes not mounted, and was re-seeded. Its real disks were then put back, and each was erased.
One run lost 17,847 acknowledged writes that were on an undamaged disk. Founders that returned first on empty disks did the same, and so did a mistaken `vouch disks`.

**The cause.** A replica that its group has left behind handed over only its Raft log. Writes that had left that log were in its outbox, which the next snapshot replaced.
Keys were deleted in three places, and none of them asked what the keys held.

**The fix.** One function, `destroy` in `replica/erase.go`, deletes keys: for a snapshot, a merge, a move or a new founding. The leader's offer or report says which places of the two logs it has.
The replica applies the rest of its old Raft log in memory, so that every write has a place, and copies to a file each write whose place the leader lacks: those in its outbox and its inbox, and the items of its ledger.
If its logs have trimmed or lost such entries, it copies the records that they left, and the commands that it still has. Only then are the keys replaced. If the file cannot be written, or the disk refuses a read, the keys stay and an alarm says so.
The node hands the file to the leader, starts over after a restart, and deletes it last. Until then an alarm names the node, and the ledger is not called complete.

We did not keep the keys themselves until the writes were filed. The leader may need this very replica to commit them, and the replica may need the snapshot before it can take an entry.

**The tests** are in `test/stories/olddisks/erasing_test.go`, from `TestDisksThatArePutBackOneAtATimeGiveTheLedgerTheirOutboxes` on.

**The cost.** Such a replica reads its logs and its ledger before it takes a snapshot, and needs room for the writes, with no dictionary to compress them. The files in `copies/unfiled` are new, as are some fields of offers, reports, heads and items.
The items are `outcome_unknown` and have no token, so they are replayed only by force.

**A hole in the fix.** A replica whose index was damaged set aside what it could find, and its segments were then deleted with the rest. Now it first copies its files to a folder in `copies/unfiled`,
and an alarm names that folder until someone takes it away (`replica/unindexed.go`). We copy and do not move, so that a crash at any point leaves the replica as it was. That takes as much room again as the replica, and without the room it stays behind, with an alarm.
It cannot tell whether the hidden keys owed anything, so the alarm may be needless. The test is `TestAReturningDiskThatHasLostItsIndexKeepsItsFiles`.

**Another.** A rival history listed no further loss if its node had been replaced by the time it returned, since only a voter could ask for a restart. A replica that has moved away now asks in its reports,
and stays until the leader's lineage has grown (`replica/rival.go`). That costs what it does for a voter: an election, and a confirmation by the other region. The test is `TestTheLossOfARivalThatHasMovedAwayIsListed`.

**Quotas, homes and discards** are made again by the tenant's owner, as after a takeover ([bug 23](23-a-takeover-undid-decisions.md)). To do so blindly could overwrite a later quota, and the logs that would show that may be trimmed.
So each tenant's quota and home now name the entry that set them, and a replica's decision replaces only one that its own logs had (`shard/lost_decisions.go`). To compare values would not do: after an operator has removed a restored quota, the next disk would set it again.
A move is made again only as a change of home, so no tenant changes hands on an old disk's word.

**Holes in that,** each with a test in `test/stories/ledger/older_decisions_test.go`:

- A move that had `failed` was carried out when its disk returned. A move that hands a tenant over is now made again only if the disk shows that the other region took it, and it is not `done` until its own replicas have recorded that. This costs one more commit in each shard.
- A discard that an election had overruled was made, so a stranded write could no longer be replayed. The replica knew a write's Raft entry by a hash of its request, which a discard or a move does not have. It now notes which Raft entry makes each entry of the outbox.
- A lost move undid a later one that had left the home as it was. Every move now names itself in its tenants' settings, so one that finds them in place writes an entry too. A failback decides no home, and does not.
- Once a quota had been made again, no later one that was lost could replace it, since no log had its name. A decision now also names the entry that made it again, and has its term. Of two that were lost, that of the later term stands.
- A stranded quota of a tenant that was undone was set for somebody else's tenant of that name, since the replica went by the row that it had by then. A decision now says which tenant it was for, and what it chose (`lost_creations_test.go`).

A quota, a discard or a move within its owner whose answer was `unknown` can still be made late, if a restart that lists a loss followed it at once. Nobody can tell that it was not acknowledged ([bug 21](21-the-ledger-was-given-writes-in-force.md)), and `unknown` allows it.

**A delete that has left every log** shows only as a missing record. A replica whose logs lack entries that it owes sets aside a list of its records. The leader files a delete for each record of its own that is not in the list,
if the replica's logs had the write that put it (`shard/lost_deletes.go`). That takes eight bytes for each record, and the leader reads the shard once, and once more for each thousand deletes.

That had three holes. A replica that had lost its state made no list. It now makes one for each tenant whose records are as many as its row says, and the row and the ledger's keys tell which writes it had in force.
A delete that had been discarded was filed again by the next disk, and so was one whose item had been [emptied](88-deleted-documents-stayed-in-the-ledger.md). The ledger now keeps a hash of the record's name for each delete that it files.
The tests are `TestADiskThatHasLostItsStateFilesItsTrimmedDeletes`, `TestAClosedWriteIsNotFiledAgainByADiskThatHasTrimmedIt` and `TestADeleteWhoseItemWasEmptiedIsNotFiledAgain`.

It had two more, with tests in `test/stories/ledger/later_writes_test.go`. Only the shard's own records were compared with the list, and any delete of the record in the ledger was taken for the lost one.
So if the ledger had a put that the lost delete had followed, a replay in order brought the record back. The leader now compares the ledger's puts with the list too, for which it reads the ledger once for each batch of lists.
And a lost delete had the name of the entry after its disk's last, so it could be listed after the put that a newer disk had there. It now has that of the last.

**A lost index.** The store now finds its index again if both manifests are lost ([bug 60](60-damage-to-one-thing-stopped-a-shard.md)). The search for writes used to stop at the first destroyed page. It now goes on beyond it, so a write is found if either its entry or its record is.

The tests of these three are in `test/stories/ledger/lost_decisions_test.go` and `returning_test.go`. An entry of a quota or a move is some 80 bytes longer for each tenant, and the store has a new table.
A decision from before that table has no name, and is not made again.

**Entries that no index locates.** A write was not filed if the pages that located its entry and its record were both destroyed. To search the bare segments for bytes that parse as an entry would have let a tenant put such bytes in a document,
and have a write filed in another's name. Runs of the logs now have [sealed labels](60-damage-to-one-thing-stopped-a-shard.md), by which the replica finds them (`shard/salvage/unindexed.go`). Their items have `may_be_in_force`, since a file may still have a run of an abandoned branch.
The test is `TestAWriteThatDestroyedPagesOfAReturningDiskHideReachesTheLedger`.

At first only the logs had labels, so a write was still lost if its entry had been trimmed or destroyed too. Records, items of the ledger, tenants' rows and settings now have them as well. The replica sets aside each version that it finds
of a key which the index hides, if its offset is owed, and leaves out an item of which any version is closed for good. The tests are those of `test/stories/damage/hidden_values_test.go`, and `TestATrimmedWriteThatBothRegionsHaveLostIsFiledFromADiskWithNoIndex`.
A label takes 19 bytes and its key, on the disk and, for a value of up to 64 bytes, in the cache of the index too. A replica with a damaged index reads all its files up to four times. On a simulated disk, with a tenant's name of 12 bytes and a key of 14, an order of 510 bytes went from 554 bytes to 602, and a record of one byte from 26 to 120.
Values from before have no labels until they are written or moved.

A disk that had lost its summary too filed writes that were in force and had been overwritten, though no loss was listed (seed 1000431028). The leader now leaves out an entry with no incarnation if its own log has the same request
at that offset (`TestAnEntryWithNoIncarnationIsNotFiledIfTheLogHasItsRequestThere`). If it has trimmed that, nothing can tell, and the item has `may_be_in_force`.

**A lost creation** was filed with the quota and the home that the first disk to return knew, and not at all if it had left every log. Such a replica now sets aside all its tenants, and the leader files the creation of each that it has neither
in force nor in the ledger (`shard/lost_creations.go`). The settings no longer travel in the item. Both regions keep the latest of them in a table, by the tenant's [identity](64-a-name-mixed-two-tenants.md), and whoever creates that tenant again,
by a replay or a retry, makes them. To amend the item would have missed the retry. Such a tenant is owned by the region that creates it until a failback, since only its owner can change a setting. The tests are in `test/stories/ledger/lost_creations_test.go`.

Such a creation lost its epoch as it was filed. An imported tenant that had epoch 500,000,000,000,001 came back with 10,000,000,000,001. The item now says where its tenant began. A replay begins above that,
and a tenant that has the name is raised past it, as past a stranded creation (`TestARescuedImportComesBackAboveItsEpoch`).

**A put that comes after the list.** A record is created and deleted, and both regions lose that. A disk that has trimmed both entries returns, and then one that has only the put. The put was filed and the delete was not, since
nobody knew the record's name while there was a list to look it up in. Both regions now keep each list for good, and look up every write that they file, also in a re-seed (`shard/kept_lists.go`).
They keep only the records whose last put was lost, at eight bytes each, since no other can have followed a lost put. The test is `TestTheLostDeleteOfARecordIsFiledThoughItsPutComesOnALaterDisk`.

A disk that had lost its state missed such a delete in either order, since its list spoke of a `seq` and a rescued put has none. Its lists now name offsets too, and its ledger's keys say which of those were undone
(`TestADiskThatHasLostItsStateFilesTheDeleteOfARecordThatOnlyAnotherDiskHas`).

**A summary that was too short.** A disk that has lost its state goes by the summary in its Raft log, which named only the incarnations since the last trimmed entry. If both regions had lost all of those, nothing told a record that the disk
had deleted from one that it never had. A summary now names them all, at some 15 bytes each in two heads of the log and two keys for each checkpoint.
The test is `TestAShardThatHasLostItsStateGivesTheLedgerADeleteFromBeforeItsLastRestart`. It used to demand the delete of a record whose page it had destroyed along with the state. It now deletes one on another page too,
and demands that delete, no other, a listed loss and the kept files.

**What no design can bring back.** A write is gone if no byte of it is left: a put that was overwritten and whose entry has left the files, or a delete whose entry has, on a disk that has lost the page where its record is missing.
A loss window covers both, and a disk with a damaged index keeps its files, with an alarm.

**Found by** an independent review of `cd3f5b49`.
