package mutants

const takeoverStories = "test/stories/takeovers"

// safeMutants each acknowledge something that a failover can still undo, or refuse something that is safe.
var safeMutants = []mutant{
	{
		"safe: answer before the other region has the write",
		[]edit{{"frontdoor/router/delivery.go", "made != nil && asked != inRegion", "made != nil && asked == inBoth"}},
		catcher{takeoverStories, "TestASafeWriteOutlastsATakeoverThatFollowsAtOnce"},
	},
	{
		"safe: make the write in a known cut",
		[]edit{{"frontdoor/router/durability.go", "return !repeats &&", "return false && !repeats &&"}},
		catcher{takeoverStories, "TestASafeWriteIsNotAcknowledgedInACut"},
	},
	{
		"safe: take all of a survivor's writes for safe until the reinstatement",
		[]edit{{"shard/ownership/safety.go", "max(delivered, a.ForkClosedAt)", "a.Outbox.End"}},
		catcher{takeoverStories, "TestOnceItsForkHasClosedASurvivorWaitsOnlyForItsNewWrites"},
	},
	{
		"safe: answer a creation at once",
		[]edit{{"shard/apply/handover.go", "mayBeUnsafe := t.Seq == 0 &&", "mayBeUnsafe := false &&"}},
		catcher{takeoverStories, "TestACreationAndAQuotaOutlastATakeoverThatFollowsAtOnce"},
	},
	{
		"safe: create tenants and change quotas in a cut",
		[]edit{{"frontdoor/router/durability.go", "case s.Level() < release.Rolling:", "case true:"}},
		catcher{takeoverStories, "TestNoTenantIsCreatedAndNoQuotaChangedInACut"},
	},
	{
		"safe: write to a tenant whose creation is not safe",
		[]edit{{"frontdoor/router/durability.go", "case creation.Offset == 0 ||", "case true ||"}},
		catcher{takeoverStories, "TestANewTenantTakesNoWriteUntilItsCreationIsSafe"},
	},
	{
		"safe: let a write follow its tenant's creation into the Raft log",
		[]edit{{"frontdoor/router/durability.go", "j.withheld = !exists", "_ = exists"}},
		catcher{takeoverStories, "TestANewTenantTakesNoWriteUntilItsCreationIsSafe"},
	},
	{
		"safe: undo the retry of a quota whose first attempt was never acknowledged",
		[]edit{{"shard/apply/quota_decisions.go", "if c.Allows(release.Rolling) {", "if false {"}},
		catcher{takeoverStories, "TestTheRetryOfAQuotaThatWasNeverSafeStands"},
	},
	{
		"safe: take a quota's key with another value for a repeat",
		[]edit{{"shard/apply/quota_change.go", "first.Fingerprint != rules.QuotaFingerprint(e.QuotaRequest)", "false"}},
		catcher{takeoverStories, "TestAQuotasKeyIsNotUsedAgainForAnotherValue"},
	},
	{
		"deletion: spare a losing attempt at the tenant's creation",
		[]edit{{"shard/apply/deletions.go", "d.FirstEpoch = max(d.FirstEpoch, rules.OriginalEpoch(creation))", ""}},
		catcher{"test/stories/deletions", "TestALosingAttemptShieldsNoWriteThatADiskBringsBack"},
	},
	{
		"digest: count an item twice that an earlier release listed twice",
		[]edit{{"shard/rules/source.go", "slices.CompactFunc(sameKey.Items, bytes.Equal)", "sameKey.Items[:]"}},
		catcher{"internal/core/shard", "TestAnItemThatAnEarlierReleaseListedTwiceLeavesTheDigestsEqual"},
	},
}

func init() { mutants = append(mutants, safeMutants...) }
