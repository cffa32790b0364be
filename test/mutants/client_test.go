package mutants

// clientMutants each have a client, a gateway or the API drop something that its caller gave or should be told.
var clientMutants = []mutant{
	{
		"client: follow routes into another cluster",
		[]edit{{"../../client/identity.go", "if said != i.name {", "if false {"}},
		catcher{"client", "TestNoCallReachesAnotherCluster"},
	},
	{
		"client: serve a request over HTTP that names another cluster",
		[]edit{{"../node/api/rest/cluster.go", "case name() != wanted[0]:", "case false:"}},
		catcher{"internal/node/api/rest", "TestARequestForAnotherClusterIsNotServed"},
	},
	{
		"client: leave a waiting call until its deadline has passed",
		[]edit{{"../../client/waiting.go", "now.Add(tick+lastChance)", "now.Add(lastChance)"}},
		catcher{"client", "TestAWaitingCallEndsWithItsRefusalBeforeItsDeadline"},
	},
	{
		"client: move a read that is to be made once",
		[]edit{{"../../client/overdue.go", " && !k.once", ""}},
		catcher{"client", "TestWhatStaysAtAnOverdueReplica"},
	},
	{
		"client: move a write from an overdue node",
		[]edit{{"../../client/overdue.go", "!k.traits.ofRecords || ", ""}},
		catcher{"client", "TestWhatStaysAtAnOverdueReplica"},
	},
	{
		"client: settle for an unconfirmed answer",
		[]edit{{"../../client/unconfirmed.go", "case other == nil || other.fails(k):", "case true:"}},
		catcher{"client", "TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone"},
	},
	{
		"client: drop the mark of an unconfirmed answer",
		[]edit{{"../../client/call.go", "response.MarkBody()", ""}},
		catcher{"client", "TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone"},
	},
	{
		"client: send a range to a release that may ignore it",
		[]edit{{"../../client/hello.go", "hello.Level == 0", "false"}},
		catcher{"client", "TestAnOldReleaseIsSentNothingThatItMightIgnore"},
	},
	{
		"client: keep the last of two guards",
		[]edit{{"../../client/options.go", `had != nil && *had != given`, "false"}},
		catcher{"client", "TestNoOptionIsDroppedForAnother"},
	},
	{
		"client: take an empty filter for none",
		[]edit{{"../node/api/rest/input.go", `values[0] == "" &&`, `false &&`}},
		catcher{"internal/node/api", "TestNothingEmptyIsTakenForAbsentOverHTTP"},
	},
	{
		"client: drop the pin at a gateway",
		[]edit{{"../gateway/upstream.go", " Pinned: onlyIn != 0,", ""}},
		catcher{"test/gateway", "TestOnlyAPinnedCallDiesWithItsRegion"},
	},
	{
		"client: stay with a gateway that has no nodes",
		[]edit{{"../../client/node.go", "n.noNodes.Store(batch.NoNodes)", ""}},
		catcher{"test/gateway", "TestOnlyAPinnedCallDiesWithItsRegion"},
	},
	{
		"client: outgrow the trailers",
		[]edit{{"../node/api/grpc_status.go", "refusal = abridged(refusal)", ""}},
		catcher{"internal/node/api", "TestARefusalFitsInTheTrailersOfAStockClient"},
	},
	{
		"client: take an answer that is arriving for silence",
		[]edit{{"../../client/connection.go", "s.onRead()", ""}},
		catcher{"client", "TestBytesThatAreStillMovingAreNotSilence"},
	},
	{
		"client: say nothing while a request is arriving",
		[]edit{{"../node/api/exchange_frames.go", "f.ping()", ""}},
		catcher{"client", "TestBytesThatAreStillMovingAreNotSilence"},
	},
	{
		"client: give a lookup no more time than a greeting",
		[]edit{{"../../client/connection.go", "impatience.Reset(lookupTimeout)", ""}},
		catcher{"client", "TestALookupMayOutlastASilentNameserver"},
	},
	{
		"client: give a split read up at once",
		[]edit{{"../../client/tokens.go", "time.Until(deadline) < 2*splitReadPause", "!deadline.IsZero()"}},
		catcher{"client", "TestOnlyTheRegionThatAnsweredAReadSaysThatAnEarlierWriteIsInForce"},
	},
	{
		"client: stop with no time for a large write",
		[]edit{{"../node/api/admit.go", "s.noteWrite(encoded)", ""}},
		catcher{"internal/node/api", "TestAStopWaitsAsLongAsALargeWriteMayTake"},
	},
	{
		"client: fail a read with the region that first answered it",
		[]edit{{"../../client/tokens.go", "ofDeletedTenant(err) || ctx.Err() != nil", "err != nil"}},
		catcher{"client", "TestAReadBeginsAgainIfItsRegionCannotBeAskedAboutAnEarlierWrite"},
	},
	{
		"core: call an unknown secret bad without the lease",
		[]edit{{"core.go", "trusted && c.lease.Holds(c.lease.Standing().Term)", "trusted"}},
		catcher{"test/stories/credentials", "TestARegionWithoutItsLeaseCallsOnlyARevokedSecretBad"},
	},
	{
		"client: wait for a deposed region to judge a token",
		[]edit{{"../../client/retry.go", "k.appealed = refusal", ""}},
		catcher{"client", "TestTheSurvivorsRefusalOfATokenStandsIfTheDeposedRegionCannotJudgeIt"},
	},
	{
		"client: keep an unpinned status in a gateway's dead region",
		[]edit{{"../../client/admin.go", "c.pin == 0", "false"}},
		catcher{"test/gateway", "TestOnlyAPinnedCallDiesWithItsRegion"},
	},
}

func init() { mutants = append(mutants, clientMutants...) }
