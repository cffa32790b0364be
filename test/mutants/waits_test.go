package mutants

// waitMutants are the bugs that make a cluster wait without need.
var waitMutants = []mutant{
	{
		"waits: seek the directory's leader only by the cluster map",
		[]edit{{"region/directory/service.go", "HeardAt(s.status.Leader); up {", "HeardAt(s.status.Leader); up && false {"}},
		catcher{"test/stories/copies", "TestNodesFindALeaderThatOnlyItsHeartbeatsLeadTo"},
	},
	oneEdit("waits: rejoin a directory though one of its seats is silent",
		"region/directory/unseated.go", "voters != nil && len(silent) > 0", "false",
		catcher{"test/stories/olddisks", "TestFormerSeatsStayOutWhileASeatMayRememberTheMove"}),
	oneEdit("waits: presume a removal that a later leader may have undone",
		"raft/replica/membership_change.go", " || r.Term > last.term", "",
		catcher{"internal/core/raft/replica", "TestHalfOfTheVotersPresumeARemovalOnlyOnAWordAndWithTheBestLog"}),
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
	{
		"waits: begin a history after a brief restart between two sites",
		[]edit{{"region/lease/brief_restart.go", "s.view.link.startedInTime || ", ""}},
		catcher{"test/simulation", "TestTheOperatorOfTwoSitesSpeaksOnlyForAReason"},
	},
	{
		"waits: begin a history whenever all the processes restart",
		[]edit{{"raft/replica/compare.go", "lossy := vf.mayHaveLost(", "lossy := sound == 0 || vf.mayHaveLost("}},
		catcher{"test/simulation", "TestTheOperatorOfTwoSitesSpeaksOnlyForAReason"},
	},
	{
		"waits: never call back a directory at a new address",
		[]edit{{"region/directory/link.go", "if st.link.source != from.Peer {", "if false {"}},
		catcher{"test/simulation", "TestNobodyCorrectsAnAddressThatANodeCanLearn"},
	},
	{
		"waits: take two restarted processes for a loss of memory",
		[]edit{{"raft/replica/compare.go", "lossy := vf.mayHaveLost(", "lossy := sound < len(others) || vf.mayHaveLost("}},
		catcher{"test/faults", "TestTorture"},
	},
}

func init() { mutants = append(mutants, waitMutants...) }
