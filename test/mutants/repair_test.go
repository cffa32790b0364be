package mutants

// repairMutants each break the rule that repair never destroys.
var repairMutants = []mutant{
	{
		"repair: take a value that is not the one that was lost",
		[]edit{{"engine/segments/damage.go", "still.Checksum == engine.ChecksumOf(values[i])", "values[i] != nil"}},
		storeFaults,
	},
	{
		"repair: keep the index once",
		[]edit{{"engine/segments/draft.go", "bases: &stream{space: s, mirrored: true}", "bases: &stream{space: s}"}},
		storeFaults,
	},
	{
		"repair: delete the segments of a manifest that cannot be read",
		[]edit{{"engine/segments/store.go", "s.keepStrays(names)", ""}},
		catcher{"internal/core/engine/segments", "TestUnreadableManifestsCostOnlyTheirOwnSpaceAndOnlyWhileTheyLast"},
	},
	{
		"repair: let a snapshot's damage replace a sound value",
		[]edit{{"replica/tables.go", "case value != nil:", "case value != nil && false:"}},
		catcher{"internal/core/replica", "TestASnapshotCarriesDamageAndTakesNothingSoundAway"},
	},
	{
		"repair: cut the log off at a gap",
		[]edit{{"replica/gap.go", "l.fragments = pieces", "l.fragments = nil"}},
		catcher{"internal/core/replica", "TestThreeLogsThatAreDamagedInDifferentEntriesMendEachOther"},
	},
	{
		"repair: close a gap by index alone",
		[]edit{{"replica/gap.go", "before > commit && term == first", "before > commit"}},
		catcher{"internal/core/replica", "TestAGapIsNotClosedWithAnEntryThatWasReplacedInIt"},
	},
	{
		"repair: go on from half a batch",
		[]edit{{"replica/hold.go", "g.keys.Rewind()\n\tg.shown, g.applied = max(g.shown, g.applied.Index), g.sealed.applied", "g.keys.Rewind()"}},
		catcher{"internal/core/replica", "TestRandomDamage"},
	},
}

func init() { mutants = append(mutants, repairMutants...) }
