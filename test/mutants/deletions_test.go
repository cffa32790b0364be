package mutants

const deletionStories = "test/stories/deletions"

var (
	deletionSeeds = catcher{"test/simulation", "TestSeedsWithDeletions"}
	deletedWhole  = catcher{deletionStories, "TestATenantIsDeletedFromEitherRegion"}
	nameUsedAgain = catcher{deletionStories, "TestNothingOfADeletedTenantWorksForTheNextOfItsName"}
	deletedInACut = catcher{deletionStories, "TestADeletionInACutDestroysNothingUntilTheHeal"}
	oldDisksHadIt = catcher{deletionStories, "TestOldDisksDoNotMakeADeletedTenantALostCreation"}
	lostDeletion  = catcher{deletionStories, "TestADiskThatAloneHasADeletionHandsItOver"}
)

func oneEdit(name, file, old, planted string, by catcher) mutant {
	return mutant{name, []edit{{file, old, planted}}, by}
}

// deletionMutants are in the deletion of a tenant, its purge, and the next use of its name.
var deletionMutants = []mutant{
	oneEdit("purge a tenant before both regions have its deletion",
		"shard/purge.go", " && delivered >= p.Awaits", "", deletedInACut),
	oneEdit("write to a tenant that is deleted",
		"shard/commit.go", "c.state.HasDeletions && c.current(r.Tenant).deleted", "false",
		catcher{"internal/core/shard", "TestACommitThatFollowsATombstoneInTheLogIsRefused"}),
	oneEdit("answer a creation with a tenant that is being deleted",
		"shard/handover.go", "c.beingDeleted(r.Tenant)", "false", deletedInACut),
	oneEdit("show a deleted tenant's writes in the logs",
		"shard/deletions.go", "return !t.live() || e.Epoch < t.firstEpoch", "return !t.live()", deletionSeeds),
	oneEdit("show a deleted tenant's stranded writes in the logs",
		"shard/deletions.go", "return mayBe && ", "return false && mayBe && ",
		catcher{deletionStories, "TestAStrandedDeletionIsMadeAgain"}),
	oneEdit("give a new tenant the idempotency keys of a deleted one",
		"shard/deletions.go", " || t.predecessor.include(r.origin, r.offset)", "", deletionSeeds),
	oneEdit("serve a deleted tenant's token from the next of its name",
		"shard/deletions.go", "return parsed && purged", "return false && parsed && purged", deletionSeeds),
	oneEdit("begin a tenant at the epochs of a deleted one",
		"shard/handover.go", "max(used, c.aboveDeleted(r.Tenant))", "used", deletionSeeds),
	oneEdit("give a new tenant the identity of a deleted one",
		"shard/deletions.go", "for c.state.HasDeletions && ", "for false && ", nameUsedAgain),
	oneEdit("let a repeated order delete the next tenant of the name",
		"region/failover/deletion.go", `r.IdempotencyKey == ""`, "true", nameUsedAgain),
	oneEdit("replay into a namesake a write that was stranded apart from its creation",
		"shard/creations.go", "return s.isOfEarlierTenant(write, tenant)", "return false",
		catcher{"internal/core/shard", "TestAWriteStrandedApartFromItsCreationDoesNotEnterANamesake"}),
	oneEdit("forget an erasure that is stranded",
		"shard/kind_erasure.go", "	k.enact(c, l, origin, 0, e)\n", "",
		catcher{"internal/core/shard", "TestEveryKindLeavesTheRegionsWithTheSameTables"}),
	oneEdit("erase the stranded writes of another tenant of the name",
		"shard/sweep.go", "return s.isCondemned(name, of)", "return true",
		catcher{deletionStories, "TestADeletionSparesTheStrandedWritesOfAnotherTenantOfTheName"}),
	oneEdit("drop the dictionaries of another tenant of the name",
		"shard/sweep.go", "			keepDictionariesOf(p, item.Write)\n", "",
		catcher{deletionStories, "TestADeletionSparesTheStrandedWritesOfAnotherTenantOfTheName"}),
	oneEdit("leave in the ledger what an old disk has of a deleted tenant",
		"shard/ledger.go", "	c.sweepAgain(e.Tenant)\n", "", oldDisksHadIt),
	oneEdit("give up a replica that alone has an erasure in its log",
		"shard/kind_erasure.go", "range e.Removal.GetCondemned()", "range e.Removal.GetCondemned()[:0]", lostDeletion),
	oneEdit("give up a replica that alone has a condemned tenant",
		"shard/owed.go", "		a.scanPastDamage(schema.Condemned, a.auditCondemned)\n", "", lostDeletion),
	oneEdit("say purged while the store's old segments are there",
		"raft/replica/purge.go", "		pu.repairer.savedKeys().Purge()\n", "", deletedWhole),
	{"say purged while the Raft log has the writes", []edit{
		{"raft/replica/purge.go", "pu.logThrough = pu.host.purgeLog()", "pu.logThrough = 1"},
		{"raft/replica/purge.go", "gone = storeGone && logGone", "gone = storeGone || logGone"},
	}, deletedWhole},
	oneEdit("log the documents that are sent to a deleted tenant",
		"shard/compress.go", "!t.takesCommits(p.Scope)", "false",
		catcher{deletionStories, "TestWritesToADeletedTenantReachNoFile"}),
	oneEdit("keep a deleted tenant's keys in the bounds of pages",
		"storage/segments/save.go", "		p.low = c.boundAfterDrops(p.low, base, delta)\n", "",
		catcher{"internal/core/storage/segments", "TestAPurgeLeavesNoTraceOfADroppedPrefix"}),
	oneEdit("say purged while a former member's Raft log has the writes",
		"raft/replica/purge.go", "max(h.leftAt[id], h.logs.replayed.segment)", "0",
		catcher{deletionStories, "TestAMemberThatOnceHadTheShardIsPurgedToo"}),
	oneEdit("say purged while a member is down",
		"frontdoor/router/deletion.go", `{Obstacle: "does not answer"}`, "{}",
		catcher{deletionStories, "TestAMemberThatIsDownPutsOffOnlyThePurge"}),
	oneEdit("say done while a replica that lags still shows the tenant",
		"region/failover/deletion.go", " && now.Sub(d.deletedSince) >= surelyStaleAfter", "",
		catcher{deletionStories, "TestADeletionIsNotDoneWhileAReplicaShowsTheTenant"}),
}

func init() { mutants = append(mutants, deletionMutants...) }
