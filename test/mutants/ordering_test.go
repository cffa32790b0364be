package mutants

const orderingStories = "test/stories/ordering"

var (
	orderingSeeds  = catcher{"test/simulation", "TestSeedsWithOrdering"}
	strandedNumber = catcher{orderingStories, "TestAStrandedOrderKeepsANumberThatNobodyElseGets"}
	unsharedOrder  = catcher{orderingStories, "TestAnOrderThatOnlyOneDiskHadIsNotReplayed"}
)

// orderingMutants are in reads of the latest write, snapshots and numbers.
var orderingMutants = []mutant{
	{
		"give the latest without a quorum read",
		[]edit{{"frontdoor/router/latest.go", "\tr.readLatest(j, s)\n", "\tr.readHere(j, s)\n"}},
		catcher{orderingStories, "TestAFollowerThatIsBehindGivesNoOldAnswerAsTheLatest"},
	},
	{
		"give the latest in the region that does not own the tenant",
		[]edit{
			{"frontdoor/router/latest.go", "cached && owner != r.region &&", "cached && owner == 0 &&"},
			{"frontdoor/router/latest.go", "case owner != r.region:", "case owner == 0:"},
		},
		orderingSeeds,
	},
	{
		"give the latest without a lease",
		[]edit{{"frontdoor/router/read.go", "response.Unconfirmed && request.Traits().Has(pb.AtOwner)", "false"}},
		catcher{orderingStories, "TestARegionThatWasTakenOverHasNoLatest"},
	},
	{
		"go on with a snapshot whose moment is gone",
		[]edit{{"shard/reads/snapshot.go", "p.Origin != shown.LastOrigin || p.Offset != shown.LastOffset", "p.Origin == 0"}},
		catcher{orderingStories, "TestASnapshotThatWasLeftIsTrimmedOnceItsTenantIsWritten"},
	},
	{
		"read a snapshot's later pages as they are now",
		[]edit{{"shard/reads/snapshot.go", "r.pageOfList(q, store, moment)", "r.pageOfList(q, r.From, moment)"}},
		orderingSeeds,
	},
	{
		"go on counting after a takeover",
		[]edit{{"shard/numbering/numbering.go", "n.Shift += max(now, was+PerEpoch) - was\n\tn.ShiftedFor", "n.ShiftedFor"}},
		orderingSeeds,
	},
	{
		"go on counting after an epoch bump or a raise",
		[]edit{{"shard/numbering/numbering.go", `(change.Cause != "move"`, `(change.Cause != "move" && change.Cause != "raise"`}},
		catcher{orderingStories, "TestNumbersPassThoseThatOldDisksHaveForgotten"},
	},
	{
		"leave a gap at a move",
		[]edit{{"shard/numbering/numbering.go", `(change.Cause != "move"`, "(true"}},
		strandedNumber,
	},
	{
		"give a replay a new number",
		[]edit{{"shard/rules/numbers.go", "op.Sum = results[i].Value", "_ = i"}},
		strandedNumber,
	},
	{
		"keep the counts of a write that is undone",
		[]edit{{"shard/apply/kind_write.go", "c.retractNumbers(e)", ""}},
		strandedNumber,
	},
	{
		"give any number of numbers in a cut",
		[]edit{{"shard/apply/numbers.go", "n.Given-n.Delivered > limits.UnreplicatedNumbers", "false"}},
		catcher{orderingStories, "TestATenantTakesNoMoreNumbersInACutThanATakeoverPasses"},
	},
	{
		"replay a number that a rival's tenant gave",
		[]edit{{"shard/rules/numbers.go", "return from != 0", "return false"}},
		catcher{orderingStories, "TestANumberOfARivalsTenantIsNotReplayed"},
	},
	oneEdit("replay a number that a lost write may have had", "shard/rules/numbers.go",
		"r.UnsharedAfter < at && ", "false && ", unsharedOrder),
	oneEdit("count one disk as most", "raft/replica/picture.go", "reached[(len(reached)-1)/2]", "reached[len(reached)-1]", unsharedOrder),
	oneEdit("restore sequences by this machine's calendar alone", inArchive+"numbers.go",
		"now := max(here, there)", "now := here", catcher{"internal/operate/archive", "TestARestoreWithAWrongCalendarPassesAnEarlierOne"}),
	{
		"restore sequences where their backup left them",
		[]edit{{
			"shard/numbering/numbering.go", "max(highest+generation.Epochs(1), taken) + (now - min(now, taken))",
			"highest + (now-taken)*0",
		}},
		catcher{"internal/core/shard/numbering", "TestARestorePassesARecoveryThatFollowedItsBackup"},
	},
}

func init() { mutants = append(mutants, orderingMutants...) }
