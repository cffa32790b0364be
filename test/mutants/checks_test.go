package mutants

// checkMutants show that tests which have been loosened before are strict.
var checkMutants = []mutant{
	{
		"checks: list no loss for disks that are restored under the standing word",
		[]edit{{"shard/apply/takeover.go", "r.Lossy && !r.Unlisted", "r.Lossy && !r.Presumed"}},
		catcher{"test/simulation", "TestDisksThatAreRestoredUnderTheStandingWord"},
	},
	{
		"checks: salvage none of the writes that the survivor has forgotten it made",
		[]edit{{
			"shard/reads/salvage.go", "if (by == 0 || len(lost) == 0) && ",
			"if origin != s.Region && e.Kind == shardpb.Kind_KIND_WRITE || (by == 0 || len(lost) == 0) && ",
		}},
		catcher{"test/simulation", "TestBothWritesThatOnlyTheDeposedRegionKept"},
	},
	{
		"checks: stop passing reads on while a backlog shrinks slowly",
		[]edit{{"shard/mirror/outrun.go", "missing >= t.missing", "2*missing >= t.missing"}},
		catcher{"test/stories/mirroring", "TestReadsArePassedOnWhileTheyDoNotHoldUpTheBacklog"},
	},
	{
		"checks: slow a flood before its backlog has grown for 15 s",
		[]edit{{"shard/mirror/counted.go", "trialsToFail = 3", "trialsToFail = 1"}},
		catcher{"test/stories/mirroring", "TestAFloodDoesNotKeepABacklogFromDraining"},
	},
	{
		"checks: slow a flood one trial late",
		[]edit{{"shard/mirror/counted.go", "trialsToFail = 3", "trialsToFail = 4"}},
		catcher{"test/stories/mirroring", "TestAFloodDoesNotKeepABacklogFromDraining"},
	},
	{
		"checks: count the wait for a latecomer as downtime, until a checkpoint has the voters",
		[]edit{{"raft/replica/uptime_date.go", ", _ := g.memberKeeper.committedMembership()", " := g.membership()"}},
		catcher{"test/stories/copies", "TestALatecomerThatIsStillAwaitedAddsNoDowntime"},
	},
}

func init() { mutants = append(mutants, checkMutants...) }
