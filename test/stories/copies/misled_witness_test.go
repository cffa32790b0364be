package copies

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// holdUpAsks holds up a second's messages from some nodes to the witness, and returns when the last of them will have arrived.
func holdUpAsks(c *Cluster, nodes []*Node, d time.Duration) (over time.Duration) {
	usual := c.Delay
	c.Delay = func(from, to machine.Peer) time.Duration {
		if IsAt(nodes, from) && to.Site == machine.Witness {
			return d
		}
		return usual(from, to)
	}
	c.Run(time.Second)
	c.Delay = usual
	return c.Now() + d
}

// The word is true, and from before East was replaced. The asks that tell of it as new arrive after that.
func TestALateAskDoesNotMakeAnOldVouchFreshAtTheWitness(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	founders, later := c.ReaddressFounders()
	c.Cut()
	c.LosePowerAndBeVouchedFor()
	arrived := holdUpAsks(c, later, time.Minute)
	c.FoundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.AwaitOwner("acme", West)
	c.Converge()
	Equal(c, "that the asks are still under way", c.Now() < arrived-time.Second, true)
	c.Run(arrived - c.Now())

	c.LeaveWithTheWitness(later)
	SecondCluster{Cluster: c, Founders: founders, Later: later}.DemandOneLease(30 * time.Second)
}

// Only West's vote fences the first East, since the witness has not read of the second. Nobody gives a word.
func TestASecondEastDoesNotReleaseTheVoteThatFencesTheFirst(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	founders, later := c.ReaddressFounders()
	c.Run(10 * time.Second)
	firstIsApart := func(from, to machine.Peer) bool { return IsAt(later, from) != IsAt(later, to) }
	c.Blocked = firstIsApart
	c.AwaitOwner("acme", West)
	c.FoundBeside(founders, later)
	c.Blocked = func(from, to machine.Peer) bool {
		return firstIsApart(from, to) ||
			(from.Site == machine.Witness || to.Site == machine.Witness) && (IsAt(c.Nodes[West], from) || IsAt(c.Nodes[West], to))
	}
	c.Eventually("the second East holds a lease", func() bool { return HoldsLease(founders) })
	c.Run(10 * time.Second)
	c.RestartWith(East, c.Disks(East))
	c.Run(10 * time.Second)

	c.LeaveWithTheWitness(later)
	SecondCluster{Cluster: c, Founders: founders, Later: later}.DemandOneLease(30 * time.Second)
}
