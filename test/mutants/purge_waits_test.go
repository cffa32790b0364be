package mutants

// purgeWaitMutants are in what a purge does about copies that are kept for some repair.
var purgeWaitMutants = []mutant{
	oneEdit("purge a last copy that is still sought",
		"raft/replica/lastcopies.go", "delete(needless, string(id.lastCopyKey(lost.Checksum)))", "",
		catcher{"internal/core/raft/replica", "TestOnlyALastCopyWithNoStandInIsNeedless"}),
	oneEdit("drop an old bank for a purge before every replica has answered",
		"shard/mirror/standins.go", "!pass.inDoubt && !pass.partial", "!pass.partial",
		catcher{"test/stories/damage", "TestAPurgeWaitsForTheNodeWhoseOldBankMayHaveARecord"}),
	oneEdit("say purged while a lost write keeps the dictionaries",
		"shard/reads/deletions.go", "leftover != nil && leftover.Dropped == nil", "false",
		catcher{deletionStories, "TestADeletionKeepsTheDictionaryOfANamesakesLostWrite"}),
}

func init() { mutants = append(mutants, purgeWaitMutants...) }
