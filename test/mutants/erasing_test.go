package mutants

var (
	formerFounders = catcher{"test/stories/copies", "TestRestartedNodesKeepTheirReplicasFromFormerFounders"}
	selfFounded    = catcher{"test/stories/copies", "TestServingNodesIgnoreANewNodeThatOnceFoundedItself"}
)

// erasingMutants give a replica up on a stranger's word, or before it is safe elsewhere.
var erasingMutants = []mutant{
	{
		"erasing: follow a directory that lacks what the node has seen",
		[]edit{{"region/directory/allegiance.go", "u.InForce || continues(u.Introduction, a.near.clusterMap)", "true"}},
		formerFounders,
	},
	{
		"erasing: give up a replica for a directory that is not in force",
		[]edit{{"region/directory/agent.go", " && a.mayPlace(g)", ""}},
		formerFounders,
	},
	{
		"erasing: leave a directory that is in force and answers",
		[]edit{{"region/directory/allegiance.go", "return a.connected() && a.inForce", "return false"}},
		catcher{"internal/core/region/directory", "TestANodeDoesNotLeaveADirectoryThatAnswers"},
	},
	{
		"erasing: mirror to the other region's second directory",
		[]edit{{"region/directory/link.go", " || st.prefersAnotherTo(e.Founding)", ""}},
		selfFounded,
	},
	{
		"erasing: erase a drained replica that alone can tell a paused voter of its successor",
		[]edit{{"raft/replica/report.go", " && !r.VoterUninformed", ""}},
		catcher{"test/stories/olddisks", "TestAShardWaitsForANewVoterThatAloneHasAWrite"},
	},
	{
		"erasing: give way to a group that formed from nothing, under a directory that is not in force",
		[]edit{{"raft/replica/compare.go", "if vf.historian.awaitsDirectory(p.main) {", "if false {"}},
		catcher{"test/stories/olddisks", "TestRealDisksAreNotErasedForEmptyOnesThatNeverServed"},
	},
	{
		"erasing: leave a directory unfounded that a member ignores",
		[]edit{{"region/directory/contacts.go", "st.census.predated = true", ""}},
		catcher{"test/stories/olddisks", "TestRecoverEndsTheWaitOfOneRealDiskAmongEmptyOnes"},
	},
	{
		"erasing: pass no order to the only directory that answers",
		[]edit{{"region/directory/allegiance.go", "return a.ignoresOne() && ", "return false && "}},
		catcher{"test/stories/olddisks", "TestRecoverWorksAtANodeThatIgnoresTheOnlyDirectory"},
	},
	{
		"erasing: give way to disks from behind a recovery that the serving side never saw",
		[]edit{{"shard/ownership/fork.go", "return missed && ", "return false && missed && "}},
		catcher{"test/stories/olddisks", "TestTheWritesOfARehearsalComeIntoForceOnlyIfItsSideIsChosen"},
	},
	{
		"erasing: await no drained member, however many are silent",
		[]edit{{"region/directory/census.go", "len(silent) >= placement.Replicas", "false"}},
		catcher{"test/stories/olddisks", "TestTheWaitForADrainedCellIsListedAndRecoverEndsIt"},
	},
	{
		"erasing: call the ledger complete beside kept files",
		[]edit{{"raft/replica/kept_files.go", "return slices.Compact(ids)", "return nil"}},
		catcher{"test/stories/damage", "TestTheLedgerIsNotCompleteWhileKeptFilesMayHaveWrites"},
	},
}

func init() { mutants = append(mutants, erasingMutants...) }
