package mutants

func indexStory(name string) catcher { return catcher{"test/stories/indexes", name} }

var indexMutants = []mutant{
	oneEdit("index: restore what the winner has since dropped", "shard/apply/indexes_steps.go",
		"max(held.GetAskedIn(), droppedIn)", "max(held.GetAskedIn(), droppedIn*0)", lastWordOnAnIndex),
	oneEdit("index: drop what the winner has since been asked for", "shard/apply/indexes_steps.go",
		"was.AskedIn < term && ", "false && ", lastWordOnAnIndex),
	oneEdit("indexes: leave the row of a record's old values",
		"shard/apply/indexes.go", "if was[i] != nil {", "if false {",
		catcher{"test/simulation", "TestSeedsWithIndexes"}),
	oneEdit("indexes: leave a stranded write's rows",
		"shard/apply/kind_write.go", "c.moveRows(e.Tenant, e.IndexRows.GetAdded(), e.IndexRows.GetRemoved())", "",
		indexStory("TestAReplayWorksOutItsRowsAgainAndForceDoesNotPassAUniqueIndex")),
	oneEdit("indexes: replay a write without its rows",
		"shard/apply/ledger_replay.go", "e.Replaced = done.Replaced", "e.Replaced, e.IndexRows = done.Replaced, nil",
		indexStory("TestAReplayWorksOutItsRowsAgainAndForceDoesNotPassAUniqueIndex")),
	oneEdit("indexes: judge uniqueness by the store alone",
		"shard/apply/indexes.go", "holders[string(row.Key)] = row.Value", "",
		indexStory("TestAUniqueIndexJudgesACommitByItsOutcome")),
	oneEdit("indexes: keep no rows for writes behind a build",
		"shard/apply/indexes.go", "(built || record < *x.BuildFrom)", "built",
		indexStory("TestWritesGoOnOnBothSidesOfABuild")),
	oneEdit("indexes: answer from an index that is being built",
		"shard/reads/indexes.go", "case x.BuildFrom != nil:", "case false:",
		indexStory("TestWritesGoOnOnBothSidesOfABuild")),
	oneEdit("indexes: leave a build to the region that began it",
		"shard/apply/indexes_steps.go", "t.Indexes > 0 && t.Owner == c.Here", "false",
		indexStory("TestTheSurvivorFinishesABuildWhoseStepsWereStranded")),
	oneEdit("indexes: acknowledge a definition that a takeover could undo",
		"shard/apply/indexes_requests.go", "Result{Offset: c.ShardState.Outbox.End} // What", "Result{} // What",
		indexStory("TestADefinitionOrADropIsNotAcknowledgedBeforeTheOtherRegionHasIt")),
	oneEdit("indexes: leave the rows of a lost record",
		"shard/apply/indexes.go", "\tw.removeRowsOfUnreadable()\n", "",
		indexStory("TestReplacingALostRecordRemovesItsRows")),
	oneEdit("indexes: build past a lost record",
		"shard/apply/indexes_steps.go", `case lost != "":`, `case false && lost != "":`,
		indexStory("TestABuildThatMeetsALostRecordFailsAndStopsNothing")),
	oneEdit("indexes: hold a snapshot without its rows",
		"shard/reads/snapshot.go", "schema.Indexes, schema.IndexRows)", "schema.Indexes)",
		indexStory("TestASnapshotOfAnIndexOutlastsWritesAndNoCursorPassesForAnotherIndexs")),
	oneEdit("indexes: forget a definition that a rival takeover stranded",
		"shard/apply/kind_index.go", "if e.Indexing.GetAlone() {", "if false {",
		lastWordOnAnIndex),
	oneEdit("indexes: build on a full disk",
		"shard/indexes.go", "return !space.Full &&", "space.Full, space.Room.Writes = false, 1<<40\n\treturn",
		indexStory("TestABuildWaitsForRoomOnTheDisks")),
}

func init() { mutants = append(mutants, indexMutants...) }

var lastWordOnAnIndex = catcher{"test/stories/indexes", "TestAfterRivalTakeoversTheLastWordOnEachIndexStands"}
