package mutants

var roundsMutants = []mutant{
	{
		"rounds: let a late entry wait for the standby's lump",
		[]edit{{"raft/replica/link.go", "min(due, hedgeAt)", "max(due, min(due, hedgeAt))"}},
		catcher{"internal/core/raft/replica", "TestAFollowerThatFailsDelaysOneRound"},
	},
	{
		"rounds: keep a slow follower as the one that commits",
		[]edit{{"raft/replica/standby.go", "w.other.lateAt = now", ""}},
		catcher{"internal/core/raft/replica", "TestAFollowerThatFailsDelaysOneRound"},
	},
	oneEdit("rounds: leave a slower follower in charge once the quicker has been late",
		"raft/replica/ack_timer.go", "other.mean != 0 &&", "false &&",
		catcher{"internal/core/raft/replica", "TestASlowFollowerStandsByAgainAsSoonAsTheOtherRecovers"}),
	{
		"rounds: let a reader wait for a lump",
		[]edit{{"raft/replica/link.go", "p.hearHurry()", ""}},
		catcher{"internal/core/raft/replica", "TestAFollowerHurriesForAReader"},
	},
	oneEdit("rounds: wait for a standby to have its try at an election", "raft/replica/election.go",
		"el.campaignAt = min(el.campaignAt, el.host.now)", "",
		catcher{"internal/core/raft/replica", "TestAReplicaCampaignsAtOnceWhenAWorseLogAsksForItsVote"}),
	oneEdit("peers: answer a peer only at its former address", "raft/replica/peers/disks.go", "p.heartbeatTo(from.Peer)", "",
		catcher{"internal/core/raft/replica", "TestAPeerThatTellsOfALaterDiskIsAnsweredWhereItCallsFrom"}),
	oneEdit("rest: go on repeating a beat after a write",
		"shard/mirror/mirror.go", "	k.stir()\n", "", catcher{"test/stories/mirroring", "TestARestingShardsLagGrowsOnceItsWriteIsLost"}),
	oneEdit("rest: leave out what the previous release needs",
		"shard/mirror/rest.go", " && mr.Level() >= release.Rolling", " && release.Rolling > 0", catcher{"test/stories/mirroring", "TestNoShardRestsBeforeTheUpgrade"}),
	oneEdit("rest: take a standing that is left out for withdrawn",
		"raft/replica/standings.go", "case heartbeat.LeavesOutResting:", "case false:", catcher{"test/stories/mirroring", "TestIdleShardsRestAndStayCurrent"}),
}

func init() { mutants = append(mutants, roundsMutants...) }
