package mutants

// repairMutants each break the rule that repair never destroys.
var repairMutants = []mutant{
	oneEdit("divergence: answer with another checksum than the leader's",
		"raft/replica/current.go", " || pv.checker.silenced()", "",
		catcher{"internal/core/raft/replica", "TestAFollowerThatMisappliesAnEntryIsRebuilt"}),
	oneEdit("divergence: outvote the leader whose outcomes were acknowledged",
		"raft/replica/comparison.go", "Agreed: ck.agreedIn == ck.applied.Term", "Agreed: false",
		catcher{"internal/core/raft/replica", "TestALeaderIsRightAgainstFollowersThatAgreedWithIt"}),
	oneEdit("divergence: hand over to a replica that differs",
		"raft/replica/turn.go", " && !pl.checker.silenced()", "",
		catcher{"internal/core/raft/replica", "TestNoLeaderHandsOverToAReplicaThatIsYetToBeCompared"}),
	oneEdit("divergence: trust the keys of an earlier release",
		"raft/replica/divergence.go", "if can && ck.applied.Index != 0", "if false && can && ck.applied.Index != 0",
		catcher{"internal/core/raft/replica", "TestKeysOfAnEarlierReleaseAreComparedUnasked"}),
	oneEdit("divergence: lead though no other replica is known to be alike",
		"raft/replica/group.go", " && !g.checker.unbacked", "",
		catcher{"internal/core/raft/replica", "TestTwoThatDifferWaitForTheThird"}),
	oneEdit("divergence: answer from an earlier release's keys before they are compared",
		"raft/replica/divergence.go", "ck.unbacked = ck.log.head.Uncompared", "",
		catcher{"internal/core/raft/replica", "TestKeysOfAnEarlierReleaseAreComparedUnasked"}),
	oneEdit("divergence: forget a difference on being elected",
		"raft/replica/lead.go", "rep.checker.beginLeading()", "",
		catcher{"internal/core/raft/replica", "TestAFollowerThatMisappliedAnEntryAndIsThenElectedAnswersNobody"}),
	oneEdit("divergence: wait for ever for a scan",
		"raft/replica/host.go", "h.watchScans()", "",
		catcher{"internal/core/raft/replica", "TestAComparisonEndsThoughAScanHangs"}),
	oneEdit("divergence: give each scan a worker",
		"raft/replica/key_scan.go", "ck.host.scans.turn == nil", "true",
		catcher{"internal/core/raft/replica", "TestANodesScansTakeTurns"}),
	oneEdit("divergence: keep no checksum of the directory",
		"region/directory/proposals.go", "c.AfterSecondRelease = true", "",
		catcher{"test/stories/damage", "TestAReplicaOfTheDirectoryThatDiffersIsNamedAndRebuilt"}),
	oneEdit("divergence: keep no files",
		"raft/replica/unfiled.go", "false, diverged", "false, false",
		catcher{"test/stories/damage", "TestAReplicaThatDiffersFallsSilentKeepsItsFilesAndIsRebuilt"}),
	oneEdit("repair: list all damage at once",
		"storage/segments/damage.go", "return all >= mostAwaitingRepair", "return all < 0",
		catcher{"internal/core/storage/segments", "TestWideDamageIsListedOnlyAsFastAsItIsDealtWith"}),
	{
		"repair: name a reassembly's entries by an outdated state",
		[]edit{{"shard/reassembled.go", "return misnames &&", "return false && misnames &&"}},
		catcher{"test/stories/damage", "TestAReassemblyWithAnOutdatedStateFilesNoWriteThatIsInForce"},
	},
	{
		"repair: take a value that is not the one that was lost",
		[]edit{{"storage/segments/damage.go", "still.Checksum == engine.ChecksumOf(values[i])", "values[i] != nil"}},
		storeFaults,
	},
	{
		"repair: keep the index once",
		[]edit{{"storage/segments/draft.go", "bases: &stream{space: s, mirrored: true}", "bases: &stream{space: s}"}},
		storeFaults,
	},
	{
		"repair: delete the segments of a manifest that cannot be read",
		[]edit{{"storage/segments/store.go", "s.keepStrays(names)", ""}},
		catcher{"internal/core/storage/segments", "TestUnreadableFilesCostOnlyTheirOwnSpaceAndOnlyWhileTheyLast"},
	},
	{
		"repair: take an item that a re-seed went without for one that never existed",
		[]edit{{"shard/lacking.go", `c.state.ItemsSetAside = c.lacksItems("")`, ""}},
		catcher{"internal/core/shard", "TestAnothersTenantHasNoPartInAWriteWhoseCreationAReseedWentWithout"},
	},
	{
		"repair: replay a write whose creation is set aside",
		[]edit{{"shard/keyspace/hidden.go", "s.MetHidden = s.MetHidden || hidden", ""}},
		catcher{shardTests, "TestAWriteIsNotTakenForMadeWhileTheOtherUseOfItsKeyIsMissing"},
	},
	{
		"repair: go on from footers that leave a segment out",
		[]edit{{"storage/segments/footer.go", "if !slices.Equal(slices.Sorted(maps.Keys(v.segments)), onDisk) {", "if _ = maps.Clone(v.segments); false {"}},
		catcher{"internal/core/storage/segments", "TestTheSegmentsAloneGiveNoVersionThatLeavesOneOfThemOut"},
	},
	{
		"repair: answer a retry from an older use of its key while its item is missing",
		[]edit{{"shard/lostitems.go", "(len(names) > 1 || first.Epoch <= ledger.EpochOf(name))", "len(names) > 1"}},
		catcher{"internal/core/shard", "TestARetryIsNotAnsweredFromAnOlderUseOfItsKeyWhileItsItemIsMissing"},
	},
	{
		"repair: close a namesake on the word of a missing item",
		[]edit{{"shard/namesakes.go", "c.surelySame(item, of)", "!c.different(item, of)"}},
		catcher{"internal/core/shard", "TestADecisionClosesNoOtherUseOfItsKeyWhileAnItemIsMissing"},
	},
	{
		"repair: forget the retry of an item that is set aside",
		[]edit{{"shard/namesakes.go", "l.mayRepeatHidden(c, e.Tenant, e.IdempotencyKey)", "false"}},
		catcher{"internal/core/shard", "TestAWriteIsNotMadeTwiceThoughItsRetryCameWhileItsItemWasSetAside"},
	},
	{
		"repair: let a snapshot's damage replace a sound value",
		[]edit{{"raft/replica/tables.go", "case value != nil:", "case value != nil && false:"}},
		catcher{"internal/core/raft/replica", "TestASnapshotCarriesDamageAndTakesNothingSoundAway"},
	},
	{
		"repair: cut the log off at a gap",
		[]edit{{"raft/replica/log_fragments.go", "l.fragments = append(pieces, wal.Readable(l.fragments)...)", "l.fragments, _ = nil, pieces"}},
		catcher{"internal/core/raft/replica", "TestThreeLogsThatAreDamagedInDifferentEntriesMendEachOther"},
	},
	{
		"repair: close a gap by index alone",
		[]edit{{"raft/replica/log_fragments.go", "before > commit && (term == first || term == f.TermBefore)", "before > commit"}},
		catcher{"internal/core/raft/replica", "TestAGapIsNotClosedWithAnEntryThatWasReplacedInIt"},
	},
	{
		"repair: go on from half a batch",
		[]edit{{"raft/replica/hold.go", "hd.keys.Rewind()\n\thd.shown, hd.applied = max(hd.shown, hd.applied.Index), hd.checkpointer.sealed.applied", "hd.keys.Rewind()"}},
		catcher{"internal/core/raft/replica", "TestRandomDamage"},
	},
	{
		"repair: make void a write that may have been acknowledged",
		[]edit{{"raft/replica/void.go", "hd.verifier.sound && j.failedOn.index > max(hd.shown, hd.verifier.bestLog.index)", "hd.verifier.sound"}},
		catcher{"internal/core/raft/replica", "TestAWriteThatWasEverAppliedIsNeverMadeVoid"},
	},
	{
		"repair: delete the keys of a replica that is left behind",
		[]edit{{"raft/replica/erase.go", "er.abandon(why, false)", "er.eraseKeysToo(why, nil)"}},
		catcher{"internal/core/raft/replica", "TestAnErasedReplicaKeepsItsValuesUntilItIsReplaced"},
	},
	{
		"repair: forget the entries of a log that is erased",
		[]edit{{"raft/replica/erase.go", "l.setKept(append(l.head.Kept, stretches...))", ""}},
		catcher{"internal/core/raft/replica", "TestWritesOfAReplicaThatAVouchLeftOutAreRescued"},
	},
	{
		"repair: let the segments of an erased log be used again before a damaged value is sought in them",
		[]edit{{"raft/replica/erase.go", "l.setKept(append(l.head.Kept, stretches...))", ""}},
		catcher{"internal/core/raft/replica", "TestAnErasedReplicaKeepsItsEntriesUntilItIsReplaced"},
	},
	{
		"repair: trim a log that has yet to be searched",
		[]edit{{"raft/replica/rebuild.go", "return g.repairer.mayNeedItsLog()", "return false"}},
		catcher{"internal/core/raft/replica", "TestALogIsKeptUntilItHasBeenSearched"},
	},
	{
		"repair: write over a log before the store has been scrubbed",
		[]edit{{"raft/replica/rebuild.go", "rr.keys.Unchecked() || ", ""}},
		catcher{"internal/core/raft/replica", "TestALogIsKeptUntilTheStoreHasBeenScrubbed"},
	},
	{
		"repair: scrub nothing else after meeting damage",
		[]edit{{"storage/segments/scrub.go", "s.store.newDamage.Store(true)", ""}},
		catcher{"test/stories/damage", "TestDamageInOneShardHasTheOthersScrubbedBeforeTheLogIsReused"},
	},
	{
		"repair: call a store sound before it has been scrubbed",
		[]edit{{"raft/replica/remains.go", "rr.keys.Unchecked() || ", ""}},
		catcher{"internal/core/raft/replica", "TestAReplacedNodeKeepsItsReplicaUntilItsLeaderHasBeenScrubbed"},
	},
	{
		"repair: forget what a start could not read",
		[]edit{{"raft/wal/open.go", ", r.unreadOf(id)", ""}},
		catcher{"test/stories/damage", "TestAWriteThatAStartCouldNotReadIsRescuedWhenTheDiskRecovers"},
	},
	{
		"repair: keep nothing for a group of which a start could read no record",
		[]edit{{"raft/replica/kept.go", "len(s.AtOpen.Unread) > 0", "false"}},
		catcher{"test/stories/damage", "TestAWriteIsRescuedFromALogOfWhichAStartCouldReadNothing"},
	},
	{
		"repair: salvage without a write that a node which is down may have",
		[]edit{{"shard/mirror/reseed.go", "if !conclusive {", "if false {"}},
		catcher{"test/stories/damage", "TestASalvageWaitsForTheOnlyNodeThatHasAStrandedWrite"},
	},
	{
		"repair: take an old tear for a sign that the disk is old",
		[]edit{{"raft/replica/watermark.go", "h.logs.AtOpen.TornSince(durableTo)", "h.logs.AtOpen.LastGap != 0"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordCoversATornWriteThroughARestartOfTheProcess"},
	},
	{
		"repair: take a write that the watermark shows synced for a tear",
		[]edit{{"raft/replica/watermark.go", " || h.logs.AtOpen.TornSince(durableTo)", ""}},
		catcher{"internal/core/raft/replica", "TestAStandingWordDoesNotCoverALastWriteThatTheWatermarkShowsSynced"},
	},
	{
		"repair: take damage before the last write for a tear",
		[]edit{{"raft/wal/torn.go", " && !w.spoiled", ""}},
		catcher{"internal/core/raft/replica", "TestAStandingWordDoesNotCoverAWriteThatAnotherFollowed"},
	},
	{
		"repair: overlook that a log's oldest file is missing",
		[]edit{{"raft/wal/replay.go", "numbers[0] > r.retired+1", "false"}},
		catcher{"internal/core/raft/replica", "TestALogWhoseOldestFileIsGoneIsNotCurrent"},
	},
	{
		"repair: take a read error for the end of the log",
		[]edit{{"raft/wal/replay.go", "!known && !whole ||", "false && !whole ||"}},
		catcher{"internal/core/raft/replica", "TestAnEndThatCannotBeReadIsAGap"},
	},
	{
		"repair: offer entries that were cut off, although the log has changed since",
		[]edit{{"raft/wal/replay.go", "k.Reason = replicapb.Kept_OVERTAKEN", "_ = k"}},
		catcher{"internal/core/raft/replica", "TestEntriesThatCanBeReadAgainAreOfferedToOthersOnly"},
	},
	{
		"repair: leave the Raft logs out of the search for a document",
		[]edit{{"shard/rebuild/rebuild.go", "offer(r, source)", "_ = source"}},
		catcher{"test/stories/damage", "TestARecordThatOnlyTheRaftLogsHaveSurvives"},
	},
	{
		"repair: take over with records that are half undone",
		[]edit{{"shard/ownership/shard_state.go", "return stranding != nil", "return stranding != nil && false"}},
		catcher{"internal/core/shard", "TestAShardThatGaveUpItsUndoNeverTakesOver"},
	},
	{
		"repair: reassemble a shard for a region that has nothing",
		[]edit{{"shard/ownership/shard_state.go", "return !a.unfit() && !peerShard.TrimmedPast(a)", "return true"}},
		catcher{"test/stories/damage", "TestAShardDoesNotGiveWayToOneThatHasNothingEvenIfItHasTrimmedNothing"},
	},
	{
		"repair: keep what a shard has trimmed only in its store",
		[]edit{{"raft/replica/checkpoint.go", "cp.repairer.logSummary()", ""}},
		catcher{"internal/core/raft/replica", "TestACheckpointPutsItsSummaryInTheLog"},
	},
	{
		"repair: give way, and search no files for the writes that no index locates",
		[]edit{{"raft/replica/unfiled.go", "holdings != nil && er.indexInDoubt()", "false"}},
		catcher{"test/stories/mirroring", "TestAShardThatHasLostItsWholeIndexHandsOverAnUnsentWrite"},
	},
	{
		"repair: believe a label without its seal",
		[]edit{{"storage/segments/label.go", " || xxh3.HashSeed(data[sealedFrom:end], s.salt()) != binary.LittleEndian.Uint64(data[tagBytes:])", ""}},
		catcher{"internal/core/storage/segments", "TestALabelInsideAValueIsNotFound"},
	},
	{
		"repair: merge checkpoints of different indexes",
		[]edit{{"raft/replica/merge.go", "a.Index == b.Index && a.Term == b.Term && ", ""}, {"raft/replica/merge.go", " && bytes.Equal(a.Summary, b.Summary)", " && !bytes.Equal(a.Summary, nil)"}},
		catcher{"test/stories/damage", "TestAReplicaAdvancesToAnothersCheckpointBeforeTheyMerge"},
	},
	{
		"repair: go back to the durable checkpoint, and keep the keys of a later one",
		[]edit{{"raft/replica/merge.go", "rr.keys.DropUnsaved()", ""}},
		catcher{"test/stories/damage", "TestAShardThatUndoesItsWritesBeforeItIsMergedIsNotReseeded"},
	},
	{
		"repair: merge runs that overlap",
		[]edit{{"shard/rebuild/splice.go", "in.From(keyspace.OffsetOf(previous) + 1)", "in.Items"}},
		catcher{"test/stories/damage", "TestAMergedShardCanUndoItsWrites"},
	},
	{
		"repair: reassemble a shard while its disks only refuse reads",
		[]edit{{"storage/engine/damage.go", "return !refused(d.Cause)", "return true"}},
		catcher{"test/stories/damage", "TestAShardWhoseDisksRefuseReadsWaitsEvenIfAllHasCrossedTheLink"},
	},
	{
		"repair: leave the holes of one replica unfilled",
		[]edit{{"raft/replica/reassemble.go", "s.donor+1 < len(r.donors)", "false"}},
		catcher{"test/stories/damage", "TestThreeIndexesThatAreDamagedInDifferentPagesLoseNoWrite"},
	},
	{
		"repair: say that a record is missing which was lost before a re-seed",
		[]edit{{"shard/snapshot.go", "return portable, keyspace.StandIn(n.lost[string(d.Key)], d.Checksum)", "return keyspace.LackingKey(portable), lackingNote(d.Checksum)"}},
		catcher{"test/stories/damage", "TestARecordThatIsLostAtTheSenderDoesNotHoldUpAReseed"},
	},
	{
		"repair: let a re-seed replace a sound record with a stand-in",
		[]edit{{"shard/snapshot.go", "seed.Lost, size = append(seed.Lost, l), size+int(l.Size)", "_ = l"}, {"shard/staging.go", "!state.MayHaveStandIns || spent", "true"}},
		catcher{"test/stories/damage", "TestAReseedKeepsARecordThatTheSenderHasWrittenOff"},
	},
	{
		"repair: let a re-seed drop a sound item of the ledger",
		[]edit{{"shard/standins.go", "return notedAsLacking(portable, value)", "return nil"}, {"shard/staging.go", "!state.MayHaveStandIns || spent", "true"}},
		catcher{"test/stories/damage", "TestAReseedKeepsAnItemOfTheLedgerThatTheSenderHasWrittenOff"},
	},
	{
		"repair: finish a re-seed while the only node that may have a record is down",
		[]edit{{"shard/mirror/reseed.go", "if !conclusive {", "if false {"}, {"shard/staging.go", "!state.MayHaveStandIns || spent", "true"}},
		catcher{"test/stories/damage", "TestAReseedWaitsForTheOnlyNodeThatMayHaveARecord"},
	},
	{
		"repair: delete the old bank while the new one has a stand-in",
		[]edit{{"shard/staging.go", "!state.MayHaveStandIns || spent", "true"}},
		catcher{"internal/core/shard", "TestTheOldBankIsKeptUntilTheNewOneIsWhole"},
	},
	{
		"repair: keep a stand-in although its record has been found",
		[]edit{{"shard/standins.go", "c.set(key, r.Values[i])", "_ = key"}},
		catcher{"test/stories/damage", "TestAStandInGivesWayToItsRecordOnceThatIsFound"},
	},
	{
		"repair: erase a replica that has moved away while the shard has a stand-in",
		[]edit{{"shard/standins.go", "return s.state.MayHaveStandIns", "return false"}},
		catcher{"test/stories/olddisks", "TestAnOldDiskThatHasMovedAwayKeepsItsKeysWhileTheShardHasAStandIn"},
	},
	{
		"repair: give up a sound record for a snapshot that has its stand-in",
		[]edit{{"raft/replica/tables.go", "in.wouldLoseValueOf(&g.repairer, key, value)", "false"}},
		catcher{"test/stories/damage", "TestTheLastCopyOfARecordOutlivesASnapshotAndARestart"},
	},
	{
		"repair: salvage without an entry that was written off while its node was down",
		[]edit{{"shard/mirror/reseed.go", "s.seek(slices.Clone(named), ", "s.seek(nil, "}},
		catcher{"test/stories/damage", "TestASalvageWaitsForTheOnlyNodeThatHasAStrandedWrite"},
	},
	{
		"repair: store zeros in place of a lost value's remains",
		[]edit{{"storage/segments/draft.go", "copy(stored, remains)", ""}},
		catcher{"test/stories/damage", "TestASnapshotLeavesAReplicaItsRemainsOfALostRecord"},
	},
	{
		"repair: search for a value only in the entries that the log knows of",
		[]edit{{"raft/replica/rebuild.go", "files.EveryProposal(rr.id.inLog())", "files.EveryProposal(DirectoryGroup.inLog())"}},
		catcher{"internal/core/raft/replica", "TestAValueComesFromAnEntryThatIsDamagedInAnotherWrite"},
	},
	{
		"repair: search for a document only in commands that are whole",
		[]edit{{"core.go", "Scavenge: rebuild.Scavenge,", ""}},
		catcher{"test/stories/damage", "TestADocumentComesFromWhatIsLeftOfItsCommand"},
	},
	{
		"repair: trust a sound copy of a document no more than one in a damaged run",
		[]edit{{"shard/rebuild/rebuild.go", "site.offer(compressed, !r.store.MetDamage)", "site.offer(compressed, false)"}},
		catcher{"test/stories/damage", "TestARunComesFromRecordsAndFromAnotherReplicasRemains"},
	},
	{
		"repair: overlook what a log file's earlier use has left in it",
		[]edit{{"raft/wal/labels.go", "earlierSegments = 4096", "earlierSegments = 0"}},
		catcher{"internal/core/raft/replica", "TestAValueComesFromAFileThatTheLogHasRetired"},
	},
	{
		"repair: look for a value only through the index",
		[]edit{{"raft/replica/rebuild.go", "rr.savedKeys().FindUnindexed(damage, values)", ""}},
		catcher{"test/stories/damage", "TestAReplicaWithoutAnIndexSuppliesAValue"},
	},
	{
		"repair: destroy keys that have lost their index, and keep no copy",
		[]edit{{"raft/replica/unfiled.go", "keep || !whole &&", "keep || false &&"}},
		catcher{"test/stories/olddisks", "TestAReturningDiskThatHasLostItsIndexKeepsItsFiles"},
	},
	{
		"repair: destroy reassembled keys that alone show a delete, and keep no copy",
		[]edit{{"shard/salvage/audit.go", "old.KeepFiles()", ""}},
		catcher{"test/stories/damage", "TestAShardThatHasGivenWayGoesOnAtAWordIfTheOtherRegionForgetsForGood"},
	},
	{
		"repair: take a record in a hole of reassembled keys for deleted",
		[]edit{{"shard/salvage/key_lists.go", "!a.stateless && !a.own.Damaged", "!a.stateless"}},
		catcher{"test/stories/damage", "TestARecordThatLayInAHoleIsNotTakenForDeleted"},
	},
	{
		"repair: look for no deletes between the holes of reassembled keys",
		[]edit{{"shard/salvage/key_lists.go", "\ta.listExtents()\n", ""}},
		catcher{"test/stories/damage", "TestAShardThatHasGivenWayGivesTheLedgerADeleteBesideAHole"},
	},
	{
		"repair: take a record that an older checkpoint lacks for deleted",
		[]edit{{"shard/lost_deletes.go", "list.Through == nil ||", "true ||"}},
		catcher{"test/stories/damage", "TestARecordThatAnOlderCheckpointLacksIsNotTakenForDeleted"},
	},
	{
		"repair: give up a damaged shard whose peer shard may be sound",
		[]edit{{"shard/mirror/giveup.go", "return heard && (", "return (heard || true) && ("}},
		catcher{"test/stories/damage", "TestAWordOnDamageGivesUpNoShardWhosePeerShardIsCutOff"},
	},
	{
		"repair: look up no later put in the kept lists",
		[]edit{{"shard/ledger.go", "rs.fileDeletesAfter(c, f.writes)", ""}},
		catcher{"test/stories/ledger", "TestTheLostDeleteOfARecordIsFiledThoughItsPutComesOnALaterDisk"},
	},
	{
		"repair: keep a list without its recent records",
		[]edit{{"shard/kept_lists.go", "slices.Values(list.Recent)", "slices.Values(list.Recent[:0])"}},
		catcher{"test/stories/ledger", "TestTheLostDeleteOfARecordIsFiledThoughItsPutComesWithAWholeShard"},
	},
	{
		"repair: give a write to any tenant of its name that is old enough",
		[]edit{{"shard/salvage/unindexed.go", "t.FirstEpoch == w.Epoch", "t.FirstEpoch <= w.Epoch"}},
		catcher{"test/stories/requests", "TestAWriteOfAnImportIsNotGivenToTheOnlyTenantThatTheFilesKnow"},
	},
	{
		"repair: force a rescued write into whichever tenant has the name",
		[]edit{{"shard/kind_write.go", "case stray:", "case stray && false:"}},
		catcher{"test/stories/requests", "TestAWriteOfAnUnknownTenantIsNotForcedIntoALaterOneOfItsName"},
	},
	{
		"repair: hand a write over without the restart ID of its proposal",
		[]edit{{"raft/replica/rescue.go", "HistoryTag: tag}", "HistoryTag: tag & 0}"}},
		catcher{"test/stories/damage", "TestDamageToTheStartOfARaftLogFilesNoRefusedWrite"},
	},
	{
		"repair: judge an entry by its term alone",
		[]edit{{"raft/replica/rescue.go", "slices.Contains(shared, end.HistoryTag)", "len(shared) >= 0"}},
		catcher{"test/stories/damage", "TestTheRaftLogOfARivalReachesTheLedgerThoughItHasLostAllItsHeads"},
	},
	{
		"repair: fill a gap from another history",
		[]edit{{"raft/replica/gap.go", "!ofAskersHistory(g.logMender.restartIDs())", "!g.historian.holdsRestartID(request.RestartIds[0])"}},
		catcher{"internal/core/raft/replica", "TestTheGroupFillsNoGapInARivalsLog"},
	},
	{
		"repair: name a Restart in the heads only once it is applied",
		[]edit{{"raft/replica/log.go", "l.state.GetLineage()); len(l.restarts) > 0 {", "l.state.GetLineage()); false {"}},
		catcher{"internal/core/raft/replica", "TestARivalsEntriesAreRescuedThoughItNeverAppliedItsRestartAndHasLostIt"},
	},
	{
		"repair: name only the last incarnation in a summary",
		[]edit{{"shard/ownership/shard_state.go", "for _, span := range l.Spans {", "for _, span := range l.Spans[max(0, len(l.Spans)-1):] {"}},
		catcher{"test/stories/damage", "TestAShardThatHasLostItsStateGivesTheLedgerADeleteFromBeforeItsLastRestart"},
	},
	{
		"repair: let only the log say that keys were reassembled",
		[]edit{{"shard/salvage/key_lists.go", " && !a.findsReassembled()", ""}, unmarkedPages},
		catcher{"test/stories/damage", "TestReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete"},
	},
	{
		"repair: overlook the list of holes of keys that have lost their position",
		[]edit{{"raft/replica/unfiled.go", " && !awaitsMarker(er.id, er.repairer.savedKeys())", ""}, unmarkedPages},
		catcher{"test/stories/damage", "TestNewlyReassembledKeysThatHaveLostTheirPositionAndEveryLaterHeadFileNoFalseDelete"},
	},
	{
		"repair: take the holes of keys that have lost their extents for deletes",
		[]edit{{"raft/replica/unfiled.go", " && !reassembled", " && (true || reassembled)"}, unmarkedPages},
		catcher{"test/stories/damage", "TestReassembledKeysThatOnlyTheLogKnowsForSuchFileNoFalseDelete"},
	},
	{
		"repair: sort a rescued creation by its offset",
		[]edit{{"shard/rescue.go", "if ledger.IsCreation(item) { // It must sort", "if false { // It must sort"}},
		catcher{"test/stories/ledger", "TestAForcedCreationLetsInTheWritesOfALaterDisk"},
	},
	{
		"repair: look for no deletes in keys that were reassembled without their state",
		[]edit{{"shard/salvage/key_lists.go", "if a.unnamed {", "if false {"}},
		catcher{"test/stories/damage", "TestAShardThatHasGivenWayGivesTheLedgerADeleteThatNoLogHas"},
	},
	{
		"repair: list no loss for a shard that begins again from nothing",
		[]edit{{"shard/salvage/audit.go", "logsAreEmpty(a.group) && ", "false && "}},
		catcher{shardTests, "TestKeysWithNoWriteStillNameTheLogsOfAShardThatBeganAgain"},
	},
	{
		"repair: take an entry of an earlier founding of the group for one of the same term",
		[]edit{{"raft/replica/rescue.go", "slices.Contains(shared, end.HistoryTag)", "len(shared) >= 0"}},
		catcher{"test/stories/damage", "TestAShardThatIsGivenUpGivesTheLedgerTheWritesOfItsRaftLog"},
	},
	{
		"repair: take a rival's entry for one of the same term, if the two share their first Restart",
		[]edit{{"raft/replica/rescue.go", "slices.Contains(shared, end.HistoryTag)", "len(shared) >= 0 && len(a.Lineage) > 1"}},
		catcher{"test/stories/damage", "TestTheRaftLogOfARivalReachesTheLedgerThoughItsTermsWereUsedAgain"},
	},
	{
		"repair: give up a damaged shard on a word that was meant for a missing machine",
		[]edit{{"frontdoor/router/words.go", "VouchDisks(word.Covers)", "VouchDisks(word.Covers)\nr.Mirror.VouchDamage(word)"}},
		catcher{"test/stories/damage", "TestReplicasThatCannotBeMergedGiveEveryRecordToTheLedgerAtAWord"},
	},
	{
		"repair: give way to a region that cannot send a snapshot",
		[]edit{{"shard/mirror/peer.go", "!h.CannotSeed", "true"}},
		catcher{"test/stories/damage", "TestShardsThatAreDamagedInBothRegionsServeWhatTheyCan"},
	},
	{
		"repair: wait for ever for a directory that no replica can read",
		[]edit{{"core.go", "return d.RemoteIsLed()", "return false"}},
		catcher{"test/stories/damage", "TestADirectoryOfWhichNothingCanBeReadFormsAfresh"},
	},
	{
		"repair: replay a log past a condition on a lost record",
		[]edit{{"shard/commit.go", "c.stopReplay(c.shardState.Outbox.End)", ""}},
		catcher{"test/stories/damage", "TestWritesBehindAConditionOnALostValueReachTheLedger"},
	},
	{
		"repair: go on giving way to a region that has since forgotten entries",
		[]edit{{"shard/ownership/shard_state.go", "(!kept || a.TrimmedPast(peer))", "(!kept && false)"}},
		catcher{"test/stories/damage", "TestAShardThatHasGivenWayKeepsAllIfTheOtherRegionThenForgets"},
	},
	{
		"repair: hand over an incomplete salvage without preserving the Raft logs",
		[]edit{{"shard/mirror/reseed.go", `salvage.Incomplete && !s.shard.LogPreserved()`, "false"}},
		catcher{"test/stories/damage", "TestEveryReplicaPreservesItsRaftLogIfAWriteCannotBeHandedOver"},
	},
	{
		"repair: drop an outbox without preserving the Raft logs",
		[]edit{{"shard/lost.go", `c.preserveLog()`, ""}},
		catcher{"test/stories/damage", "TestEveryReplicaPreservesItsRaftLogIfTheOutboxIsDropped"},
	},
	{
		"repair: preserve no Raft log on a replica that is sent a snapshot",
		[]edit{{"shard/workspace.go", "c.Err == nil && c.state.PreservedLog != \"\"", "false"}},
		catcher{"test/stories/damage", "TestAReplicaThatMissedTheReseedPreservesItsRaftLog"},
	},
	{
		"repair: make up a lost entry without the Raft log",
		[]edit{{"shard/reseed.go", "if origin == r.shard.region {", "if false {"}},
		catcher{"test/stories/damage", "TestARejoinThatMeetsALostEntryFilesTheWholeWriteFromTheRaftLog"},
	},
	{
		"repair: look for a record only by its remains",
		[]edit{{"shard/rebuild/remake.go", "r.whole[place] = stored", "_ = stored"}},
		catcher{"internal/core/shard", "TestAZeroedRecordIsMadeAgainFromItsWrite"},
	},
	{
		"repair: undo a write over a lost record",
		[]edit{{"shard/ownership/reconcile.go", ", a.IrreversibleAt)", ")"}},
		catcher{"test/stories/damage", "TestAStrandedWriteOverALostRecordIsUndoneByAReseed"},
	},
	{
		"repair: drop the entries between a gap and the checkpoint",
		[]edit{{"raft/replica/log.go", "l.skipGapTo(applied)", "l.rebase(applied)"}},
		catcher{"internal/core/raft/replica", "TestALogKeepsTheEntriesBetweenAGapAndItsCheckpoint"},
	},
	{
		"repair: drop the entries beyond a gap that cannot be filled",
		[]edit{{"raft/replica/gap.go", "g.logMender.adoptTail(decodeFragment(request.TailIndex, request.TailTermBefore, request.Tail))", ""}},
		catcher{"internal/core/raft/replica", "TestEntriesBeyondAGapThatCannotBeFilledAreNotLost"},
	},
	{
		"repair: forget a log that its store is too old for",
		[]edit{{"raft/replica/log.go", "l.keep(givenUp, &wal.Fragment{Slots: l.slots})", ""}},
		catcher{"internal/core/raft/replica", "TestALogThatItsStoreIsTooOldForStillFillsGaps"},
	},
	{
		"repair: write over a segment that a log keeps",
		[]edit{{"raft/wal/sync.go", "held || s.keeps(seg.number)", "held"}},
		catcher{"internal/core/raft/replica", "TestEntriesThatAreGivenUpStayOnDiskUntilTheyAreRescued"},
	},
	{
		"repair: forget at a start the entries beyond a gap whose segments were retired",
		[]edit{{"raft/replica/disk.go", "l.recoverFragments()", ""}},
		catcher{"internal/core/raft/replica", "TestEntriesBeyondAGapOutliveTheirSegmentsAndTheirProcess"},
	},
	{
		"repair: erase a replica that has moved away before its writes are rescued",
		[]edit{{"raft/replica/report.go", " && vf.logMender.rescued(from.name)", ""}},
		catcher{"internal/core/raft/replica", "TestEntriesThatAreGivenUpAreRescuedBeforeTheirReplicasMoveAway"},
	},
	{
		"repair: drop the log of a replica that is left behind, if the group is placed elsewhere",
		[]edit{{"raft/replica/erase.go", "forked || len(er.log.head.Kept) > 0", "forked || len(er.log.head.Kept) > 0 && !er.verifier.unplaced()"}},
		catcher{"internal/core/raft/replica", "TestWritesOfAReplicaThatWasLeftOutAndReplacedAreRescued"},
	},
	{
		"repair: erase a replica from a lost move on its leader's report, before it has compared logs",
		[]edit{{"raft/replica/report.go", "case vf.unplaced() && vf.log.last().index != 0 &&", "case false &&"}},
		catcher{"internal/core/raft/replica", "TestWritesOfAReplicaFromALostMoveAreRescuedThoughItHearsTheLeaderFirst"},
	},
	{
		"repair: erase replicas for the lineage of one that has nothing else",
		[]edit{{"raft/replica/report.go", "if vf.historian.lostAllButLineage() {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestAReplicaThatCouldSendNothingReportsNoLineage"},
	},
	{
		"repair: rescue a write that is itself damaged",
		[]edit{{"raft/wal/labels.go", "binary.LittleEndian.Uint32(p.record[tagBytes:]) == p.checksum(salt)", "true"}},
		catcher{"test/stories/damage", "TestWritesThatShareALostEntryWithADamagedOneGoToTheLedger"},
	},
	{
		"repair: take the end of the log for torn, and search it for no writes",
		[]edit{{"raft/wal/replay.go", "r.noteUnreadable(seg, all[seg.size:])", ""}},
		catcher{"internal/core/raft/replica", "TestWritesOutliveDamageToTheLastEntry"},
	},
	{
		"repair: drop an entry that a running node cannot read",
		[]edit{{"raft/replica/log_fragments.go", "l.keepUnreadable(append([]*wal.Fragment{unapplied}, l.fragments...)...)", ""}},
		catcher{"internal/core/raft/replica", "TestWritesOutliveDamageThatIsFoundWhileRunning"},
	},
	{
		"repair: seal a write with nothing that a tenant lacks",
		[]edit{{"raft/wal/labels.go", "nil, uint32(salt))", "nil, 0x5ea15ea1)"}, {"raft/wal/labels.go", "p.record[sealBytes:], salt)", "p.record[sealBytes:], 0)"}},
		catcher{"internal/core/raft/replica", "TestADocumentCannotPassForWrites"},
	},
	{
		"repair: destroy keys without setting their writes aside",
		[]edit{{"raft/replica/erase.go", "if !er.mayOwe(next.holdings) {", "if true {"}},
		catcher{"test/stories/olddisks", "TestDisksThatArePutBackOneAtATimeGiveTheLedgerTheirOutboxes"},
	},
	{
		"repair: forget the summary of abandoned keys that cannot be read",
		[]edit{{"raft/replica/erase.go", "len(er.applied.Summary) == 0 {", "false {"}},
		catcher{"test/stories/olddisks", "TestAnOldDiskThatHasLostItsStateFilesNoWriteThatIsInForce"},
	},
	{
		"repair: take a write of an unknown incarnation to be out of force",
		[]edit{{"shard/ledger/item.go", "MayBeInForce: p.Incarnation == 0, ", ""}},
		catcher{"internal/core/shard/ledger", "TestOnlyAWriteOfAnUnknownIncarnationMayBeInForce"},
	},
	{
		"repair: settle the end of a term that a lossy restart followed",
		[]edit{{"raft/replica/apply.go", "j.applied.UnsettledEnds = nil", "settleEnds(j.applied)"}},
		catcher{"test/stories/olddisks", "TestAWriteThatOnlyALossyRestartOverruledIsFiled"},
	},
	{
		"repair: let a lost quota replace one that its replica never saw",
		[]edit{
			{"shard/lost_decisions.go", " && (had(now) || had(now.Again))", ""},
			{"shard/lost_decisions.go", "compareGenerations(lost, now); order != 0", "compareGenerations(lost, now); false"},
		},
		catcher{"test/stories/ledger", "TestALostQuotaDoesNotReplaceALaterOneOfItsTerm"},
	},
	{
		"repair: let a lost quota replace one of a later term",
		[]edit{
			{"shard/lost_decisions.go", "now.Term < lost.Term && (had(now) || now.Again != nil || wasCutOff(now, known, group))", "true"},
			{"shard/lost_decisions.go", "compareGenerations(lost, now); order != 0", "compareGenerations(lost, now); false"},
		},
		catcher{"test/stories/ledger", "TestALostQuotaDoesNotReplaceALaterOne"},
	},
	{
		"repair: make a move again that never arrived",
		[]edit{{"shard/salvage/decisions.go", "d.Offset <= a.own.UndoFloor", "true"}},
		catcher{"test/stories/ledger", "TestAReturningDiskDoesNotCarryOutAMoveThatHasFailed"},
	},
	{
		"repair: keep the lost quota of the first disk to return",
		[]edit{{"shard/lost_decisions.go", "cmp.Compare(a.Incarnation, b.Incarnation)) > 0", "cmp.Compare(a.Incarnation, b.Incarnation)) > 1"}},
		catcher{"test/stories/ledger", "TestTheLaterOfTwoQuotasAwaitsALostCreationWhicheverDiskReturnsFirst"},
	},
	{
		"repair: label no record",
		[]edit{{"shard/schema/tables.go", `"records", Shared, ByTenant, L`, `"records", Shared, ByTenant, Unl`}},
		catcher{"test/stories/damage", "TestADiskWithNoIndexAndNoEntriesFilesItsLostRecordsAndNoOthers"},
	},
	{
		"repair: restore a stranded quota over a later one",
		[]edit{{"shard/decisions.go", "!replaced && c.mayRestore(", "(!replaced || true) && c.mayRestore("}},
		catcher{"test/stories/ledger", "TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether"},
	},
	{
		"repair: leave out a write whose piece an earlier one has undone",
		[]edit{{"shard/pieces.go", "earlier.RemadeBy > piece.RemadeBy", "false"}},
		catcher{"test/stories/ledger", "TestForcingWritesInOrderEndsWithTheLastThoughItsPieceWasMadeBefore"},
	},
	{
		"repair: look for no lost delete of a put in the ledger",
		[]edit{{"shard/lost_deletes.go", "if len(lists) > 0 {", "if len(lists) < 0 {"}},
		catcher{"test/stories/ledger", "TestTheLostDeleteOfARecordThatOnlyTheLedgerHasIsFiledOnce"},
	},
	{
		"repair: replay a rescued creation below its epoch",
		[]edit{{"shard/creations.go", "item.BaseEpoch+c.epochsOfTakeovers()", "0"}},
		catcher{"test/stories/ledger", "TestARescuedImportComesBackAboveItsEpoch"},
	},
	{
		"repair: make a whole write again after its incomplete item",
		[]edit{{"shard/pieces.go", "return put.Key == op.Key", "return false"}},
		catcher{"test/stories/damage", "TestAWriteThatIsFoundByItsLabelAndMadeUpFromItsRecordIsMadeOnce"},
	},
	{
		"repair: take a record that a returning replica never had for deleted",
		[]edit{{"shard/lost_deletes.go", "!log.Has(put.Incarnation, put.Offset) || ", ""}},
		catcher{"test/stories/ledger", "TestLostDeletesAreFiledOnceAndNoOthers"},
	},
	{
		"repair: acknowledge the last write of a log under the standing word",
		[]edit{{"raft/replica/sync.go", "h.config.VouchAfter > 0 && s.followUp != number", "false"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordDoesNotCoverTheLastWriteThatWasAcknowledged"},
	},
	{
		"repair: destroy keys whose writes could not be set aside",
		[]edit{{"raft/replica/unfiled.go", "er.failure = err; err != nil {", "er.failure = err; false {"}},
		catcher{"test/stories/olddisks", "TestAReplicaThatCannotSetItsWritesAsideKeepsItsKeys"},
	},
	{
		"repair: rescue as requests the commands whose places are known",
		[]edit{{"raft/replica/unfiled.go", "kept != nil && whole &&", "kept != nil && !whole &&"}},
		catcher{"test/stories/olddisks", "TestAnOldDiskFilesNoWriteThatIsInForce"},
	},
	{
		"repair: file rescued writes before the other region has said what it has",
		[]edit{{"shard/rescue.go", "(agreed || len(rescue.Items)+len(others) == 0)", "(agreed || len(rescue.Items) >= 0)"}},
		catcher{"test/stories/olddisks", "TestARegionThatWasVouchedForFilesNoWriteThatTheOtherHas"},
	},
	{
		"repair: rescue writes that the group has applied",
		[]edit{{"raft/replica/rescue.go", "!inHistory(lm.applied, w) &&", ""}},
		catcher{"internal/core/raft/replica", "TestEntriesThatAreGivenUpAreNotRescuedIfTheGroupHasThem"},
	},
	{
		"repair: file writes that the other region has sent back",
		[]edit{{"shard/rescue.go", "had := r.reachedOutbox(rescue.Items)", "had := 0"}},
		catcher{"test/stories/damage", "TestALostEntryAndThoseAfterItComeFromTheOtherRegionIfTheyGotThere"},
	},
	{
		"repair: file a rescued write once for each replica",
		[]edit{{"shard/rescue.go", "slices.DeleteFunc(r.Items, func(item *shardpb.Item) bool { return rs.ledger.wasRescued(c, item) })", "r.Items"}, {"shard/rescue.go", "c.Get(c.Item(ledger.NameOf(item))) == nil", "true"}},
		catcher{"test/stories/damage", "TestWritesAfterALostEntryGoToTheLedger"},
	},
	{
		"repair: fill a gap with a mended entry of another term",
		[]edit{{"raft/replica/scraps.go", "endOf(f) == want", "f.LastIndex() == want.index"}},
		catcher{"internal/core/raft/replica", "TestAnEntryThatIsPutTogetherMustBeTheOneThatIsMissing"},
	},
}

func init() { mutants = append(mutants, repairMutants...) }
