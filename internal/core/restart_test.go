package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The link is cut, so that only East's own disks can have the write.
func TestAWriteSurvivesAPowerLossAtTheMomentOfItsAnswer(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	for i := range 5 {
		c.cut()
		c.slowDisks(east)
		token := c.must(east, put("acme", "a", fmt.Sprint(i), "")).GetCommit().Token
		c.restartWith(east, c.disks(east))
		c.heal()
		c.converge()
		equal(c, "the record", string(c.must(west, get("acme", "a", token)).GetGet().Value), fmt.Sprint(i))
	}
}

// It cannot tell that its disks are not old ones, which would show less than it has shown.
func TestARegionThatRestartsDuringACutAnswersNothing(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	old := c.disks(east)
	c.must(east, put("acme", "a", "1", ""))
	c.converge()
	c.cut()
	c.restartWith(east, old)
	c.Run(10 * time.Second)
	for range c.nodes[east] {
		c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
	}
}

// These disks lack only what never crossed the link, so they pass for sound, and offsets are used again.
func TestOldDisksNeverGiveOneTokenToTwoWrites(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	old := c.disks(east)
	lost := c.must(east, put("acme", "a", "1", "")).GetCommit()
	c.restartWith(east, old)
	c.heal()
	c.converge()
	if next := c.must(east, put("acme", "a", "2", "")).GetCommit(); next.Token == lost.Token || next.Etag == lost.Etag {
		t.Fatalf("%v follows %v", next, lost)
	}
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.expect(pb.Code_CODE_LOST, region, get("acme", "a", lost.Token))
	}
}

func TestANodeWithNoReplicaShowsNoLessAfterARestart(t *testing.T) {
	c := newClusterOf(t, 4)
	c.create("acme", east)
	c.must(east, put("acme", "a", "1", ""))
	routes := c.must(east, &pb.Request{Body: &pb.Request_Routes{Routes: &pb.RoutesRequest{}}}).GetRoutes()
	replicas := routes.Shards[pb.ShardOf("acme", c.config.Shards)].Copies
	stale, outsider := c.nodes[east][replicas[0]], c.nodes[east][0+1+2+3-replicas[0]-replicas[1]-replicas[2]]

	// The replica that the outsider asks first falls behind, and is heard only by the outsider.
	c.Blocked = func(from, to machine.Peer) bool {
		return from != to && (from == stale.peer && to != outsider.peer || to == stale.peer && from != outsider.peer)
	}
	c.Run(1200 * time.Millisecond)
	written := c.doAt(c.nodes[east][replicas[1]], put("acme", "a", "2", "")).GetCommit()
	partition := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return (from == stale.peer) != (to == stale.peer) }
	equal(c, "the record", string(c.doAt(outsider, get("acme", "a", written.Token)).GetGet().GetValue()), "2")

	c.Blocked = partition
	c.restartNode(east, outsider)
	for range 3 {
		equal(c, "the record after the restart", string(c.doAt(outsider, get("acme", "a", "")).GetGet().GetValue()), "2")
	}
}

// Only East knows whether the shards' logs are whole.
func TestASurvivorOnDisksFromBeforeItsTakeoverWaitsForTheOtherRegion(t *testing.T) {
	c := newCluster(t)
	c.attend()
	c.create("acme", west)
	c.must(west, failover(east))
	old := c.disks(west)
	write := put("acme", "a", "1", "")
	write.GetCommit().Both = true
	token := c.must(west, write).GetCommit().Token
	c.kill(east)
	c.restartWith(west, old)
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, west, get("acme", "a", token))

	c.start(east)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.must(region, get("acme", "a", token))
	}
}

func TestASurvivorThatRestartsBeforeItsTakeoverCanBeVouchedFor(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.must(west, failover(east))
	c.kill(east)
	c.restartWith(west, c.disks(west))
	c.Run(20 * time.Second)
	equal(c, "the state", c.status(west).State, "fenced")
	c.must(west, vouch("region"))
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", "1", ""))
}

func TestASurvivorThatRestartsAfterItsTakeoverGoesOnOnceItIsVouchedFor(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.restartWith(west, c.disks(west))
	c.Run(20 * time.Second)
	equal(c, "the state", c.status(west).State, "fenced")
	c.must(west, vouch("region"))
	c.eventually("west writes again", func() bool { return c.do(west, put("acme", "a", "1", "")).GetCommit() != nil })
}
