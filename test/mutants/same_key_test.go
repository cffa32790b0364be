package mutants

var annsCredential = catcher{
	"test/stories/deletions", "TestATenantThatASurvivorCreatesAgainTakesNoCredentialOfTheDeletedOne",
}

// sameKeyMutants are in what keeps a tenant apart from an earlier one whose creation it repeats.
var sameKeyMutants = []mutant{
	{
		"honour a deleted tenant's token if its creation was repeated",
		[]edit{{"shard/scope.go", "s.isCondemned(name, tenant.Identity(), scope.FirstEpoch)", "false"}},
		annsCredential,
	},
	{
		"honour a token whose tenant's deletion may be stranded",
		[]edit{{"shard/scope.go", "case s.mayHaveUnseenNamesake(name, now.wholeState())", "case false"}},
		annsCredential,
	},
	{
		"send a deleted tenant's stranded quota unmarked",
		[]edit{{"shard/undone_settings.go", "s.Decision.Condemned = true", ""}},
		catcher{"test/stories/deletions", "TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne"},
	},
	{
		"let what a tenant's own token wrote go by name",
		[]edit{{"shard/creations.go", " || write.Write.Scoped", ""}},
		catcher{"test/stories/ledger", "TestOnlyWritesThatGoByNameFollowACreationThatIsRepeatedByName"},
	},
	{
		"spare a creation that the deleted tenant's has repeated",
		[]edit{{"shard/sweep.go", "repeated && !s.beforeThirdRelease", "repeated && false"}},
		catcher{"test/stories/deletions", "TestADeletionTakesTheItemsOfBothAttemptsAtItsTenantsCreation"},
	},
	{
		"force a creation into a tenant whose deletion may be stranded",
		[]edit{{"shard/kind_creation.go", "!c.shardState.LedgerComplete()", "false"}},
		catcher{"test/stories/deletions", "TestNoCreationIsForcedIntoATenantWhoseDeletionMayBeStranded"},
	},
	{
		"replay a write by name into a tenant whose deletion may be stranded",
		[]edit{{"shard/creations.go", "!now.logs().LedgerComplete()", "false"}},
		catcher{"test/stories/deletions", "TestNoWriteIsReplayedByNameIntoATenantWhoseDeletionMayBeStranded"},
	},
}

func init() { mutants = append(mutants, sameKeyMutants...) }
