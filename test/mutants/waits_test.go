package mutants

// waitMutants are the bugs that make a cluster wait without need.
var waitMutants = []mutant{
	{
		"waits: seek the directory's leader only by the cluster map",
		[]edit{{"region/directory/service.go", "HeardAt(s.status.Leader); up {", "HeardAt(s.status.Leader); up && false {"}},
		catcher{"test/stories/copies", "TestNodesFindALeaderThatOnlyItsHeartbeatsLeadTo"},
	},
	{
		"waits: go on by a membership that Raft has not heard of",
		[]edit{{"raft/replica/compare.go", "vf.log.head.Commit = vf.memberKeeper.commitShownBy(p.informant)", ""}},
		catcher{"internal/core/raft/replica", "TestARemovedReplicaThatRestartsDoesNotStrandTheOthers"},
	},
	{
		"waits: take a membership's commit from another history",
		[]edit{{"raft/replica/membership_change.go", " || !mk.sharesHistory(r)", ""}},
		catcher{"internal/core/raft/replica", "TestOnlyTheSameEntryOfTheSameHistoryShowsACommit"},
	},
}

func init() { mutants = append(mutants, waitMutants...) }
