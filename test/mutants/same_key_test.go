package mutants

var annsCredential = catcher{
	"test/stories/deletions", "TestATenantThatASurvivorCreatesAgainTakesNoCredentialOfTheDeletedOne",
}

// sameKeyMutants are in what keeps a tenant apart from an earlier one whose creation it repeats.
var sameKeyMutants = []mutant{
	{
		"honour a deleted tenant's token if its creation was repeated",
		[]edit{{"shard/rules/scope.go", "s.IsCondemned(name, tenant.Identity(), scope.FirstEpoch)", "false"}},
		annsCredential,
	},
	{
		"honour a token whose tenant's deletion may be stranded",
		[]edit{{"shard/rules/scope.go", "case s.MayHaveUnseenNamesake(name, now.WholeState())", "case false"}},
		annsCredential,
	},
	{
		"send a deleted tenant's stranded quota unmarked",
		[]edit{{"shard/keyspace/identity.go", "setting.Decision.Condemned = true", ""}},
		catcher{"test/stories/deletions", "TestATenantThatASurvivorCreatesAgainTakesNoQuotaOfTheDeletedOne"},
	},
	{
		"let what a tenant's own token wrote go by name",
		[]edit{{"shard/rules/ledger_creations.go", " || write.Write.Scoped", ""}},
		catcher{"test/stories/ledger", "TestOnlyWritesThatGoByNameFollowACreationThatIsRepeatedByName"},
	},
	{
		"spare a creation that the deleted tenant's has repeated",
		[]edit{{"shard/rules/ledger_sweep.go", "repeated && !s.BeforeThirdRelease", "repeated && false"}},
		catcher{"test/stories/deletions", "TestADeletionTakesTheItemsOfBothAttemptsAtItsTenantsCreation"},
	},
	{
		"force a creation into a tenant whose deletion may be stranded",
		[]edit{{"shard/apply/kind_creation.go", "!c.ShardState.LedgerComplete()", "false"}},
		catcher{"test/stories/deletions", "TestNoCreationIsForcedIntoATenantWhoseDeletionMayBeStranded"},
	},
	{
		"replay a write by name into a tenant whose deletion may be stranded",
		[]edit{{"shard/rules/ledger_creations.go", "!now.Logs().LedgerComplete()", "false"}},
		catcher{"test/stories/deletions", "TestNoWriteIsReplayedByNameIntoATenantWhoseDeletionMayBeStranded"},
	},
}

func init() { mutants = append(mutants, sameKeyMutants...) }
