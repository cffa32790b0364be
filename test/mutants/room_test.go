package mutants

func roomStory(name string) catcher { return catcher{"test/stories/budgets", name} }

func init() {
	rejoinFits := roomStory("TestARejoinFitsAfterACutHasTakenAllTheRoomThatItMay")
	ledgerYields := roomStory("TestALedgerDoesNotTakeTheRoomOfTheSurvivorsWrites")
	returnsFull := roomStory("TestARegionThatReturnsAndTakesNothingDoesNotStopTheSurvivor")
	mutants = append(mutants,
		oneEdit("room: reserve nothing for a rejoin",
			"shard/mirror/account.go", "ReserveRoom(a.reserved - lent)", "ReserveRoom(0)", rejoinFits),
		oneEdit("room: reserve nothing for what a ledger adds to a backlog",
			"shard/mirror/account.go", "a.reserved += max(counts.unfiled.Growth, 0)", "", rejoinFits),
		oneEdit("room: forget the backlog at a start",
			"shard/applied.go", "s.backlog.load(s.state)", "",
			roomStory("TestRestartedNodesStillKeepTheRoomForARejoin")),
		oneEdit("room: undo with no look at the room",
			"shard/mirror/rejoin_room.go", "if s.shard.ToUndo() == 0 {", "if true {",
			roomStory("TestARejoinWaitsForRoomThatOtherFilesHaveTaken")),
		oneEdit("room: have all shards undo at once on tight disks",
			"shard/mirror/rejoin_room.go", "if s.awaitsItsTurn() {", "if false {", rejoinFits),
		oneEdit("room: keep stranded entries until all have been delivered",
			"shard/apply/undo.go", "c.Allows(release.Rolling) &&", "c.Allows(release.Rolling) && false &&",
			roomStory("TestARejoinFreesAShardsBacklogAsTheSurvivorGetsIt")),
		oneEdit("room: salvage each write with a copy of what it overwrote",
			"shard/reads/salvage.go", "compact := r.View.SalvagesCompactly &&", "compact := false &&", rejoinFits),
		oneEdit("room: file a rejoin's writes in the room of the survivor's",
			"shard/mirror/room.go", "s.held[0].StrandedBy != 0", "false", ledgerYields),
		oneEdit("room: file any stranded writes in the room of the survivor's",
			"shard/mirror/rejoin_room.go", "return spare || little", "return true", ledgerYields),
		oneEdit("room: keep the log for a deposed region that answers",
			"shard/mirror/budget.go", "return held > shares.ifHeard", "return false", returnsFull),
		oneEdit("room: keep the log for a deposed region that has rejoined",
			"shard/apply/retention.go", " || t.AbandonsAfterRejoin", "", returnsFull),
		oneEdit("room: keep discarded writes for a day on full disks",
			"shard/apply/ledger_emptying.go", "kept = closedItemsKeptIfShort", "", roomStory("TestDiscardingALedgerFreesFullDisks")),
	)
}
