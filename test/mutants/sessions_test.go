package mutants

// sessionMutants each have the Go client miss its own write, or misreport what became of it.
var sessionMutants = []mutant{
	{
		"client: read a later page without the client's own writes",
		[]edit{{"../../client/data.go", "case slices.Equal(written, shown):", "case slices.Equal(written, shown) || true:"}},
		catcher{"client", "TestEveryPageOfAQueryShowsThePageBeforeAndTheClientsOwnWrites"},
	},
}

func init() { mutants = append(mutants, sessionMutants...) }
