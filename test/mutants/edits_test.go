package mutants

var (
	stockSeeds    = catcher{"test/simulation", "TestSeedsWithStock"}
	editConflicts = catcher{shardTests, "TestWhatAStrandedChangeConflictsWith"}
	badEdits      = catcher{"internal/edit", "TestWhatCannotBeWorkedOut"}
)

// editMutants are in what the owner works out, and in its replay.
var editMutants = []mutant{
	{
		"let an add pass its min",
		[]edit{{"../edit/operations.go", "sum < *add.Min", "was < *add.Min"}},
		stockSeeds,
	},
	{
		"take a check's ETag for that of an add beside it",
		[]edit{{"shard/rules/ledger_rework.go", "!op.Check && NamesETag(op.Op)", "NamesETag(op.Op)"}},
		catcher{shardTests, "TestTheETagOfACheckIsNotThatOfAnAddBesideIt"},
	},
	{
		"let an add overflow",
		[]edit{{"../edit/operations.go", "(sum > was) != (add.By > 0)", "false"}},
		badEdits,
	},
	{
		"edit the first of two members with one name",
		[]edit{{"../edit/place.go", "named.repeated = true", ""}},
		badEdits,
	},
	{
		"ignore an if",
		[]edit{{"../edit/operations.go", "!at.equals(c.holds)", "at == nil"}},
		stockSeeds,
	},
	{
		"give a repeat no results",
		[]edit{{"shard/apply/kind_write.go", "string(e.Asked.GetResults())", `""`}},
		stockSeeds,
	},
	{
		"take one add for the repeat of another",
		[]edit{{"shard/keyspace/idempotency.go", "codec.Encode(op.Add)", "codec.Encode(&pb.Add{})"}},
		catcher{shardTests, "TestAKeyIsForOneKindOfChange"},
	},
	{
		"let an edit make a record too large",
		[]edit{{"shard/rules/commit_edits.go", "len(document) > limits.RecordBytes", "false"}},
		catcher{shardTests, "TestLimitsHoldOnWhatIsWorkedOut"},
	},
	{
		"replay the documents that an order left",
		[]edit{{"shard/apply/ledger_replay.go", "if w.Asked != nil {", "if false {"}},
		stockSeeds,
	},
	{
		"replay an edit over a later put",
		[]edit{{"shard/rules/ledger_rework.go", "j.behind(own.Base) > j.fork, ", ""}},
		editConflicts,
	},
	{
		"take a put for the edit before it",
		[]edit{{"shard/rules/ledger_marks.go", " || own.Latest != last", ""}},
		editConflicts,
	},
	{
		"replay a merge over a later add",
		[]edit{{"shard/rules/ledger_marks.go", "if op.Sets() {", "if false {"}},
		editConflicts,
	},
	{
		"judge no check at a replay",
		[]edit{{"shard/rules/ledger_rework.go", "!op.Check && !guardsAdd", "!guardsAdd"}},
		editConflicts,
	},
	{
		"let a replayed add hide a later write from a put",
		[]edit{{"shard/rules/ledger_verdict.go", "j.beneathEdits(w.Ops[op].Key, lastSeq) > j.fork", "false"}},
		catcher{shardTests, "TestAReplayedAddHidesNoLaterWrite"},
	},
	{
		"let a retried add hide a later write from a merge",
		[]edit{{"shard/apply/ledger_retries.go", "append(mark.ClientsBefore, mark.Client)", "nil"}},
		catcher{shardTests, "TestARetriedAddHidesNoLaterWrite"},
	},
	{
		"let the replay of an early add hide that of a late one",
		[]edit{{"shard/apply/ledger_marks.go", "if m.follows[now.Replay] {", "if true {"}},
		catcher{shardTests, "TestAnAddThatWasForcedEarlyIsNotOverwritten"},
	},
	{
		"replay an add before the put that it found",
		[]edit{{"shard/rules/ledger_earlier_edits.go", "append(minded, RecordsBase)", "minded"}},
		catcher{shardTests, "TestAddsWaitForAPutOrAMergeAndNotForEachOther"},
	},
	{
		"keep the marks of a write that is undone",
		[]edit{{"shard/apply/kind_write.go", "c.keepMarks(e, -1)", ""}},
		catcher{shardTests, "TestMarksAreUndoneWithTheirWrite"},
	},
	{
		"forget a merge that had no room for its marks",
		[]edit{{"shard/rules/ledger_rework.go", "own.UnmarkedMerge > j.fork, ", ""}},
		catcher{shardTests, "TestTooManyMarksLeaveOnlyWhatMightConflictInDoubt"},
	},
	{
		"rescue an add as a delete",
		[]edit{{"shard/ledger/commands.go", "if !r.WorkedOut() {", "if true {"}},
		catcher{shardTests, "TestARescuedCommandIsWorkedOut"},
	},
	{
		"force an add that may be in force",
		[]edit{{"shard/rules/ledger_rework.go", "if item.MayBeInForce {", "if false {"}},
		catcher{shardTests, "TestARescuedAddIsNeverCountedTwice"},
	},
}

func init() { mutants = append(mutants, editMutants...) }
