package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// losePowerAndBeVouchedFor gives East another incarnation, which goes on by a true word.
func (c *cluster) losePowerAndBeVouchedFor() {
	c.Helper()
	c.restartWith(east, c.disks(east))
	c.Run(10 * time.Second)
	equal(c, "that the word is taken", c.doAt(c.nodes[east][0], vouch("region")).GetError() == nil, true)
	c.Run(10 * time.Second)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), true)
}

// West never heard the incarnation that was vouched for, so that is not among those which it has replaced. Its own disks are current.
func TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlace(t *testing.T) {
	replaceAVouchedEast(t, func(*cluster) {})
}

// West may have forgotten an East that it confirmed. But one that goes on by a word was not confirmed. West's own word is true too.
func TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlaceAtARestartedWest(t *testing.T) {
	replaceAVouchedEast(t, func(c *cluster) {
		c.restartWith(west, c.disks(west))
		c.Run(10 * time.Second)
		c.must(west, vouch("region"))
	})
}

func replaceAVouchedEast(t *testing.T, afterSplit func(*cluster)) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	founders, later := c.readdressFounders()
	c.cut()
	c.losePowerAndBeVouchedFor()
	c.foundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.awaitOwner("acme", west)
	c.converge()
	c.failBack("acme")

	withSecond := func(p machine.Peer) bool { return p.Site == machine.Witness || isAt(founders, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withSecond(from) != withSecond(to) }
	afterSplit(c)
	secondCluster{cluster: c, founders: founders, later: later}.demandOneLease(30 * time.Second)
	equal(c, "that the second East holds a lease", holdsLease(founders), true)
	equal(c, "that West holds a lease", holdsLease(c.nodes[west]), false)
}

// East moves during a cut, loses power and is vouched for. West then re-seeds its former machines.
func TestTheWitnessServesNoReplacedEastOnAnOldVouch(t *testing.T) {
	for name, meanwhile := range map[string]func(c *cluster, first []*node){
		"it hears that East throughout": func(*cluster, []*node) {},
		"it hears that East again": func(c *cluster, first []*node) {
			apart := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return isAt(first, from) != isAt(first, to) }
			c.awaitOwner("acme", west)
			c.Blocked = apart
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.create("acme", east)
			c.cut()
			founders, later := c.readdressFounders()
			c.losePowerAndBeVouchedFor()
			c.foundBeside(founders, later)
			meanwhile(c, later)
			var epoch uint64
			equal(c, "the last writer", c.writeThrough(40*time.Second, &epoch, later[0], c.nodes[west][0]), c.nodes[west][0])
		})
	}
}

// West has dealt with no other East since the word, so that still counts after a minute. For a longer cut, see lapsed_word_test.go.
func TestOneVouchIsEnoughForAnEastThatMovedAndLostPower(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	c.readdressFounders()
	c.losePowerAndBeVouchedFor()
	c.Run(time.Minute)
	c.must(east, put("acme", "x", "1", ""))
	c.heal()
	c.converge()
	c.must(east, put("acme", "x", "2", ""))
}

// West's word says nothing of what has become of either region since. East may have a successor that deals with another West.
func TestAnEastThatMovedUnseenTakesNoNewWestOnAnOldVouch(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.cut()
	c.readdressFounders()
	c.restartWith(west, c.disks(west))
	c.Run(10 * time.Second)
	c.must(west, vouch("region"))
	c.Run(10 * time.Second)
	c.heal()
	c.Run(15 * time.Second)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), false)
	c.must(west, vouch("region"))
	c.converge()
	c.must(east, put("acme", "x", "1", ""))
}
