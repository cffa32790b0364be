package mutants

var (
	randomLedgers = catcher{"internal/core/shard", "TestRandomLedgersSayWhatTheirReplaysWillDo"}
	twoCancels    = catcher{ledgerStories, "TestABulkReplayRestocksOnceThoughTwoTakeoversStrandedACancellation"}
)

func inShard(test string) catcher { return catcher{"internal/core/shard", test} }

// forecastMutants are in what force may do, and in what an item's conflict says of that.
var forecastMutants = []mutant{
	oneEdit("force an add beneath a condition that fails",
		"shard/rules/ledger_rework.go", "if !op.Check && !guardsAdd {", "if !op.Check {", randomLedgers),
	oneEdit("let an add's condition rest on an override",
		"shard/rules/ledger_rework.go", "guardsAdd && j.restsOnOverride(op)", "false",
		catcher{ledgerStories, "TestAForcedMergeMeetsNoIfOfALaterRestock"}),
	oneEdit("match an ETag with another document",
		"shard/rules/ledger_rework.go", " && j.left(remade[named], key, record.Compressed)", "",
		catcher{ledgerStories, "TestACheckBeforeTheUpgradeMatchesNoEditThatLacksTheEditsBeneathIt"}),
	oneEdit("match an ETag with a put that was retried over a later write",
		"shard/rules/ledger_rework.go", "j.behind(j.OwnMark(tenant, key, record.Seq).Base) <= j.fork && ", "",
		catcher{ledgerStories, "TestARetriedPutMeetsNoCheckOfItsETag"}),
	oneEdit("keep a key's conflict until its record is dropped",
		"shard/rules/ledger_same_key.go", " && !s.hasLetGo(holder, now)", "",
		catcher{ledgerStories, "TestBothRegionsEndAKeyConflictTogether"}),
	oneEdit("refuse such an add in replicas before an upgrade is finished",
		"shard/rules/ledger_verdict.go", "s.Rehearsing || s.Allows(release.Rolling)", "true || s.Allows(release.Rolling)",
		inShard("TestBeforeAnUpgradeIsFinishedReplicasPassSuchConditions")),
	oneEdit("propose a forced replay that was not screened",
		"shard/ledger.go", " || request.GetResolve() != nil && !request.GetResolve().Discard", "",
		catcher{ledgerStories, "TestAnOrderThatBothRegionsCancelledIsRestockedOnce"}),
	oneEdit("let a client write between a screening and its replay",
		"shard/ledger.go", "pb.NilIfEmpty(found.Digest)", "nil",
		inShard("TestAWriteBetweenAScreeningAndItsReplayIsNotPassed")),
	oneEdit("let a step go on past what was screened",
		"shard/ledger.go", "step.Items = min(step.Items, found.Items)", "", twoCancels),
	oneEdit("judge a guard without the earlier items",
		"shard/reads/ledger_forecast.go", "q.try(other)", "_ = other", randomLedgers),
	oneEdit("say guard of an item that a bulk replay would make",
		"shard/reads/ledger_forecast.go", "!written && !inBulk.refused {", "false {",
		inShard("TestAConflictSaysWhatForceWouldMeetInItsTurn")),
	oneEdit("go on with a rehearsal though its tenant has been written",
		"shard/reads/ledger_pause.go", "row: *f.StoredRow(f.tenant),", "",
		inShard("TestAPageSeesWhatHasChangedSinceThePageBefore")),
	oneEdit("go on with a rehearsal though the ledger has changed",
		"shard/reads/ledger_pause.go", "state: string(f.Get(f.StateKey())),", "",
		inShard("TestAPageSeesWhatHasChangedSinceThePageBefore")),
	oneEdit("bound a page's rehearsal by items",
		"shard/apply/ledger_rehearsal.go", "operations += OperationsOf(item.Write.Ops)", "operations++",
		catcher{ledgerStories, "TestAPageOfTheLedgerWorksOutOnlySoManyOperations"}),
	oneEdit("keep a summary that no node is making",
		"frontdoor/router/scans.go", "case checksLeft == 0, ", "case ",
		catcher{ledgerStories, "TestAScanThatNoNodeMakesIsRefusedInSeconds"}),
	oneEdit("list only the verdict",
		"shard/reads/listing.go", "f.forecast(described, name)", "", inShard("TestAConflictSaysWhatForceWouldMeetInItsTurn")),
	oneEdit("look behind a retry for only the last write that it replaced",
		"shard/rules/ledger_retries.go", "\t\tfor _, base := range mark.Bases {", "\t\tfor _, base := range []uint64{noted} {",
		inShard("TestRetriesOutOfOrderHideNoNewerWrite")),
	oneEdit("look behind no retry",
		"shard/rules/ledger_order.go", "noted > j.fork && j.passesRetries()", "false",
		inShard("TestTheRestOfARunReplaysInWhateverOrderItsFirstWritesWereRetried")),
	oneEdit("let each region note what lay behind a retry by its own feature level",
		"shard/rules/ledger_order.go", "j.noting = true", "", inShard("TestRegionsAtTwoLevelsNoteTheSameOfARetry")),
	oneEdit("free the retry of a write that an earlier release resolved",
		"shard/apply/ledger_resolves.go", " || c.MayBeOwn(item, c)", "",
		inShard("TestAWriteThatTheSecondReleaseResolvedIsNotMadeBesideTheCommit")),
	oneEdit("replay the stranded retry of such a write",
		"shard/rules/ledger_resolves.go", " || s.MayBeOwn(other, now) && !s.IsAnothers(item, now)", "",
		inShard("TestNorIsItsStrandedRetryReplayed")),
}

func init() { mutants = append(mutants, forecastMutants...) }
