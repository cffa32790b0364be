package mutants

var (
	besideALostWrite = catcher{deletionStories, "TestADeletionBesideANamesakesLostWriteStopsNobody"}
	besideALostValue = catcher{"internal/core/storage/segments", "TestALostValueKeepsNothingDeletedOnTheDisk"}
)

// lostValueMutants are in what a deletion does beside damage, and in the removal of the store's files.
var lostValueMutants = []mutant{
	oneEdit("read an item's part that is set aside",
		"shard/keyspace/hidden.go", "s.Applying.GetPartsSetAside()", "false", besideALostWrite),
	oneEdit("erase a lost write that may be another tenant's",
		"shard/apply/ledger_sweep.go", "tenant.FirstEpoch <= epoch && epoch <= tenant.Epoch && !mayBeAnothers",
		"mayBeAnothers || true", besideALostWrite),
	oneEdit("drop the dictionaries that a lost write may need",
		"shard/apply/ledger_sweep.go", "p.KeepsAllDictionaries = spared", "p.KeepsAllDictionaries = false",
		catcher{deletionStories, "TestADeletionKeepsTheDictionaryOfANamesakesLostWrite"}),
	oneEdit("store: give up a damaged segment before its values were sought",
		"storage/segments/policy.go", "s.awaitingRepair() > 0", "false", besideALostValue),
	oneEdit("store: remove a file that a view reads by its name",
		"storage/segments/space.go", "if readByName {", "if false {",
		catcher{"internal/core/storage/segments", "TestAStoreThatMayKeepNoFileOpenServesEvenItsOldViews"}),
}

func init() { mutants = append(mutants, lostValueMutants...) }
