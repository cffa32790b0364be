package mutants

// remainsMutants each lose, or wrongly file, what damage or a divergence has left of a write.
var remainsMutants = []mutant{
	oneEdit("remains: trim the log before its checkpoint is read back",
		"raft/replica/checkpoint.go", "keys.ReadBack()", "",
		catcher{"internal/core/raft/replica", "TestACheckpointIsReadBackBeforeItsLogIsReused"}),
	oneEdit("remains: drop the other region's write with the batch that was overruled",
		"raft/replica/rescue.go", " && !x.Relayed", "",
		catcher{"test/stories/damage", "TestAReplicaThatWasReplacedFilesTheOtherRegionsWrite"}),
	oneEdit("remains: replace the keys unsearched after a salvage with gaps",
		"shard/apply/reseed_trimmed.go", "return leftGaps || ", "return leftGaps && false || ",
		catcher{"test/stories/damage", "TestADeleteIsFiledThoughItsEntryAndItsCommandAreDestroyed"}),
	oneEdit("remains: replay a salvaged write's numbers unchecked",
		"shard/reads/salvage.go", "if !numbered || ", "if true || !numbered || ",
		catcher{"test/stories/damage", "TestARivalsNumberIsNotReplayedFromItsCommand"}),
	oneEdit("remains: file a diverged replica's write though the group has its key",
		"shard/reads/rescue_diverged_writes.go", "case hasKey && ", "case false && hasKey && ",
		catcher{"test/stories/damage", "TestADeleteThatADivergedLeaderMissedIsNotFiledAsAPut"}),
	oneEdit("remains: drop a diverged replica's write though the group lacks its key",
		"shard/reads/rescue_diverged_writes.go", "|| lacksKey ||", "|| lacksKey && false ||",
		catcher{"test/stories/damage", "TestADivergedLeadersWriteIsFiledThoughItsRecordWasWrittenSince"}),
	oneEdit("remains: leave the other region's quotas and discards in the batches that were given up",
		"shard/salvage/commands.go", "if x.withDecisions {", "if false {",
		catcher{"test/stories/damage", "TestAQuotaAndADiscardSurviveAnEarlierEntryThatBothRegionsHaveLost"}),
}

func init() { mutants = append(mutants, remainsMutants...) }
