package mutants

var operatorMutants = []mutant{
	{
		"operator: found a cluster on empty disks with no order",
		[]edit{{"region/lease/initialize.go", "&& !k.hasOlderShards && !k.initialized()", "&& false"}},
		catcher{"test/stories/olddisks", "TestEmptyDisksFoundAClusterOnlyOnAnOrder"},
	},
	{
		"operator: found a cluster without one of its founders",
		[]edit{{"region/lease/initialize.go", "case !l.hasMetEveryFounder():", "case false:"}},
		catcher{"test/stories/olddisks", "TestAClusterIsFoundedOnlyWithEveryFounder"},
	},
	{
		"operator: give a word for disks that were changed after the question",
		[]edit{{"../operate/recovery/run.go", "case changed:", "case changed && false:"}},
		catcher{"internal/operate/recovery", "TestNoWordIsGivenForAHistoryThatBeganAfterTheQuestion"},
	},
	{
		"operator: assume what was not shown",
		[]edit{{"../operate/recovery/run.go", "if !slices.Contains(r.agreed.Assumes(), assumption) {", "if false {"}},
		catcher{"internal/operate/recovery", "TestAStepThatAssumesMoreThanWasShownIsNotGiven"},
	},
	{
		"operator: report a recovery that was not seen",
		[]edit{{"../operate/recovery/run.go", " && statuses.Writable():", ":"}},
		catcher{"internal/operate/recovery", "TestARecoveryIsNotDoneWhileATenantHasNoWriter"},
	},
}

func init() { mutants = append(mutants, operatorMutants...) }
