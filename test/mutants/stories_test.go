package mutants

var stories = catcher{"test/simulation", "TestStories"}

// storyMutants each bring back a bug that the simulator once missed, and that one of its stories must now find.
var storyMutants = []mutant{
	{
		"story: trust a stale replica because it stayed up",
		[]edit{{"raft/replica/propose.go", "owed.whole || owed.lossy", "owed.whole"}},
		stories,
	},
	{
		"story: let the witness serve a founding that was replaced",
		[]edit{
			{"region/witness/witness.go", "if retired || w.boot.disowned(region, ask)", "if false"},
			{"region/witness/boot.go", " && !l.disowned(r, ask)", ""},
		},
		stories,
	},
	{
		"story: confirm a second founding on other machines",
		presuming(edit{"region/lease/founding.go", "!k.isStranger() || k.current()", "true || k.current()"}),
		stories,
	},
	{
		"story: take a batch from before the peer shard's restart",
		[]edit{{"shard/apply/inbox.go", "case b.InboxKey != a.InboxKey:", "case false:"}},
		stories,
	},
	{
		"story: let the leader's own setting say that there is no witness",
		[]edit{{"region/lease/settings.go", "return k.leaseRecord.GetSettings().TwoSites()", "return k.config.Witness == \"\""}},
		stories,
	},
	{
		"story: take a torn write for damage",
		[]edit{{"raft/wal/torn.go", "case mayBeTorn && ", "case false && "}},
		stories,
	},
}

func init() { mutants = append(mutants, storyMutants...) }
