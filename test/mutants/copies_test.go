package mutants

// longLapseUnrecorded takes out a rule that would cover for two others.
var longLapseUnrecorded = edit{"region/lease/lapse.go", "return long &&", "return false && long &&"}

// copyMutants are the bugs that show only when a node runs twice.
var copyMutants = []mutant{
	{
		"copies: forget a lapse that the witness ends",
		[]edit{longLapseUnrecorded},
		catcher{"test/stories/copies", "TestALapseListsWhatCopiesWroteOutOfTheWitnessesHearing"},
	},
	{
		"copies: clear a lapse by an answer from before it",
		[]edit{{"region/lease/lapse.go", "max(k.wordGiven, k.lastLapsed)", "k.wordGiven"}},
		catcher{"test/stories/copies", "TestALapseListsWhatCopiesWroteOutOfTheWitnessesHearing"},
	},
	{
		"copies: begin a lapse's window where the log has since got to",
		[]edit{{"shard/losses.go", ", apply.KnownDelivered(s.state))", ")"}},
		catcher{"test/stories/copies", "TestALapseListsWhatCopiesWroteOutOfTheWitnessesHearing"},
	},
	{
		"copies: believe a witness that was stopped with the cluster",
		[]edit{{"region/lease/doubted_restart.go", "|| k.config.AllWereDown", "|| true"}},
		catcher{"test/stories/copies", "TestAStopOfTheWholeClusterListsWhatCopiesWroteMeanwhile"},
	},
	{
		"copies: doubt the whole log after a stop",
		[]edit{{"shard/mirror/losses.go", "AfterOffset: *s.firstEnd, ", ""}},
		catcher{"test/stories/copies", "TestOnlyALongRestartThatNoWitnessKnowsOfListsALoss"},
	},
	{
		"copies: let a word cover a successor that came after it",
		[]edit{{"region/lease/words.go", " || k.retiredAfter(k.declaredAt)", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesOffDoesNotCoverALaterSuccessor"},
	},
	{
		"copies: list no loss for a lapse that only the witness could speak of",
		[]edit{longLapseUnrecorded, {"region/lease/lapse.go", "k.retired || now", "k.retired || false && now"}},
		catcher{"test/stories/copies", "TestOriginalsListTheLossThoughTheWitnessForgotTheirCopies"},
	},
	{
		"copies: let a cleared loss that is dated ahead cover a lapse",
		[]edit{{"shard/losses.go", " && !loss.Cleared && ", " && "}},
		catcher{"test/stories/copies", "TestAClearedLossThatIsDatedAheadHidesNoLaterOne"},
	},
	{
		"copies: forget which lapse a cleared loss covered",
		[]edit{{"shard/losses.go", "return listed.CoversLapse == id", "return false"}},
		catcher{"test/stories/copies", "TestALapseIsNotListedOnceTheLossThatCoveredItIsCleared"},
	},
	{
		"copies: take a copy's list of losses for the original's",
		[]edit{{"shard/mirror/losses.go", "return s.peerWaitedAt != 0", "return false"}},
		catcher{"test/stories/copies", "TestALossThatOnlyACopyHasListedReachesTheOriginals"},
	},
	{
		"copies: forget a lapse that a word has ended",
		[]edit{longLapseUnrecorded, {"region/lease/lapse.go", "(a.word || forgot)", "forgot"}},
		catcher{"test/stories/copies", "TestOriginalsThatTookOverListTheLossOfWhatTheirCopiesWrote"},
	},
	{
		"copies: presume a predecessor dead, though it may be granting its own lease",
		[]edit{{"region/lease/predecessor.go", "return c != noClaim", "return true"}},
		catcher{"test/simulation", "TestCopiesAlone"},
	},
	{
		"copies: let a copy's report of a revocation stand for its original",
		[]edit{{"region/directory/credential_lease.go", "ends, st.grantor.replaced, ", "ends, "}},
		catcher{"test/stories/copies", "TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied"},
	},
	{
		"copies: take lag from successors, while the former machines still write",
		[]edit{{"shard/mirror/lag_probes.go", "if s.peerSpeaksAlone() {", "if true {"}},
		catcher{"test/stories/mirroring", "TestLagCoversWhatFormerMachinesStillWrite"},
	},
}

func init() { mutants = append(mutants, copyMutants...) }
