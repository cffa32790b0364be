package mutants

// stepMutants are the bugs of takeovers, epoch bumps and failbacks that go in steps.
var stepMutants = []mutant{
	{
		"steps: let a deposed shard write before it has every claim",
		[]edit{{"shard/ownership/shard_state.go", " || a.Claimant.Valid()", ""}},
		catcher{"internal/core/shard", "TestADeposedShardWritesNoTenantThatIsYetToBeClaimed"},
	},
	{
		"steps: take over without passing the claims that may have been made",
		[]edit{{"shard/apply/handover_claims.go", "if c.ShardState.Claimant.Valid() {", "if false {"}},
		catcher{"internal/core/shard", "TestATakeoverInOneEntryPassesClaimsThatItLacks"},
	},
	{
		"steps: give a tenant a takeover's margin twice",
		[]edit{{"shard/apply/handover_claims.go", "if takeover.Term > term {", "if true {"}},
		catcher{"internal/core/shard", "TestStepsGiveTheSameEpochsAsOneEntry"},
	},
	{
		"steps: take over without passing the raises that may have been made",
		[]edit{{"shard/apply/takeover.go", "rule.DeposedEpochBumps = a.Inbox.EpochBumps", ""}},
		catcher{"internal/core/shard", "TestStepsGiveTheSameEpochsAsOneEntry"},
	},
	{
		"steps: leave undone epochs out of a takeover's entry",
		[]edit{{"shard/apply/handover_claims.go", "tenants = c.undoneTenants()", "tenants = nil"}},
		catcher{"internal/core/shard", "TestStepsGiveTheSameEpochsAsOneEntry"},
	},
	{
		"steps: take a tenant that was created since a takeover for unclaimed",
		[]edit{{"shard/apply/ledger_watch.go", " || c.ShardState.Claimant.Valid()", ""}},
		catcher{"internal/core/shard", "TestStepsGiveTheSameEpochsAsOneEntry"},
	},
	{
		"steps: write a tenant before it is raised",
		[]edit{{"shard/apply/handover_steps.go", "w.raise(c, c.rowsOf(tenant))", ""}},
		catcher{"internal/core/shard", "TestStepsGiveTheSameEpochsAsOneEntry"},
	},
	{
		"steps: send a tenant home before it is raised",
		[]edit{{"shard/apply/handover_failback.go", "w.raise(c, c.rowsOf(names...))", ""}},
		catcher{"internal/core/shard", "TestAFailbackHasOneStepInTransit"},
	},
	{
		"steps: take a step of a failback before the last has arrived",
		[]edit{{"shard/apply/handover_failback.go", "order.Offset <= KnownDelivered(c.State)", "true"}},
		catcher{"internal/core/shard", "TestAFailbackHasOneStepInTransit"},
	},
	{
		"steps: count a step that was stranded",
		[]edit{{"shard/apply/handover_orders.go", "min(order.EarlierTenants,", "max(order.EarlierTenants,"}},
		catcher{"internal/core/shard", "TestAFailbackThatIsCutShortCountsTheStepsThatStand"},
	},
	{
		"steps: file stranded writes before their tenants are watched",
		[]edit{{"shard/apply/handover_steps.go", "for Claiming(c.ShardState) &&", "for false &&"}},
		catcher{"internal/core/shard", "TestAStrandedWriteMeetsADeleteFromBeforeItsTenantsStep"},
	},
}

func init() { mutants = append(mutants, stepMutants...) }
