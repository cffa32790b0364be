package mutants

var operatorMutants = []mutant{
	{
		"operator: found a cluster on empty disks with no order",
		[]edit{{"region/lease/initialize.go", "&& !k.hasOlderShards && !k.initialized()", "&& false"}},
		catcher{"test/stories/olddisks", "TestEmptyDisksFoundAClusterOnlyOnAnOrder"},
	},
	{
		"operator: found a cluster without one of its founders",
		[]edit{{"region/lease/initialize.go", "case !l.hasMetEveryFounder():", "case false:"}},
		catcher{"test/stories/olddisks", "TestAClusterIsFoundedOnlyWithEveryFounder"},
	},
	{
		"operator: give a word for disks that were changed after the question",
		[]edit{{"../operate/recovery/run.go", "case changed:", "case changed && false:"}},
		catcher{"internal/operate/recovery", "TestNoWordIsGivenForAHistoryThatBeganAfterTheQuestion"},
	},
	{
		"operator: follow a new history though a process has restarted",
		[]edit{{"../operate/recovery/consent.go", " && !c.mayHaveRestarted", ""}},
		catcher{"internal/operate/recovery", "TestAHistoryThatAWordBeganIsFollowedOnlyOnTheSameProcesses"},
	},
	{
		"operator: follow a new history that no word began",
		[]edit{{"../operate/recovery/consent.go", "|| c.wordGiven && ", "|| "}},
		catcher{"internal/operate/recovery", "TestAHistoryThatBeganBeforeAnyWordEndsTheConsent"},
	},
	{
		"operator: go on with replicas that can elect nobody",
		[]edit{{"raft/replica/compare.go", "if vf.cannotElect(p, present) {", "if false {"}},
		catcher{"test/stories/olddisks", "TestAWordInVainDoesNotShutARemovedVoterOut"},
	},
	{
		"operator: assume what was not shown",
		[]edit{{"../operate/recovery/run.go", "if !slices.Contains(r.agreed.Assumes(), assumption) {", "if false {"}},
		catcher{"internal/operate/recovery", "TestAStepThatAssumesMoreThanWasShownIsNotGiven"},
	},
	{
		"operator: report a recovery that was not seen",
		[]edit{{"../operate/recovery/run.go", " && statuses.Writable():", ":"}},
		catcher{"internal/operate/recovery", "TestARecoveryIsNotDoneWhileATenantHasNoWriter"},
	},
	{
		"operator: take a region that was not asked for dead",
		[]edit{{"../operate/recovery/statuses.go", "return mayRun && ", "return mayRun && false && "}},
		catcher{"internal/operate/recovery", "TestOnlyARegionThatWasAskedInVainIsTakenForDead"},
	},
	{
		"operator: let a word stand in for a region's disks",
		[]edit{{"region/lease/initialize.go", "refusal != nil || !k.empty()", "true"}},
		catcher{"test/stories/olddisks", "TestNoWordLetsAnEmptyRegionServeInACut"},
	},
	{
		"operator: let a word for some histories spare every group's voter",
		[]edit{{"frontdoor/router/words.go", "VouchDisks(word.Covers)", "VouchDisks(new(pb.VouchRequest).Covers)"}},
		catcher{"test/stories/olddisks", "TestAWordForDisksHoldsOnlyForItsHistories"},
	},
	{
		"operator: let the standing word hide a loss",
		[]edit{{"shard/apply/takeover.go", "r.Lossy && !r.Unlisted", "r.Lossy && !r.Presumed"}},
		catcher{"test/stories/olddisks", "TestAFalseStandingWordUndoesNothingThatBothRegionsHad"},
	},
	{
		"operator: answer from a key that grew old while the region was down",
		[]edit{{"shard/apply/idempotency_doubts.go", " && window.ToUnixMs-used < LongBehind.Milliseconds()", ""}},
		catcher{"test/stories/copies", "TestAStopOfTheWholeClusterRefusesOnlyKeysThatGrewOld"},
	},
}

func init() { mutants = append(mutants, operatorMutants...) }
