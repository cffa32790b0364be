package mutants

// putOffMutants are in how the change feed keeps a tenant's writes until its records have been given.
var putOffMutants = []mutant{
	{
		"feed: drop the writes that a reset put off",
		[]edit{{"shard/reads/feed_put_off.go", "for w.PutOff > 0 &&", "for false &&"}},
		catcher{"test/stories/feed", "TestAResetEndsThoughItTakesLongerThanTheRetention"},
	},
	{
		"feed: put off writes without bound",
		[]edit{{"shard/reads/feed_put_off.go", " || ms.bytesOf(h.scoped)+size > ms.memoryBytes/4", ""}},
		catcher{"test/stories/feed", "TestASlowResetKeepsOnlySoManyWrites"},
	},
}

func init() { mutants = append(mutants, putOffMutants...) }
