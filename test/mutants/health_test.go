package mutants

func healthStory(name string) catcher { return catcher{"test/stories/health", name} }

var passedOver = healthStory("TestOneSickNodeIsPassedOverWithinTenSecondsAndNamed")

// healthMutants each let a node of no use keep its work, or take work from one that is well.
var healthMutants = []mutant{
	oneEdit("health: call clients to a sick node",
		"frontdoor/router/behind.go", " && !sick", " && (!sick || true)", passedOver),
	oneEdit("health: let a sick node lead the directory",
		"raft/replica/handover.go", "verdict.Sick || ", "", passedOver),
	oneEdit("health: have reads wait for a sick node",
		"frontdoor/router/earlyread.go", "case r.betterAtLeader(j, s):", "case false:",
		healthStory("TestASickNodePassesOnTheReadsThatWouldWaitForIt")),
	oneEdit("health: take load for sickness",
		"health/judge.go", "s.Peers, busy)", "s.Peers, busy && false)",
		healthStory("TestCallersCannotMakeANodeSickOrMoveItsLeadership")),
	oneEdit("health: take load on a crowded machine for sickness",
		"health/judge.go", "else if j.outworks(s.Peers)", "else if false", catcher{"internal/core/health", "TestWhoIsSick"}),
	oneEdit("health: go on leading from a crowded host",
		"health/judge.go", " || j.crowding.crowded()", "", catcher{"internal/core/raft/replica", "TestLeadershipLeavesACrowdedHost"}),
	oneEdit("health: pass leadership round among capped guests",
		"health/crowded.go", "!c.worse || capped", "!c.worse || capped && false",
		catcher{"internal/core/raft/replica", "TestTimeThatIsWithheldFromWhoeverLeadsMovesLeadershipOnce"}),
	oneEdit("health: judge a node without its peers",
		"health/waits.go", "max(feltAtTimes, worseFactor*theirs.Longest)", "feltAtTimes",
		healthStory("TestNodesThatAreAllAlikeAreNotSick")),
	oneEdit("health: hold catching up against a node",
		"raft/replica/health.go", "longestLump, 0), pv.keptUp", "longestLump, 0), true",
		healthStory("TestANodeThatCatchesUpAfterARestartIsNotSick")),
	oneEdit("health: leave replicas on a sick node",
		"region/directory/sick_nodes.go", "return v.Lasting &&", "return false &&",
		healthStory("TestReplicasLeaveANodeThatStaysSick")),
	oneEdit("health: never test whether a node can be dialled",
		"region/directory/controller.go", "st.knock(now)", "",
		healthStory("TestANodeThatCannotBeDialledIsNamedAndHoldsUpNoRepair")),
	oneEdit("health: blame the nodes for a controller that can dial none",
		"region/directory/sick_nodes.go", "!st.dialsOut || ", "",
		healthStory("TestAControllerThatCanDialNobodyBlamesNobody")),
	oneEdit("health: knock before the upgrade is finished",
		"region/directory/sick_nodes.go", "st.Level() < release.Rolling", "st.Level() < release.First",
		healthStory("TestASlowLeaderGivesWayBeforeTheUpgradeAndIsNamedAfterIt")),
	oneEdit("health: never give a move up",
		"region/directory/controller.go", "st.giveUpMoves, ", "",
		healthStory("TestAMoveThatGetsNowhereIsGivenUpAndHoldsUpNoRepair")),
	oneEdit("health: give up a move that is only slow",
		"region/directory/stuck_moves.go", " || move.received != was.received || move.sent != was.sent && !failing",
		" || failing", healthStory("TestASlowMoveIsNotGivenUp")),
	oneEdit("health: rather have two replicas than one on a sick node",
		"region/directory/moves.go", "slices.DeleteFunc(st.goal.names(), st.unreachable)", "st.fitNodes()",
		healthStory("TestAReplicaIsRebuiltOnASickNodeIfThereIsNoOther")),
}

func init() { mutants = append(mutants, healthMutants...) }
