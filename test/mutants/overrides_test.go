package mutants

const (
	overrideRules = "shard/rules/ledger_overrides.go"
	unmarkedRules = "shard/rules/ledger_overrides_unmarked.go"
)

var (
	smallHistories   = inShard("TestNoOrderIsRestockedTwice")
	retriedHistories = inShard("TestNoRetryLetsAnOrderBeRestockedTwice")
)

// overrideMutants are in the rule that a replay never makes a guard true again.
var overrideMutants = []mutant{
	oneEdit("overrides: take a min or a max for no guard",
		overrideRules, "marks = append(marks, FieldMark{f, markOverridden}) })", "_ = f })", smallHistories),
	oneEdit("overrides: spare the other records of a commit",
		overrideRules, "if !all && !overridden[i] {", "if !(all && false) && !overridden[i] {", smallHistories),
	oneEdit("overrides: leave an add unmarked",
		overrideRules, "if !all && !overridden[i] {", "if !all {", smallHistories),
	oneEdit("overrides: take a put over an incomplete run of edits for none",
		overrideRules, "if existed && !j.foundDocument(", "if false && !j.foundDocument(",
		catcher{ledgerStories, "TestAPutOverAnIncompleteRunOfEditsMeetsNoLaterGuard"}),
	oneEdit("overrides: pass none on through a guard",
		overrideRules, "return first.restsOnOverride(&op)", "return false",
		catcher{ledgerStories, "TestAnOverridePassesThroughTheConditionsThatRestOnIt"}),
	oneEdit("overrides: judge a stranded replay by what the replay found",
		overrideRules, "if original != j.item {", "if false {",
		catcher{ledgerStories, "TestAnOverrideOutlastsATakeoverThatStrandsIt"}),
	oneEdit("overrides: let a later branch reopen an order",
		overrideRules, "if s.GuardsAdd(w) {", "if false {",
		catcher{ledgerStories, "TestALaterBranchReopensNoOrderWithoutForce"}),
	oneEdit("overrides: trust a retry",
		unmarkedRules, "if len(remade) == 0 ||", "if j.replayedAt(seq) == nil ||", retriedHistories),
	oneEdit("overrides: trust a retry that a later write hides",
		unmarkedRules, "if othersWrote && ", "if othersWrote && false && ", retriedHistories),
	oneEdit("overrides: trust the replay of a stranded retry",
		unmarkedRules, "return j.isLaterAttempt(r, remade)", "return false", retriedHistories),
	oneEdit("overrides: trust a replay from before the upgrade was finished",
		unmarkedRules, "return item.Beneath.GetOverridesMarked()", "return item.Beneath != nil", smallHistories),
	oneEdit("overrides: take an earlier branch's replay for nobody's write",
		unmarkedRules, " || slices.ContainsFunc(writers, j.isAnothers)", "", smallHistories),
	oneEdit("overrides: trust a check that does not say what it found",
		unmarkedRules, "return w.Seq-1 > branch.AfterSeq", "return false", retriedHistories),
	oneEdit("overrides: forget what a check found",
		"shard/rules/commit_edits.go", "keyspace.ParseRecord(w.Stored[key]).Seq)", "uint64(len(key)*0))", retriedHistories),
	oneEdit("overrides: let a later branch reopen an order before the upgrade is finished",
		unmarkedRules, "return !marksOverrides(item)\n", "return false\n", smallHistories),
	oneEdit("overrides: screen a replay without regard to a bulk replay of every tenant",
		"shard/ledger.go", "tally{own.proposed + d.ofEveryTenant.proposed, own.ended + d.ofEveryTenant.ended}", "*own",
		inShard("TestAScreenedReplayWaitsOnlyForDecisionsThatBearOnItsTenant")),
	oneEdit("overrides: take a put for another branch's edit with its seq",
		unmarkedRules, "lastEdit.Epoch == found.Epoch && ", "",
		inShard("TestNoOrderIsRestockedTwiceWhereBranchesShareSeqs")),
	oneEdit("twins: take equal adds of one millisecond for one",
		"shard/rules/ledger_twins.go", "return a.Origin == b.Origin &&", "return false &&",
		inShard("TestEqualAddsOfOneMillisecondAreEachMadeOnce")),
	oneEdit("twins: close one that is filed after the watch has ended",
		"shard/rules/ledger_same_key.go", " || s.replayedTwinAt(r.Seq, item)", "",
		inShard("TestEqualAddsOfOneMillisecondAreEachMadeOnce")),
	oneEdit("overrides: propose a replay that was screened before another",
		"shard/ledger.go", "if found.Doubtful && ", "if false && ",
		catcher{ledgerStories, "TestTwoOperatorsAtOnceRestockOnce"}),
}

func init() { mutants = append(mutants, overrideMutants...) }
