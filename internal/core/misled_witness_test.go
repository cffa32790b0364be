package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// holdUpAsks holds up a second's messages from some nodes to the witness, and returns when the last of them will have arrived.
func (c *cluster) holdUpAsks(nodes []*node, d time.Duration) (over time.Duration) {
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if isAt(nodes, from) && to.Site == machine.Witness {
			return d
		}
		return usual(from, to)
	}
	c.Run(time.Second)
	c.Delay = usual
	return c.Now() + d
}

// leaveWithTheWitness splits the network: the first East and the witness are on one side, and the second East and West on the other.
func (c *cluster) leaveWithTheWitness(first []*node) {
	withFirst := func(p machine.Peer) bool { return p.Site == machine.Witness || isAt(first, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withFirst(from) != withFirst(to) }
}

// The word is true, and from before East was replaced. The asks that tell of it as new arrive after that.
func TestALateAskDoesNotMakeAnOldVouchFreshAtTheWitness(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	founders, later := c.readdressFounders()
	c.cut()
	c.losePowerAndBeVouchedFor()
	arrived := c.holdUpAsks(later, time.Minute)
	c.foundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.awaitOwner("acme", west)
	c.converge()
	equal(c, "that the asks are still under way", c.Now() < arrived-time.Second, true)
	c.Run(arrived - c.Now())

	c.leaveWithTheWitness(later)
	secondCluster{cluster: c, founders: founders, later: later}.demandOneLease(30 * time.Second)
}

// Only West's vote fences the first East, since the witness has not read of the second. Nobody gives a word.
func TestASecondEastDoesNotReleaseTheVoteThatFencesTheFirst(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	founders, later := c.readdressFounders()
	c.Run(10 * time.Second)
	firstIsApart := func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.Blocked = firstIsApart
	c.awaitOwner("acme", west)
	c.foundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool {
		return firstIsApart(from, to) ||
			(from.Site == machine.Witness || to.Site == machine.Witness) && (isAt(c.nodes[west], from) || isAt(c.nodes[west], to))
	}
	c.eventually("the second East holds a lease", func() bool { return holdsLease(founders) })
	c.Run(10 * time.Second)
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)

	c.leaveWithTheWitness(later)
	secondCluster{cluster: c, founders: founders, later: later}.demandOneLease(30 * time.Second)
}
