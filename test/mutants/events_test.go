package mutants

var (
	feedOfChanges  = feedStory("TestAConsumerThatFallsBehindGetsResetsOnlyForTenantsThatChanged")
	feedsLagInACut = feedStory("TestLagGrowsInACutThoughThePageIsCaughtUp")
)

// eventMutants are in the change feed as a source of events, and in how long the logs are kept.
var eventMutants = []mutant{
	oneEdit("feed: pass a tenant that has changed", "shard/reads/feed_walk.go",
		"t.LastOffset <= since.Of(t.LastOrigin)", "true", feedOfChanges),
	oneEdit("feed: pass a tenant that was deleted", "shard/reads/feed_walk.go",
		"(d == nil || d.Offset <= since.Of(d.Origin))", "true", feedOfChanges),
	oneEdit("feed: pass the tenants that an interrupted first walk had yet to reach", "../../proto/homeportv1/changes.go",
		"(p.Intact || p.Walk == nil && !p.Stale)", "true", feedStory("TestAConsumerThatFallsBehindInItsFirstResetsGetsThemAll")),
	oneEdit("feed: let other shards' items hide a gap", "frontdoor/feed/page.go",
		"case p.metGap():", "case false:", feedStory("TestBusyShardsDoNotHideAGap")),
	oneEdit("feed: begin from now without every shard", "frontdoor/feed/page.go",
		"!slices.ContainsFunc(p.cursor.places, (*pb.FeedPlace).AwaitsWalk) && ", "", feedStory("TestFromNowGivesNoCursorWithoutEveryShard")),
	oneEdit("feed: leave the link out of the lag", "frontdoor/router/read.go",
		"min(own, r.m.Now().Add(-lag))", "own", feedsLagInACut),
	oneEdit("feed: leave the link out of the lag as soon as a takeover is decided", "frontdoor/router/read.go",
		"r.region.Other() && tookOver:", "r.region.Other() && (tookOver || true):",
		feedStory("TestLagCountsADeposedRegionsWritesUntilTheShardTakesOver")),
	oneEdit("feed: leave the consumer's backlog out of the lag", "frontdoor/feed/lag.go",
		"if part.Place.At.Covers(seen.ends) {", "if true {", feedStory("TestLagCountsAConsumersOwnBacklog")),
	oneEdit("feed: hide from an archive the writes that a deletion erased", "shard/reads/feed_logs.go",
		" && (!f.q.ForArchive || f.giveErased(item))", "", feedStory("TestAnArchiveIsToldOfSettingsAndOfErasedWrites")),
	oneEdit("retention: keep a day of logs on a disk that is nearly full", "shard/mirror/room.go",
		"space.Room.Writes < 2*space.Kept", "space.Full", feedStory("TestLongLogsGiveTheirRoomUpBeforeAnyWriteIsRefused")),
	oneEdit("retention: let a purge wait for long logs", "shard/apply/purge_logs.go",
		"return limits.BriefRetention", "return 100 * limits.BriefRetention", feedStory("TestByDefaultAConsumerMayPauseForLongButAPurgeDoesNotWait")),
	oneEdit("segments: release no value that a drop has merged into a base", "storage/segments/save.go", "!p.locates && !drops", "!p.locates",
		catcher{"internal/core/storage/segments", "TestAValueThatIsOverwrittenBesideADropIsReleased"}),
	oneEdit("purge: leave a deleted tenant's writes in the logs", "shard/apply/purge_logs.go",
		"} else if changed {", "} else if !changed {", neighboursFeed),
	oneEdit("purge: blank the writes of the name's next tenant", "shard/apply/purge_logs.go",
		"return t.Exists() && e.Epoch >= t.FirstEpoch", "return t == nil", neighboursFeed),
	oneEdit("purge: send blanked writes to a region on old disks", "shard/apply/purge_logs.go",
		"log.ShownAfter, log.Trimmed = new(log.Dropped()), through", "l.blank(c, origin, log.Trimmed, through)",
		feedStory("TestARegionOnOldDisksIsSentNoBlankedWrite")),
}

func init() { mutants = append(mutants, eventMutants...) }

var neighboursFeed = feedStory("TestAPurgeCostsTheNeighboursNoneOfTheirFeed")
