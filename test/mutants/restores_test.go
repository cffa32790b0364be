package mutants

// restoreMutants are in how a tenant is restored whole, and in what the archive keeps.
var restoreMutants = []mutant{
	{
		"restore: keep later indexes",
		[]edit{{"../operate/archive/indexes.go", "range wanted.othersOf(t)", "range wanted.othersOf(nil)"}},
		catcher{"test/commands", "TestARestoreGivesBackTheWholeTenant"},
	},
	{
		"restore: make no room under a quota",
		[]edit{{"../operate/archive/restoration.go", "lacksRoom(t.tenant, room)", "false"}},
		catcher{"test/commands", "TestARestoreGivesBackTheWholeTenant"},
	},
	{
		"restore: put over unique values",
		[]edit{{"../operate/archive/restoration.go", "len(t.unique) > 0 &&", "false &&"}},
		catcher{"test/commands", "TestNoUniqueIndexStopsARestore"},
	},
	{
		"restore: skip no epochs",
		[]edit{{"../operate/archive/restoration.go", " above,\n", " above * 0,\n"}},
		catcher{"test/commands", "TestARestoreGivesBackTheWholeTenant"},
	},
	{
		"restore: take any tenant for the one that counted",
		[]edit{{"../operate/archive/numbers.go", "same || err != nil", "same || true"}},
		catcher{"test/commands", "TestARestoreGivesBackTheWholeTenant"},
	},
	{
		"restore: look at no ledger",
		[]edit{{"../operate/archive/outlook.go", "!hasNoLedger()", "hasNoLedger()"}},
		catcher{"test/commands", "TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater"},
	},
	{
		"restore: begin though a cut will refuse the indexes",
		[]edit{{"../operate/archive/outlook.go", "now.isCut() && g.changesIndexes()", "false"}},
		catcher{"test/commands", "TestTheToolsFindEachObstacleBeforeTheyWrite"},
	},
	{
		"restore: succeed in a cut",
		[]edit{{"../operate/archive/owner.go", "if now.isCut() {", "if false {"}},
		catcher{"test/commands", "TestScripts"},
	},
	{
		"restore: confirm the repeat of an undone write",
		[]edit{{"shard/rules/restores.go", "run.First <= seq &&", "false &&"}},
		catcher{"test/commands", "TestTheRunbookIsFollowedWordForWordWhileBuyersWrite"},
	},
	{
		"restore: take no earlier restore back",
		[]edit{{"shard/rules/restores.go", "restore.Began > asOf", "false && restore.Began > asOf"}},
		catcher{"test/stories/ordering", "TestARepeatFollowsTheRestoresThatTheRecordsComeFrom"},
	},
	{
		"restore: name the survivor's writes",
		[]edit{{"shard/rules/restores.go", " && epoch <= run.Epoch", ""}},
		catcher{"test/stories/ordering", "TestAReplayedRestoreNamesNoWriteOfTheSurvivor"},
	},
	{
		"restore: trust the end of a restore that another may have undone",
		[]edit{{"shard/rules/restores.go", "restore.Ended <= sureThrough", "restore.Ended <= max(asOf, sureThrough)"}},
		catcher{"test/stories/ordering", "TestARestoreThatHasEndedCountsOnlyUntilAnotherMayUndoIt"},
	},
	{
		"restore: name no write that was replayed with it",
		[]edit{{"shard/rules/restores.go", "item.RemadeBy == write.Seq", "false"}},
		catcher{"test/stories/ordering", "TestAReplayedRestoreNamesTheWritesThatWereReplayedWithIt"},
	},
	{
		"restore: supersede a write by a retry that is undone",
		[]edit{{"shard/rules/ledger_same_key.go", "if s.UndoneByRestore(", "if false && s.UndoneByRestore("}},
		catcher{"test/stories/ordering", "TestAWriteWhoseRetryARestoreUndidBeforeTheRejoinStaysOpen"},
	},
	{
		"restore: count a raise as epoch bumps",
		[]edit{{"shard/apply/handover_restores.go", "h.ImportedEpochs = h.Epoch - t.Epoch", ""}},
		catcher{"test/stories/ordering", "TestARestoreRaisesTheEpochOfATenantThatExists"},
	},
	{
		"restore: count a stranded raise as epoch bumps",
		[]edit{{"shard/apply/kind_raise.go", "h.RestoredBase", "0"}},
		catcher{"test/stories/ordering", "TestAStrandedRaiseOfARestoreSwallowsNoEpochBump"},
	},
	{
		"restore: bring back a stranded write that is open",
		[]edit{{"../operate/archive/stranded.go", "len(open) > 0", "len(open) < 0"}},
		catcher{"test/commands", "TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater"},
	},
	{
		"restore: look at no ledger after the last write",
		[]edit{{"../operate/archive/replays.go", "len(ids) == 0", "len(ids) >= 0"}},
		catcher{"test/commands", "TestARestoreKeepsOrNamesTheEarlierWritesThatWereReplayedLater"},
	},
	{
		"restore: skip to the same number after a takeover",
		[]edit{{"shard/numbering/numbering.go", "asked + risen(", "asked + 0*risen("}},
		catcher{"test/stories/ordering", "TestAStrandedSkipThatIsMadeAgainGivesNoNumberTwice"},
	},
	{
		"archive: count no replays",
		[]edit{{"../operate/archive/follow/batch.go", "p.replays++", ""}},
		catcher{"internal/operate/archive/follow", "TestEveryTimeIsRestoredWholeOrRefusedForCause"},
	},
	{
		"restore: keep a write that was superseded",
		[]edit{{"../operate/archive/replays.go", "item.State != replayed || ", ""}},
		catcher{"internal/operate/archive", "TestAWriteThatWasMadeAgainLaterIsKeptOnceOrNotAtAll"},
	},
	{
		"restore: keep a replay that an index refuses",
		[]edit{{"../operate/archive/outlook.go", "!rows.allows(before, after)", "rows == nil"}},
		catcher{"internal/operate/archive", "TestAReplayThatAUniqueIndexRefusesIsNamedAndTheIndexStays"},
	},
	{
		"archive: delete a generation by its beginning alone",
		[]edit{{"../operate/archive/follow/prune.go", "generations[i+1:]) < reach", "generations[i+1:]) < 0*reach"}},
		catcher{"internal/operate/archive/follow", "TestWhatWasCaughtUpOnAfterAStopIsKept"},
	},
	{
		"archive: delete an abandoned chain",
		[]edit{{"../operate/archive/follow/tidy.go", "chain.Last().Frozen(name)", "false"}},
		catcher{"internal/operate/archive/follow", "TestMendingKeepsWhatTheLogsNoLongerGive"},
	},
	{
		"archive: delete the last copy of a damaged tenant",
		[]edit{{"../operate/archive/follow/prune.go", "if spared[g.ID()] {", "if spared[0] {"}},
		catcher{"internal/operate/archive/follow", "TestTheLastCopyOfADamagedTenantIsKept"},
	},
	{
		"archive: believe each page's lag",
		[]edit{{"../operate/archive/follow/batch.go", "max(before, p.earliest", "max(0, p.earliest"}},
		catcher{"internal/operate/archive/follow", "TestAnOverstatedLagTakesBackNoTime"},
	},
	{
		"archive: take any equal copy for a witness",
		[]edit{{"../operate/archive/past/witness.go", "\tif !w.copied {\n\t\treturn w.settle(false)", "\tif true {\n\t\treturn w.settle(w.copied)"}},
		catcher{"internal/operate/archive/follow", "TestAnEarlierCopyIsNoWitnessOfAMissingFile"},
	},
	{
		"archive: tell of a deleted tenant again",
		[]edit{{"../operate/archive/past/history.go", "opening && h.deleted[lifeOf(t)]", "false"}},
		catcher{"internal/operate/archive/follow", "TestAHistoryTellsNothingTwiceWhereCopiesOverlap"},
	},
}

func init() { mutants = append(mutants, restoreMutants...) }
