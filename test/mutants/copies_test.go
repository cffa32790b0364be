package mutants

// copyMutants are the bugs that show only when a node runs twice.
var copyMutants = []mutant{
	{
		"copies: let a copy's report of a revocation stand for its original",
		[]edit{{"region/directory/credential_lease.go", "ends, st.grantor.replaced, ", "ends, "}},
		catcher{"internal/core", "TestARevocationWaitsOutTheOriginalOfANodeThatWasCopied"},
	},
}

func init() { mutants = append(mutants, copyMutants...) }
