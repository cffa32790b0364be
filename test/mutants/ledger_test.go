package mutants

const shardTests = "internal/core/shard"

// unmarkedPages stores reassembled keys as release 0.1.0 did, so that only the guards for those are left.
var unmarkedPages = edit{"raft/replica/reassemble.go", "return applied.Reassembled, true", "return false, true"}

// ledgerMutants are in what a damaged or returning disk gives the ledger, and in the shard's tables and kinds of entry.
var ledgerMutants = []mutant{
	{
		"leave the pages of reassembled keys unmarked",
		[]edit{unmarkedPages},
		catcher{"internal/core", "TestReassembledKeysThatHaveLostEveryTraceOfThatFileNoFalseDelete"},
	},
	{
		"store: change the mark only on the pages that a checkpoint writes anyway",
		[]edit{{"storage/segments/save.go", "c.marked != c.wasMarked", "false"}},
		catcher{"internal/core/storage/segments", "TestEveryPageHasTheMarkUntilItIsCleared"},
	},
	{
		"file a record without the key of its write",
		[]edit{{"shard/owed.go", "PieceOf: a.requestOfRecord(r),", ""}},
		catcher{"internal/core", "TestTheRetryOfAWriteThatOnlyItsRecordTellsOfIsMadeOnce"},
	},
	{
		"take an earlier use of a key for the retry of a piece",
		[]edit{{"shard/keyed_pieces.go", " || retry.epoch <= writtenEpoch(piece)", ""}},
		catcher{shardTests, "TestOnlyTheRetryOfTheirWriteSupersedesPiecesThatHaveNoWhole"},
	},
	{
		"close a whole write that an earlier one is about to undo",
		[]edit{{"shard/pieces.go", "if c.followsOpenWrite(whole) {", "if false {"}},
		catcher{shardTests, "TestAWholeWriteStaysOpenBehindAnEarlierWriteToItsRecord"},
	},
}

func init() { mutants = append(mutants, ledgerMutants...) }
