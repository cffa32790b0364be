package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In a cut, one machine loses its route to the witness. It leads East's directory, and the other two still reach the witness.
// East must go on, as it would if that machine had died.
func TestARegionKeepsItsLeaseInACutThoughOneMachineCannotReachTheWitness(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.cut()
	c.must(east, put("acme", "a", "1", ""))
	cut, leader := c.Blocked, c.leader(east, replica.DirectoryGroup)
	c.Blocked = func(from, to machine.Peer) bool {
		return cut(from, to) || from == leader.peer && to.Site == machine.Witness
	}
	c.Run(time.Minute)
	if e := c.do(east, put("acme", "a", "2", "")).GetError(); e != nil {
		t.Fatalf("East answers a write to its own tenant with %v, and West says that the owner is %s", e.Code, c.tenant(west, "acme").GetOwner().Name())
	}
}

// West loses its route to the witness while it is the survivor, and reinstates East. Long after that, West dies.
// East has reached the witness all along, and has told it of the reinstatement.
func TestAVoteDoesNotOutlastTheReinstatementThatEndedItsTakeover(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.create("bolt", west)
	c.kill(east)
	c.awaitOwner("acme", west)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.West && to.Site == machine.Witness }
	c.start(east)
	c.converge()
	c.failBack("acme")
	c.Run(time.Minute)
	equal(c, "the witness, as East sees it", c.status(east).Witness, "up")

	c.kill(west)
	c.Run(2 * time.Minute)
	for _, tenant := range []string{"acme", "bolt"} {
		if e := c.do(east, put(tenant, "a", "1", "")).GetError(); e != nil {
			t.Errorf("two minutes after West died, with the witness %s, East answers a write to %s with %v", c.status(east).Witness, tenant, e.Code)
		}
	}
}

// Both regions start again from nothing, as in "To rebuild a cluster" in docs/operating.md, or from copies of their disks.
// The witness, which "holds no data", has kept running. It remembers a takeover that no shard has been through.
func TestBothRegionsWriteThoughOnlyTheWitnessRemembersATakeover(t *testing.T) {
	for _, disks := range []string{"empty disks", "old disks"} {
		t.Run(disks, func(t *testing.T) {
			c := newCluster(t)
			c.attend()
			c.create("acme", east)
			ofEast, ofWest := c.disks(east), c.disks(west)
			if disks == "empty disks" {
				ofEast, ofWest = nil, nil
			}
			c.kill(east)
			c.awaitOwner("acme", west)
			c.start(east)
			c.converge()

			c.kill(west)
			c.restartWith(east, ofEast)
			c.restartWith(west, ofWest)
			c.initializeSoon()
			c.Run(2 * time.Minute)
			c.do(east, creation("acme", east))
			c.Run(time.Second)
			for _, region := range []pb.Region{east, west} {
				if e := c.do(region, put("acme", "a", "1", "")).GetError(); e != nil {
					t.Errorf("%s says that it is %s, and answers a write with %v", region.Name(), c.status(region).State, e)
				}
			}
		})
	}
}
