package mutants

// selfCheckMutants show that real processes make the checks of package selfcheck. Without those, both survive.
var selfCheckMutants = []mutant{
	{
		"on real processes: change a shard's state unannounced",
		[]edit{{"shard/apply/entry.go", "log.End++", "log.End++; c.State.ClockMs++"}},
		catcher{"test/faults", "TestNoFaults"},
	},
	{
		"on real processes: keep what a scan has lent",
		[]edit{{"shard/keyspace/runs.go", "OffsetOf(key), bytes.Clone(value)", "OffsetOf(bytes.Clone(key)), value"}},
		catcher{"test/faults", "TestNoFaults"},
	},
}

func init() { mutants = append(mutants, selfCheckMutants...) }
