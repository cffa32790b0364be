package mutants

// waysMutants are in rules that only an operator's takeover, or the return of a lost disk, calls for.
var waysMutants = []mutant{
	oneEdit("salvage a deleted tenant's quota as any other",
		"shard/reads/salvage.go", "r.FlagCondemned(e)", "",
		catcher{deletionStories, "TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne"}),
	oneEdit("rescue a deleted tenant's quota from a returning disk",
		"shard/salvage/decisions.go", "a.isOfCondemned(s)", "false",
		catcher{deletionStories, "TestATenantThatIsCreatedAgainTakesNoQuotaOfADeletedOneFromAReturningDisk"}),
	oneEdit("end a loss before the lapse that it stands for",
		"shard/mirror/losses.go", "s.mirror.lease.DoubtedDowntime().GetToUnixMs()", "0",
		catcher{"test/stories/copies", "TestALapseIsNotListedLateBecauseASlowCalendarDatedTheLossThatCoveredIt"}),
	oneEdit("purge no salvaged write of a deleted tenant",
		"shard/apply/reseed.go", "c.Allows(release.SalvageRenewsPurge)", "!c.Allows(release.SalvageRenewsPurge)",
		catcher{deletionStories, "TestAWriteThatIsSalvagedAfterItsTenantsPurgeIsPurgedToo"}),
}

func init() { mutants = append(mutants, waysMutants...) }
