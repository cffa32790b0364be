package mutants

// successionMutants each let a directory go on by a guess: that nothing was forgotten, or that its predecessor is dead.
var successionMutants = []mutant{
	{
		"succession: let two directories that forgot confirm each other",
		[]edit{{"region/lease/confirmation.go", "return (k.remoteInForce ||", "return (true ||"}},
		catcher{"test/stories/copies", "TestTwoDirectoriesThatForgotWaitForARecovery"},
	},
	{
		"succession: let a directory with no lease confirm the other",
		[]edit{{"region/lease/confirmation.go", "a.GetFounding().GetLeased()", "!a.GetWaiting()"},
			{"region/lease/predecessor.go", "case f.GetLeased() ||", "case true ||"}},
		catcher{"test/stories/copies", "TestADirectoryWithoutALeaseConfirmsNobody"},
	},
	{
		"succession: presume a predecessor dead",
		[]edit{{"region/lease/predecessor.go", "return c != noClaim", "return true"}},
		catcher{"test/stories/copies", "TestBetweenTwoSitesARescheduledRegionWaitsForTheWord"},
	},
	{
		"succession: wait a predecessor out before the witness has retired it",
		[]edit{{"region/lease/predecessor.go", "k.remembers(now) && k.retiredUntil != 0:", "k.remembers(now):"},
			{"region/lease/predecessor.go", "k.remembers(now) && now >= k.predecessorUntil && (", "now >= k.predecessorUntil || ("}},
		catcher{"test/stories/copies", "TestAPredecessorIsNotWaitedOutUntilTheWitnessHasRetiredIt"},
	},
	{
		"succession: take any vouch to say that former machines are off",
		[]edit{{"region/lease/words.go", "r.GetFormerMachinesOff()", "true"}},
		catcher{"test/stories/copies", "TestAVouchDoesNotSayThatFormerMachinesAreOff"},
	},
	{
		"succession: let a word hold for a history that it does not name",
		[]edit{{"region/lease/words.go", "if !word.HoldsFor(l.keeper.incarnation) {", "if false {"}},
		catcher{"test/stories/copies", "TestAWordHoldsOnlyForTheHistoriesThatItNames"},
	},
	{
		"succession: let a declaration cover a founding that came after it",
		[]edit{{"region/lease/predecessor.go", "case declared > rivalHeard:", "case declared > 0:"}},
		catcher{"test/stories/copies", "TestAnOldDeclarationDoesNotCoverALaterSuccessor"},
	},
	{
		"succession: let the standing word cover emptied disks",
		[]edit{{"raft/replica/absent.go", "doubted <= 1 && ", ""}},
		catcher{"test/stories/copies", "TestTheStandingWordCoversNeitherEmptyDisksNorAPredecessorThatGrantsItself"},
	},
	{
		"succession: let the standing word cover a predecessor that grants its own lease",
		[]edit{{"region/lease/predecessor.go", ` && k.witnessAddress() != ""`, ""}},
		catcher{"test/stories/copies", "TestTheStandingWordCoversNeitherEmptyDisksNorAPredecessorThatGrantsItself"},
	},
	{
		"succession: let the witness renew a region that a waiting directory is taking over",
		[]edit{{"region/witness/boot.go", " && other.ordered == 0", ""}},
		catcher{"test/stories/copies", "TestTheWitnessRecordsTheOrderOfADirectoryThatWaits"},
	},
	{
		"succession: let the witness forget its list at a restart",
		[]edit{{"region/witness/histories.go", "h.list = read", "_ = read"}},
		catcher{"test/stories/copies", "TestAWitnessThatRestartsStillRefusesARetiredHistory"},
	},
	{
		"succession: let the witness grant before its list is durable",
		[]edit{{"region/witness/witness.go", "if w.histories.synced() {", "if true {"}},
		catcher{"test/stories/copies", "TestTheWitnessGrantsNothingUntilItsListIsDurable"},
	},
	{
		"succession: go on after a restart without the witness's answer",
		[]edit{{"region/lease/retired.go", "witnessPatience = time.Second", "witnessPatience = 0 * time.Second"}},
		catcher{"internal/core/region/lease", "TestARegionThatWasDownGivesTheWitnessTimeToSayThatItIsRetired"},
	},
	{
		"succession: list no loss after a long restart that no witness knows of",
		[]edit{{"region/lease/doubted_restart.go", "k.waiting() || k.witnessKnew ||", "true ||"}},
		catcher{"test/stories/copies", "TestBetweenTwoSitesAReturnToFormerMachinesListsALoss"},
	},
	{
		"succession: trust the file of a witness that has restarted",
		[]edit{{"region/lease/doubted_restart.go", "|| k.config.AllWereDown", "|| true"}},
		catcher{"test/stories/copies", "TestFormerMachinesDoNotPassForCurrentWithAWitnessOnAnOldDisk"},
	},
	{
		"succession: believe what a running node's namesake says of disks",
		[]edit{{"raft/replica/peers/disks.go", "heartbeat.PeerDisks = nil", ""}},
		catcher{"internal/core/raft/replica", "TestWhatARunningNodesNamesakeSaysOfDisksIsNotBelieved"},
	},
	{
		"succession: hear a duplicate that another peer ignores",
		[]edit{{"raft/replica/peers/duplicate.go", "heartbeat.Duplicate ||", ""}},
		catcher{"test/stories/copies", "TestARestartBesideTwoIgnoredCopiesStopsNothing"},
	},
	{
		"succession: hear a duplicate just after a start",
		[]edit{{"raft/replica/peers/disks.go", ", address: d.Address}", "}"}},
		catcher{"internal/core/raft/replica/peers", "TestANodeRemembersEachPeersDiskAndWhereItWasHeard"},
	},
	{
		"succession: hear a duplicate before it can have been told",
		[]edit{{"raft/replica/peers/duplicate.go", " || moved && s.now()-p.challengedAt <= LongestHiccup", ""}},
		catcher{"test/stories/copies", "TestCopiesThatStartBesideANodeWhichMissesTheOriginalsAreIgnored"},
	},
	{
		"succession: let a duplicate stop asking whether its name is taken",
		[]edit{{"raft/replica/peers/heartbeat.go", "p.askOriginal(heartbeat)", ""}},
		catcher{"test/stories/copies", "TestCopiesThatHaveFoundEachOtherStayIgnoredInACut"},
	},
	{
		"succession: call a member that is down only where it was",
		[]edit{{"region/directory/contacts.go", "addresses = append(addresses, findMember(st.founders, m.Name).GetPeer())", ""}},
		catcher{"test/stories/copies", "TestASilentMemberIsCalledWhereTheSettingsPutIt"},
	},
	{
		"succession: follow another founding's leader without its report",
		[]edit{{"raft/replica/group.go", "g.verifier.checkFounding()", ""}},
		catcher{"internal/core/raft/replica", "TestAFounderOfOtherVotersDoesNotKeepThemInTheGroupThatItJoins"},
	},
	{
		"succession: move a directory past the witness's seats while the other region waits",
		[]edit{{"region/lease/seats.go", " && !l.keeper.outrunsWitness(seats)", ""}},
		catcher{"test/stories/moves", "TestADrainKeepsItsRegionsLeaseWhileTheOtherWaits"},
	},
	{
		"succession: trust an erased replica's record of a purge",
		[]edit{{"raft/replica/purge.go", "disk.Remove(pu.ticketPath()), ", ""}},
		catcher{"internal/core/raft/replica", "TestAnErasedReplicaLeavesNoRecordOfItsPurge"},
	},
	{
		"succession: give a session to a duplicate that greets first",
		[]edit{{"region/directory/contacts.go", " || st.runsElsewhere(from)", ""}},
		catcher{"test/stories/copies", "TestANewControllerIgnoresTheCopiesThatItsNodeIgnores"},
	},
	{
		"succession: follow the hint of a running node's namesake",
		[]edit{{"region/directory/agent.go", "a.host.HearsElsewhere(from)", "false"}},
		catcher{"internal/core/region/directory", "TestTheHintOfARunningNodesNamesakeIsNotFollowed"},
	},
	{
		"succession: raise no epoch after a long restart that no witness knows of",
		[]edit{{"region/lease/doubted_restart.go", "c.AwaitsEpochBump = k.wordGiven == 0", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesUseNoEpochAgain"},
	},
	{
		"succession: take the witness's lease before that raise",
		[]edit{{"region/lease/keeper.go", "!k.mayReuseEpochs() && ", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesWaitForTheirEpochBumpThroughAnotherRestart"},
	},
	{
		"succession: let the other region rule a successor out, however long it has heard nothing",
		[]edit{{"region/lease/brief_restart.go", ") < successorNeeds", ") < time.Hour"}},
		catcher{"test/stories/copies", "TestBetweenTwoSitesTwoFormerMachinesWaitForTheWord"},
	},
}

// presuming plants a bug in an older guard, which the rules above hide unless an operator's word is false. So it takes
// those rules away too. Each catcher passes if only they are taken away.
func presuming(bug edit) []edit {
	return []edit{
		bug,
		{"region/lease/confirmation.go", "return (k.remoteInForce ||", "return (true ||"},
		{"region/lease/predecessor.go", "return c != noClaim", "return true"},
		{"region/lease/retired.go", "return !k.waiting() && slices", "return false && slices"},
		{"region/witness/histories.go", "return slices.Contains(", "return false && slices.Contains("},
	}
}

func init() { mutants = append(mutants, successionMutants...) }
