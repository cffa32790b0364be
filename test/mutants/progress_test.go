package mutants

// progressMutants each let one node, or one size of cluster, stop a shard.
var progressMutants = []mutant{
	oneEdit("progress: count an ask that nobody answers as a renewal of the leader's own grants",
		"region/lease/grant.go", "\ts.claimed = s.claimant.Shards()\n",
		"\ts.claimed = s.claimant.Shards()\n\tif s.leading != nil {\n\t\ts.leading.grantedOwnAt = s.m.Now()\n\t}\n",
		catcher{"test/stories/mirroring", "TestARejoinOfManyShardsOutlastsTheirGrants"}),
}

func init() { mutants = append(mutants, progressMutants...) }
