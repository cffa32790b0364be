package mutants

var (
	runOfAttempts = catcher{"internal/core/shard", "TestARunOfWritesReplaysInOrderWhateverBecameOfItsRetriesAndReplays"}
	mixOfAttempts = catcher{"internal/core/shard", "TestNoMixOfRetriesAndReplaysHidesANewerWrite"}
)

// attemptsMutants are in the conflicts of writes that have an item in each of several branches.
var attemptsMutants = []mutant{
	{
		"count what a later attempt replaced",
		[]edit{{"shard/rules/ledger_attempts.go", "case j.isLaterAttempt(r, remade):", "case false:"}},
		runOfAttempts,
	},
	{
		"judge an earlier attempt from the later one's branch",
		[]edit{{"shard/apply/ledger_retries.go", "c.ReplacedByReplay(item,", "c.ReplacedByReplay(replayed,"}},
		catcher{"test/stories/ledger", "TestTheReplayOfASecondAttemptHidesNoNewerWrite"},
	},
	{
		"mark a replay from one of its places alone",
		[]edit{{"shard/apply/ledger_marks.go", "i > 0 && r.Beneath == nil", "i > 0"}},
		mixOfAttempts,
	},
	{
		"leave out the mark of an add that a stranded replay follows",
		[]edit{{"shard/apply/ledger_marks.go", " || m.replayOf[0].FollowsAnAttemptAt(now.Replay)", ""}},
		mixOfAttempts,
	},
}

func init() { mutants = append(mutants, attemptsMutants...) }
