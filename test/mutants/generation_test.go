package mutants

// generationMutants each let an epoch fall, or an older decision stand, after every disk that knew better was lost.
var generationMutants = []mutant{
	{
		"generation: recover without the date",
		[]edit{{"generation/generation.go", "max(Next(highest), Next(OfDate(unixMs)))", "Next(highest)"}},
		catcher{"test/stories/olddisks", "TestARecoveryPassesAnyNumberOfForgottenEpochBumps"},
	},
	{
		"generation: recover on the standing word with no date",
		[]edit{{"region/lease/confirmation.go", "k.recoveryAt != 0 ||", "k.recoveryAt != 0 || k.presumedWhole ||"}},
		catcher{"test/stories/olddisks", "TestEpochsRiseWhenBothRegionsAreRestoredDespiteTheStandingWord"},
	},
	{
		"generation: take the date from calendars that disagree",
		[]edit{{"region/lease/calendars.go", "latest.Sub(earliest) <= calendarsApart", "true"}},
		catcher{"test/stories/olddisks", "TestTheStandingWordWaitsForADateUnlessTheCalendarsAgree"},
	},
	{
		"generation: take the date from calendars that are behind the disks",
		[]edit{{"region/lease/calendars.go", " || k.isPast(latest.UnixMilli())", ""}},
		catcher{"test/stories/olddisks", "TestTheStandingWordWaitsWhileTheCalendarsAreBehindTheDisks"},
	},
	{
		"generation: do not wait for the earliest calendar",
		[]edit{{"region/lease/calendars.go", "now.Add(latest.Sub(earliest))", "now.Add(0 * latest.Sub(earliest))"}},
		catcher{"test/stories/olddisks", "TestACalendarThatIsALittleAheadUsesNoGenerationBeforeItsTime"},
	},
	{
		"generation: let a recovery's date overrule what the other region remembers",
		[]edit{{
			"region/lease/leasepb/failover_term.go", "if epochBumps <= r.GetEpochBumps() {",
			"if epochBumps <= r.GetEpochBumps() || r.GetRecoveredIn() != 0 && epochBumps > r.EpochBumps+1000 {",
		}},
		catcher{"test/stories/olddisks", "TestARegionThatRemembersMendsAWrongDate"},
	},
	{
		"generation: take any date",
		[]edit{{"generation/generation.go", " && unixMs <= lastUnixMs", ""}},
		catcher{"internal/node/api/validate", "TestAnAbsurdDateIsRefused"},
	},
	{
		"generation: raise epochs faster than the calendar",
		[]edit{{"region/lease/pace.go", "reachedBy.Add(generation.Period)", "0"}},
		catcher{"test/stories/olddisks", "TestEpochBumpsDoNotOutrunTheCalendar"},
	},
	{
		"generation: say nothing of a recovery's date",
		[]edit{{"region/lease/recovery.go", "k.noteRecovery(c, unixMs)\n", "\n"}},
		catcher{"test/stories/olddisks", "TestARecoveryOnAWrongDateSaysThatEpochsMayFall"},
	},
	{
		"generation: leave the wide scale by one step",
		[]edit{{"generation/generation.go", "(generation + 1) * firstNarrow", "generation*firstNarrow + 1"}},
		catcher{"internal/core/shard", "TestEpochsOfTheFirstReleaseRiseByOneStepForEachGeneration"},
	},
	{
		"generation: apply an old raise on the new scale",
		[]edit{{"shard/keyspace/epochs.go", "has%generation.Epochs(1)", "has%MostRise"}},
		catcher{"internal/core/shard", "TestCommandsOfTheFirstReleaseGiveTheEpochsThatTheyDid"},
	},
	{
		"generation: add any margin",
		[]edit{{"shard/apply/takeover_margins.go", "margin <= mostMargins", "true"}},
		catcher{"internal/core/shard", "TestTakeoversCannotPassTheNextGeneration"},
	},
	{
		"generation: move a tenant into the next one",
		[]edit{{"shard/apply/handover_raise.go", "has%generation.Step >= keyspace.MostRise", "false"}},
		catcher{"internal/core/shard", "TestMovesCannotPassTheNextGeneration"},
	},
	{
		"generation: write though a margin was left out",
		[]edit{{"shard/ownership/shard_state.go", "a.Outbox.EpochBumps < a.AwaitedEpochBumps", "false"}},
		catcher{"internal/core/shard", "TestMovesCannotPassTheNextGeneration"},
	},
	{
		"generation: count that of a stranded creation twice",
		[]edit{{"shard/apply/handover_raise.go", "counted = generation.Epochs(creation.Write.EpochBumps)", "counted = 0"}},
		catcher{"internal/core/shard", "TestAStrandedCreationIsMadeAgainWithoutCountingItsGenerationTwice"},
	},
	{
		"generation: order a returning disk's decision without it",
		[]edit{{"shard/rules/settings.go", "compareGenerations(lost, now); order != 0", "0; order != 0"}},
		catcher{"test/stories/ledger", "TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump"},
	},
	{
		"generation: forget the date of a vouch",
		[]edit{{"region/lease/recovery.go", "generation.OfDate(k.vouchUnixMs)", "0"}},
		catcher{"test/stories/olddisks", "TestEpochsAreRaisedWhenAForgottenTakeoverMeetsTwoVouches"},
	},
	{
		"generation: recover on an order with no date",
		[]edit{{"region/failover/takeover.go", "r.GetUnixMs() == 0", "false"}},
		catcher{"test/stories/olddisks", "TestAnOrderForAShardThatHasForgottenIsRefusedWithoutADate"},
	},
}

func init() { mutants = append(mutants, generationMutants...) }
