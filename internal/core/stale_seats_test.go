package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
)

// East moves with the link up, so it grants its own lease. West's old disks still name the founders' addresses.
func TestOldDisksDoNotTakeASecondFoundingForTheFirst(t *testing.T) {
	knownissue.Expect(t, 26, "east-3 acknowledged a write under epoch .*, after one under")
	c := newClusterOf(t, 6, twoSites)
	c.create("acme", east)
	c.Run(5 * time.Second)
	old := c.disks(west)
	_, later := c.foundAgain()
	c.kill(west)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	var epoch uint64
	c.writeThrough(40*time.Second, &epoch, later[0], c.nodes[west][0])
}

// West's directory comes back on disks from before a takeover, and the tenant's shard does not. That shard then re-seeds a second founding
// which no directory has met, while the witness serves the first.
func TestADirectoryThatMissedATakeoverLetsNoReseedPassTheWitness(t *testing.T) {
	knownissue.Expect(t, 26, "both regions write")
	c := newClusterOf(t, 6, manualFailover)
	seats := nodesHolding(c, west, replica.DirectoryGroup)
	tenant := tenantApartFrom(c, west, seats)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	putBack := c.copyDisksOf(west, seats)
	c.must(east, failover(west))
	c.Run(15 * time.Second)
	c.converge()
	c.kill(west)
	putBack()
	c.kill(west) // putBack started them, and West is to stay down while East moves

	founders, later := c.foundAgain()
	apart, isGrant, mended := c.Blocked, false, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isGrant = topic == machine.TopicGrant
	}
	// No directory hears West's. Once mended, the first East's does, and so does the witness.
	c.Blocked = func(from, to machine.Peer) bool {
		isFounder := func(n *node) bool { return n.peer == from || n.peer == to }
		if isGrant && (from.Site == machine.West || to.Site == machine.West) {
			return !mended || slices.ContainsFunc(founders, isFounder)
		}
		return apart(from, to)
	}
	c.startWestBeside(later)
	c.Run(20 * time.Second)
	mended = true
	c.Run(20 * time.Second)
	inWest := c.doAt(c.nodes[west][0], put(tenant, "x", "1", "")).GetCommit()
	inEast := c.doAt(later[0], put(tenant, "x", "2", "")).GetCommit()
	if inWest != nil && inEast != nil {
		c.Fatalf("both regions write: West under epoch %d, and then East under %d", inWest.Epoch, inEast.Epoch)
	}
}

// The drains are ordered with the link up. They go on in the cut, and take the directory off the seats that West knows.
func TestACutDuringADrainStopsNoWrites(t *testing.T) {
	knownissue.Expect(t, 26, "East takes no writes in the cut: fenced")
	c := newClusterOf(t, 6, twoSites)
	c.create("acme", east)
	c.Run(5 * time.Second)
	seats := nodesHolding(c, east, replica.DirectoryGroup)
	for _, n := range seats[:2] {
		c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: "drain"}}})
	}
	c.cut()
	c.Run(30 * time.Second)
	if err := c.doAt(seats[2], put("acme", "x", "1", "")).GetError(); err != nil {
		c.Fatalf("East takes no writes in the cut: %v", err)
	}
}
