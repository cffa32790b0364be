package mutants

const ledgerStories = "test/stories/ledger"

var (
	bulkSeeds   = catcher{"test/simulation", "TestSeedsInBulk"}
	bulkStory   = catcher{ledgerStories, "TestABulkReplayMakesWhatItsSummaryCalledClean"}
	onlyOneMade = catcher{ledgerStories, "TestOfAStrandedCommitAndTheWriteThatItResolvesOnlyOneIsMade"}
	inItsPlace  = catcher{ledgerStories, "TestACommitTakesThePlaceOfTheWritesThatItResolves"}
	ownItems    = catcher{ledgerStories, "TestATenantsTokenNeitherResolvesNorCountsTheWritesOfItsNamesake"}
)

// bulkMutants are in bulk replays, in commits that resolve stranded writes, and in reads of several records.
var bulkMutants = []mutant{
	oneEdit("show commands what an undone tenant left in the cache",
		"shard/apply/tenants.go", "return !r.Exists() && !c.BeforeThirdRelease", "return false",
		catcher{"internal/core/shard", "TestARestartChangesNoStepOfABulkReplay"}),
	oneEdit("let a command's flags outlast it in its batch",
		"shard/apply/change.go", "\tc.CommandContext = CommandContext{}\n", "",
		catcher{"internal/core/shard", "TestARestartsEntryIsTheSameInAnyBatch"}),
	oneEdit("have a step remember a value that it has written over",
		"shard/rules/ledger_memo.go", "m.values.ForgetKey(key)", "",
		catcher{"internal/core/shard", "TestAMemoForgetsWhatIsWritten"}),
	oneEdit("have a step remember a watch that it has written over",
		"shard/rules/ledger_memo.go", "s.TableOf(key) == schema.Watches", "s.TableOf(key) == schema.Watches && false",
		catcher{"internal/core/shard", "TestAMemoForgetsWhatIsWritten"}),
	oneEdit("have a step miss a client's delete",
		"shard/rules/ledger_memo.go", "s.HasKeys(s.Tombstones(tenant))", "false",
		catcher{"internal/core/shard", "TestAStepSeesTheDeletesOfClientsAndOfItsOwnReplays"}),
	{
		"force the replays of a step",
		[]edit{{"shard/apply/ledger_bulk_replay.go", "&pb.ResolveRequest{}", "&pb.ResolveRequest{Force: true}"}},
		catcher{"internal/core/shard", "TestAStepSeesTheDeletesOfClientsAndOfItsOwnReplays"},
	},
	{
		"replay in bulk the writes of a tenant that the other region owns",
		[]edit{{"shard/apply/ledger_bulk_replay.go", "c.authority(made.OwnerOf).Owner != c.Here", "false"}},
		bulkStory,
	},
	{
		"leave out of the count what a repeated step had replayed",
		[]edit{{"shard/apply/ledger_bulk_replay.go", "item.Order == replay.Order && item.State == ledger.Replayed", "false"}},
		catcher{ledgerStories, "TestABulkReplayOutlastsItsLeadersAndCountsEachWriteOnce"},
	},
	{
		"go on with a bulk replay whose replays were stranded",
		[]edit{{"region/failover/replay.go", "		run.SoFar = nil\n", "		run.SoFar.ExactTerm = 0\n"},
			{"region/failover/replay.go", "made.ExactTerm != before.ExactTerm", "false"}},
		catcher{ledgerStories, "TestABulkReplayBeginsAnewIfATakeoverStrandsItsReplays"},
	},
	{
		"have a step miss the replays that it has made itself",
		[]edit{{"shard/rules/ledger_memo.go", "min(m.firstRemake, seq)", "max(m.firstRemake, seq)"}},
		bulkStory,
	},
	{
		"have a trial's scans miss its own changes",
		[]edit{{"shard/cache/trial.go", "t.merge(t.changesIn(start, end), beneath", "t.merge(nil, beneath"}},
		bulkStory,
	},
	{
		"resolve a write that is closed",
		[]edit{{"shard/rules/ledger_resolves.go", "item.State != ledger.Open || ledger.IsCreation(item) || foreign(item) || s.JudgeRetry(item, now).Made", "foreign(item)"}},
		bulkSeeds,
	},
	{
		"resolve a write of the tenant's namesake",
		[]edit{{"shard/apply/ledger_resolves.go", "r.Resolves, c.Scope, c)", "r.Resolves, nil, c)"}},
		ownItems,
	},
	{
		"let an operator resolve a write of the tenant's namesake",
		[]edit{{"shard/rules/ledger_resolves.go", "return s.IsAnothers(item, now)", "return false"}},
		catcher{"test/stories/deletions", "TestNoCommitResolvesAWriteOfItsTenantsNamesake"},
	},
	{
		"let a deleted tenant's resolved write keep its namesake from its key",
		[]edit{{"shard/rules/ledger_resolves.go", " && !s.DoomedUnder(name, now.StoredRow(name))(displaced)", ` && name != ""`}},
		catcher{"internal/core/shard", "TestAResolvedWriteOfADeletedTenantKeepsNoOtherFromItsKey"},
	},
	{
		"try a creation with nobody to own the uncreated tenants",
		[]edit{{"shard/reads/ledger_rehearsal.go", "if !uncreated.Exists() {", "if false {"}},
		catcher{"test/stories/ledger", "TestASummaryTriesALostCreationInAShardThatWasNeverTakenOver"},
	},
	{
		"count the writes of a tenant's namesake",
		[]edit{{"shard/reads/ledger_summary.go", "r.hasForeignItems(scope, q.GetTenant())", "r.hasForeignItems(nil, q.GetTenant())"}},
		ownItems,
	},
	{
		"replay a commit without closing what it resolves",
		[]edit{{"shard/apply/ledger_replay.go", "Resolves: w.Resolves,", ""}},
		onlyOneMade,
	},
	{
		"force a commit though what it resolves has been replayed",
		[]edit{{"shard/apply/kind_write.go", "(r.Request.Force || v.Conflict == rules.ConflictGuard)", "v.Conflict == rules.ConflictGuard"}},
		onlyOneMade,
	},
	{
		"make the retry of a write that a commit has resolved",
		[]edit{{"shard/apply/ledger_resolves.go", "r.Displaced = true", "r.Displaced = false"}},
		inItsPlace,
	},
	{
		"show records from both sides of a write",
		[]edit{{"shard/reads/records.go", "t.Ahead.Load() != shown", "t == nil"}},
		catcher{shardTests, "TestAReadOfSeveralRecordsThatMeetsAWriteIsMadeAgainAtOneMoment"},
	},
	{
		"list a range with its end",
		[]edit{{"shard/reads/records.go", "min(end, q.GetEnd())", `min(end, q.GetEnd()+"\x00")`}},
		bulkSeeds,
	},
	{
		"leave out the record at the cursor of a list in reverse",
		[]edit{{"shard/reads/records.go", `cursor.Key+"\x00"`, "cursor.Key"}},
		catcher{"test/stories/requests", "TestEveryRangeIsListedInBothDirections"},
	},
}

func init() { mutants = append(mutants, bulkMutants...) }
