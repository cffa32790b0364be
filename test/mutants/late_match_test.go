package mutants

func init() {
	const keys = "shard/apply/idempotency.go"
	mutants = append(mutants,
		oneEdit("late match: count a closed generation in a survivor's hour", keys, "state.HeldGenerations.End++", "",
			catcher{"test/stories/retries", "TestARetryLateInItsHourIsMatchedAfterALongCut"}),
		oneEdit("late match: trust a write that is older than its retry's key", keys, "&& hasDroppedAny &&", "&& !hasDroppedAny &&",
			catcher{"test/stories/retries", "TestAnAddThatADiskHandsOverAfterItsRetrysKeyIsNotMadeAgain"}),
	)
}
