package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
)

// foundedTwiceUnseen is foundedTwice, but East moves during a cut. So West still takes the founders' addresses for its directory's.
func foundedTwiceUnseen(t *testing.T, configure ...func(*core.Config)) (c *cluster, founders, later []*node) {
	c = newCluster(t, configure...)
	c.create("acme", east)
	c.cut()
	founders, later = c.foundAgainUnseen()
	return c, founders, later
}

// A power loss leaves West waiting to be confirmed. That is no reason to believe a second founding.
func TestARegionThatWaitsDoesNotTakeASecondFoundingForTheFirst(t *testing.T) {
	c, founders, later := foundedTwice(t, twoSites)
	c.Run(5 * time.Second)
	c.kill(west)
	c.startWestBeside(later)
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], founders[0], c.nodes[west][0]), later[0])

	for _, n := range later {
		n.kill()
	}
	c.must(west, vouch("region"))
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.converge()
}

// East moves during a cut, loses power, and comes back with its own disks. Nothing is to be re-seeded, and nobody has ordered a takeover.
func TestAFoundingOnOtherMachinesStartsNoTakeoverWhereThoseAreManual(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	c.create("acme", east)
	c.cut()
	c.moveOnAWord()
	c.must(east, put("acme", "x", "1", ""))
	c.kill(east)
	c.heal()
	c.start(east)
	c.Run(30 * time.Second)
	equal(c, "the number of takeovers", len(c.takeovers(west)), 0)

	c.must(east, vouch("region"))
	c.converge()
	equal(c, "the owner", c.tenant(west, "acme").Owner, east)
	c.must(west, get("acme", "x", ""))
}

// The witness renews the first founding's lease until West tells it of the second.
func TestAReseedWaitsUntilTheWitnessHasHeardOfTheSecondFounding(t *testing.T) {
	c, _, later := foundedTwiceUnseen(t, manualFailover)
	apart := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return apart(from, to) || from.Site == machine.West && to.Site == machine.Witness
	}
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], c.nodes[west][0]), later[0])
	c.Blocked = apart
	equal(c, "the last writer", c.writeThrough(20*time.Second, &epoch, later[0], c.nodes[west][0]), c.nodes[west][0])
}

// To West this looks like the loss of all East's disks. The first East must therefore not grant its own lease.
func TestBetweenTwoSitesASecondFoundingAtTheKnownAddressesMakesNoSecondWriter(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.cut()
	founders, later := c.readdressFounders()
	c.foundBeside(founders, later)
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], c.nodes[west][0]), nil)
	c.must(east, formerMachinesOff()) // even though that is false
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], c.nodes[west][0]), c.nodes[west][0])
}

// A survivor grants its own lease too, even with a witness. It moves while West is down.
func TestASecondFoundingOfTheSurvivorMakesNoSecondWriter(t *testing.T) {
	c := newClusterOf(t, 6)
	c.create("acme", west)
	c.kill(west)
	c.awaitOwner("acme", east)
	founders, later := c.readdress(c.nodes[east])
	c.foundBeside(founders, later)
	c.startWestBeside(later)
	var epoch uint64
	c.writeThrough(40*time.Second, &epoch, later[0], c.nodes[west][0])
	equal(c, "that the first East holds a lease", later[0].core.Vitals().HoldsLease, false)
}

// startWestBeside starts West with the addresses of both foundings in its settings.
func (c *cluster) startWestBeside(later []*node) {
	founders := c.nodes[east]
	c.nodes[east] = slices.Concat(founders, later)
	c.start(west)
	c.nodes[east] = founders
}

// The second founding's shards reach West, and its directory does not. The witness has no reason to stop serving the first.
func TestAReseedWaitsUntilTheDirectoriesHaveMet(t *testing.T) {
	c, founders, later := foundedTwiceUnseen(t, manualFailover)
	apart, isGrant := c.Blocked, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isGrant = topic == machine.TopicGrant
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return apart(from, to) || isGrant && to.Site == machine.West && slices.ContainsFunc(founders, func(n *node) bool { return n.peer == from })
	}
	var epoch uint64
	c.writeThrough(30*time.Second, &epoch, later[0], c.nodes[west][0])
}
