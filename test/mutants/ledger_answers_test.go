package mutants

// ledgerAnswerMutants are in what an item says of its quota, in a listing's memory, and in numbers across moves.
var ledgerAnswerMutants = []mutant{
	oneEdit("ledger: let a verdict of quota hide a stranded replay's conflict",
		"shard/rules/ledger_verdict.go", "!s.judgesAs(release.QuotaAfterConflicts) &&", "",
		indexStory("TestAQuotaHidesNoConflictOfAStrandedReplay")),
	oneEdit("ledger: say quota of an item that frees room",
		"shard/rules/source.go", " || s.Applying == nil", "",
		indexStory("TestAnItemThatFreesRoomInAnIndexDoesNotSayQuota")),
	oneEdit("ledger: let an expired key hide a conflict",
		"shard/rules/ledger_same_key.go", "s.judgesAs(release.Rolling) && holder", "s.Allows(release.Rolling) && holder",
		inShard("TestAnExpiredKeyHidesNoOtherConflictAtTheOldestLevel")),
	oneEdit("ledger: work out any number of large pages at once",
		"shard/reads/ledger_forecast.go", "f.large || q.IsSmall()", "true",
		catcher{"internal/core/shard/reads", "TestOnePageOfANodeAtATimeHasLargeQueues"}),
	oneEdit("numbers: forget a takeover as a move catches the sequences up",
		"shard/apply/numbers.go", "h.Numbers = &", "now.Shift = was.Shift\nh.Numbers = &",
		catcher{"test/stories/ordering", "TestNumbersPassATakeoverAndNoMoveHoweverManyFollow"}),
	oneEdit("numbers: take a forgotten move for a takeover",
		"shard/apply/handover.go", "c.catchUpNumbers(h)", "_ = h",
		catcher{"test/stories/ordering", "TestNumbersPassATakeoverAndNoMoveHoweverManyFollow"}),
}

func init() { mutants = append(mutants, ledgerAnswerMutants...) }
