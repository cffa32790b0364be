package mutants

// forkMutants each have two shards guess where they should wait for an operator.
var forkMutants = []mutant{
	{
		"forks: see no fork",
		[]edit{{"shard/apply/rejoin_judge.go", "case a.ForkedFrom(b) &&", "case false &&"}},
		catcher{"test/stories/olddisks", "TestTheSideOfAForkThatServesGoesOnUntilAnOperatorChooses"},
	},
	{
		"forks: see none where only one region has written",
		[]edit{{"shard/ownership/fork.go", " || b.Outbox.Common(a.Inbox) < b.Delivered", ""}},
		catcher{"internal/core/shard/ownership", "TestATakeoverThatLacksWhatBothRegionsHadNeedsAWord"},
	},
	{
		"forks: give way to an earlier recovery",
		[]edit{{"shard/ownership/fork.go", " && a.Recovery.laterThan(b.Recovery)", ""}},
		catcher{"test/stories/olddisks", "TestTheSideOfAForkThatServesGoesOnUntilAnOperatorChooses"},
	},
	{
		"forks: give way to disks that have restarted too",
		[]edit{{"shard/ownership/fork.go", "return current && restarted", "return (current || true) && restarted"}},
		catcher{"test/stories/olddisks", "TestNoSideOfAForkGivesWayUnaskedIfBothHaveRestarted"},
	},
	{
		"forks: give way without a restart",
		[]edit{{"shard/ownership/fork.go", "restarted := b.Waiting && !b.Forked", "restarted := true"}},
		catcher{"internal/core/shard/ownership", "TestWhichSideOfAForkGivesWay"},
	},
	{
		"forks: let a takeover that has forgotten stand",
		[]edit{{"shard/ownership/fork.go", " || a.tookOverUnawares(b) || b.tookOverUnawares(a)", ""}},
		catcher{"internal/core/shard/ownership", "TestATakeoverThatLacksWhatBothRegionsHadNeedsAWord"},
	},
	{
		"forks: rejoin the takeover of a rehearsal",
		[]edit{{"shard/ownership/fork.go", " || a.doubtsTakeover(b) || b.doubtsTakeover(a)", ""}},
		catcher{"test/stories/olddisks", "TestTheWritesOfARehearsalThatTookOverDoNotComeIntoForce"},
	},
	{
		"forks: ignore a choice where nothing has forked",
		[]edit{{"../operate/recovery/run.go", "r.options.Keep.Valid() && !r.chose", "false && !r.chose"}},
		catcher{"test/stories/olddisks", "TestAChoiceIsRefusedWhereNothingHasForked"},
	},
	{
		"forks: let both sides serve",
		[]edit{{"shard/ownership/fork.go", "case b.Readable() && peerHoldsLease", "case false && peerHoldsLease"}},
		catcher{"test/stories/olddisks", "TestOfTwoSidesOfAForkThatServeOneStopsAndStaysStoppedInACut"},
	},
	{
		"forks: let the side that waits go on in a cut",
		[]edit{{"region/failover/decide.go", " && !f.Shard.Forked", ""}},
		catcher{"test/stories/olddisks", "TestOfTwoSidesOfAForkThatServeOneStopsAndStaysStoppedInACut"},
	},
	{
		"forks: let two shards that have forgotten confirm each other",
		[]edit{{"shard/apply/rejoin_judge.go", "remembers := !mayLackEntries(b) && ", "remembers := "}},
		catcher{"test/stories/olddisks", "TestTwoShardsThatHaveBothForgottenWaitForARecovery"},
	},
	{
		"forks: let a shard that is behind confirm another",
		[]edit{{"shard/ownership/recovery.go", " || a.Behind()", ""}},
		catcher{"test/stories/olddisks", "TestTwoShardsThatHaveBothForgottenWaitForARecovery"},
	},
	{
		"forks: let a shard with no grant confirm another",
		[]edit{{"shard/apply/rejoin_judge.go", " && m.PeerStanding.Granted", ""}},
		catcher{"internal/core/shard/apply", "TestOnlyAPeerShardThatRemembersOrAWordConfirms"},
	},
	{
		"forks: judge a command of 0.1.0 by the new rules",
		[]edit{{"shard/apply/rejoin_judge.go", "case m.PeerStanding == nil:", "case false:"}},
		catcher{"internal/core/shard/apply", "TestOnlyAPeerShardThatRemembersOrAWordConfirms"},
	},
	{
		"forks: use a word for a later history",
		[]edit{
			{"shard/mirror/words.go", " && w.history == s.shard.History()", ""},
			{"shard/mirror/words.go", "w.at > s.grant().SucceededAt", "w.at > 0"},
		},
		catcher{"test/stories/olddisks", "TestARecoveryHoldsForNoLaterHistoryOfAShard"},
	},
	{
		"forks: answer from a key that is older than a recovery",
		[]edit{{"shard/apply/commit.go", "if c.isFromBeforeRecovery(first)", "if false"}},
		catcher{"test/stories/olddisks", "TestEarlierKeysAreRefusedAfterARecovery"},
	},
	{
		"forks: take one region's word for the disks of both",
		[]edit{{"shard/ownership/recovery.go", "r.GetEast().GetDisksCurrent() && ", "r.GetEast().GetDisksCurrent() || "}},
		catcher{"test/stories/olddisks", "TestEarlierKeysAreRefusedAfterARecovery"},
	},
	{
		"forks: acknowledge a quota before its delivery is durable",
		[]edit{{"frontdoor/router/delivery.go", "if delivered && ", "if delivered && d.Afresh && "}},
		catcher{"test/stories/olddisks", "TestAQuotaIsAcknowledgedOnlyOnceItsDeliveryIsDurable"},
	},
	{
		"forks: take a loss of unknown length for a short one",
		[]edit{{"shard/mirror/hello.go", "s.beforeRestart.at == 0 ||", "s.beforeRestart.at != 0 &&"}},
		catcher{"test/stories/olddisks", "TestAnOldKeyIsRefusedIfThePeerShardCannotSayHowMuchWasLost"},
	},
	{
		"forks: end the refusal of a survivor's old keys at the rejoin",
		[]edit{{"shard/apply/takeover_words.go", "if word != nil && a.MayHaveForgotten() {", "if false {"}},
		catcher{"test/stories/olddisks", "TestAKeyThatASurvivorUsedAgainAndForgotIsRefusedAfterTheRejoin"},
	},
	{
		"forks: let the shards of a replaced region confirm others",
		[]edit{{"shard/mirror/meeting.go", "s.holdsLease() || deposed", "true || deposed"}},
		catcher{"test/stories/copies", "TestADirectoryWithoutALeaseConfirmsNobody"},
	},
}

// unaskedRecovery lets two shards that have both forgotten go on, so that the guards beneath that rule can be tested.
var unaskedRecovery = edit{"shard/apply/rejoin_judge.go", "case !bothForgot(a.ShardState, m):", "case true:"}

func init() { mutants = append(mutants, forkMutants...) }
