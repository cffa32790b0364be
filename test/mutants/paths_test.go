package mutants

var (
	smallPackets = catcher{"internal/machine/process", "TestAPathThatLosesLargePacketsIsUsedWithSmallOnes"}
	whoIsNarrow  = healthStory("TestWhoIsNamedForLosingLargePackets")
)

// pathMutants are in what keeps a bad path, a disk that hangs or a copy of a node from stopping a shard.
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
	oneEdit("paths: answer directly what came by a detour",
		"call/detour.go", "d.m.Now().Add(quietGaps * pingGap)", "0",
		catcher{"test/stories/requests", "TestACutBetweenCellsIsGoneRoundAndNamedUntilItHeals"}),
	oneEdit("paths: begin a detour again on a late pong",
		"call/detour.go", "p != nil && p.gaps >= 2*quietGaps", "p != nil",
		catcher{"test/stories/requests", "TestADetourEndsUnderLoad"}),
	oneEdit("paths: keep to a detour whose third node has died",
		"call/detour.go", "p.via = machine.Peer{}\n", "",
		catcher{"test/stories/requests", "TestADetourOutlivesItsThirdNode"}),
	oneEdit("paths: go round a cut before the upgrade is finished",
		"frontdoor/router/thirds.go", "release.Detours", "release.Rolling",
		catcher{"test/stories/requests", "TestNoCutIsGoneRoundUntilTheUpgradeIsFinished"}),
	oneEdit("paths: take a burst for lost packets",
		"health/progress.go", " && unexplained", " && (unexplained || true)",
		healthStory("TestBurstsThatFillANarrowNetworkMakeNobodySick")),
	oneEdit("moves: send clients away from a node that is being given a replica",
		"shard/mirror/catchup.go", "behind && !k.shard.Group.Spare()", "behind",
		healthStory("TestARoutineMoveMakesNoNodeUnready")),
	oneEdit("copies: call no original", "raft/replica/peers/duplicate.go", "p.Runs() && !p.hasMoved", "false",
		catcher{"test/stories/copies", "TestCopiesThatRestartInACutStayIgnored"}),
	oneEdit("copies: let one that has just started pass for the original",
		"raft/replica/peers/duplicate.go", "s.now() <= LongestHiccup", "s.now() < 0",
		catcher{"test/stories/copies", "TestAnEmptyNodeIgnoresCopiesOfAddedNodes"}),
	oneEdit("recovery: forget it at an election",
		"shard/apply/takeover.go", "c.ShardState.ElectedSinceRecovery = r.Nonce", "",
		catcher{"test/stories/retries", "TestAStallAfterARecoveryDoesNotVoidTheWordForItsDisks"}),
	oneEdit("hung disks: take over for one",
		"raft/replica/hung_disks.go", "2*len(working) > len(voters)", "len(working) < 0",
		healthStory("TestOneHungDiskOrAHangThatHasEndedCallsForNoTakeover")),
	oneEdit("hung disks: call their shards writable",
		"../operate/recovery/statuses.go", " || s.lists(region, pb.WaitDisksHang)", "",
		healthStory("TestAShardThatNobodyWritesToIsNotWritableOnDisksThatHang")),
	oneEdit("paths: excuse a wait by what has piled up behind it",
		"health/progress.go", "o.Committing <= overdueAfter && ", "",
		catcher{"internal/core/health", "TestWhatPilesUpBehindALateCommitDoesNotExcuseIt"}),
}

func init() { mutants = append(mutants, pathMutants...) }
