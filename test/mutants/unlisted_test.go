package mutants

// unlistedMutants each take something that no list allows, or believe what nothing has checked.
var unlistedMutants = []mutant{
	{
		"unlisted: redirect a path outside /v1/",
		[]edit{{"../node/api/rest/rest.go", "!slices.Contains(folders, p)", `strings.HasPrefix(p, "/v1/") && slices.Contains(folders, "/console/")`}},
		catcher{"internal/node/api", "TestNoPathIsRedirected"},
	},
	{
		"unlisted: inflate a compressed call",
		[]edit{{"../node/api/call_grpc.go", "name != encoding.Identity", "name == encoding.Identity+name"}},
		catcher{"internal/node/api", "TestNoCompressedCallIsTaken"},
	},
	{
		"unlisted: judge a role by the request's kind alone",
		[]edit{{"../node/auth/roles.go", "request.Roles()", "request.Traits()"}},
		catcher{"internal/node/auth", "TestTheFieldsOfTheOperatorsToolsNeedTheirRoles"},
	},
	{
		"unlisted: believe a damaged list of histories",
		[]edit{{"region/witness/histories.go", "if len(data) > 0 &&", "if false &&"}},
		catcher{"internal/core/region/witness", "TestNoDamagedByteOfTheHistoriesIsBelieved"},
	},
	{
		"unlisted: take a node that runs for a silent one",
		[]edit{{"raft/replica/peers/peer.go", "return p.heard || p.set.now() < p.runsUntil", "return p.Up()"}},
		catcher{"test/stories/olddisks", "TestNoWordLeavesOutANodeThatRuns"},
	},
	oneEdit("unlisted: date a page without the shards that it had no room for", "frontdoor/feed/page.go",
		"p.dateTheRest(p.send)", "p.send()", catcher{"test/stories/feed", "TestAFullPageKnowsItsLagWhateverTheCalendarsSay"}),
	oneEdit("unlisted: let one tenant's snapshots take all the room", "shard/reads/snapshot_moments.go",
		"return own == 0 ||", "return own >= 0 ||", catcher{"test/stories/ordering", "TestOneTenantsSnapshotsEndNoneOfAnothers"}),
	oneEdit("unlisted: give a lag that leaves out a damaged tenant", "frontdoor/feed/page.go",
		"len(page.Damaged) > 0 &&", "false &&",
		catcher{"test/stories/feed", "TestALostRecordHoldsUpOnlyItsTenantAndOnlyUntilItIsReplaced"}),
	oneEdit("unlisted: take a move to part two histories' numbers", "shard/rules/numbers.go",
		"s.Allows(release.MovesShiftNoNumber)", "false",
		catcher{"test/stories/ordering", "TestAnOrderIsNotReplayedWithANumberThatWasGivenAfterAMove"}),
	oneEdit("unlisted: abandon a log to its very end", "shard/apply/retention.go",
		"!c.Allows(release.AbandonsOlderHalf)", "c.Allows(release.AbandonsOlderHalf)",
		catcher{"test/stories/feed", "TestAConsumerThatIsOneWriteBehindOutlastsTheAbandoningOfALog"}),
}

func init() { mutants = append(mutants, unlistedMutants...) }
