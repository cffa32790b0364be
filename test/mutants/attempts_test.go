package mutants

var (
	runOfAttempts = catcher{"internal/core/shard", "TestARunOfWritesReplaysInOrderWhateverBecameOfItsRetriesAndReplays"}
	mixOfAttempts = catcher{"internal/core/shard", "TestNoMixOfRetriesAndReplaysHidesANewerWrite"}
)

// attemptsMutants are in the conflicts of writes that have an item in each of several branches.
var attemptsMutants = []mutant{
	{
		"count what a later attempt replaced",
		[]edit{{"shard/attempts.go", "case j.isLaterAttempt(r, remade):", "case false:"}},
		runOfAttempts,
	},
	{
		"judge an earlier attempt from the later one's branch",
		[]edit{{"shard/attempts.go", "c.replacedByReplay(item,", "c.replacedByReplay(replayed,"}},
		catcher{"test/stories/ledger", "TestTheReplayOfASecondAttemptHidesNoNewerWrite"},
	},
	{
		"mark a replay from one of its places alone",
		[]edit{{"shard/marks.go", "i > 0 && r.Beneath == nil", "i > 0"}},
		mixOfAttempts,
	},
	{
		"leave out the mark of an add that a stranded replay follows",
		[]edit{{"shard/marks.go", " || m.replayOf[0].followsAnAttemptAt(now.Replay)", ""}},
		mixOfAttempts,
	},
}

func init() { mutants = append(mutants, attemptsMutants...) }
