package mutants

// oneFateMutants are in how the ledger matches its items with writes, and with each other.
var oneFateMutants = []mutant{
	{
		"take another tenant's write for a retry",
		[]edit{{"shard/rules/ledger_same_key.go", "if s.IsAnothers(item, now) {", "if false {"}},
		catcher{"test/stories/deletions", "TestAnotherTenantsWriteIsNoRetryOfAStrandedOne"},
	},
	{
		"close another tenant's item with a write's own",
		[]edit{{"shard/apply/ledger_same_key.go", " && c.OfOneTenant(item, of, c)", ""}},
		catcher{"test/stories/deletions", "TestADecisionAboutAWriteSparesAnotherTenantsUnderTheSameKey"},
	},
	{
		"resolve the retry of a resolved write",
		[]edit{{"shard/rules/ledger_resolves.go", "!s.BeforeThirdRelease && s.repeatsDisplaced(item, now)", "false"}},
		catcher{"test/stories/ledger", "TestAResolvedWriteIsNotResolvedAgain"},
	},
	{
		"purge what is noted of another tenant's stranded entries",
		[]edit{{"shard/apply/kind_purge.go", "removal.SparesNotes = !c.BeforeThirdRelease", ""}},
		catcher{"test/stories/deletions", "TestAPurgeLeavesAnotherTenantsStrandedEditsInOrder"},
	},
	{
		"condemn a later tenant of the same identity",
		[]edit{{"shard/keyspace/identity.go", "d.FirstEpoch == 0 || firstEpoch <= d.FirstEpoch", "true"}},
		catcher{"test/stories/deletions", "TestAStrandedDeletionSparesATenantThatWasCreatedAgainUnderTheSameKey"},
	},
	{
		"take a stranded retry for a later write",
		[]edit{{"shard/rules/ledger_order.go", " || j.retriesEarlier(r, remade)", ""}},
		catcher{"test/stories/ledger", "TestAStrandedRetryOfAnEarlierWriteIsNoConflict"},
	},
	{
		"look behind a retry without minding the edits that it replaced",
		[]edit{{"shard/rules/ledger_retries.go", "seq := j.lastForeign(mark)", "seq := uint64(0)"}},
		catcher{"test/stories/ledger", "TestRetriesOfEarlierWritesAreNoConflictAndHideNone"},
	},
}

func init() { mutants = append(mutants, oneFateMutants...) }
