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
		[]edit{{"../operate/archive/owner.go", "case !quotaIsSet(t):", "case false:"}},
		catcher{"test/commands", "TestARestoreNoticesWhatChangedAfterItWasPlanned"},
	},
	{
		"archive: take any higher epoch for the tenant that was listed",
		[]edit{{"../operate/snapshot/snapshot.go", "t.Name, t.Token)", "t.Name, \"\")"}},
		catcher{"test/commands", "TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName"},
	},
	{
		"archive: know a tenant by its creation alone",
		[]edit{{"../operate/archive/identity.go", "saved.sharesLandmark(t):", "true:"}},
		catcher{"test/commands", "TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade"},
	},
	{
		"archive: take any deletion of a name for the saved tenant's",
		[]edit{{"../operate/archive/plan.go", "\t}\n\treturn ErrMayBeDeleted\n}", "\t}\n\treturn errDeleted\n}"}},
		catcher{"test/commands", "TestARestoreFailsForATenantWhoseNameAnotherClusterHasDeleted"},
	},
	{
		"archive: create a tenant that was deleted unseen",
		[]edit{{"shard/apply/handover.go", "case r.UnlessDeleted &&", "case false &&"}},
		catcher{"test/commands", "TestARestoreJudgesTheTenantsThatItsPlanDidNotSee"},
	},
	{
		"archive: create a tenant that a deposed region may have deleted",
		[]edit{{"shard/apply/handover.go", "case r.UnlessRegionAway &&", "case false &&"}},
		catcher{"test/commands", "TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce"},
	},
	{
		"archive: overwrite whoever has a saved name",
		[]edit{{"../operate/archive/plan.go", "saved.isRestoredAs(listed)", "true"}},
		catcher{"test/commands", "TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce"},
	},
	{
		"archive: overwrite a tenant that an old backup may not be of",
		[]edit{{"../operate/archive/identity.go", "== nil:\n\t\treturn ErrAnother", "== nil:\n\t\treturn nil"}},
		catcher{"test/commands", "TestAnOldBackupOverwritesNoTenantUnlessThatIsNamed"},
	},
	{
		"archive: take a creation that was repeated for the tenant that was planned",
		[]edit{{"../operate/archive/identity.go", " && a.FirstEpoch == b.FirstEpoch", ""}},
		catcher{"test/commands", "TestARestoreSparesTheSuccessorOfAStrandedDeletion"},
	},
	{
		"archive: fill a tenant that was written after the plan",
		[]edit{{"../operate/archive/restoration.go", "now.Seq > 0", "false"}},
		catcher{"test/commands", "TestARestoreRefusesAnotherClustersTenantThatTheSameRequestsMade"},
	},
	{
		"archive: take a takeover between two listings for a move",
		[]edit{{"../operate/archive/sources.go", "s.rival == nil", "true"}},
		catcher{"test/commands", "TestTheToolsTellWhatADeposedRegionHasFromWhatIsInForce"},
	},
	{
		"archive: save the namesake of a stranded creation in its place",
		[]edit{{"../operate/archive/sources.go", "err == nil && !sameTenant", "false && !sameTenant"}},
		catcher{"test/commands", "TestAnExportTellsWhatATakeoverUndidAndMixesNoTwoTenantsOfOneName"},
	},
	{
		"archive: set a quota under any epoch",
		[]edit{{"shard/apply/quota_change.go", "asked != 0 &&", "false &&"}},
		catcher{"test/stories/requests", "TestAQuotaIsSetOnlyUnderTheEpochThatItNames"},
	},
}

func init() { mutants = append(mutants, archiveMutants...) }
