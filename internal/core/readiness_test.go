package core_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// withAFollower returns the leader of a tenant that has one record, and the two nodes that follow it.
func (c *cluster) withAFollower() (leader, follower, other *node) {
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.Run(5 * time.Second)
	leader, rest := c.leaderOf(east, "acme")
	equal(c, "readiness at first", rest[1].core.Ready(), true)
	return leader, rest[1], rest[0]
}

// starve loses the messages of some topics on their way to a node, until a heal.
func (c *cluster) starve(n *node, topics ...machine.Topic) {
	var lost bool
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, _ []byte) {
		lost = to == n.peer && slices.Contains(topics, topic)
	}
	c.Blocked = func(machine.Peer, machine.Peer) bool { return lost }
}

func (c *cluster) listedAsBehind(asked, n *node) bool {
	items := c.doAt(asked, &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}).GetListNodes().GetItems()
	return slices.ContainsFunc(items, func(item *pb.Node) bool { return item.Name == n.name && item.CopiesBehind > 0 })
}

func (c *cluster) alarmed(words string) bool {
	return strings.Contains(strings.Join(c.status(east).Alarms, "\n"), words)
}

func TestAReplicaThatFallsBehindSaysSoAndPassesItsReadsOn(t *testing.T) {
	c := newCluster(t)
	leader, follower, _ := c.withAFollower()
	c.starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	c.doAt(leader, put("acme", "a", "2", ""))
	c.Run(4 * time.Second)

	c.readsFrom(pb.Region_REGION_UNSPECIFIED, follower, get("acme", "a", ""), "2")
	equal(c, "readiness", follower.core.Ready(), false)
	equal(c, "the list's word", c.listedAsBehind(leader, follower), true)
	equal(c, "the status's word", c.status(east).CopiesBehind > 0, true)

	c.heal()
	c.eventually("it is ready again", follower.core.Ready)
	c.eventually("nothing is behind", func() bool { return !c.listedAsBehind(leader, follower) && c.status(east).CopiesBehind == 0 })
}

func TestANodeThatWakesFromAPauseKnowsThatItIsBehind(t *testing.T) {
	c := newCluster(t)
	leader, follower, _ := c.withAFollower()
	follower.machine.Pause()
	c.Run(2 * time.Second)
	c.doAt(leader, put("acme", "a", "2", ""))
	c.Run(4 * time.Second)

	// These come before the loop has run again.
	equal(c, "readiness", follower.core.Ready(), false)
	follower.machine.Resume()
	c.readsFrom(pb.Region_REGION_UNSPECIFIED, follower, get("acme", "a", ""), "2")
	c.eventually("it is ready again", follower.core.Ready)
}

// For a moment it believes that it leads, and that its followers are up.
// It gets no answers to its roll calls either, since those would make it step down before it could take its own word.
func TestALeaderThatWakesFromAPauseDoesNotTakeItsOwnWord(t *testing.T) {
	c := newCluster(t)
	leader, _, other := c.withAFollower()
	c.starve(leader, machine.TopicHeartbeat, machine.TopicRaft, machine.TopicRollCall)
	c.Run(10 * time.Millisecond) // so that nothing is waiting for it
	leader.machine.Pause()
	c.Run(2 * time.Second)
	c.doAt(other, put("acme", "a", "2", ""))
	c.Run(4 * time.Second)
	leader.machine.Resume()
	for range 20 {
		equal(c, "readiness", leader.core.Ready(), false)
		c.Run(50 * time.Millisecond)
	}
}

func TestANodeThatIsCutOffFromItsPeersServesNoOldRecords(t *testing.T) {
	c := newCluster(t)
	leader, _, other := c.withAFollower()
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.peer) != (to == leader.peer) }
	c.Run(5 * time.Second)
	equal(c, "the write's error", c.doAt(other, put("acme", "a", "2", "")).GetError(), nil)

	equal(c, "readiness", leader.core.Ready(), false)
	equal(c, "the read's error", c.doAt(leader, get("acme", "a", "")).GetError().GetCode(), pb.Code_CODE_NOT_CAUGHT_UP)
	equal(c, "the others' readiness", other.core.Ready(), true)
}

func TestANodeIsNotReadyWithoutAReplicaThatItShouldHold(t *testing.T) {
	c := newClusterOf(t, 4)
	holders := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return len(n.core.Vitals().Replicas) == 0 })
	newcomer := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool { return len(n.core.Vitals().Replicas) < 3 })]
	leaver := holders[slices.IndexFunc(holders, func(n *node) bool { return len(n.core.Vitals().Replicas) == 3 })]
	c.eventually("it is ready", newcomer.core.Ready)
	c.starve(newcomer, machine.TopicSnapshot)
	c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: leaver.name, Change: "drain"}}})
	c.Run(20 * time.Second)
	equal(c, "readiness", newcomer.core.Ready(), false)
	c.heal()
	c.eventually("it is ready again", newcomer.core.Ready)
}

