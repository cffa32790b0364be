package mutants

var makesNoProgress = healthStory("TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed")

// progressMutants each let one node, or one size of cluster, stop a shard.
var progressMutants = []mutant{
	oneEdit("progress: count an ask that nobody answers as a renewal of the leader's own grants",
		"region/lease/grant.go", "\ts.claimed = s.claimant.Shards()\n",
		"\ts.claimed = s.claimant.Shards()\n\tif s.leading != nil {\n\t\ts.leading.grantedOwnAt = s.m.Now()\n\t}\n",
		catcher{"test/stories/mirroring", "TestARejoinOfManyShardsOutlastsTheirGrants"}),
	oneEdit("progress: let a leader apply nothing",
		"health/progress.go", "return applying >= stalledAfter,", "return applying < 0,", makesNoProgress),
	oneEdit("progress: let a leader commit nothing",
		"raft/replica/owed.go", "owed.Committing = age", "", makesNoProgress),
	oneEdit("progress: have a stuck leader wait for a handover",
		"raft/replica/health.go", "g.elector.stepDownIfStuck()", "_ = g", makesNoProgress),
	oneEdit("progress: blame each node in turn for a bad network",
		"health/judge.go", " && !allSlow(j.peers)", "",
		healthStory("TestANetworkThatLosesEveryNodesPacketsLetsLeadershipRest")),
	oneEdit("progress: excuse a successor for ever",
		"health/burden.go", "b.left -= elapsed", "", catcher{"internal/core/health", "TestAnExcuseIsNeverRenewed"}),
}

func init() { mutants = append(mutants, progressMutants...) }
