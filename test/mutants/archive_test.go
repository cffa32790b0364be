package mutants

// archiveMutants are in how a backup or a restore meets what changes while it runs.
var archiveMutants = []mutant{
	{
		"archive: create a tenant again that was deleted during its restore",
		[]edit{{"../operate/archive/restoration.go", "was != nil {", "was != nil && false {"}},
		catcher{"test/commands", "TestARestoreNoticesWhatChangedAfterItWasPlanned"},
	},
	{
		"archive: confirm no quota",
		[]edit{{"../operate/archive/owner.go", "set && err == nil", "set && false"}},
		catcher{"test/commands", "TestARestoreNoticesWhatChangedAfterItWasPlanned"},
	},
	{
		"archive: take any higher epoch for the tenant that was listed",
		[]edit{{"../operate/snapshot/snapshot.go", "t.Name, t.Token)", "t.Name, \"\")"}},
		catcher{"test/commands", "TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName"},
	},
	{
		"archive: know a tenant by its creation alone",
		[]edit{{"../operate/archive/deleted.go", "saved.Token == \"\"", "true"}},
		catcher{"test/commands", "TestARestoreSkipsAnotherClustersTenantThatTheSameRequestsMade"},
	},
}

func init() { mutants = append(mutants, archiveMutants...) }
