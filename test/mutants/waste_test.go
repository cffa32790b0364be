package mutants

func init() {
	mutants = append(mutants, oneEdit("let many tenants waste the room for deletes",
		"shard/undelivered.go", "if s.hasWastedItsShare(space) {", "if false {",
		catcher{"test/stories/budgets", "TestManyTenantsTogetherDoNotUseUpTheRoomForDeletes"}))
}
