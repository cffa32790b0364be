package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/test/knownissue"
)

// East has not been replaced, so the word is still true.
func TestARestartOfTheWitnessStopsNobodyBesideAVouchedEastThatMoved(t *testing.T) {
	knownissue.Expect(t, 26, "that West holds a lease is false")
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	c.readdressFounders()
	c.losePowerAndBeVouchedFor()
	equal(c, "that West has a lease at first", holdsLease(c.nodes[west]), true)
	c.witness.Kill()
	c.bootWitnessAgain()
	c.Run(30 * time.Second)
	equal(c, "that West holds a lease", holdsLease(c.nodes[west]), true)
	equal(c, "that East holds a lease", holdsLease(c.nodes[east]), true)
}

// West's reckoning of the word's date falls behind as the word ages.
func TestAVouchDoesNotLapseInALongCut(t *testing.T) {
	knownissue.Expect(t, 26, "that East holds a lease after the cut is false")
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	c.readdressFounders()
	c.losePowerAndBeVouchedFor()
	c.Run(20 * c.Now())
	c.must(east, put("acme", "x", "1", ""))
	c.heal()
	c.Run(30 * time.Second)
	equal(c, "that East holds a lease after the cut", holdsLease(c.nodes[east]), true)
}
