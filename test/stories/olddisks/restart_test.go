package olddisks

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The link is cut, so that only East's own disks can have the write.
func TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	for i := range 5 {
		c.Cut()
		c.SlowDisks(East)
		token := c.Must(East, Put("acme", "a", fmt.Sprint(i), "")).GetCommit().Token
		c.RestartWith(East, c.Disks(East))
		c.Heal()
		c.Converge()
		Equal(c, "the record", string(c.Must(West, Get("acme", "a", token)).GetGet().Value), fmt.Sprint(i))
	}
}

// It cannot tell that its disks are not old ones, which would show less than it has shown.
func TestARegionThatRestartsDuringACutAnswersNothing(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	old := c.Disks(East)
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()
	c.Cut()
	c.RestartWith(East, old)
	c.Run(10 * time.Second)
	for range c.Nodes[East] {
		c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
	}
}

// These disks lack only what never crossed the link, so they pass for sound, and offsets are used again.
func TestOldDisksNeverGiveOneTokenToTwoWrites(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	old := c.Disks(East)
	lost := c.Must(East, Put("acme", "a", "1", "")).GetCommit()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	if next := c.Must(East, Put("acme", "a", "2", "")).GetCommit(); next.Token == lost.Token || next.Etag == lost.Etag {
		t.Fatalf("%v follows %v", next, lost)
	}
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.Expect(pb.Code_CODE_LOST, region, Get("acme", "a", lost.Token))
	}
}

func TestANodeWithNoReplicaShowsNoLessAfterARestart(t *testing.T) {
	c := NewClusterOf(t, 4)
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", "1", ""))
	routes := c.Must(East, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
	replicas := routes.Shards[pb.ShardOf("acme", c.Config.Shards)].Copies
	stale, outsider := c.Nodes[East][replicas[0]], c.Nodes[East][0+1+2+3-replicas[0]-replicas[1]-replicas[2]]

	// The replica that the outsider asks first falls behind, and is heard only by the outsider.
	c.Blocked = func(from, to machine.Peer) bool {
		return from != to && (from == stale.Peer && to != outsider.Peer || to == stale.Peer && from != outsider.Peer)
	}
	c.Run(1200 * time.Millisecond)
	written := c.DoAt(c.Nodes[East][replicas[1]], Put("acme", "a", "2", "")).GetCommit()
	partition := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return (from == stale.Peer) != (to == stale.Peer) }
	Equal(c, "the record", string(c.DoAt(outsider, Get("acme", "a", written.Token)).GetGet().GetValue()), "2")

	c.Blocked = partition
	c.RestartNode(East, outsider)
	for range 3 {
		Equal(c, "the record after the restart", string(c.DoAt(outsider, Get("acme", "a", "")).GetGet().GetValue()), "2")
	}
}

// Only East knows whether the shards' logs are whole.
func TestASurvivorOnDisksFromBeforeItsTakeoverWaitsForTheOtherRegion(t *testing.T) {
	c := NewCluster(t)
	c.Attend()
	c.Create("acme", West)
	c.Must(West, Failover(East))
	old := c.Disks(West)
	write := Put("acme", "a", "1", "")
	write.GetCommit().Both = true
	token := c.Must(West, write).GetCommit().Token
	c.Kill(East)
	c.RestartWith(West, old)
	c.Run(20 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, West, Get("acme", "a", token))

	c.StartRegion(East)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.Must(region, Get("acme", "a", token))
	}
}

func TestASurvivorThatRestartsBeforeItsTakeoverCanBeVouchedFor(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Must(West, Failover(East))
	c.Kill(East)
	c.RestartWith(West, c.Disks(West))
	c.Run(20 * time.Second)
	Equal(c, "the state", c.Status(West).State, "fenced")
	c.Must(West, Vouch("region"))
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", "1", ""))
}

func TestASurvivorThatRestartsAfterItsTakeoverGoesOnOnceItIsVouchedFor(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.RestartWith(West, c.Disks(West))
	c.Run(20 * time.Second)
	Equal(c, "the state", c.Status(West).State, "fenced")
	c.Must(West, Vouch("region"))
	c.Eventually("west writes again", func() bool { return c.Do(West, Put("acme", "a", "1", "")).GetCommit() != nil })
}
