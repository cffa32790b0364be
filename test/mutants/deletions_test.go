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
		"shard/apply/purge.go", " && delivered >= p.Awaits", "", deletedInACut),
	oneEdit("write to a tenant that is deleted",
		"shard/apply/commit.go", "c.State.HasDeletions && c.current(r.Tenant).Deleted", "false",
		catcher{"internal/core/shard", "TestACommitThatFollowsATombstoneInTheLogIsRefused"}),
	oneEdit("answer a creation with a tenant that is being deleted",
		"shard/apply/handover.go", "c.beingDeleted(r.Tenant)", "false", deletedInACut),
	oneEdit("show a deleted tenant's writes in the logs",
		"shard/reads/deletions.go", "return !t.Live() || e.Epoch < t.FirstEpoch", "return !t.Live()", deletionSeeds),
	oneEdit("show a deleted tenant's stranded writes in the logs",
		"shard/reads/deletions.go", "return mayBe && ", "return false && mayBe && ",
		catcher{deletionStories, "TestAStrandedDeletionIsMadeAgain"}),
	oneEdit("give a new tenant the idempotency keys of a deleted one",
		"shard/keyspace/idempotency.go", " || t.Predecessor.Include(r.Origin, r.Offset)", "", deletionSeeds),
	oneEdit("serve a deleted tenant's token from the next of its name",
		"shard/reads/deletions.go", "return !mayBeOfSpared", "return false", deletionSeeds),
	oneEdit("begin a tenant at the epochs of a deleted one",
		"shard/apply/handover.go", "max(used, c.aboveDeleted(r.Tenant))", "used", deletionSeeds),
	oneEdit("give a new tenant the identity of a deleted one",
		"shard/apply/deletions.go", "for c.State.HasDeletions && ", "for false && ", nameUsedAgain),
	oneEdit("let a repeated order delete the next tenant of the name",
		"region/failover/deletion.go", `r.GetIdempotencyKey() == ""`, "true", nameUsedAgain),
	oneEdit("know a deletion's request only in the region that took it",
		"shard/reads/deletions.go", "case first != nil:", "case false:",
		catcher{deletionStories, "TestRepeatsOfSeveralDeletionsEachFindTheirOwnTenant"}),
	oneEdit("take the repeat of a stranded deletion for the survivor's own tenant",
		"shard/rules/tenants.go", "return state.ShardState.ForkOpen() && ", "return false && ",
		catcher{deletionStories, "TestARepeatOfAStrandedDeletionSparesTheSurvivorsOwnTenant"}),
	oneEdit("give an operation's id out again after old disks",
		"region/failover/operations.go", "uint32(l.m.Self().BootID+l.raftTerm)", "0",
		catcher{deletionStories, "TestOldDisksDoNotGiveAnOperationsIDToAnother"}),
	oneEdit("accept a deletion before the other region has it",
		"shard/apply/deletions.go", "return p.Awaits", "return 0",
		catcher{deletionStories, "TestACreationThatFollowsAnAcceptedDeletionDoesNotGetThatTenant"}),
	oneEdit("replay into a namesake a write that was stranded apart from its creation",
		"shard/rules/ledger_creations.go", "return s.isOfEarlierTenant(write, tenant)", "return false",
		catcher{"internal/core/shard", "TestAWriteStrandedApartFromItsCreationDoesNotEnterANamesake"}),
	oneEdit("undo a write without saying whose it is",
		"shard/apply/undo.go", "u.c.current(e.Tenant).Identify(e)", "",
		catcher{"internal/core/shard", "TestAnUndoneWriteSaysInBothLedgersWhichTenantItWasMadeIn"}),
	oneEdit("salvage a write without saying whose it is",
		"shard/reads/salvage.go", "r.identifySalvaged(p, e)", "",
		catcher{"internal/core/shard", "TestASalvagedWriteSaysWhichTenantItWasMadeIn"}),
	oneEdit("replay without force a write that may be of a deleted tenant",
		"shard/rules/ledger_creations.go", "case !s.hasHadEpoch", "case false && !s.hasHadEpoch",
		catcher{"internal/core/shard", "TestAnUnidentifiedWriteIsNoCleanReplayUnderANameThatHadADeletion"}),
	oneEdit("erase a write that may be of an earlier tenant",
		"shard/rules/ledger_sweep.go", "!ofTombstone && ", "false && !ofTombstone && ",
		catcher{"internal/core/shard", "TestADeletionSparesAnUnidentifiedWriteThatMayBeOfAnEarlierTenant"}),
	oneEdit("forget an erasure that is stranded",
		"shard/apply/kind_erasure.go", "	k.enact(c, l, origin, 0, e)\n", "",
		catcher{"internal/core/shard", "TestEveryKindLeavesTheRegionsWithTheSameTables"}),
	oneEdit("erase the stranded writes of another tenant of the name",
		"shard/rules/ledger_sweep.go", "return s.IsCondemned(name, of, s.firstEpochFor(item, of, creations, tenant))", "return true",
		catcher{deletionStories, "TestADeletionSparesTheStrandedWritesOfAnotherTenantOfTheName"}),
	oneEdit("drop the dictionaries of another tenant of the name",
		"shard/apply/ledger_sweep.go", "			keepDictionariesOf(p, item.Write)\n", "",
		catcher{deletionStories, "TestADeletionSparesTheStrandedWritesOfAnotherTenantOfTheName"}),
	oneEdit("leave in the ledger what an old disk has of a deleted tenant",
		"shard/apply/ledger.go", "	c.sweepAgain(e.Tenant)\n", "", oldDisksHadIt),
	oneEdit("give up a replica that alone has an erasure in its log",
		"shard/apply/kind_erasure.go", "range e.Removal.GetCondemned()", "range e.Removal.GetCondemned()[:0]", lostDeletion),
	oneEdit("give up a replica that alone has a condemned tenant",
		"shard/salvage/audit.go", "		a.scanPastDamage(schema.Condemned, a.auditCondemned)\n", "", lostDeletion),
	oneEdit("say purged while the store's old segments are there",
		"raft/replica/purge.go", "		pu.repairer.savedKeys().Purge()\n", "", deletedWhole),
	{"say purged while the Raft log has the writes", []edit{
		{"raft/replica/purge.go", "pu.logThrough = pu.host.purgeLog()", "pu.logThrough = 1"},
		{"raft/replica/purge.go", "gone = storeGone && logGone", "gone = storeGone || logGone"},
	}, deletedWhole},
	oneEdit("log the documents that are sent to a deleted tenant",
		"shard/commit.go", "!t.TakesCommits(p.Scope)", "false",
		catcher{deletionStories, "TestWritesToADeletedTenantReachNoFile"}),
	oneEdit("keep a deleted tenant's keys in the bounds of pages",
		"storage/segments/draft.go", "d.low = boundFor(d.low, key)", "",
		catcher{"internal/core/storage/segments", "TestAPurgeLeavesNoTraceOfADroppedPrefix"}),
	oneEdit("say purged while a former member's Raft log has the writes",
		"raft/replica/purge.go", "max(h.leftAt[id], h.logs.AtOpen.End.Segment)", "0",
		catcher{deletionStories, "TestAMemberThatOnceHadTheShardIsPurgedToo"}),
	oneEdit("say purged while a member is down",
		"frontdoor/status/deletion.go", `{Obstacle: "does not answer"}`, "{}",
		catcher{deletionStories, "TestAMemberThatIsDownPutsOffOnlyThePurge"}),
	oneEdit("say done while a replica that lags still shows the tenant",
		"region/failover/deletion.go", " && now.Sub(d.deletedSince) >= surelyStaleAfter", "",
		catcher{deletionStories, "TestADeletionIsNotDoneWhileAReplicaShowsTheTenant"}),
}

func init() { mutants = append(mutants, deletionMutants...) }
