package mutants

func feedStory(name string) catcher { return catcher{"test/stories/feed", name} }

var (
	feedThroughMoves  = feedStory("TestWritesComeInOrderThroughMovesInEitherRegion")
	feedThroughACut   = feedStory("TestTheFeedWaitsThroughACutAndNeverShowsWhatIsStranded")
	feedThroughRivals = feedStory("TestAResetFollowsWhatARivalTakeoverUndid")
	feedThroughALoss  = feedStory("TestAResetFollowsWhatOldDisksLost")
	feedOfABusyTenant = feedStory("TestTheRecordsOfABusyTenantAreAllAfterOneWriteInWhicheverRegionTheyAreAsked")
)

// feedMutants are in the change feed.
var feedMutants = []mutant{
	{
		"feed: show a write that has not crossed the link",
		[]edit{{"shard/reads/feed.go", "f.View.Delivered, f.q.Deposed", "f.View.Outbox.End, f.q.Deposed"}},
		feedThroughACut,
	},
	{
		"feed: show records that have not crossed the link",
		[]edit{{"shard/reads/feed_walk.go", "min(f.place.At.Of(origin), f.safeThrough(origin))", "f.place.At.Of(origin)"}},
		feedThroughACut,
	},
	{
		"feed: show stranded entries",
		[]edit{{"shard/reads/feed_logs.go", "if by == 0 {", "if by == 0 || true {"}},
		feedThroughACut,
	},
	{
		"feed: give a new owner's writes before the old one's",
		[]edit{{"shard/apply/inbox.go", "c.noteHandovers(e)", ""}},
		feedThroughMoves,
	},
	{
		"feed: go on from an entry that has been stranded",
		[]edit{{"shard/reads/feed.go", "offset <= log.End && by != 0:", "offset <= log.End && by != 0 && false:"}},
		feedThroughRivals,
	},
	{
		"feed: leave a consumer with a tenant that was undone",
		[]edit{{"shard/reads/feed_walk.go", "ledgerIsDue := p.Undone", "ledgerIsDue := false"}},
		feedThroughRivals,
	},
	{
		"feed: go on from an offset that was used again",
		[]edit{{"shard/reads/feed.go", "f.place.Check != f.checkOf(f.reach)", "false"}},
		feedThroughALoss,
	},
	{
		"feed: wait for ever for an entry that was lost",
		[]edit{{"shard/reads/feed.go", "case f.q.IsProbe() && (", "case false && ("}},
		feedThroughALoss,
	},
	{
		"feed: pass the writes that follow a snapshot before that is given",
		[]edit{{"shard/reads/feed_walk.go", `case w.Moment != "" && item.Seq > w.Seq`, "case false"}},
		feedOfABusyTenant,
	},
	{
		"feed: read each page of a tenant as it is now",
		[]edit{{"shard/reads/feed_walk.go", "Moment: pb.NilIfEmpty(w.Moment), ", ""}},
		feedOfABusyTenant,
	},
	{
		"feed: pass over what was trimmed",
		[]edit{{"shard/reads/feed_logs.go", "them.\n\t\t\tf.fallBehind()", "them.\nf.place.At.Raise(origin, f.View.Log(origin).Trimmed)"}},
		feedStory("TestASlowConsumerGetsAReset"),
	},
	{
		"feed: show the writes of a deleted tenant",
		[]edit{{"shard/reads/feed_logs.go", "case f.wasDeleted(e):", "case false:"}},
		feedStory("TestADeletedTenantsWritesAreLeftOutAndItsNameBeginsAgain"),
	},
	{
		"feed: forget that writes were left out for a deletion",
		[]edit{{"shard/reads/feed_logs.go", "f.relyOn(d.Origin, d.Offset)", ""}},
		feedStory("TestTheWritesThatWereLeftOutForADeletionCountAsUndoneWithIt"),
	},
	{
		"feed: tell a slow consumer of no tenant that was purged",
		[]edit{{"shard/reads/feed_walk.go", ", schema.Deletions}", "}"}},
		feedStory("TestAConsumerThatTheLogsHaveOutrunHearsOfEachDeletionSinceItsCursor"),
	},
	{
		"feed: let a reset keep a consumer from the logs",
		[]edit{{"frontdoor/feed/page.go", " || slices.ContainsFunc(p.cursor.places, hasBacklog)", ""}},
		feedStory("TestALongResetDoesNotLetTheLogsOfAnotherShardOutrunItsConsumer"),
	},
	{
		"feed: give only the first operation of a write",
		[]edit{{"shard/reads/feed_logs.go", "Ops: e.Ops}", "Ops: e.Ops[:min(len(e.Ops), 1)]}"}},
		catcher{"test/simulation", "TestSeedsWithConsumers"},
	},
	{
		"feed: reinstate a region that lacks what was shown in its outage",
		[]edit{{"shard/mirror/stream.go", " && s.outageDelivered()", ""}},
		feedStory("TestARegionIsReinstatedOnlyWithAllThatTheFeedHasShown"),
	},
	{
		"feed: show what a region that is not deposed lacks",
		[]edit{{"shard/ownership/safety.go", "return deposed == a.Region.Other() && ", "return "}},
		feedStory("TestTheFeedWaitsWhileAShardOfAServingRegionIsReseeded"),
	},
	{
		"feed: answer a quota at once, though the reinstatement will not wait for it",
		[]edit{{"shard/ownership/safety.go", "a.Region.Other() && a.ForkOpen()", "a.Region.Other()"}},
		feedStory("TestAQuotaOrADeletionWaitsForARegionThatHasRejoined"),
	},
	{
		"feed: let a stale place wait for its own backlog",
		[]edit{{"frontdoor/feed/page.go", "place.Backlog && !place.AwaitsWalk()", "place.Backlog"}},
		catcher{"internal/core/frontdoor/feed", "TestAStalePlaceDoesNotWaitForItsOwnBacklog"},
	},
	{
		"feed: wait for a deposed region that has died again",
		[]edit{{"region/failover/takeover.go", "if standing.Elected && l.leftAgain", "if false && l.leftAgain"}},
		feedStory("TestTheFeedGoesOnIfTheDeposedRegionDiesAgainAfterItsRejoin"),
	},
	{
		"feed: take one deletion of a name for all",
		[]edit{{"shard/reads/feed_walk.go", "d != nil && !f.reached(", "d != nil && !w.GaveDeleted && !f.reached("}},
		feedStory("TestATenantGetsItsResetIfItsNamesSecondDeletionIsStranded"),
	},
	{
		"feed: call a place undone though nothing that it showed is",
		[]edit{{"shard/reads/feed_walk.go", "p.Shown = p.Walk.Since.CloneVT()", ""}},
		feedStory("TestAConsumerThatBeganInACutIsNotToldUndoneAfterATakeover"),
	},
	{
		"feed: give the writes of a tenant that was skipped",
		[]edit{{"shard/reads/feed_logs.go", " && f.isSkipped(item.Tenant):", " && false:"}},
		feedStory("TestALostRecordHoldsUpOnlyItsTenantAndOnlyUntilItIsReplaced"),
	},
	{
		"feed: have every page wait for a silent shard",
		[]edit{{"frontdoor/feed/feed.go", "f.silent[q.Shard] = &silentShard{}", ""}},
		feedStory("TestASilentShardCostsTheOthersNothing"),
	},
	{
		"both: answer a repeat by what the other region once had",
		[]edit{{"frontdoor/router/delivery.go", "entry, d.Afresh,", "entry, false,"}},
		catcher{"test/stories/retries", "TestARepeatForBothRegionsWaitsUntilAnEmptiedRegionHasTheWriteAgain"},
	},
	{
		"feed: take over without what a leaderless shard had shown",
		[]edit{{"region/lease/takeover.go", "case k.mayLackOutage(), ", "case "}},
		feedStory("TestARegionThatWasReinstatedPastALeaderlessShardTakesOverOnlyOnceItHasCaughtUp"),
	},
}

func init() { mutants = append(mutants, feedMutants...) }
