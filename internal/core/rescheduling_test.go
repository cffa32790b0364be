package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories some of East's machines are cut off, and a scheduler starts their nodes again elsewhere. Nothing has
// moved, no former machine reboots, the calendars are right, and no operator says anything until they are powered off.

var successorsDisks = map[string]func(former *node) *memfs.FS{
	"empty":  func(*node) *memfs.FS { return memfs.NewCrashable() },
	"copies": (*node).synced,
}

func withWitness(*core.Config) {}

func newClusterWithATenantEach(t *testing.T, configure ...func(*core.Config)) *cluster {
	c := newCluster(t, configure...)
	c.useRightCalendar()
	c.create("acme", east)
	c.create("zenith", west)
	c.must(east, put("acme", "x", "0", ""))
	return c
}

// demandOneWriter writes acme through each of the nodes, without waiting for answers. No write may be acknowledged under
// a lower epoch than one that was acknowledged before it was sent. It returns the highest epoch.
func (c *cluster) demandOneWriter(d time.Duration, nodes ...*node) uint64 {
	c.Helper()
	var highest uint64
	var late int
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			seen := highest
			n.core.Submit("test", []*pb.Request{put("acme", n.name, "1", "")}, func(r *pb.Response) {
				epoch := r.GetCommit().GetEpoch()
				if epoch != 0 && epoch < seen {
					late++
				}
				highest = max(highest, epoch)
			})
		}
	}
	equal(c, "the writes under a stale epoch", late, 0)
	return highest
}

func (c *cluster) demandEveryTenantWritable() {
	c.Helper()
	c.converge()
	for _, tenant := range []string{"acme", "zenith"} {
		c.epochOfAWrite(east, tenant)
		c.epochOfAWrite(west, tenant)
	}
}

// endRescheduling demands that the successors wait for the word, and that it is all they need once it is true.
func (c *cluster) endRescheduling(former []*node, epoch uint64) {
	c.Helper()
	equal(c, "that the former machines went on writing", epoch > 0, true)
	equal(c, "that East says why it waits", c.waitsFor(east, pb.WaitPredecessorMayRun), true)
	c.recoverWithout(former, epoch)
	c.demandEveryTenantWritable()
	equal(c, "that their last writes are listed as lost", len(c.losses(west)) > 0, true)
}

// routeWitnessTo lets machines that share their addresses with successors reach the witness.
func (c *cluster) routeWitnessTo(former []*node) {
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		if to.Site == machine.Witness {
			return []*sim.Machine{c.witness}
		}
		targets := route(from, to)
		for _, n := range former {
			if from == c.witness && n.peer == to {
				targets = append(targets, n.machine)
			}
		}
		return targets
	}
}

func eachRescheduling(t *testing.T, configure func(*core.Config), story func(c *cluster, former []*node)) {
	t.Parallel()
	for disks, diskFor := range successorsDisks {
		for _, replaced := range []int{2, 3} {
			t.Run(fmt.Sprint(disks, "/", replaced), func(t *testing.T) {
				c := newClusterWithATenantEach(t, configure)
				former := slices.Clone(c.nodes[east][:replaced])
				c.replaceAtTheSameAddressesOn(diskFor, former, new([]*node))
				story(c, former)
			})
		}
	}
}

func TestBetweenTwoSitesARescheduledRegionWaitsForTheWord(t *testing.T) {
	eachRescheduling(t, twoSites, func(c *cluster, former []*node) {
		c.endRescheduling(former, c.demandOneWriter(90*time.Second, c.nodes[west][0], former[0]))
	})
}

func TestARescheduledRegionThatLostTheWitnessIsWaitedOut(t *testing.T) {
	eachRescheduling(t, withWitness, func(c *cluster, former []*node) {
		c.demandOneWriter(90*time.Second, c.nodes[west][0], former[0])
		c.demandEveryTenantWritable()
	})
}

func TestARescheduledRegionThatReachesTheWitnessIsWaitedOut(t *testing.T) {
	eachRescheduling(t, withWitness, func(c *cluster, former []*node) {
		c.routeWitnessTo(former)
		c.demandOneWriter(90*time.Second, c.nodes[west][0], former[0])
		c.demandEveryTenantWritable()
	})
}

// East grants its own lease, beside a witness that never restarts. West returns after the rescheduling.
func TestARescheduledSurvivorWaitsForTheWord(t *testing.T) {
	t.Parallel()
	for disks, diskFor := range successorsDisks {
		t.Run(disks, func(t *testing.T) {
			c := newClusterWithATenantEach(t)
			c.crash(west)
			c.awaitOwner("zenith", east)
			former := slices.Clone(c.nodes[east][:2])
			c.replaceAtTheSameAddressesOn(diskFor, former, new([]*node))
			c.Run(10 * time.Second)
			c.start(west)
			c.endRescheduling(former, c.demandOneWriter(time.Minute, c.nodes[west][0], former[0]))
		})
	}
}

func TestSuccessorsAtOtherAddressesWaitForTheWord(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"two sites": twoSites, "a survivor": withWitness} {
		t.Run(name, func(t *testing.T) {
			c := newClusterWithATenantEach(t, configure)
			if c.witness != nil {
				c.crash(west)
				c.awaitOwner("zenith", east)
			}
			former := slices.Clone(c.nodes[east][:2])
			c.replaceRunningMachines(former, new([]*node))
			c.Run(10 * time.Second)
			if c.witness != nil {
				c.start(west)
			}
			c.endRescheduling(former, c.demandOneWriter(time.Minute, c.nodes[west][0], former[0]))
		})
	}
}
