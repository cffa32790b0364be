package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// foundedTwiceUnseen is foundedTwice, but East moves during a cut. So West still takes the founders' addresses for its directory's.
func foundedTwiceUnseen(t *testing.T, configure ...func(*core.Config)) (c *Cluster, founders, later []*Node) {
	c = NewCluster(t, configure...)
	c.Create("acme", East)
	c.Cut()
	founders, later = foundAgainUnseen(c)
	return c, founders, later
}

// A power loss leaves West waiting to be confirmed. That is no reason to believe a second founding.
func TestARegionThatWaitsDoesNotTakeASecondFoundingForTheFirst(t *testing.T) {
	c, founders, later := foundedTwice(t, TwoSites)
	c.Run(5 * time.Second)
	c.Kill(West)
	c.StartWestBeside(later)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], founders[0], c.Nodes[West][0]), later[0])

	for _, n := range later {
		n.Kill()
	}
	c.Must(West, Vouch("region"))
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.Converge()
}

// East moves during a cut, loses power, and comes back with its own disks. Nothing is to be re-seeded, and nobody has ordered a takeover.
func TestAFoundingOnOtherMachinesStartsNoTakeoverWhereThoseAreManual(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	moveOnAWord(c)
	c.Must(East, Put("acme", "x", "1", ""))
	c.Kill(East)
	c.Heal()
	c.StartRegion(East)
	c.Run(30 * time.Second)
	Equal(c, "the number of takeovers", len(c.Takeovers(West)), 0)

	c.Must(East, Vouch("region"))
	c.Converge()
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
	c.Must(West, Get("acme", "x", ""))
}

// The witness renews the first founding's lease until West tells it of the second.
func TestAReseedWaitsUntilTheWitnessHasHeardOfTheSecondFounding(t *testing.T) {
	c, _, later := foundedTwiceUnseen(t, ManualFailover)
	apart := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool {
		return apart(from, to) || from.Site == machine.West && to.Site == machine.Witness
	}
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], c.Nodes[West][0]), later[0])
	c.Blocked = apart
	Equal(c, "the last writer", c.WriteThrough(20*time.Second, &epoch, later[0], c.Nodes[West][0]), c.Nodes[West][0])
}

// To West this looks like the loss of all East's disks. The first East must therefore not grant its own lease.
func TestBetweenTwoSitesASecondFoundingAtTheKnownAddressesMakesNoSecondWriter(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Cut()
	founders, later := c.ReaddressFounders()
	c.FoundBeside(founders, later)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], c.Nodes[West][0]), nil)
	c.Must(East, FormerMachinesOff()) // even though that is false
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], c.Nodes[West][0]), c.Nodes[West][0])
}

// A survivor grants its own lease too, even with a witness. It moves while West is down.
func TestASecondFoundingOfTheSurvivorMakesNoSecondWriter(t *testing.T) {
	c := NewClusterOf(t, 6)
	c.Create("acme", West)
	c.Kill(West)
	c.AwaitOwner("acme", East)
	founders, later := c.Readdress(c.Nodes[East])
	c.FoundBeside(founders, later)
	c.StartWestBeside(later)
	var epoch uint64
	c.WriteThrough(40*time.Second, &epoch, later[0], c.Nodes[West][0])
	Equal(c, "that the first East holds a lease", later[0].Core.Vitals().HoldsLease, false)
}

// The second founding's shards reach West, and its directory does not. The witness has no reason to stop serving the first.
func TestAReseedWaitsUntilTheDirectoriesHaveMet(t *testing.T) {
	c, founders, later := foundedTwiceUnseen(t, ManualFailover)
	apart, isGrant := c.Blocked, false
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		isGrant = topic == machine.TopicGrant
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return apart(from, to) || isGrant && to.Site == machine.West && slices.ContainsFunc(founders, func(n *Node) bool { return n.Peer == from })
	}
	var epoch uint64
	c.WriteThrough(30*time.Second, &epoch, later[0], c.Nodes[West][0])
}
