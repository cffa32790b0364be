package mutants

// restMutants break the rules by which many shards share one renewal, one date or one report.
var restMutants = []mutant{
	oneEdit("rest: renew the grant of a history that is being retired",
		"region/lease/renewal.go", "edition{g.pageChanges, ", "edition{min(g.pageChanges, 0), ",
		catcher{"test/stories/copies", "TestANewHistoryWaitsOutItsPredecessorsGrant"}),
	oneEdit("rest: date resting beats by the clock, and not by a roll call",
		"shard/mirror/rest.go", "= l.entry, min(e.RestingLedAt, int64(ledAt))", "= l.entry, int64(now)",
		catcher{"test/stories/mirroring", "TestRestingShardsLagGrowsOnceTheirLeaderIsAlone"}),
	oneEdit("rest: trust a brief survey that has left out a shard",
		"frontdoor/status/summary.go", "return !s.abridged ||", "return true ||",
		catcher{"test/stories/mirroring", "TestABriefStatusHasTheSumsOfAFullOne"}),
}

func init() { mutants = append(mutants, restMutants...) }
