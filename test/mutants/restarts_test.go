package mutants

// restartMutants are the bugs that end some part of a restart too soon.
var restartMutants = []mutant{
	{
		"restarts: end a loss window while the predecessor may be writing",
		[]edit{{"shard/mirror/losses.go", "!s.granted() || !s.grant().Confirmed", "!s.granted()"}},
		catcher{"test/stories/olddisks", "TestALossWindowLastsAsLongAsTheFormerMachinesWrite"},
	},
	{
		"restarts: leave a loss cleared that had no end yet",
		[]edit{{"shard/mirror/losses.go", "if record.Loss.Cleared {", "if false {"}},
		catcher{"test/stories/olddisks", "TestALossThatWasClearedBeforeItsEndIsListedAgain"},
	},
	{
		"restarts: go on without a late voter beside a region that could not confirm that",
		[]edit{{"region/lease/link.go", "if pong.GetCanWaitOut() {", "if true {"}},
		catcher{"test/stories/olddisks", "TestAProcessThatStartsLateBeginsNoHistory"},
	},
	{
		"restarts: give the witness no time to answer",
		[]edit{{"raft/replica/compare.go", "if vf.awaitsOtherSites(p.voters) {", "if false {"}},
		catcher{"test/stories/olddisks", "TestOneRebootInAWholeRestartWaitsAWhileForTheWitness"},
	},
	{
		"restarts: take a word for a later restart as one for the recovery's disks",
		[]edit{{"shard/apply/takeover.go", "if !r.Whole && c.ShardState.Unbroken", "if c.ShardState.Unbroken"}},
		catcher{"test/stories/retries", "TestAWordForALaterRestartLeavesEarlierKeysRefused"},
	},
	{
		"restarts: take an election for a restart, and drop the word for the recovery's disks",
		[]edit{{"shard/mirror/words.go", "case a.Waiting:", "default:"}},
		catcher{"test/stories/retries", "TestAStallAfterARecoveryDoesNotVoidTheWordForItsDisks"},
	},
	{
		"restarts: let former machines call a write of their successors lost",
		[]edit{{"frontdoor/router/inquiry.go", " && r.fence.granted(s)", ""}},
		catcher{"test/stories/copies", "TestFormerMachinesCallNoWriteOfTheirSuccessorsLost"},
	},
	{
		"restarts: take one's own isolation for a voter's silence",
		[]edit{{"raft/replica/absent.go", "p.Unchanged() < latecomersWait", "false"}},
		catcher{"internal/core/raft/replica", "TestAStandingWordSparesNoVoterAsAnotherIsFirstHeard"},
	},
}

func init() { mutants = append(mutants, restartMutants...) }
