package mutants

// grantMutants break the rule that a lease is given to one history of a shard.
var grantMutants = []mutant{
	{
		"grants: write without a grant",
		[]edit{{"frontdoor/router/fence.go", "return f.lease.Grant(s.ID, s.History()).Leased(f.m.Now())", "return true"}},
		catcher{"test/stories/copies", "TestFormerMachinesAtTheSameAddressesDoNotWriteThoughTheyHaveRebooted"},
	},
	{
		"grants: grant a new history beside its predecessor",
		[]edit{{"region/lease/histories.go", "next.PredecessorLingers = true", ""}},
		catcher{"test/stories/copies", "TestANewHistoryWaitsOutItsPredecessorsGrant"},
	},
	{
		"grants: forget the wait for a predecessor with the directory's leader",
		[]edit{{"region/lease/grantor.go", "outstanding: g.earlierGrantsEnd(), ", ""}},
		catcher{"test/stories/copies", "TestANewHistoryWaitsOutItsPredecessorsGrant"},
	},
	{
		"grants: count an epoch bump that a retired history has used",
		[]edit{{"shard/mirror/upkeep.go", " && standing.EpochBumps <= s.grant().Allowance.GetEpochBumps()", ""}},
		catcher{"test/stories/copies", "TestAHistoryThatIsBeingWaitedOutUsesNoNewEpochBump"},
	},
	{
		"grants: let a retired history speak to its peer shard",
		[]edit{{"shard/mirror/grant.go", "return s.grant().Held(s.m.Now())", "return true"}},
		catcher{"test/stories/copies", "TestARetiredHistoryDoesNotStandForItsRegionInAWriteToBoth"},
	},
	{
		"grants: act on a claim that was held up",
		[]edit{{"region/lease/grantor.go", " || claim.GetSeenPresent() != p.GetPresent()", ""}},
		catcher{"test/stories/copies", "TestAClaimThatWasHeldUpRetiresNoLaterHistory"},
	},
	{
		"grants: trust an old page for a shard that has restarted",
		[]edit{{"region/lease/histories.go", "!pageIsCurrent && claim", "false && claim"}},
		catcher{"test/stories/copies", "TestAShardThatRestartedUnderADirectoryWithAnOldPageListsALoss"},
	},
	{
		"grants: write before the directory has noted that the shard serves",
		[]edit{{"region/lease/grant.go", " && g.Served", ""}},
		catcher{"test/stories/olddisks", "TestAShardThatLosesItsDisksJustAfterItsFirstStartListsALoss"},
	},
	{
		"grants: relay no ask for grants",
		[]edit{{"region/lease/service.go", "s.relayAsk(from, body.ShareAsk)", ""}},
		catcher{"test/stories/copies", "TestAGrantReachesANodeThatIsCutOffFromTheDirectorysLeader"},
	},
	{
		"grants: leave a retired history waiting though its successor is dead",
		[]edit{{"region/lease/grantor.go", " || now.Sub(p.ledAt) >= Longest.Silence()", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesThatReturnInTurnDoNotWrite"},
	},
	{
		"grants: grant a retired history again",
		[]edit{{"region/lease/histories.go", "slices.Contains(page.GetRetired(), claim.GetHistory())", "false"}},
		catcher{"internal/core/region/lease", "TestOnlyANewHistoryReplacesOneThatTheDirectoryTook"},
	},
	{
		"grants: grant a lease that was given to another directory",
		[]edit{{"region/lease/share.go", "s.borrow(asked, discount", "s.extend(asked, discount"}},
		catcher{"internal/core/region/lease", "TestABorrowedLeaseGoesIntoNoGrant"},
	},
	{
		"grants: leave no trace of a restart beside a missing voter",
		[]edit{{"raft/replica/compare.go", " || maybeFormer)", ")"}},
		catcher{"test/stories/copies", "TestTheWaitForADeadMachineInACutEnds"},
	},
	{
		"grants: trust a shard that ran under a retired directory",
		[]edit{{"region/lease/renewal.go", " && !a.GetMayBeRetired()", ""}},
		catcher{"test/stories/copies", "TestTwoFormerMachinesThatHearTheWitnessLateListALoss"},
	},
	{
		"grants: use a word from while another history could still write",
		[]edit{{"region/lease/histories.go", "next.Displaces = true", ""}},
		catcher{"internal/core/region/lease", "TestAHistoryDisplacesOnlyOneThatTheSameDirectoryTook"},
	},
	{
		"grants: go on beside the other region on the standing word",
		[]edit{{"region/failover/decide.go", "f.HoldsLease && alone", "f.HoldsLease && (alone || true)"}},
		catcher{"test/stories/olddisks", "TestAFalseStandingWordMakesNoSecondWriter"},
	},
	{
		"grants: let the standing word cover a retired history's machines",
		[]edit{{"region/lease/histories.go", "len(claim.GetPresumedLineage()) > 0", "false"}},
		catcher{"internal/core/region/lease", "TestTheStandingWordCoversOnlyDisksOfThePresentHistory"},
	},
}

func init() { mutants = append(mutants, grantMutants...) }
