package mutants

var shortHistoryMutants = []mutant{
	{
		"histories: leave one that an earlier release shortened",
		[]edit{{"shard/mirror/stream.go", "s.mendHistories()", ""}},
		catcher{"internal/core/shard", "TestAHistoryThatAnEarlierReleaseShortenedIsMended"},
	},
	{
		"histories: take a namesake's epochs",
		[]edit{{"shard/apply/earlier_releases.go", "return proto.Equal(", "return e.Epoch == own[0].Epoch || proto.Equal("}},
		catcher{"internal/core/shard", "TestAShortHistoryTakesNoEpochsOfANamesake"},
	},
	{
		"histories: keep the earlier note of a stranded quota",
		[]edit{{"shard/apply/earlier_releases.go", "own != nil &&", "false &&"}},
		catcher{"internal/core/shard", "TestTheNoteOfAStrandedQuotasKeyThatAnEarlierReleaseLeftIsMended"},
	},
}

func init() { mutants = append(mutants, shortHistoryMutants...) }
