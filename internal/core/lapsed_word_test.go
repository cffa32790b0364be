package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const repeatTheWord = "cannot tell that the word for this one is later"

// movedAndVouchedFor has East move during a cut, lose power, and go on by a word. It has not been replaced, so the word stays true.
func movedAndVouchedFor(c *cluster) *cluster {
	c.create("acme", east)
	c.cut()
	c.readdressFounders()
	c.losePowerAndBeVouchedFor()
	return c
}

func TestARestartOfTheWitnessStopsNobodyBesideAVouchedEastThatMoved(t *testing.T) {
	c := movedAndVouchedFor(newCluster(t, manualFailover))
	equal(c, "that West has a lease at first", holdsLease(c.nodes[west]), true)
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(30 * time.Second)
	equal(c, "that West holds a lease", holdsLease(c.nodes[west]), true)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), true)
}

// West's reckoning of the word's date falls behind as the word ages.
func TestAVouchDoesNotLapseInALongCut(t *testing.T) {
	c := movedAndVouchedFor(newCluster(t, manualFailover))
	c.Run(20 * c.Now())
	c.must(east, put("acme", "x", "1", ""))
	c.heal()
	c.Run(30 * time.Second)
	equal(c, "that East holds a lease after the cut", holdsLease(c.nodes[east]), true)
}

// No node of East can date the word afterwards, and none of West its own choice.
func TestAVouchOutlastsTheProcessesOfBothRegions(t *testing.T) {
	c := movedAndVouchedFor(newCluster(t, manualFailover))
	for _, region := range []pb.Region{east, west} {
		for _, n := range c.nodes[region] {
			n.crash()
		}
		for _, n := range c.nodes[region] {
			c.startNode(region, n, n.disk)
		}
		c.Run(15 * time.Second)
	}
	c.heal()
	c.converge()
	c.must(east, put("acme", "x", "1", ""))
}

// With no witness, nobody has dated the word while it was fresh.
func TestAVouchThatHasLapsedBetweenTwoSitesIsAskedForAgain(t *testing.T) {
	c := movedAndVouchedFor(newCluster(t, twoSites))
	c.Run(20 * c.Now())
	c.heal()
	c.Run(30 * time.Second)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), false)
	equal(c, "that West holds a lease", holdsLease(c.nodes[west]), true)
	equal(c, "that East asks for the word", c.hasAlarm(east, repeatTheWord), true)
	c.must(east, vouch("region"))
	c.converge()
	c.must(east, put("acme", "x", "1", ""))
}

// West's disks may now lack a successor of East's, and the new witness cannot tell that East's word came before or after that.
func TestAVouchThatARestartedWitnessCannotDateIsAskedForAgain(t *testing.T) {
	c := movedAndVouchedFor(newCluster(t, manualFailover))
	c.restartWith(west, c.disks(west))
	c.Run(10 * time.Second)
	c.must(west, vouch("region"))
	c.Run(10 * time.Second)
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(30 * time.Second)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), false)
	equal(c, "that East asks for the word", c.hasAlarm(east, repeatTheWord), true)
	c.must(east, vouch("region"))
	c.Run(10 * time.Second)
	equal(c, "that East holds a lease after it", holdsLease(c.nodes[east]), true)
	equal(c, "that West holds a lease after it", holdsLease(c.nodes[west]), true)
}

// The witness had found the word later than West's choice. West has made another since, which a new boot reads.
func TestARestartedWitnessServesNoReplacedEastOnAWordThatOnceCounted(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	founders, later := c.readdressFounders()
	c.losePowerAndBeVouchedFor()
	c.foundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(later, from) != isAt(later, to) }
	c.awaitOwner("acme", west)
	c.converge()
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(10 * time.Second)
	c.leaveWithTheWitness(later)
	secondCluster{cluster: c, founders: founders, later: later}.demandOneLease(30 * time.Second)
}
