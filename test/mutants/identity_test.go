package mutants

// identityMutants each take a name for an identity.
var identityMutants = []mutant{
	{
		"identity: forget which disk a peer last had",
		[]edit{{"raft/replica/peers/disks.go", "s.disks.latest[d.Node] = diskRecord{diskID: diskIDOf(d), address: d.Address}", "if d.Node == s.name {\ns.disks.latest[d.Node] = diskRecord{diskID: diskIDOf(d), address: d.Address}\n}"}},
		catcher{"test/stories/ledger", "TestAFormerFolderDoesNotPassForCurrent"},
	},
	{
		"identity: let the witness serve a founding that was replaced",
		[]edit{{"region/witness/witness.go", "if retired || w.boot.disowned(region, ask)", "if false"}},
		catcher{"test/stories/copies", "TestAWitnessThatRestartsStillRefusesARetiredHistory"},
	},
	{
		"identity: confirm a second founding on other machines",
		presuming(edit{"region/lease/founding.go", "!k.isStranger() || k.current()", "true || k.current()"}),
		catcher{"test/stories/copies", "TestBetweenTwoSitesASecondFoundingWaitsForAWord"},
	},
	{
		"identity: grant one's own lease after a move that nobody heard of",
		[]edit{{"region/lease/keeper.go", " || k.movedUnseen():", ":"}},
		catcher{"test/stories/copies", "TestARegionThatHasMovedUnseenWaitsForTheLinkOrAWord"},
	},
	{
		"identity: take the witness's lease after a move that the other region has not heard of",
		[]edit{{"region/lease/keeper.go", " && !k.isUnseen(k.seats)", ""}},
		catcher{"internal/core/region/lease", "TestTheWitnessesLeaseIsTakenOnlyAtSeatsThatTheOtherRegionKnows"},
	},
	{
		"identity: let two directories that wait confirm each other without the witness",
		[]edit{{"region/lease/confirmation.go", "return w == nil || Has", "return Has"}},
		catcher{"test/stories/copies", "TestASecondClusterThatMissesTheWitnessWaits"},
	},
	{
		"identity: forget where a survivor sat once the witness no longer hears it",
		[]edit{{"region/witness/boot.go", "now, s.writerSeats, other.writerSeats", "now, nil, nil"}},
		catcher{"test/stories/copies", "TestASecondClusterWaitsForASurvivorThatTheWitnessNoLongerHears"},
	},
	{
		"identity: let a region that has no lease confirm the other without the witness",
		presuming(edit{"region/lease/confirmation.go", "a.GetFounding().GetLeased()", "!a.GetWaiting()"}),
		catcher{"test/stories/copies", "TestAWestThatMissesTheWitnessDoesNotReviveAnEastThatItReplaced"},
	},
	{
		"identity: let a word of any age confirm the other region",
		presuming(edit{"region/lease/confirmation.go", "a.GetFreshWord()", "a.WordAge != nil"}),
		catcher{"test/stories/copies", "TestAnOldVouchDoesNotReviveAnEastThatWasReplaced"},
	},
	{
		"identity: let a word of any age put a region in its successor's place",
		presuming(edit{"region/lease/stranger.go", "k.answererWord > k.named", "k.answererWord != 0"}),
		catcher{"test/stories/olddisks", "TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlace"},
	},
	{
		"identity: take a region that has only an old word for one that was confirmed and forgotten",
		presuming(edit{"region/lease/stranger.go", " && (!k.answererOnWord || k.answerer.GetLeased())", ""}),
		catcher{"test/stories/olddisks", "TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlaceAtARestartedWest"},
	},
	{
		"identity: serve a replaced region on a word of any age",
		presuming(edit{"region/witness/boot.go", "hasWordSince(other.named, ask)", "hasWordSince(0, ask)"}),
		catcher{"test/stories/olddisks", "TestTheWitnessServesNoReplacedEastOnAnOldVouch"},
	},
	{
		"identity: date a word by the arrival of the ask that tells of it",
		presuming(edit{"region/witness/witness.go", "w.boot.noteWord(region, ask)", "late := ask.CloneVT()\nlate.Echo = w.boot.stamp(w.m.Now())\nw.boot.noteWord(region, late)"}),
		catcher{"test/stories/copies", "TestALateAskDoesNotMakeAnOldVouchFreshAtTheWitness"},
	},
	{
		"identity: release a vote without reading which foundings it fenced",
		presuming(edit{"region/witness/boot.go", "s.readFoundings(now, t.GetRemoteFounding(), t.GetReplacedFoundings(), t.GetReplacements())", ""}),
		catcher{"test/stories/copies", "TestASecondEastDoesNotReleaseTheVoteThatFencesTheFirst"},
	},
	{
		"identity: serve the ask that tells of its own sender's replacement",
		[]edit{{"region/witness/boot.go", " && !l.disowned(r, ask)", ""}},
		catcher{"internal/core/region/witness", "TestAReinstatementReleasesTheVoteOnlyForTheFoundingThatItNames"},
	},
	{
		"identity: let a word that overruled one choice overrule the next",
		[]edit{{"region/lease/word_age.go", "proto.Equal(f.GetWordOverrules(), choice)", "proto.Equal(choice, choice)"}},
		catcher{"test/stories/takeovers", "TestARestartedWitnessServesNoReplacedEastOnAWordThatOnceCounted"},
	},
	{
		"identity: let a word overrule a directory that has restarted since",
		[]edit{{"region/witness/boot.go", "hasWordSince(other.chosen, ask)", "hasWordSince(other.named, ask)"}},
		catcher{"internal/core/region/witness", "TestAWordOverrulesOnlyAChoiceThatWasMadeBeforeIt"},
	},
	{
		"identity: share the lease with a member's former machine",
		[]edit{{"region/lease/service.go", "near.HasElsewhere(from.Name, from.Address, body.ShareAsk.GetDisk())", "false"}, {"region/lease/service.go", "near.Lacks(from.Name, from.Address)", "false"}},
		catcher{"test/stories/copies", "TestAShardsFormerMachinesDoNotWriteBesideTheirSuccessors"},
	},
	{
		"identity: share the lease with a machine that is no member",
		[]edit{{"region/lease/service.go", "near.Lacks(from.Name, from.Address)", "false"}},
		catcher{"test/stories/copies", "TestFormerMachinesGetNoLeaseOnceTheirNodesAreRemoved"},
	},
	{
		"identity: pass the lease on by an old cluster map",
		[]edit{{"region/lease/share.go", "min(share.passesUntil, passed)", "max(share.passesUntil, passed)"}},
		catcher{"test/stories/copies", "TestANodeWithAnOldClusterMapGivesFormerMachinesNoLease"},
	},
	{
		"identity: know a machine by its address alone",
		[]edit{{"region/directory/topology.go", " || m.Disk > disk", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesDoNotWriteBesideSuccessorsAtTheSameAddresses"},
	},
	{
		"identity: let a former machine take the session of its successor at the same address",
		[]edit{{"region/directory/contacts.go", " || h.Disk < c.holdings.Disk", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesDoNotWriteBesideSuccessorsAtTheSameAddresses"},
	},
	{
		"identity: confirm the reads of a shard from before its directory's restart",
		[]edit{{"frontdoor/router/fence.go", " && t.EpochBumps >= standing.RestartEpochBumps", ""}},
		catcher{"test/stories/copies", "TestAShardThatWasNotReplacedGoesOnWithoutWest"},
	},
	{
		"identity: take an old meeting with the peer shard for one since the directory's restart",
		[]edit{{"shard/mirror/upkeep.go", " && s.restartSeen.Sub(s.metAt) < limits.PeerShardLostAfter", ""}},
		catcher{"test/stories/copies", "TestAShardThatWasNotReplacedGoesOnWithoutWest"},
	},
	{
		"identity: date a word by one for another founding",
		[]edit{{"region/lease/share.go", "s.vouchedFor != incarnation", "false"}},
		catcher{"internal/core/region/lease", "TestAWordForAnotherFoundingDoesNotMakeAnOldOneFresh"},
	},
	{
		"identity: note a move on a word from before the other region's wait",
		[]edit{{"region/witness/boot.go", "hasWordSince(other.waitingSince, ask)", "hasWordSince(0, ask)"}},
		catcher{"internal/core/region/witness", "TestOnlyAWordGivenDuringTheOtherRegionsWaitHasAMoveServed"},
	},
	{
		"identity: end an unseen move on the other region's word of any age",
		[]edit{{"region/lease/seats.go", " && k.answererSince.Sub(k.answererWord) < contactTimeout", ""}},
		catcher{"test/stories/olddisks", "TestAnEastThatMovedUnseenTakesNoNewWestOnAnOldVouch"},
	},
	{
		"identity: say nothing of stopped clocks once a restart has removed their trace",
		[]edit{{"region/lease/service.go", "v.share.lastDeposedTerm != 0", "false"}},
		catcher{"test/stories/takeovers", "TestTheAlarmOfStoppedClocksOutlivesARestartOfTheRegion"},
	},
	{
		"identity: trust a witness that has just restarted",
		[]edit{{"region/lease/confirmation.go", "return !leasesOver ||", "return !leasesOver && false ||"}},
		catcher{"internal/core/region/lease", "TestARestartedDirectoryWaitsOutTheLeasesOfAWitnessThatHasJustStarted"},
	},
	{
		"identity: let a new cluster trust a witness that restarted while it waited",
		[]edit{{"region/lease/confirmation.go", "k.firstOfItsName()", "k.founding"}},
		catcher{"test/stories/copies", "TestANewClusterThatWaitedForTheWitnessWaitsOutItsLeases"},
	},
	{
		"identity: take empty disks in both regions for proof that there was no earlier lease",
		[]edit{{"region/lease/seats.go", "k.config.NameIsNew && ", ""}},
		catcher{"test/stories/copies", "TestANewClusterWaitsOutTheLeaseThatAnEarlierEastHadAsItMoved"},
	},
	{
		"identity: let a sole founder wait for nobody under a name that was used before",
		[]edit{{"region/directory/service.go", "s.config.NameIsNew && ", ""}},
		catcher{"internal/core/region/directory", "TestASoleFounderWaitsForOthersUnlessItsNameIsNew"},
	},
	{
		"identity: overlook where a region sits until the witness grants it a lease",
		presuming(edit{"region/witness/boot.go", "case len(ask.GetSeats()) > 0 &&", "case false &&"}),
		catcher{"test/stories/copies", "TestASecondClusterWaitsForAnEastThatARestartedWitnessHasYetToServe"},
	},
	{
		"identity: let the witness serve a move back to former seats while the other region waits",
		[]edit{{"region/witness/boot.go", "case held && lease.HasQuorumBeyond(", "case false && lease.HasQuorumBeyond("}},
		catcher{"internal/core/region/witness", "TestNoMoveBackIsServedWhileTheOtherRegionWaits"},
	},
	{
		"identity: have an unseen move recorded by a region that may have forgotten a successor",
		presuming(edit{"region/lease/founding.go", " || k.mayHaveSuccessor()", ""}),
		catcher{"test/stories/copies", "TestAWestThatHasForgottenTheSecondEastDoesNotReviveTheFirst"},
	},
	{
		"identity: re-seed a founding that the directory has not met",
		[]edit{{"region/lease/founding.go", "b.GetRemoteFounding().GetIncarnation() == incarnation && !b.GetPredecessorLingers()", "b != nil"}},
		catcher{"internal/core/region/lease", "TestOnlyTheNamedFoundingsPredecessorsExpire"},
	},
	{
		"identity: let a shard surrender for whichever founding its node has heard from",
		[]edit{
			{"shard/mirror/hello.go", "Founding: s.founding(),", "Founding: s.mirror.lease.Founding(),"},
			{"shard/mirror/grant.go", "{ return s.grant().Held(s.m.Now()) }", "{ return true }"},
		},
		catcher{"test/stories/copies", "TestTheEmptyShardsOfASecondFoundingDoNotSurrenderForTheFirst"},
	},
	{
		"identity: answer for a fork without a roll call",
		[]edit{{"raft/replica/rival.go", " && hs.LedAt() >= heard.at", ""}},
		catcher{"internal/core/raft/replica", "TestALeaderAnswersForAForkOnlyAfterARollCall"},
	},
	{
		"identity: let the witness serve a founding that the other region has forgotten",
		presuming(edit{"region/witness/boot.go", "return forgotten ||", "return forgotten && false ||"}),
		catcher{"test/stories/copies", "TestTheWitnessServesNoEastThatWestHasForgotten"},
	},
	{
		"identity: let the witness serve a move while the other region waits",
		[]edit{{"region/witness/boot.go", "mayHold && l.judge", "(mayHold || true) && l.judge"}},
		catcher{"test/stories/copies", "TestTheWitnessServesNoMoveThatItFirstHearsOfWhileWestWaits"},
	},
	{
		"identity: grant one's own lease though the other region deals with a rival",
		[]edit{{"region/lease/keeper.go", " || k.supplanted() ||", " ||"}},
		catcher{"test/stories/copies", "TestBetweenTwoSitesTheFirstEastStopsOnceItHasMetWest"},
	},
	{
		"identity: confirm copies before the lease that the region had as it moved is over",
		[]edit{{"region/lease/amend.go", " || !k.formerLeaseOver(now)", ""}},
		catcher{"test/stories/copies", "TestASecondEastWaitsOutTheLeaseThatTheFirstHadAsItMoved"},
	},
	{
		"identity: record a founding that has told of no seats",
		[]edit{{"region/lease/founding.go", "len(f.GetSeats()) == 0 || asked", "f == nil || asked"}},
		catcher{"internal/core/region/lease", "TestAMessageWithoutSeatsNamesNoFounding"},
	},
	{
		"identity: end the wait while another founding of the region has a lease",
		[]edit{{"region/lease/amend.go", "k.secondDirectoryWrites(now) || ", ""}},
		catcher{"internal/core/region/lease", "TestEachReasonAloneKeepsARestartedDirectoryWaiting"},
	},
	{
		"identity: overlook a survivor that was replaced and still runs",
		[]edit{{"region/witness/boot.go", "!ask.GetWaiting() && t.IsSurvivor(r)", "false && t.IsSurvivor(r)"}},
		catcher{"internal/core/region/witness", "TestASurvivorThatIsNotServedStillCountsAsAWriter"},
	},
	{
		"identity: propose a parcel's batch as often as it comes",
		[]edit{{"shard/mirror/parcel.go", " || b.First != a.Inbox.End+1", ""}},
		catcher{"test/stories/moves", "TestAWitnessThatRepeatsAParcelAddsNothingToTheLog"},
	},
	{
		"identity: open a parcel that was sealed before the shard returned on old disks",
		[]edit{{"shard/losses.go", "loss.Region == region && loss.Cause == apply.CauseRestart", "loss.Region == region && false"}},
		catcher{"test/stories/moves", "TestAParcelOfAMoveThatWasLostMakesNoSecondWriter"},
	},
	{
		"identity: keep the inbox key for a peer shard that is confirmed and still lacks entries",
		[]edit{{"shard/mirror/hello.go", " && !peerShard.Regaining()", ""}},
		catcher{"test/stories/moves", "TestAParcelIsRefusedByDisksFromWhenTheShardFormed"},
	},
	{
		"identity: trust the seats on disks that may be old",
		[]edit{{"region/lease/stranger.go", "return !witnessed && !k.confirmedDown()", "return witnessed && false"}},
		catcher{"internal/core/region/lease", "TestToOldDisksAnEmptyFoundingIsAStrangerUntilItsDeclaration"},
	},
	{
		"identity: take any answer of the witness for proof of the seats",
		[]edit{{"region/lease/stranger.go", "hasEmptied(k.answerer, k.witnessedSeats())", "len(k.witnessedSeats()) > 0"}},
		catcher{"test/stories/copies", "TestOldDisksDoNotTakeASecondFoundingForTheSurvivor"},
	},
	{
		"identity: forget the seats that were told of without an answer",
		[]edit{{"region/lease/seats.go", " || HasQuorumBeyond(seats, k.leaseRecord.GetToldSeats())", ""}},
		catcher{"test/stories/copies", "TestAMoveWhoseAnswerWasLostCountsAsRecorded"},
	},
	{
		"identity: let a shard write that never checked a takeover which is over",
		[]edit{{"region/lease/skip.go", "return s.Unchecked != 0 &&", "return false &&"}},
		catcher{"test/stories/takeovers", "TestAShardThatNeverCheckedATakeoverWritesNothingUntilItMeetsItsPeerShard"},
	},
	{
		"identity: take over again from a rival whose nodes hold a lease",
		[]edit{{"region/lease/takeover.go", ", k.link.leased, k.link.leasedElsewhere", ""}},
		catcher{"test/stories/takeovers", "TestRivalsWhoseDirectoriesCannotTalkDoNotTakeOverInTurn"},
	},
	{
		"identity: pass on more of the log than leads up to a move",
		[]edit{{"shard/mirror/parcel.go", "last+1-first)", "last+1000-first)"}},
		catcher{"test/stories/moves", "TestTheWitnessPassesOnTheLogUpToAMoveAndCannotReadOrChangeIt"},
	},
	{
		"identity: write past an epoch bump though the directory may have forgotten a re-seed",
		[]edit{{"shard/mirror/upkeep.go", " && !s.awaitsFounding(standing)", ""}},
		catcher{"test/stories/copies", "TestADirectoryThatForgotAReplacementMakesNoSecondWriter"},
	},
	{
		"identity: re-seed below an epoch bump that the lost disks had used",
		[]edit{{"shard/apply/rejoin_judge.go", " || m.LacksEpochBump", ""}},
		catcher{"internal/core/shard/apply", "TestASurrenderIsAnsweredOnlyPastTheOldLeaseAndTheLastEpochBump"},
	},
	{
		"identity: re-seed while the last founding's lease may run",
		[]edit{{"shard/apply/rejoin_judge.go", "m.OldLeaseMayRun || ", ""}},
		catcher{"internal/core/shard/apply", "TestASurrenderIsAnsweredOnlyPastTheOldLeaseAndTheLastEpochBump"},
	},
}

func init() { mutants = append(mutants, identityMutants...) }
