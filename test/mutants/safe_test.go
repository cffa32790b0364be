package mutants

const takeoverStories = "test/stories/takeovers"

// safeMutants each acknowledge something that a failover can still undo, or refuse something that is safe.
var safeMutants = []mutant{
	{
		"safe: answer before the other region has the write",
		[]edit{{"frontdoor/router/delivery.go", "made != nil && asked != inRegion", "made != nil && asked == inBoth"}},
		catcher{takeoverStories, "TestASafeWriteOutlastsATakeoverThatFollowsAtOnce"},
	},
	{
		"safe: make the write in a known cut",
		[]edit{{"frontdoor/router/durability.go", "!s.ShardState().Alone(deposed) && !j.repeats", "deposed > pb.West"}},
		catcher{takeoverStories, "TestASafeWriteIsNotAcknowledgedInACut"},
	},
	{
		"safe: take all of a survivor's writes for safe until the reinstatement",
		[]edit{{"shard/ownership/safety.go", "max(delivered, a.ForkClosedAt)", "a.Outbox.End"}},
		catcher{takeoverStories, "TestOnceItsForkHasClosedASurvivorWaitsOnlyForItsNewWrites"},
	},
}

func init() { mutants = append(mutants, safeMutants...) }
