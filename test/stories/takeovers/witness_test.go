package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In a cut, one machine loses its route to the witness. It leads East's directory, and the other two still reach the witness.
// East must go on, as it would if that machine had died.
func TestARegionKeepsItsLeaseInACutThoughOneMachineCannotReachTheWitness(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	c.Must(East, Put("acme", "a", "1", ""))
	cut, leader := c.Blocked, c.Leader(East, replica.DirectoryGroup)
	c.Blocked = func(from, to machine.Peer) bool {
		return cut(from, to) || from == leader.Peer && to.Site == machine.Witness
	}
	c.Run(time.Minute)
	if e := c.Do(East, Put("acme", "a", "2", "")).GetError(); e != nil {
		t.Fatalf("East answers a write to its own tenant with %v, and West says that the owner is %s", e.Code, c.Tenant(West, "acme").GetOwner().Name())
	}
}

// West loses its route to the witness while it is the survivor, and reinstates East. Long after that, West dies.
// East has reached the witness all along, and has told it of the reinstatement.
func TestAVoteDoesNotOutlastTheReinstatementThatEndedItsTakeover(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Create("bolt", West)
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Blocked = func(from, to machine.Peer) bool { return from.Site == machine.West && to.Site == machine.Witness }
	c.StartRegion(East)
	c.Converge()
	c.FailBack("acme")
	c.Run(time.Minute)
	Equal(c, "the witness, as East sees it", c.Status(East).Witness, "up")

	c.Kill(West)
	c.Run(2 * time.Minute)
	for _, tenant := range []string{"acme", "bolt"} {
		if e := c.Do(East, Put(tenant, "a", "1", "")).GetError(); e != nil {
			t.Errorf("two minutes after West died, with the witness %s, East answers a write to %s with %v", c.Status(East).Witness, tenant, e.Code)
		}
	}
}

// Both regions start again from nothing, as in "To rebuild a cluster" in docs/operations/operating.md, or from copies of their disks.
// The witness, which "holds no data", has kept running. It remembers a takeover that no shard has been through.
func TestBothRegionsWriteThoughOnlyTheWitnessRemembersATakeover(t *testing.T) {
	for _, disks := range []string{"empty disks", "old disks"} {
		t.Run(disks, func(t *testing.T) {
			c := NewCluster(t)
			c.Attend()
			c.Create("acme", East)
			ofEast, ofWest := c.Disks(East), c.Disks(West)
			if disks == "empty disks" {
				ofEast, ofWest = nil, nil
			}
			c.Kill(East)
			c.AwaitOwner("acme", West)
			c.StartRegion(East)
			c.Converge()

			c.Kill(West)
			c.RestartWith(East, ofEast)
			c.RestartWith(West, ofWest)
			c.InitializeSoon()
			c.Run(2 * time.Minute)
			c.Do(East, Creation("acme", East))
			c.Run(time.Second)
			for _, region := range []pb.Region{East, West} {
				if e := c.Do(region, Put("acme", "a", "1", "")).GetError(); e != nil {
					t.Errorf("%s says that it is %s, and answers a write with %v", region.Name(), c.Status(region).State, e)
				}
			}
		})
	}
}
