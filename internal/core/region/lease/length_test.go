package lease_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// setLength restarts nodes one at a time with another length, as an operator would. No region may stop writing.
func (c *cluster) setLength(length lease.Length, nodes ...*node) {
	for _, n := range nodes {
		n.length = length
		c.kill(n)
		c.throughout(3*time.Second, "both regions write without "+n.name, c.undisturbed)
		c.start(n)
		c.within(4*time.Second, n.name+" writes again", c.undisturbed)
		c.throughout(6*time.Second, "both regions write", c.undisturbed)
	}
}

func TestTheLengthChangesOnARunningCluster(t *testing.T) {
	scenario(t, withWitness, func(c *cluster) {
		c.setLength(lease.Shortest, c.nodes...)
		c.cut()
		c.throughout(20*time.Second, "both regions write", c.undisturbed)
		c.setLength(lease.Longest, c.nodes...)
	})
}

func TestARegionIsTakenOverAfterItsOwnLength(t *testing.T) {
	for _, lengths := range [][2]lease.Length{{lease.Shortest, lease.Shortest}, {lease.Shortest, lease.Longest}, {lease.Longest, lease.Shortest}} {
		t.Run(fmt.Sprint(lengths), func(t *testing.T) {
			scenario(t, withWitness, func(c *cluster) {
				c.setLength(lengths[0], c.region(pb.East)...)
				c.setLength(lengths[1], c.region(pb.West)...)
				c.isolate(pb.East)
				c.throughout(lengths[0].WaitOut(), "west waits", c.every(pb.West, func(s *lease.Service) bool { return !oldLeaseExpired(s) }))
				c.westTakesOver(lengths[0].Silence() - lengths[0].WaitOut() + time.Second)
			})
		})
	}
}

func TestATakeoverWaitsOutTheOtherRegionsLength(t *testing.T) {
	for name, lost := range map[string]machine.Site{"the witness": machine.West, "the survivor": machine.Witness} {
		t.Run("granted by "+name, func(t *testing.T) {
			scenario(t, longLeases, func(c *cluster) {
				c.setLength(lease.Shortest, c.region(pb.West)...)
				c.sever(machine.East, lost)
				c.wait(10 * time.Second)
				c.isolate(pb.East)
				c.must(c.takeOver(pb.West, lease.NoWord))
				c.westTakesOver(6 * time.Second)
			})
		})
	}
}

// East's leader sleeps with a long lease, and the next asks for short ones. The cluster's own check is the assertion.
func TestAShortLeaseDoesNotHideALongOne(t *testing.T) {
	scenario(t, longLeases, func(c *cluster) {
		sleeper := c.leader(pb.East)
		for _, n := range c.region(pb.East) {
			if n != sleeper {
				c.setLength(lease.Shortest, n)
			}
		}
		c.sever(machine.East, machine.Witness)
		c.wait(10 * time.Second)
		c.pause(sleeper)
		c.within(3*time.Second, "east has another leader", func() bool { return c.leader(pb.East) != sleeper })
		c.wait(500 * time.Millisecond)
		c.cut()
		c.must(c.takeOver(pb.West, lease.NoWord))
		c.westTakesOver(6 * time.Second)
	})
}
