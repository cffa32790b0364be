package mutants

var (
	makesNoProgress = healthStory("TestALeaderThatMakesNoProgressIsReplacedWithinTenSecondsAndNamed")
	lagCovers       = healthStory("TestLagCoversWhatALeaderHasCommittedAndNotApplied")
)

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
		catcher{"internal/core/health", "TestWhoseCommitsAreOverdue"}),
	oneEdit("progress: excuse a successor for ever",
		"health/burden.go", "b.left -= elapsed", "", catcher{"internal/core/health", "TestAnExcuseIsNeverRenewed"}),
	oneEdit("progress: let a leader send nothing",
		"health/progress.go", "o.Applying, o.Sending)", "o.Applying)",
		healthStory("TestALeaderThatCannotReadItsBacklogIsReplacedWithinTenSecondsAndNamed")),
	oneEdit("progress: date what a leader has applied by when it led",
		"shard/shard.go", "s.Group.AppliedAsOf()", "s.Group.LedAt()", lagCovers),
	oneEdit("progress: let a shard rest with a write under way",
		"shard/mirror/rest.go", " && !s.shard.Proposing()", "", lagCovers),
	oneEdit("progress: have a drain wait for the node that is leaving",
		"region/directory/moves.go", "seen.Settled || drains", "seen.Settled || drains && false",
		healthStory("TestADrainEndsWithoutTheNodeThatIsLeaving")),
	oneEdit("progress: keep the lease of a region that commits nothing",
		"region/lease/leadership.go", " || l.makesWay()", "", healthStory("TestARegionThatCanCommitNothingIsTakenOver")),
	oneEdit("progress: fall silent though only this region can grant the other's lease",
		"region/lease/leadership.go", " && l.s.m.Now() < l.remoteWitnessedUntil", "",
		healthStory("TestARegionThatCanCommitNothingStillGrantsALeaseThatTheWitnessCannot")),
	oneEdit("progress: have a routine move make a node unready",
		"raft/replica/current.go", " && !pv.spare()", "", healthStory("TestARoutineMoveMakesNoNodeUnready")),
	oneEdit("progress: be ready while a shard waits for its third replica",
		"raft/replica/current.go", "current >= max(len(pv.placement), usualVoters)", "current > 0",
		healthStory("TestANodeThatReplacesADeadOneIsUnready")),
	oneEdit("progress: reinstate before the log says that the outage was delivered",
		"shard/mirror/outage.go", "s.shard.KnownDelivered() < end.own", "false",
		catcher{"test/stories/takeovers", "TestWhatWasSafeInAnOutageStaysSoThroughACutJustAfterIt"}),
	oneEdit("progress: have a survivor that stalls count the silence again",
		"region/lease/takeover.go", "max(k.listensSince,", "max(k.awake,",
		catcher{"test/stories/takeovers", "TestAStallOfTheSurvivorDoesNotBeginItsWaitAgain"}),
	oneEdit("progress: have a witness that stalls count the silence again",
		"region/witness/boot.go", "-max(heardAlone, 0)", "0 * heardAlone",
		catcher{"test/stories/takeovers", "TestAWitnessThatStallsHalfTheTimeStillVotes"}),
	oneEdit("progress: blame a leader for its followers' stalls",
		"health/progress.go", "held >= overdueAfter", "held < 0",
		healthStory("TestALeaderIsNotBlamedForItsFollowersStalls")),
}

func init() { mutants = append(mutants, progressMutants...) }
