package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/region/witness"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// foundedTwice has East move from its three founders to three later nodes. Those are then cut off from all but the witness, and
// the founders start on empty disks.
func foundedTwice(t *testing.T, configure ...func(*core.Config)) (c *cluster, founders, later []*node) {
	c = newClusterOf(t, 6, configure...)
	c.create("acme", east)
	founders, later = c.foundAgain()
	return c, founders, later
}

// drainFounders moves East from its first three nodes to the others.
func (c *cluster) drainFounders() (founders, later []*node) {
	all := c.nodes[east]
	founders, later = all[:3], all[3:]
	for _, n := range founders {
		c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: "drain"}}})
	}
	c.eventually("the founders hold nothing", func() bool {
		return !slices.ContainsFunc(founders, func(n *node) bool { return len(n.core.Vitals().Replicas) > 0 })
	})
	c.Run(2 * time.Second)
	return founders, later
}

func (c *cluster) foundAgain() (founders, later []*node) {
	founders, later = c.drainFounders()
	c.foundBeside(founders, later)
	return founders, later
}

// foundBeside starts the founders on empty disks, and cuts the later nodes off from all but the witness.
func (c *cluster) foundBeside(founders, later []*node) {
	isLater := func(p machine.Peer) bool {
		return slices.ContainsFunc(later, func(n *node) bool { return n.peer == p })
	}
	c.Blocked = func(from, to machine.Peer) bool {
		return isLater(from) != isLater(to) && from.Site != machine.Witness && to.Site != machine.Witness
	}
	c.nodes[east] = founders // so that their settings name only themselves
	c.restartWith(east, nil)
	c.Cleanup(func() {
		for _, n := range later {
			n.kill()
		}
	})
}

// writeThrough writes at each node in turn for a while, and demands that acme's epoch never falls. It returns the last node to succeed.
func (c *cluster) writeThrough(d time.Duration, highest *uint64, nodes ...*node) (writer *node) {
	c.Helper()
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			if commit := c.doAt(n, put("acme", n.name, "1", "")).GetCommit(); commit != nil {
				if commit.Epoch < *highest {
					c.Fatalf("%s acknowledged a write under epoch %d, after one under %d", n.name, commit.Epoch, *highest)
				}
				*highest, writer = commit.Epoch, n
			}
		}
	}
	return writer
}

func TestOnlyOneFoundingOfARegionHoldsTheLease(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		t.Run(fmt.Sprint("the witness restarts: ", restarts), func(t *testing.T) {
			c, founders, later := foundedTwice(t, manualFailover)
			var epoch uint64
			equal(c, "the last writer", c.writeThrough(40*time.Second, &epoch, later[0], c.nodes[west][0]), c.nodes[west][0])
			c.converge()
			c.failBack("acme")
			if restarts {
				c.witness = c.Start("witness", machine.Peer{Site: machine.Witness, Address: c.config.Witness}, 0)
				witness.New(c.witness)
			}
			equal(c, "the last writer", c.writeThrough(15*time.Second, &epoch, founders[0], later[0]), founders[0])
			equal(c, "that the first founding holds a lease", later[0].core.Vitals().HoldsLease, false)
		})
	}
}

// With no witness nothing can fence the first founding, so it keeps its tenants until an operator says that it is down.
func TestBetweenTwoSitesASecondFoundingWaitsForAWord(t *testing.T) {
	c, founders, later := foundedTwice(t, twoSites)
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], founders[0], c.nodes[west][0]), later[0])
	equal(c, "that West tells of a second founding", c.nodes[west][0].core.Vitals().Standing.Stranger, true)
	equal(c, "that the founders know it", founders[0].core.Vitals().Standing.Disowned, true)

	for _, n := range later {
		n.kill()
	}
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.converge()
	c.failBack("acme")
	equal(c, "the last writer", c.writeThrough(time.Second, &epoch, founders[0]), founders[0])
}

// East's empty disks are on the same machines, so nothing else is taken over. The re-seed still waits for East's last lease.
func TestAReseedWaitsOutTheLeaseOfTheFoundingBefore(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	lost := c.Now()
	c.restartWith(east, nil)
	c.awaitOwner("acme", west)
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
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], founders[0]), later[0])
	equal(c, "the epoch", epoch, 1)
	c.Run(2 * time.Second)
	c.must(west, get("acme", later[0].name, ""))
}