func TestANodeIsNotReadyUntilItKnowsWhatItShouldHold(t *testing.T) {
	c := newCluster(t)
	_, follower, _ := c.withAFollower()
	follower.kill()
	equal(c, "the error", follower.disk.RemoveAll("data/copies"), nil) // it keeps its old cluster map
	c.starve(follower, machine.TopicDirectory, machine.TopicRaft)
	c.startNode(east, follower, follower.disk)
	for range 50 {
		equal(c, "readiness", follower.core.Ready(), false)
		c.Run(100 * time.Millisecond)
	}
	c.heal()
	c.eventually("it is ready", follower.core.Ready)
}

func TestAShardWhoseWritesHaveStoppedRaisesAnAlarm(t *testing.T) {
	c := newCluster(t)
	leader, follower, other := c.withAFollower()
	c.starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	other.kill()
	leader.core.Submit("test", []*pb.Request{put("acme", "a", "2", "")}, func(*pb.Response) {})
	c.Run(4 * time.Second)
	equal(c, "the alarm", c.alarmed("cannot commit writes"), true)
	c.heal()
	c.eventually("the alarm ends", func() bool { return !c.alarmed("cannot commit writes") })
}

// East has applied the takeover, and still lacks most of what West wrote while it was frozen.
func TestARegionThatIsBackFromAFreezePassesItsReadsOnUntilItsLagIsNormal(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	for _, n := range c.nodes[east] {
		n.machine.Pause()
	}
	c.awaitOwner("acme", west)
	for range 200 {
		c.must(west, put("acme", "b", c.noise(15<<10), ""))
	}
	c.must(west, put("acme", "a", "2", ""))
	c.Run(5 * time.Second)
	passed := 0
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool {
		if topic == machine.TopicMirror {
			passed += len(body)
		}
		return topic == machine.TopicMirror && passed > 1<<20
	})
	for _, n := range c.nodes[east] {
		n.machine.Resume()
	}
	c.Run(5 * time.Second)
	equal(c, "the owner that east knows", c.tenant(east, "acme").GetOwner(), west)
	for _, n := range c.nodes[east] {
		c.readsFrom(west, n, get("acme", "a", ""), "2")
	}
}

// Each follower is current, but without the leader neither could be elected.
func TestFollowersThatCannotReachEachOtherAreNotReady(t *testing.T) {
	for name, bothWays := range map[string]bool{"one way": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t)
			leader, follower, other := c.withAFollower()
			c.Blocked = func(from, to machine.Peer) bool {
				return from == follower.peer && to == other.peer || bothWays && from == other.peer && to == follower.peer
			}
			c.Run(5 * time.Second)
			equal(c, "one follower's readiness", follower.core.Ready(), false)
			equal(c, "the other's", other.core.Ready(), false)
			equal(c, "the leader's", leader.core.Ready(), true)
			equal(c, "the alarm", c.alarmed("cannot reach each other"), true)
			c.readsFrom(pb.Region_REGION_UNSPECIFIED, follower, get("acme", "a", ""), "1")

			// A rolling restart must not get past either of them.
			follower.kill()
			c.startNode(east, follower, follower.disk)
			for range 200 {
				equal(c, "readiness after a restart", follower.core.Ready(), false)
				c.Run(50 * time.Millisecond)
			}

			c.heal()
			c.eventually("all are ready", func() bool { return follower.core.Ready() && other.core.Ready() })
			c.eventually("the alarm ends", func() bool { return !c.alarmed("cannot reach each other") })
		})
	}
}

func TestANodeThatDiesAndReturnsLeavesTheOthersReady(t *testing.T) {
	c := newCluster(t)
	leader, follower, other := c.withAFollower()
	watch := func() {
		for range 200 {
			equal(c, "readiness", leader.core.Ready() && follower.core.Ready(), true)
			equal(c, "the alarm", c.alarmed("cannot reach each other"), false)
			c.Run(50 * time.Millisecond)
		}
	}
	other.kill()
	watch()
	c.startNode(east, other, other.disk)
	watch()
}

func TestANodeTellsClientsWhichShardsItIsBehindInUntilItHasCaughtUp(t *testing.T) {
	c := newCluster(t)
	leader, follower, other := c.withAFollower()
	own := pb.ShardOf("acme", len(c.routes(east).Shards))
	equal(c, "the shards that it is behind in at first", len(follower.core.Behind()), 0)

	c.starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	c.doAt(leader, put("acme", "a", "2", ""))
	c.Run(4 * time.Second)
	equal(c, "its word after it has missed a write", slices.Contains(follower.core.Behind(), own), true)

	c.restartNode(east, follower)
	for range 40 {
		equal(c, "its word after a restart", slices.Contains(follower.core.Behind(), own), true)
		c.Run(50 * time.Millisecond)
	}
	equal(c, "the shards that the others are behind in", len(leader.core.Behind())+len(other.core.Behind()), 0)

	c.heal()
	c.eventually("it calls its clients back", func() bool { return len(follower.core.Behind()) == 0 })
}
