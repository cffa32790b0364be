package copies

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// foundedTwice has East move from its three founders to three later nodes. Those are then cut off from all but the witness, and
// the founders start on empty disks.
func foundedTwice(t *testing.T, configure ...func(*core.Config)) (c *Cluster, founders, later []*Node) {
	c = NewClusterOf(t, 6, configure...)
	c.Create("acme", East)
	founders, later = c.FoundAgain()
	return c, founders, later
}

func TestOnlyOneFoundingOfARegionHoldsTheLease(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the witness restarts: ", restarts), func(t *testing.T) {
			c, founders, later := foundedTwice(t, ManualFailover)
			var epoch uint64
			Equal(c, "the last writer", c.WriteThrough(40*time.Second, &epoch, later[0], c.Nodes[West][0]), c.Nodes[West][0])
			c.Converge()
			c.FailBack("acme")
			if restarts {
				c.Witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.Config.Witness}, 0)
				witness.New(c.Witness)
			}
			Equal(c, "the last writer", c.WriteThrough(15*time.Second, &epoch, founders[0], later[0]), founders[0])
			Equal(c, "that the first founding holds a lease", later[0].Core.Vitals().HoldsLease, false)
		})
	}
}

// With no witness nothing can fence the first founding, so it keeps its tenants until an operator says that it is down.
func TestBetweenTwoSitesASecondFoundingWaitsForAWord(t *testing.T) {
	c, founders, later := foundedTwice(t, TwoSites)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], founders[0], c.Nodes[West][0]), later[0])
	Equal(c, "that West tells of a second founding", c.Nodes[West][0].Core.Vitals().Standing.Stranger, true)
	Equal(c, "that the founders know it", founders[0].Core.Vitals().Standing.Disowned, true)

	for _, n := range later {
		n.Kill()
	}
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.Converge()
	c.FailBack("acme")
	Equal(c, "the last writer", c.WriteThrough(time.Second, &epoch, founders[0]), founders[0])
}

// East's empty disks are on the same machines, so nothing else is taken over. The re-seed still waits for East's last lease.
func TestAReseedWaitsOutTheLeaseOfTheFoundingBefore(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	lost := c.Now()
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	if waited := c.Now() - lost; waited < time.Duration(lease.Default) {
		t.Fatalf("West took over %v after East last had its lease renewed", waited)
	}
}

// The second founding reaches West, and so does the first, which keeps its lease and its tenants.
func TestAFoundingThatStillAnswersIsNotReplaced(t *testing.T) {
	c, founders, later := foundedTwice(t)
	apart := c.Blocked
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == to.Site && apart(from, to) }
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], founders[0]), later[0])
	Equal(c, "the epoch", epoch, 1)
	c.Run(2 * time.Second)
	c.Must(West, Get("acme", later[0].Name, ""))
}
