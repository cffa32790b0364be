package requests

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func listedAsBehind(c *Cluster, asked, n *Node) bool {
	items := c.DoAt(asked, &pb.Request{Body: &pb.Request_ListNodes{ListNodes: &pb.ListNodesRequest{}}}).GetListNodes().GetItems()
	return slices.ContainsFunc(items, func(item *pb.Node) bool { return item.Name == n.Name && item.CopiesBehind > 0 })
}

func alarmed(c *Cluster, words string) bool {
	return strings.Contains(strings.Join(c.Status(East).Alarms, "\n"), words)
}

func TestAReplicaThatFallsBehindSaysSoAndPassesItsReadsOn(t *testing.T) {
	c := NewCluster(t)
	leader, follower, _ := c.WithAFollower()
	c.Starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	c.DoAt(leader, Put("acme", "a", "2", ""))
	c.Run(4 * time.Second)

	c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, follower, Get("acme", "a", ""), "2")
	Equal(c, "readiness", follower.Core.Ready(), false)
	Equal(c, "the list's word", listedAsBehind(c, leader, follower), true)
	Equal(c, "the status's word", c.Status(East).CopiesBehind > 0, true)

	c.Heal()
	c.Eventually("it is ready again", follower.Core.Ready)
	c.Eventually("nothing is behind", func() bool { return !listedAsBehind(c, leader, follower) && c.Status(East).CopiesBehind == 0 })
}

func TestANodeThatWakesFromAPauseKnowsThatItIsBehind(t *testing.T) {
	c := NewCluster(t)
	leader, follower, _ := c.WithAFollower()
	follower.Machine.Pause()
	c.Run(2 * time.Second)
	c.DoAt(leader, Put("acme", "a", "2", ""))
	c.Run(4 * time.Second)

	// These come before the loop has run again.
	Equal(c, "readiness", follower.Core.Ready(), false)
	follower.Machine.Resume()
	c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, follower, Get("acme", "a", ""), "2")
	c.Eventually("it is ready again", follower.Core.Ready)
}

// For a moment it believes that it leads, and that its followers are up.
// It gets no answers to its roll calls either, since those would make it step down before it could take its own word.
func TestALeaderThatWakesFromAPauseDoesNotTakeItsOwnWord(t *testing.T) {
	c := NewCluster(t)
	leader, _, other := c.WithAFollower()
	c.Starve(leader, machine.TopicHeartbeat, machine.TopicRaft, machine.TopicRollCall)
	c.Run(10 * time.Millisecond) // so that nothing is waiting for it
	leader.Machine.Pause()
	c.Run(2 * time.Second)
	c.DoAt(other, Put("acme", "a", "2", ""))
	c.Run(4 * time.Second)
	leader.Machine.Resume()
	for range 20 {
		Equal(c, "readiness", leader.Core.Ready(), false)
		c.Run(50 * time.Millisecond)
	}
}

func TestANodeThatIsCutOffFromItsPeersServesNoOldRecords(t *testing.T) {
	c := NewCluster(t)
	leader, _, other := c.WithAFollower()
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.Peer) != (to == leader.Peer) }
	c.Run(5 * time.Second)
	Equal(c, "the write's error", c.DoAt(other, Put("acme", "a", "2", "")).GetError(), nil)

	Equal(c, "readiness", leader.Core.Ready(), false)
	Equal(c, "the read's error", c.DoAt(leader, Get("acme", "a", "")).GetError().GetCode(), pb.Code_CODE_NOT_CAUGHT_UP)
	Equal(c, "the others' readiness", other.Core.Ready(), true)
}

func TestANodeIsNotReadyWithoutAReplicaThatItShouldHold(t *testing.T) {
	c := NewClusterOf(t, 4)
	holders := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return len(n.Core.Vitals().Replicas) == 0 })
	newcomer := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool { return len(n.Core.Vitals().Replicas) < 3 })]
	leaver := holders[slices.IndexFunc(holders, func(n *Node) bool { return len(n.Core.Vitals().Replicas) == 3 })]
	c.Eventually("it is ready", newcomer.Core.Ready)
	c.Starve(newcomer, machine.TopicSnapshot)
	c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: leaver.Name, Change: "drain"}}})
	c.Run(5 * time.Second)
	Equal(c, "readiness, while the shard has three other replicas", newcomer.Core.Ready(), true)
	leaver.Kill()
	c.Run(15 * time.Second)
	Equal(c, "readiness", newcomer.Core.Ready(), false)
	c.Heal()
	c.Eventually("it is ready again", newcomer.Core.Ready)
}

func TestANodeIsNotReadyUntilItKnowsWhatItShouldHold(t *testing.T) {
	c := NewCluster(t)
	_, follower, _ := c.WithAFollower()
	follower.Kill()
	Equal(c, "the error", follower.Disk.RemoveAll("data/copies"), nil) // it keeps its old cluster map
	c.Starve(follower, machine.TopicDirectory, machine.TopicRaft)
	c.StartNode(East, follower, follower.Disk)
	for range 50 {
		Equal(c, "readiness", follower.Core.Ready(), false)
		c.Run(100 * time.Millisecond)
	}
	c.Heal()
	c.Eventually("it is ready", follower.Core.Ready)
}

