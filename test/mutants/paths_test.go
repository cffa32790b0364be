package mutants

var (
	smallPackets = catcher{"internal/machine/process", "TestAPathThatLosesLargePacketsIsUsedWithSmallOnes"}
	whoIsNarrow  = healthStory("TestWhoIsNamedForLosingLargePackets")
)

// pathMutants are in what nodes do about a bad path between them.
var pathMutants = []mutant{
	oneEdit("paths: dial a stuck path with large packets again",
		"../machine/process/route.go", "return smallPacketDialer", "return net.Dialer{}", smallPackets),
	oneEdit("paths: probe with small packets",
		"../machine/process/route.go", " && r.lane != machine.LaneProbe", "", smallPackets),
	oneEdit("paths: name every node for a fault that all share",
		"health/narrow.go", "{ return p.PassesLarge }", "{ return true }", whoIsNarrow),
	oneEdit("paths: name a node for one bad path",
		"health/narrow.go", "!slices.ContainsFunc(peers, func(p Peer) bool { return !p.LosesLarge })",
		"slices.ContainsFunc(peers, func(p Peer) bool { return p.LosesLarge })", whoIsNarrow),
	oneEdit("paths: probe before the upgrade is finished",
		"raft/replica/path_probe.go", "h.Level() < release.PathProbes", "h.Level() < release.Rolling",
		healthStory("TestNoPathIsProbedUntilTheUpgradeIsFinished")),
}

func init() { mutants = append(mutants, pathMutants...) }
