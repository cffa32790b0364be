package mutants

func init() { mutants = append(mutants, splitMutants...) }

const splitStories = "test/stories/splits"

var splitMutants = []mutant{
	{
		"a parent that has divided takes entries from one that has not",
		[]edit{{
			"shard/split.go",
			"c.shardState.LayoutId = xxh3.Hash(encoded)",
			"_ = xxh3.Hash",
		}},
		catcher{splitStories, "TestAParentThatHasDividedAcknowledgesNothingOfItsChilds"},
	},
	{
		"a parent goes on serving the tenants that it has given up",
		[]edit{{
			"shard/split.go",
			"d.Layout.ShardOf(tenant) == d.Shard",
			"d.Shard == 0 || d.Layout.ShardOf(tenant) == d.Shard",
		}},
		catcher{splitStories, "TestNoRequestFailsOrWaitsASecondWhileAShardSplits"},
	},
	{
		"a copy lacks what its parent wrote meanwhile",
		[]edit{{
			"shard/split_copy.go",
			"c.keyChanges = append(c.keyChanges, noted)",
			"",
		}},
		catcher{splitStories, "TestNoRequestFailsOrWaitsASecondWhileAShardSplits"},
	},
	{
		"a child is granted on an earlier directory's word",
		[]edit{{
			"region/lease/releases.go",
			"parent.GetDirectory() != g.l.keeper.incarnation || parent.GetReleasedThrough() <= shard",
			"false",
		}},
		catcher{splitStories, "TestAParentThatHasServedAgainReplacesAChildThatReturns"},
	},
	{
		"a parent that has forgotten a split replaces its child",
		[]edit{{
			"shard/mirror/split.go",
			"return serves && !hasAll && !child.Granted && !theirs.Damaged",
			"return serves || hasAll || !theirs.Damaged",
		}},
		catcher{splitStories, "TestAParentThatForgetsASplitInBothRegionsLeavesItsChildAlone"},
	},
	{
		"a child that is replaced sets nothing aside",
		[]edit{{
			"shard/split_birth.go",
			"c.setAsideForChild(b.Release, b.Layout, parent.ShardState)",
			"",
		}},
		catcher{splitStories, "TestAParentThatHasServedAgainReplacesAChildThatReturns"},
	},
	{
		"a parent drops the rescued writes of its child",
		[]edit{{
			"shard/split_rescue.go",
			"s.RescueInChild(to[0].Child, theirs, next)",
			"next(true)",
		}},
		catcher{splitStories, "TestADiskFromBeforeASplitHandsItsWriteToTheChild"},
	},
	{
		"a log's follower is not told of a split",
		[]edit{{
			"shard/split_foreign.go",
			"log.SpanAt(logCursor(log, q)).ShardCount >= count",
			"count > 0",
		}},
		catcher{splitStories, "TestAFollowerOfTheParentsLogIsToldOfTheChild"},
	},
	{
		"a parent answers for its child's feed after it has divided",
		[]edit{{
			"frontdoor/router/feed_page.go",
			"q.Shard = layout.AncestorOf(q.Shard, q.ShardCount)",
			"q.Shard, q.ShardCount = layout.AncestorOf(q.Shard, q.ShardCount), layout.Count()",
		}},
		catcher{splitStories, "TestACursorFromTheRegionThatHasDividedMissesNothingInTheOther"},
	},
	{
		"a child that is still being copied counts as behind",
		[]edit{{
			"shard/mirror/children.go",
			"k.expected = mr.Expects(k.shard)",
			"k.expected = false",
		}},
		catcher{splitStories, "TestAChildThatIsLongInCopyingAlarmsNobody"},
	},
}