func TestAShardWhoseWritesHaveStoppedRaisesAnAlarm(t *testing.T) {
	c := NewCluster(t)
	leader, follower, other := c.WithAFollower()
	c.Starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	other.Kill()
	leader.Core.Submit("test", []*pb.Request{Put("acme", "a", "2", "")}, func(*pb.Response) {})
	c.Run(4 * time.Second)
	Equal(c, "the alarm", alarmed(c, "cannot commit writes"), true)
	c.Heal()
	c.Eventually("the alarm ends", func() bool { return !alarmed(c, "cannot commit writes") })
}

// East has applied the takeover, and still lacks most of what West wrote while it was frozen.
func TestARegionThatIsBackFromAFreezePassesItsReadsOnUntilItsLagIsNormal(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	for _, n := range c.Nodes[East] {
		n.Machine.Pause()
	}
	c.AwaitOwner("acme", West)
	for range 200 {
		c.Must(West, Put("acme", "b", c.Noise(15<<10), ""))
	}
	c.Must(West, Put("acme", "a", "2", ""))
	c.Run(5 * time.Second)
	passed := 0
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool {
		if topic == machine.TopicMirror {
			passed += len(body)
		}
		return topic == machine.TopicMirror && passed > 1<<20
	})
	for _, n := range c.Nodes[East] {
		n.Machine.Resume()
	}
	c.Run(5 * time.Second)
	Equal(c, "the owner that east knows", c.Tenant(East, "acme").GetOwner(), West)
	for _, n := range c.Nodes[East] {
		c.ReadsFrom(West, n, Get("acme", "a", ""), "2")
	}
}

// Each follower is current, but without the leader neither could be elected.
func TestFollowersThatCannotReachEachOtherAreNotReady(t *testing.T) {
	for name, bothWays := range map[string]bool{"one way": false, "both ways": true} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t)
			leader, follower, other := c.WithAFollower()
			c.Blocked = func(from, to machine.Peer) bool {
				return from == follower.Peer && to == other.Peer || bothWays && from == other.Peer && to == follower.Peer
			}
			c.Run(5 * time.Second)
			Equal(c, "one follower's readiness", follower.Core.Ready(), false)
			Equal(c, "the other's", other.Core.Ready(), false)
			Equal(c, "the leader's", leader.Core.Ready(), true)
			Equal(c, "the alarm", alarmed(c, "cannot reach each other"), true)
			c.ReadsFrom(pb.Region_REGION_UNSPECIFIED, follower, Get("acme", "a", ""), "1")

			// A rolling restart must not get past either of them.
			follower.Kill()
			c.StartNode(East, follower, follower.Disk)
			for range 200 {
				Equal(c, "readiness after a restart", follower.Core.Ready(), false)
				c.Run(50 * time.Millisecond)
			}

			c.Heal()
			c.Eventually("all are ready", func() bool { return follower.Core.Ready() && other.Core.Ready() })
			c.Eventually("the alarm ends", func() bool { return !alarmed(c, "cannot reach each other") })
		})
	}
}

func TestANodeThatDiesAndReturnsLeavesTheOthersReady(t *testing.T) {
	c := NewCluster(t)
	leader, follower, other := c.WithAFollower()
	watch := func() {
		for range 200 {
			Equal(c, "readiness", leader.Core.Ready() && follower.Core.Ready(), true)
			Equal(c, "the alarm", alarmed(c, "cannot reach each other"), false)
			c.Run(50 * time.Millisecond)
		}
	}
	other.Kill()
	watch()
	c.StartNode(East, other, other.Disk)
	watch()
}

func TestANodeTellsClientsWhichShardsItIsBehindInUntilItHasCaughtUp(t *testing.T) {
	c := NewCluster(t)
	leader, follower, other := c.WithAFollower()
	own := pb.ShardOf("acme", len(c.Routes(East).Shards))
	Equal(c, "the shards that it is behind in at first", len(follower.Core.Behind()), 0)

	c.Starve(follower, machine.TopicRaft, machine.TopicSnapshot)
	c.DoAt(leader, Put("acme", "a", "2", ""))
	c.Run(4 * time.Second)
	Equal(c, "its word after it has missed a write", slices.Contains(follower.Core.Behind(), own), true)

	c.RestartNode(East, follower)
	for range 40 {
		Equal(c, "its word after a restart", slices.Contains(follower.Core.Behind(), own), true)
		c.Run(50 * time.Millisecond)
	}
	Equal(c, "the shards that the others are behind in", len(leader.Core.Behind())+len(other.Core.Behind()), 0)

	c.Heal()
	c.Eventually("it calls its clients back", func() bool { return len(follower.Core.Behind()) == 0 })
}
