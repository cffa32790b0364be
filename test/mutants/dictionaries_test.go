package mutants

// dictionaryMutants each part a document from its tenant's dictionary.
var dictionaryMutants = []mutant{
	{
		"dictionaries: rely on one that the other region may lack",
		[]edit{{"shard/keyspace/dictionaries.go", "d.Offset != 0 && (d.Origin != here || d.Offset <= delivered)", "d.Offset != 0"}},
		catcher{"test/stories/damage", "TestAWriteNeedsNoDictionaryThatOnlyItsOwnRegionHas"},
	},
	{
		"dictionaries: mend none from memory",
		[]edit{{"shard/damage.go", "return d.Bytes()", "return nil"}},
		catcher{"test/stories/damage", "TestNoNewWriteDependsOnALostDictionary"},
	},
	{
		"dictionaries: let a lost one fail a page of the ledger",
		[]edit{{"shard/reads/listing.go", "unreadable := r.passOverLostDictionary()", "unreadable := false"}},
		catcher{"test/stories/damage", "TestALostDictionaryHidesNoStrandedWrite"},
	},
	{
		"dictionaries: accept a commit whose dictionary is missing",
		[]edit{{"shard/apply/commit.go", "if c.cannotRead(r.Tenant, r.Ops) {", "if false {"}},
		catcher{"internal/core/shard", "TestACommitIsRefusedIfItsDictionaryIsMissing"},
	},
	{
		"dictionaries: accept an entry whose dictionary is missing",
		[]edit{{"shard/apply/inbox.go", "if c.canNeverRead(e.Tenant, e.Ops) &&", "if false &&"}},
		catcher{"internal/core/shard", "TestAnEntryHaltsTheShardIfItsDictionaryIsMissing"},
	},
	{
		"dictionaries: never mend one copy from the other",
		[]edit{{"shard/rebuild/rebuild.go", "r.offer(\"\", \"\", src.Get(key))", "_ = key"}},
		catcher{"internal/core/shard", "TestADictionaryIsRebuiltFromItsOtherCopy"},
	},
	{
		"dictionaries: overlook those that no index locates",
		[]edit{{"shard/salvage/unindexed.go", "s.dictionaries[keyspace.DictionaryAt(a.Portable(key))] = bytes.Clone(value)", ""}},
		catcher{"test/stories/damage", "TestTheOnlyDiskWithADictionaryHandsOverItsCompressedWrites"},
	},
	{
		"dictionaries: leave commands to a leader that lacks their dictionary",
		[]edit{{"shard/salvage/audit.go", "if a.unapplied {", "if false {"}},
		catcher{"test/stories/damage", "TestUnsentWritesAreFoundWithTheDictionaryThatTheyCarry"},
	},
	{
		"dictionaries: compare documents only as they are stored",
		[]edit{{"shard/keyspace/documents.go", "compression.Needs(a) == compression.Needs(b)", "true"}},
		catcher{"internal/core/shard", "TestALoosenedWriteIsKnownForTheCompressedOne"},
	},
	{
		"dictionaries: read one that is lost for a replay",
		[]edit{{"shard/shard.go", "c.LostDictionaries = s.lostDictionaries(tenant)", ""}},
		catcher{"test/stories/damage", "TestAReplayThatNeedsALostDictionaryStopsNoOther"},
	},
	{
		"dictionaries: read one that is lost for a merge",
		[]edit{{"shard/commit.go", "command.LostDictionaries = s.lostDictionaries(p.request.Tenant)", ""}},
		catcher{"test/stories/damage", "TestALostDictionaryCostsOnlyTheRecordsThatNeedIt"},
	},
	{
		"dictionaries: merge into a document that was read as empty",
		[]edit{{"shard/rules/commit_edits.go", "if len(document) != size {", "if false {"}},
		catcher{"test/stories/damage", "TestAReseedGoesOnWithoutALostDictionaryAndTakesItWhenItIsFound"},
	},
	{
		"dictionaries: hold up a re-seed for one that is lost",
		[]edit{{"shard/schema/tables.go", `"tenant_dictionaries", Derived, ByTenant, Labelled, Dispensable`,
			`"tenant_dictionaries", Derived, ByTenant, Labelled, Essential`}},
		catcher{"test/stories/damage", "TestAReseedGoesOnWithoutALostDictionaryAndTakesItWhenItIsFound"},
	},
	{
		"dictionaries: let a tenant have any number",
		[]edit{{"shard/apply/dictionaries.go", "t.Owner != c.Here || !t.MayRenewDictionary()", "t.Owner != c.Here"}},
		catcher{"test/stories/requests", "TestATenantThatKeepsChangingItsShapeGetsOnlySoManyDictionaries"},
	},
	{
		"dictionaries: find one by its ID, whichever tenant asks",
		[]edit{{"storage/compression/library.go", "e != nil && e.name == name", "e != nil && e.name.Scope == name.Scope"}},
		catcher{"internal/core/storage/compression", "TestALibraryGoesByTheWholeName"},
	},
}

func init() { mutants = append(mutants, dictionaryMutants...) }
