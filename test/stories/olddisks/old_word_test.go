package olddisks

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// West never heard the incarnation that was vouched for, so that is not among those which it has replaced. Its own disks are current.
func TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlace(t *testing.T) {
	replaceAVouchedEast(t, func(*Cluster) {})
}

// West may have forgotten an East that it confirmed. But one that goes on by a word was not confirmed. West's own word is true too.
func TestAnOldVouchDoesNotPutAnEastInItsSuccessorsPlaceAtARestartedWest(t *testing.T) {
	replaceAVouchedEast(t, func(c *Cluster) {
		c.RestartWith(West, c.Disks(West))
		c.Run(10 * time.Second)
		c.Must(West, Vouch("region"))
	})
}

func replaceAVouchedEast(t *testing.T, afterSplit func(*Cluster)) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	founders, later := c.ReaddressFounders()
	c.Cut()
	c.LosePowerAndBeVouchedFor()
	c.FoundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.AwaitOwner("acme", West)
	c.Converge()
	c.FailBack("acme")

	withSecond := func(p machine.Peer) bool { return p.Site == machine.Witness || IsAt(founders, p) }
	c.Blocked = func(from, to machine.Peer) bool { return withSecond(from) != withSecond(to) }
	afterSplit(c)
	SecondCluster{Cluster: c, Founders: founders, Later: later}.DemandOneLease(30 * time.Second)
	Equal(c, "that the second East holds a lease", HoldsLease(founders), true)
	Equal(c, "that West holds a lease", HoldsLease(c.Nodes[West]), false)
}

// East moves during a cut, loses power and is vouched for. West then re-seeds its former machines.
func TestTheWitnessServesNoReplacedEastOnAnOldVouch(t *testing.T) {
	for name, meanwhile := range map[string]func(c *Cluster, first []*Node){
		"it hears that East throughout": func(*Cluster, []*Node) {},
		"it hears that East again": func(c *Cluster, first []*Node) {
			apart := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return IsAt(first, from) != IsAt(first, to) }
			c.AwaitOwner("acme", West)
			c.Blocked = apart
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Create("acme", East)
			c.Cut()
			founders, later := c.ReaddressFounders()
			c.LosePowerAndBeVouchedFor()
			c.FoundBeside(founders, later)
			meanwhile(c, later)
			var epoch uint64
			Equal(c, "the last writer", c.WriteThrough(40*time.Second, &epoch, later[0], c.Nodes[West][0]), c.Nodes[West][0])
		})
	}
}

// West has dealt with no other East since the word, so that still counts after a minute. For a longer cut, see lapsed_word_test.go.
func TestOneVouchIsEnoughForAnEastThatMovedAndLostPower(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	c.ReaddressFounders()
	c.LosePowerAndBeVouchedFor()
	c.Run(time.Minute)
	c.Must(East, Put("acme", "x", "1", ""))
	c.Heal()
	c.Converge()
	c.Must(East, Put("acme", "x", "2", ""))
}

// West's word says nothing of what has become of either region since. East may have a successor that deals with another West.
func TestAnEastThatMovedUnseenTakesNoNewWestOnAnOldVouch(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Cut()
	c.ReaddressFounders()
	c.RestartWith(West, c.Disks(West))
	c.Run(10 * time.Second)
	c.Must(West, Vouch("region"))
	c.Run(10 * time.Second)
	c.Heal()
	c.Run(15 * time.Second)
	Equal(c, "that East holds a lease", HoldsLease(c.Nodes[East]), false)
	c.Must(West, Vouch("region"))
	c.Converge()
	c.Must(East, Put("acme", "x", "1", ""))
}
