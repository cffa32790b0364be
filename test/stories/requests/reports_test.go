package requests

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestAVouchThatCannotBeRecordedNamesAWayOut(t *testing.T) {
	t.Parallel()
	for name, way := range map[string]struct {
		survivors int
		out       func(c *Cluster, survivor *Node, lost []*Node)
	}{
		"vouch for two disks": {2, func(c *Cluster, survivor *Node, _ []*Node) { c.DoAt(survivor, Vouch("disks")) }},
		"start two empty nodes": {1, func(c *Cluster, _ *Node, lost []*Node) {
			for _, n := range lost {
				c.StartNode(East, n, memfs.NewCrashable())
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, TwoSites)
			c.Create("acme", East)
			token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token
			c.Run(time.Second)
			c.Kill(East)
			c.Kill(West)
			for _, n := range c.Nodes[East][:way.survivors] {
				c.StartNode(East, n, n.Disk)
			}
			c.Run(5 * time.Second)
			survivor := c.Nodes[East][0]
			Equal(c, "the refusal", c.DoAt(survivor, Vouch("region")).GetError().GetCode(), pb.Code_CODE_CONFLICT)

			way.out(c, survivor, c.Nodes[East][way.survivors:])
			c.Eventually("the vouch is taken", func() bool { return c.DoAt(survivor, Vouch("region")).GetDone() != nil })
			c.Eventually("east has its records", func() bool { return c.DoAt(survivor, Get("acme", "a", token)).GetGet() != nil })
			c.Eventually("east writes", func() bool { return c.DoAt(survivor, Put("acme", "a", "2", "")).GetCommit() != nil })
		})
	}
}

func TestARegionIsServingUntilItLosesMostOfItsMachines(t *testing.T) {
	c := NewCluster(t, TwoSites, func(config *core.Config) { config.Shards = 1 })
	leader, others := c.LeaderOf(East, "acme")
	state := func() string {
		return c.DoAt(others[0], &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().State
	}
	leader.Machine.Pause()
	for range 10 {
		Equal(c, "the state, with one machine lost", state(), "serving")
		c.Run(100 * time.Millisecond)
	}
	others[1].Machine.Pause()
	c.Run(time.Second)
	Equal(c, "the state, with two machines lost", state(), "fenced")
}

// Each node's share of the lease ends at a slightly different time.
func TestNoNodeSaysFencedWhileAnotherHoldsTheLease(t *testing.T) {
	c := NewCluster(t)
	c.Isolate(East)
	holds := func(n *Node) bool { return n.Core.Vitals().HoldsLease }
	for i := 0; slices.ContainsFunc(c.Nodes[East], holds); i++ {
		if i == 100_000 {
			t.Fatal("the lease never ends")
		}
		for _, n := range c.Nodes[East] {
			if !holds(n) && c.DoAt(n, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus().State == "fenced" {
				Equal(c, "that a node holds the lease of a fenced region", slices.ContainsFunc(c.Nodes[East], holds), false)
			}
		}
		c.Run(100 * time.Microsecond)
	}
	Equal(c, "the state", c.Status(East).State, "fenced")
}

// A region whose lease has lapsed raises the epochs of its own tenants too.
func TestATakeoverCountsOnlyTheTenantsThatItTook(t *testing.T) {
	c := NewCluster(t)
	c.Create("ours", East)
	c.Create("theirs", West)
	c.Isolate(East)
	c.Kill(West)
	c.Witness.Kill()
	c.Run(10 * time.Second)
	c.Done(East, c.Begin(East, ConfirmWitnessStoppedToo(West)), 1)
	Equal(c, "the epoch of its own tenant", c.Tenant(East, "ours").Epoch, 11_003)
	Equal(c, "tenants taken", c.Takeovers(East)[0].Tenants, 1)
}
