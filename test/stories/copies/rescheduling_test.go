package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// demandOneWriter writes acme through each of the nodes, without waiting for answers. No write may be acknowledged under
// a lower epoch than one that was acknowledged before it was sent. It returns the highest epoch.
func demandOneWriter(c *Cluster, d time.Duration, nodes ...*Node) uint64 {
	c.Helper()
	var highest uint64
	var late int
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			seen := highest
			n.Core.Submit("test", []*pb.Request{Put("acme", n.Name, "1", "")}, func(r *pb.Response) {
				epoch := r.GetCommit().GetEpoch()
				if epoch != 0 && epoch < seen {
					late++
				}
				highest = max(highest, epoch)
			})
		}
	}
	Equal(c, "the writes under a stale epoch", late, 0)
	return highest
}

// endRescheduling demands that the successors wait for the word, and that it is all they need once it is true.
func endRescheduling(c *Cluster, former []*Node, epoch uint64) {
	c.Helper()
	Equal(c, "that the former machines went on writing", epoch > 0, true)
	Equal(c, "that East says why it waits", c.WaitsFor(East, pb.WaitPredecessorMayRun), true)
	c.RecoverWithout(former, epoch)
	c.DemandEveryTenantWritable()
	Equal(c, "that their last writes are listed as lost", len(c.Losses(West)) > 0, true)
}

// routeWitnessTo lets machines that share their addresses with successors reach the witness.
func routeWitnessTo(c *Cluster, former []*Node) {
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		if to.Site == machine.Witness {
			return []*sim.Machine{c.Witness}
		}
		targets := route(from, to)
		for _, n := range former {
			if from == c.Witness && n.Peer == to {
				targets = append(targets, n.Machine)
			}
		}
		return targets
	}
}

func TestBetweenTwoSitesARescheduledRegionWaitsForTheWord(t *testing.T) {
	EachRescheduling(t, TwoSites, func(c *Cluster, former []*Node) {
		endRescheduling(c, former, demandOneWriter(c, 90*time.Second, c.Nodes[West][0], former[0]))
	})
}

func TestARescheduledRegionThatLostTheWitnessIsWaitedOut(t *testing.T) {
	EachRescheduling(t, WithWitness, func(c *Cluster, former []*Node) {
		demandOneWriter(c, 90*time.Second, c.Nodes[West][0], former[0])
		c.DemandEveryTenantWritable()
	})
}

func TestARescheduledRegionThatReachesTheWitnessIsWaitedOut(t *testing.T) {
	EachRescheduling(t, WithWitness, func(c *Cluster, former []*Node) {
		routeWitnessTo(c, former)
		demandOneWriter(c, 90*time.Second, c.Nodes[West][0], former[0])
		c.DemandEveryTenantWritable()
	})
}

// East grants its own lease, beside a witness that never restarts. West returns after the rescheduling.
func TestARescheduledSurvivorWaitsForTheWord(t *testing.T) {
	t.Parallel()
	for disks, diskFor := range SuccessorsDisks {
		t.Run(disks, func(t *testing.T) {
			c := NewClusterWithATenantEach(t)
			c.Crash(West)
			c.AwaitOwner("zenith", East)
			former := slices.Clone(c.Nodes[East][:2])
			c.ReplaceAtTheSameAddressesOn(diskFor, former, new([]*Node))
			c.Run(10 * time.Second)
			c.StartRegion(West)
			endRescheduling(c, former, demandOneWriter(c, time.Minute, c.Nodes[West][0], former[0]))
		})
	}
}

func TestSuccessorsAtOtherAddressesWaitForTheWord(t *testing.T) {
	t.Parallel()
	for name, configure := range map[string]func(*core.Config){"two sites": TwoSites, "a survivor": WithWitness} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterWithATenantEach(t, configure)
			if c.Witness != nil {
				c.Crash(West)
				c.AwaitOwner("zenith", East)
			}
			former := slices.Clone(c.Nodes[East][:2])
			replaceRunningMachines(c, former, new([]*Node))
			c.Run(10 * time.Second)
			if c.Witness != nil {
				c.StartRegion(West)
			}
			endRescheduling(c, former, demandOneWriter(c, time.Minute, c.Nodes[West][0], former[0]))
		})
	}
}
