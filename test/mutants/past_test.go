package mutants

const inArchive = "../operate/archive/"

func archiveTest(name string) catcher { return catcher{"internal/operate/archive/follow", name} }

var spoiledFile = archiveTest("TestASpoiledFileIsNamedAndThenMended")

// pastMutants are in keeping an archive, and in restoring it to a time.
var pastMutants = []mutant{
	oneEdit("past: take a gap for history", inArchive+"past/tenant.go",
		"e.EndsGap() && e.WholeUntilMs < t.at", "false", archiveTest("TestAGapIsRefusedForEveryTenant")),
	oneEdit("past: restore a time beyond the end", inArchive+"past/past.go",
		" && at <= last.Through()", "", archiveTest("TestEveryMomentIsKeptThroughKillsMergesAndNewCopies")),
	oneEdit("past: go on after writes that are missing", inArchive+"past/tenant.go",
		" && e.FirstSeq() == t.point.Seq+1", "", spoiledFile),
	oneEdit("past: take a hole at a tenant's end for quiet", inArchive+"past/tenant.go",
		"flaw := cmp.Or(t.broken, t.doubt)", "flaw := t.broken", spoiledFile),
	oneEdit("past: take any later copy for proof that a hole had no write", inArchive+"past/tenant.go",
		" && settings.Token == t.point.Token", "", archiveTest("TestAMissingFileSparesATenantWhoseNextWriteOrCopyComesMuchLater")),
	oneEdit("past: pass a hole that may have changed settings", inArchive+"past/tenant.go",
		"case in.mayChangeSettings:", "case false:", archiveTest("TestAQuotaThatWasSetInASpoiledFileIsNotMissed")),
	oneEdit("past: restore a tenant that the feed leaves out", inArchive+"past/tenant.go",
		"damaged && (", "damaged && false && (", archiveTest("TestATenantWithADamagedRecordHoldsUpNoOther")),
	oneEdit("past: believe a date in the future", inArchive+"event/event.go",
		" || unixMs > a.By", "", archiveTest("TestAWrongCalendarMovesNoWriteFar")),
	oneEdit("past: believe a date long past", inArchive+"event/event.go",
		"case unixMs < a.After-ToleranceMs:", "case false:", archiveTest("TestAWrongCalendarMovesNoWriteFar")),
	oneEdit("past: take a digest that has later writes", inArchive+"past/past.go",
		" && e.Time() <= v.needsEachWriteAfter()", "", archiveTest("TestABusyTenantIsReadFromDigests")),
	oneEdit("past: leave a quota out of a digest", inArchive+"event/digest.go",
		"|| e.Settings != nil {\n\t\treturn false", "|| e.Settings != nil {\n\t\treturn true", archiveTest("TestABusyTenantIsReadFromDigests")),
	{
		"follow: go on beside a second writer",
		[]edit{
			{inArchive + "follow/recorder.go", "case errors.Is(err, fs.ErrExist):", "case errors.Is(err, fs.ErrInvalid):"},
			{inArchive + "follow/tidy.go", "g.LastNumber() > r.number", "false"},
		},
		archiveTest("TestOfTwoWritersThatBothStartedOneStops"),
	},
	oneEdit("follow: end a generation before the next has its copy", inArchive+"folder/write.go",
		"next.Copied != 0 && s.Through() >= next.Copied", "true", archiveTest("TestEveryMomentIsKeptThroughKillsMergesAndNewCopies")),
}

func init() { mutants = append(mutants, pastMutants...) }
