package mutants

// successionUnheeded takes away the other guard against a vouch that an earlier history has used.
var successionUnheeded = edit{"region/lease/grant.go", "given.GetVouchSpent()", "false"}

// historyMutants mistake which history a word or a log belongs to.
var historyMutants = []mutant{
	{
		"histories: let an election void a vouch",
		[]edit{{"shard/mirror/upkeep.go", "k.opened = max(k.opened, restarted)", "k.intactSince = now"}},
		catcher{"test/stories/olddisks", "TestAVouchOutlastsAnElection"},
	},
	{
		"histories: let a second Restart of one start spend a vouch",
		[]edit{{"region/lease/vouch.go", "return page.GetSpentVouches()", "return vouches"}},
		catcher{"test/stories/olddisks", "TestAVouchOutlastsAStallInTheFirstElection"},
	},
	{
		"histories: date a vouch only by its age",
		[]edit{{"region/lease/grantor.go", "g.dateOf(vouchDatesName, asked).GetInstant()", "0"}},
		catcher{"test/stories/olddisks", "TestAVouchHoldsForNodesThatHearOfItLate"},
	},
	{
		"histories: lead between two Restarts",
		[]edit{{"raft/replica/group.go", " || g.lead.restarted && g.applied.RestartTerm != g.term()", ""}},
		catcher{"internal/core/raft/replica", "TestALeaderAppliesItsOwnRestartBeforeItLeads"},
	},
	{
		"histories: erase the last replica that could tell a stale voter of a move",
		[]edit{{"raft/replica/report.go", " && !r.VoterUninformed", ""}},
		catcher{"internal/core/raft/replica", "TestOneOldDiskLosesNothingAfterAMoveThatAVoterMissed"},
	},
	{
		"histories: take logs of two histories for the same",
		[]edit{{"raft/replica/group.go", " || g.historian.matchesFalsely(m, e.restartID, e.anchor)", ""}},
		catcher{"internal/core/raft/replica", "TestAReplicaWhoseLogOnlySeemsToMatchIsErased"},
	},
	{
		"histories: match logs at a term's empty entry",
		[]edit{{"raft/replica/false_match.go", "if hs.lacksAnchor(a, matched.index) {", "if false {"}},
		catcher{"internal/core/raft/replica", "TestLogsThatShareOnlyATermsEmptyEntryDoNotMatch"},
	},
	{
		"histories: keep a rival as leader unless it serves",
		[]edit{{"raft/replica/report.go", " || vf.historian.mayBeRival(from.Name)):", "):"}},
		catcher{"internal/core/raft/replica", "TestARivalThatIsElectedUnawaresIsGivenUp"},
	},
	{
		"histories: compare nothing on a replica that 0.1.0 wrote",
		[]edit{{"raft/replica/false_match.go", "return !hs.holdsRestartID(history)", "return false"}},
		catcher{"internal/core/raft/replica", "TestAnUpgradedReplicaWhoseLogOnlySeemsToMatchIsErased"},
	},
	{
		"histories: let inherited uptime spare an unconfirmed takeover its date",
		[]edit{{"region/lease/takeover.go", "!k.share.present(now) || k.waiting():", "!k.share.present(now):"}},
		catcher{"test/stories/olddisks", "TestAnUnconfirmedTakeoverTakesItsDateThoughAMachineStayedUp"},
	},
	{
		"histories: offer a takeover from former machines that serve",
		[]edit{{"../operate/recovery/steps.go", ` && p.Statuses[region.Other()].GetState() != "serving"`, ""}},
		catcher{"internal/operate/recovery", "TestNoTakeoverIsOfferedFromFormerMachinesThatServe"},
	},
}

func init() { mutants = append(mutants, historyMutants...) }
