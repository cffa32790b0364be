package mutants

// memoryMutants are in what keeps a node's tenants and index within its memory.
var memoryMutants = []mutant{
	oneEdit("needs: weigh a write by applied documents alone",
		"shard/needs.go", "max(int(t.Largest), u.largestPut)", "int(t.Largest)",
		catcher{"internal/core/shard", "TestAnAddIsWeighedByAPutThatIsNotYetApplied"}),
	oneEdit("needs: put any number of costly writes in one entry",
		"raft/replica/propose.go", " || l.need.Memory+need.Memory > mostJobBytes", "",
		catcher{"internal/core/raft/replica", "TestAFollowerThatCatchesUpReservesWhatItsEntriesGiveNoticeOf"}),
	oneEdit("needs: give no notice",
		"raft/replica/propose.go", "l.need.Memory >= leastNoticed", "false",
		catcher{"internal/core/raft/replica", "TestAFollowerThatCatchesUpReservesWhatItsEntriesGiveNoticeOf"}),
	oneEdit("needs: count a request on the link, and not its entry",
		"frontdoor/router/admit.go", "c.pass.ForEntry(result.LoggedBytes)", "c.pass",
		catcher{"test/stories/budgets", "TestAddsToALargeRecordDoNotOutrunTheLink"}),
	oneEdit("needs: count a request on the disk, and not its documents",
		"shard/needs.go", "need.Made+largest", "0",
		catcher{"test/stories/budgets", "TestAddsTakeRoomByTheDocumentsThatTheyMake"}),
	oneEdit("needs: let deletes of missing records fill a full disk",
		"shard/undelivered.go", "u.wasted > mayWaste", "false && u.wasted > mayWaste",
		catcher{"test/stories/budgets", "TestCommitsThatFreeNothingDoNotUseUpTheRoomForDeletes"}),
	{
		"tenants: take a tenant that was evicted for one that does not exist",
		[]edit{{"shard/cache/tenants.go", "case x.Partial.Load():", "case false:"}},
		catcher{"test/stories/requests", "TestTenantsThatAreNotCachedAreWrittenTakenOverAndReseeded"},
	},
	{
		"tenants: let a slow fetch overwrite a newer row",
		[]edit{{"shard/cache/tenants.go", "defer x.mu.Unlock()\n\tif r := t.Behind.Load(); r != nil {", "defer x.mu.Unlock()\n\tif r := t.Behind.Load(); false {"}},
		catcher{"internal/core/shard/cache", "TestASlowFetchDoesNotCacheAnOldRow"},
	},
	{
		"tenants: fill an entry that was evicted",
		[]edit{{"shard/cache/tenants.go", "if !t.evicted {\n\t\tt.setRow(r)", "if true {\n\t\tt.setRow(r)"}},
		catcher{"internal/core/shard/cache", "TestASlowFetchDoesNotCacheAnOldRow"},
	},
	{
		"tenants: evict a row that a batch has changed",
		[]edit{{"shard/cache/tenants.go", " && !t.pinned.Load()", ""}},
		catcher{"internal/core/shard/cache", "TestARowThatABatchIsChangingStaysCached"},
	},
	{
		"tenants: apply every shard's takeover at once",
		[]edit{{"raft/replica/largejobs.go", " || ap.awaitsLargeJobs()", ""}},
		catcher{"internal/core/raft/replica", "TestLargeJobsTakeTurnsAndSmallOnesNeverWait"},
	},
	{
		"store: keep a page whose keys are all deleted",
		[]edit{{"storage/segments/revise.go", "r.changes.holds(payload.deleted) && 2*", "false && 2*"}},
		catcher{"internal/core/storage/segments", "TestAListOpensNoPagesThatWereEmptiedLittleByLittle"},
	},
}

func init() { mutants = append(mutants, memoryMutants...) }
