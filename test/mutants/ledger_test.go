package mutants

const shardTests = "internal/core/shard"

// unmarkedPages stores reassembled keys as release 0.1.0 did, so that only the guards for those are left.
var unmarkedPages = edit{"raft/replica/reassemble.go", "return applied.Reassembled, true", "return false, true"}

var retractions = catcher{shardTests, "TestEveryKindIsRetractedWithoutATrace"}

// forgottenKey is in a shared table, where nothing reads it and no client can see it.
var forgottenKey = edit{"shard/apply/kind_write.go", "l.keepTombstones(c, e)", `l.keepTombstones(c, e)
c.Set(c.FiledDeletes(e.Tenant, fmt.Sprint(e.Epoch, e.Seq)), nil)`}

// ledgerMutants are in what a damaged or returning disk gives the ledger, and in the shard's tables and kinds of entry.
var ledgerMutants = []mutant{
	{
		"take an emptied item for the delete of its records",
		[]edit{{"shard/rules/ledger_describe.go", " || earlier.Emptied", ""}},
		catcher{shardTests, "TestAnItemDoesNotCallARecordAbsentOnceTheItemBeforeItIsEmptied"},
	},
	{
		"screen no check of an ETag before an upgrade is finished",
		[]edit{{"shard/apply/ledger_screening.go", " || h.ChecksETag(item.Write)", ""}},
		catcher{"test/stories/ledger", "TestACheckBeforeTheUpgradeMatchesNoEditThatLacksTheEditsBeneathIt"},
	},
	{
		"take a write on the other side of a fork for an older use of its key",
		[]edit{{"shard/keyspace/idempotency.go", " && (f.GetPartedAt() == nil || r.Within(f.PartedAt))", ""}},
		catcher{"test/stories/olddisks", "TestARetryOnTheSideOfAForkThatGivesWayIsSupersededByItsFirstAttempt"},
	},
	{
		"leave the pages of reassembled keys unmarked",
		[]edit{unmarkedPages},
		catcher{"test/stories/damage", "TestReassembledKeysThatHaveLostEveryTraceOfThatFileNoFalseDelete"},
	},
	{
		"store: change the mark only on the pages that a checkpoint writes anyway",
		[]edit{{"storage/segments/save.go", "c.flagged != c.wasFlagged", "false"}},
		catcher{"internal/core/storage/segments", "TestEveryPageHasTheFlagUntilItIsCleared"},
	},
	{
		"file a record without the key of its write",
		[]edit{{"shard/salvage/records.go", "PieceOf: a.requestOfRecord(r),", ""}},
		catcher{"test/stories/ledger", "TestTheRetryOfAWriteThatOnlyItsRecordTellsOfIsMadeOnce"},
	},
	{
		"take an earlier use of a key for the retry of a piece",
		[]edit{{"shard/rules/ledger_pieces.go", " || retry.Epoch <= writtenEpoch(piece)", ""}},
		catcher{shardTests, "TestOnlyTheRetryOfTheirWriteSupersedesPiecesThatHaveNoWhole"},
	},
	{
		"close a whole write that an earlier one is about to undo",
		[]edit{{"shard/apply/ledger_pieces.go", "if c.FollowsOpenWrite(whole) {", "if false {"}},
		catcher{shardTests, "TestAWholeWriteStaysOpenBehindAnEarlierWriteToItsRecord"},
	},
	{
		"have a write leave a key that its undo forgets",
		[]edit{forgottenKey},
		simulator,
	},
	{
		"have a write leave a key that no retraction removes",
		[]edit{forgottenKey},
		retractions,
	},
	{
		"keep the decision of an undone setting",
		[]edit{{"shard/apply/entry.go", "c.setDecision(s, s.Was)", "_ = s"}},
		retractions,
	},
	{
		"trim a tenant's history for a handover that may be undone",
		[]edit{{"shard/apply/handover.go", "case origin == c.Here && !c.BeforeThirdRelease:", "case false:"}},
		retractions,
	},
	{
		"keep whichever stranded use of a quota's key is filed last",
		[]edit{{"shard/apply/quota_change.go", "rules.CameBefore(c.Get(key), d)", "true"}},
		catcher{shardTests, "TestEveryKindLeavesTheRegionsWithTheSameTables"},
	},
	{
		"erase a replica that alone has an entry of an unknown kind",
		[]edit{{"shard/salvage/damage.go", "errors.Is(err, keyspace.ErrUnknownKind)", "errors.Is(nil, keyspace.ErrUnknownKind)"}},
		catcher{shardTests, "TestAReplicaThatAloneHasAnUnknownKindIsNotGivenUp"},
	},
}

func init() { mutants = append(mutants, ledgerMutants...) }
