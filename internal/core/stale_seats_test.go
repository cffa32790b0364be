package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// East moves with the link up, so it grants its own lease. West's old disks still name the founders' addresses.
func TestOldDisksDoNotTakeASecondFoundingForTheFirst(t *testing.T) {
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
	equal(c, "the last writer", c.writeThrough(40*time.Second, &epoch, later[0], c.nodes[west][0]), later[0])
}

// The same with a witness, where only a survivor grants its own lease. The witness has heard of the move.
func TestOldDisksDoNotTakeASecondFoundingForTheSurvivor(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	c.create("acme", east)
	c.Run(5 * time.Second)
	old := c.disks(west)
	founders, later := c.drainFounders()
	c.kill(west)
	equal(c, "that East takes over", c.doAt(later[0], failover(west)).GetError() == nil, true)
	c.Run(10 * time.Second)
	c.foundBeside(founders, later)
	for i, n := range c.nodes[west] {
		n.disk = old[i]
	}
	c.startWestBeside(later)
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(40*time.Second, &epoch, later[0], founders[0], c.nodes[west][0]), later[0])
	equal(c, "that West tells of a second founding", c.nodes[west][0].core.Vitals().Standing.Stranger, true)
}

// West cannot tell this from the stories above, so it waits to be told that East's earlier directory is down.
func TestARegionThatLostPowerReseedsOneThatLostItsDisksOnAWord(t *testing.T) {
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "a witness that has restarted": manualFailover} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, configure)
			c.create("acme", east)
			c.kill(west)
			if c.witness != nil {
				c.bootWitnessAgain() // or else it could say where East's directory was
			}
			c.restartWith(east, nil)
			c.start(west)
			c.Run(20 * time.Second)
			equal(c, "that West names the way out", c.hasAlarm(west, "has been founded again"), true)
			c.expect(pb.Code_CODE_CONFLICT, west, failover(east))
			c.expect(pb.Code_CODE_CONFLICT, west, confirmWitnessStoppedToo(east))
			c.recover()
			c.converge()
			c.must(west, put("acme", "x", "1", ""))
		})
	}
}

// confirmLostFounding gives that word between two sites, once the other region asks for it.
func (c *cluster) confirmLostFounding(lost pb.Region) {
	c.Helper()
	c.eventually("the second founding is told of", func() bool { return c.nodes[lost.Other()][0].core.Vitals().Standing.Stranger })
	c.attend()
}

// The new directory sits on the founders, and the old one did not. Its machines have joined the new one, so it has ended.
func TestARegionThatHadMovedAndLosesEveryDiskIsReseededWithNoFailover(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	c.attend()
	c.create("acme", east)
	c.drainFounders()
	c.restartWith(east, nil)
	c.awaitOwner("acme", west)
	c.converge()
}

// West records one move, and its answers are lost. A second move then keeps a quorum at the seats that East knows to be recorded,
// but not at those that West has. So East must stop granting its own lease.
func TestAMoveWhoseAnswerWasLostCountsAsRecorded(t *testing.T) {
	c := newClusterOf(t, 6, twoSites)
	c.create("acme", east)
	c.Run(5 * time.Second)
	order := func(n *node, change string) {
		c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: change}}})
	}
	known := nodesHolding(c, east, replica.DirectoryGroup)
	var recorded []string
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool {
		answer := grantEnvelope(topic, body).GetRegionAnswer()
		if answer != nil {
			recorded = answer.GetKnownSeats()
		}
		return answer != nil
	})
	order(known[0], "drain")
	c.Run(20 * time.Second)
	equal(c, "that West has recorded the move", slices.Contains(recorded, known[0].peer.Address), false)

	// The new seat goes back to the first address, and a second seat changes address.
	c.cut()
	stands := nodesHolding(c, east, replica.DirectoryGroup)
	newcomer := stands[slices.IndexFunc(stands, func(n *node) bool { return !slices.Contains(known, n) })]
	known[0].kill()
	newcomer.crash()
	newcomer.peer.Address = known[0].peer.Address
	c.startNode(east, newcomer, newcomer.disk)
	c.Run(10 * time.Second)
	known[1].crash()
	known[1].peer.Address = "later:1"
	c.startNode(east, known[1], known[1].disk)
	c.Run(15 * time.Second)
	equal(c, "that East grants its own lease", known[2].core.Vitals().HoldsLease, false)
}

// West's directory comes back on disks from before a takeover, and the tenant's shard does not. That shard must not re-seed a second founding
// which no directory has met, while the witness serves the first.
func TestADirectoryThatMissedATakeoverLetsNoReseedPassTheWitness(t *testing.T) {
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

	founders, later := c.foundAgainUnseen()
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
	equal(c, "that West has taken the tenant", c.tenant(west, tenant).GetOwner() == west, false)
	mended = true
	c.Run(20 * time.Second)
	inWest := c.doAt(c.nodes[west][0], put(tenant, "x", "1", "")).GetCommit()
	inEast := c.doAt(later[0], put(tenant, "x", "2", "")).GetCommit()
	if inWest != nil && inEast != nil {
		c.Fatalf("both regions write: West under epoch %d, and then East under %d", inWest.Epoch, inEast.Epoch)
	}
}

// The drains are ordered with the link up. The second would take the directory off the seats that West knows, so it waits for the heal.
func TestACutDuringADrainStopsNoWrites(t *testing.T) {
	t.Run("two sites", func(t *testing.T) { cutDuringADrain(newClusterOf(t, 6, twoSites)) })
	t.Run("a witness", func(t *testing.T) { cutDuringADrain(newClusterOf(t, 6)) })
}

func cutDuringADrain(c *cluster) {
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
	equal(c, "that the status says why the drain waits", seats[2].hasAlarm(c, "drains or replaces no further"), true)
	c.heal()
	c.eventually("the drains end", func() bool { return len(seats[0].core.Vitals().Replicas)+len(seats[1].core.Vitals().Replicas) == 0 })
}

// The first founding lost power, and so returns under another incarnation than the one that West replaced. It then takes the founders back.
func TestAReplacedFoundingThatHasLostPowerRejoinsUnasked(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	c.create("acme", east)
	founders, later := c.drainFounders()
	all := c.nodes[east]
	c.kill(east)
	c.nodes[east] = founders
	c.restartWith(east, nil)
	c.awaitOwner("acme", west)
	c.converge()
	c.cut()
	for _, n := range later {
		c.startNode(east, n, n.disk)
	}
	c.nodes[east] = all
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(15*time.Second, &epoch, later[0], c.nodes[west][0]), c.nodes[west][0])
	c.heal()
	c.Run(30 * time.Second)
	c.converge()
}
