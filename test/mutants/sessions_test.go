package mutants

// sessionMutants each have the Go client miss its own write, or misreport what became of it.
var sessionMutants = []mutant{
	{
		"client: read a later page without the client's own writes",
		[]edit{{"../../client/data.go", "case slices.Equal(written, shown):", "case slices.Equal(written, shown) || true:"}},
		catcher{"client", "TestEveryPageOfAQueryShowsThePageBeforeAndTheClientsOwnWrites"},
	},
	{
		"client: report another's stranded write as the client's own",
		[]edit{{"../../client/data.go", "	if !cutOff(err) {\n		return err", "	if true {\n		return err"}},
		catcher{"client", "TestRecordsJoinsNoPagesOfTwoHistories"},
	},
}

func init() { mutants = append(mutants, sessionMutants...) }
