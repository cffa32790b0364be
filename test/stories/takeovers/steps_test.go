package takeovers

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

const steppedTenants = 60

// takeOverInSteps kills East, and returns as soon as West has taken over, with most of the tenants yet to be claimed.
func takeOverInSteps(t *testing.T) (c *Cluster, last string) {
	c = NewCluster(t, func(c *core.Config) { c.Shards, c.StepTenants = 1, 4 })
	for i := range steppedTenants {
		last = fmt.Sprintf("shop-%02d", i)
		c.Create(last, East)
	}
	c.Crash(East)
	c.RunUntil(time.Minute, func() bool { return handoversPending(c, West) })
	Equal(c, "the last tenant's epoch", c.Must(West, Put(last, "x", "1", "")).GetCommit().GetEpoch(), 2)
	Equal(c, "that its write came before its step", handoversPending(c, West), true)
	return c, last
}

func handoversPending(c *Cluster, region pb.Region) bool {
	return slices.ContainsFunc(c.Nodes[region], func(n *Node) bool {
		return slices.ContainsFunc(slices.Collect(n.Core.Replicas), (*shard.Shard).HandoversPending)
	})
}

func TestATakeoverInStepsOutlivesARestartAndIsFailedBack(t *testing.T) {
	c, last := takeOverInSteps(t)
	c.StopFor(0, c.Crash, West)
	c.StartRegion(East)
	c.Converge()
	Equal(c, "the tenants that were taken", c.Takeovers(East)[0].Tenants, steppedTenants)
	c.Done(West, c.Begin(West, Failback(East)), steppedTenants)
	c.Owns(East, steppedTenants)
	Equal(c, "the epoch at home", c.EpochOfAWrite(East, last), 3)
}

func TestAFailbackThatATakeoverCutsShortCountsWhatItMoved(t *testing.T) {
	c, last := takeOverInSteps(t)
	c.StartRegion(East)
	c.Converge()
	failback := c.Begin(West, Failback(East))
	c.Run(time.Second)
	c.Crash(West)
	c.EpochOfAWrite(East, last)
	c.StartRegion(West)
	c.Converge()
	moved := c.Ended(West, failback, "failed").Done
	Equal(c, "that it had moved some", moved > 0, true)
	Equal(c, "the tenants that were moved or taken", moved+c.Takeovers(East)[1].Tenants, steppedTenants)
}
