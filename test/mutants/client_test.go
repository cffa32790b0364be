package mutants

// clientMutants each have a client, a gateway or the API drop something that its caller gave or should be told.
var clientMutants = []mutant{
	{
		"client: follow routes into another cluster",
		[]edit{{"../../client/identity.go", "if said != i.name {", "if false {"}},
		catcher{"client", "TestNoCallReachesAnotherCluster"},
	},
	{
		"client: settle for an unconfirmed answer",
		[]edit{{"../../client/unconfirmed.go", "case other == nil || other.fails(k):", "case true:"}},
		catcher{"client", "TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone"},
	},
	{
		"client: drop the mark of an unconfirmed answer",
		[]edit{{"../../client/call.go", "response.MarkBody()", ""}},
		catcher{"client", "TestEveryReadPrefersAConfirmedAnswerOrSaysThatItHasNone"},
	},
}

func init() { mutants = append(mutants, clientMutants...) }
