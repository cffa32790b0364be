package mutants

// wordMutants take an order that lacks something, or drop a word that was accepted.
var wordMutants = []mutant{
	{
		"words: ask for an order's date only as it is taken",
		[]edit{{"region/lease/requests.go", "k.order != nil && !k.order.decided", "k.order != nil && false"}},
		catcher{"internal/core/region/lease", "TestAnOrderThatComesToNeedADateIsRefused"},
	},
	{
		"words: let a plain order strand what the feed has shown",
		[]edit{{"region/lease/takeover.go", ", k.refusesWithoutOutage())", ")"}},
		catcher{"test/stories/feed", "TestAnOrderStrandsWhatTheFeedHasShownOnlyIfThatIsGivenUp"},
	},
	{
		"words: drop a word with a shard's leader",
		[]edit{{"shard/mirror/words.go", "mr.m.Now().Sub(w.at) >= wordLasts", "true"}},
		catcher{"test/stories/olddisks", "TestAWordForTheDisksOutlastsTheShardsLeader"},
	},
	{
		"words: drop a word for the disks with the directory's leader",
		[]edit{wordsForgotten},
		catcher{"test/stories/olddisks", "TestAWordForTheDisksOutlastsTheDirectorysLeader"},
	},
	{
		"words: drop a recovery with the directory's leader",
		[]edit{wordsForgotten},
		catcher{"test/stories/olddisks", "TestTheWordsOfARecoveryOutlastTheDirectorysLeader"},
	},
	{
		"words: date a word for the disks only by its age",
		[]edit{{"region/lease/grantor.go", "g.dateOf(disksVouchDatesName, asked)", "nil"}},
		catcher{"test/stories/olddisks", "TestAWordForTheDisksHoldsForNodesThatHearItsDateLate"},
	},
	{
		"words: date a decision only by its age",
		[]edit{{"region/lease/grantor.go", "g.dateOf(decisionDatesName, asked)", "nil"}},
		catcher{"test/stories/olddisks", "TestADecisionHoldsForNodesThatHearOfItLate"},
	},
	{
		"words: abandon a log with neither a vote nor a word",
		[]edit{{"region/lease/gone.go", "r.GetElected()", "true"}},
		catcher{"test/stories/mirroring", "TestASurvivorOutlastsAnOutageOfAnyLengthBetweenTwoSites"},
	},
	{
		"parcels: use an inbox key that was drawn for another history",
		[]edit{{"shard/mirror/parcel.go", "r.InboxKeyFor == s.shard.History()", "true"}},
		catcher{"test/stories/moves", "TestNoHistoryUsesAnInboxKeyThatWasDrawnForAnother"},
	},
	{
		"stalls: give a large batch no time to cross",
		[]edit{{"shard/mirror/arriving.go", "p.poured = now", ""}},
		catcher{"test/stories/mirroring", "TestLargeEntriesOnANarrowLinkAreNoStall"},
	},
	{
		"stalls: pass on no address of a seat that has moved",
		[]edit{{"region/directory/messages.go", ", Moved: s.movedSeats()", ""}},
		catcher{"internal/core/region/directory", "TestARegionThatHasReplacedFoundersFormsAtNewAddresses"},
	},
	{
		"stalls: hand over while a large write for both regions is on the link",
		[]edit{{"frontdoor/router/drain.go", "if d.holdingLead > 0", "if false"}},
		catcher{"test/stories/requests", "TestAPlannedStopOfEitherLeaderLeavesNoLargeForwardedWriteInDoubt"},
	},
	{
		"stalls: start a large write for both regions just before a handover",
		[]edit{{"frontdoor/router/write.go", "w.jobs.leavesToNextLeader(j)", "false"}},
		catcher{"test/stories/requests", "TestALeaderThatIsAboutToStopStartsNoLargeWriteForBothRegions"},
	},
	{
		"stalls: rebuild a replica only in its own cell",
		[]edit{{"region/directory/moves.go", "!slices.ContainsFunc(st.candidates(staying, target), worthAWait)", "false"}},
		catcher{"test/stories/requests", "TestAReplicaIsRebuiltInAnotherCellIfItsOwnHasNoRoom"},
	},
	{
		"forks: keep a rehearsal's writes if both sides have restarted",
		[]edit{{"shard/ownership/fork.go", "|| neitherRemembers ||", "|| neitherRemembers && false ||"}},
		catcher{"test/stories/olddisks", "TestTheWritesOfARehearsalComeIntoForceOnlyIfItsSideIsChosen"},
	},
	{
		"forks: keep a rehearsal's writes after a vouch",
		[]edit{{"shard/ownership/fork.go", "a.PresumedCurrent && another", "false && another"}},
		catcher{"test/stories/olddisks", "TestTheWritesOfARehearsalDoNotComeIntoForceAfterAVouch"},
	},
	{
		"recover: overlook a directory that serves beside an empty one",
		[]edit{{"../operate/recovery/directories.go", `s.State == "serving"`, "false"}},
		catcher{"internal/operate/recovery", "TestASecondDirectoryIsToldFromANodeThatHasOldNews"},
	},
	{
		"recover: await a tenant that was deleted in a cut",
		[]edit{{"../operate/recovery/statuses.go", "+= shard.BacklogEvents", "+= 0"}},
		catcher{"test/stories/deletions", "TestRecoverTellsATenantThatWasDeletedInACutFromOneInTransit"},
	},
}

var wordsForgotten = edit{"region/lease/words.go", "now.Sub(w.at) >= recoveryLasts", "now > w.at"}

func init() { mutants = append(mutants, wordMutants...) }
