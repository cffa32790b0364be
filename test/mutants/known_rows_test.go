package mutants

// knownRowMutants each bring back a wrong answer that release 0.4.0 had admitted.
var knownRowMutants = []mutant{
	oneEdit("divergence: let a lost value hide every other difference",
		"raft/replica/acquittal.go", "return keysRead(part)", "return part.GetKeys()",
		catcher{"internal/core/raft/replica", "TestAReplicaThatDiffersIsFoundThoughAValueIsLost"}),
	oneEdit("router: answer a repeated creation without its owner",
		"frontdoor/router/write.go", "case owner == w.region:",
		"case owner == w.region || epoch != 0 && request.GetCreateTenant() != nil:",
		catcher{"test/stories/deletions", "TestACreationInACutDoesNotGetATenantThatItsOwnerHasCondemned"}),
	oneEdit("quota: know a key's value by 23 bits",
		"shard/apply/quota_change.go", "e.ExactQuota = exact", "",
		catcher{"test/stories/takeovers", "TestNoOtherValuePassesForAQuotasRepeat"}),
	oneEdit("numbers: let no move catch up a tenant that has taken none",
		"shard/apply/numbers.go", " || now.Shift == 0", "",
		catcher{"test/stories/ordering", "TestTheFirstNumberIsOneHoweverManyMovesCameBefore"}),
}

func init() { mutants = append(mutants, knownRowMutants...) }
