package health

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// hangUnderAWrite hangs some of East's disks, and waits until a write to a tenant has long been stuck.
func hangUnderAWrite(c *Cluster, tenant string, nodes ...*Node) {
	leader, _ := c.LeaderOf(East, tenant)
	for _, n := range nodes {
		n.Machine.HangDisk()
	}
	leader.Core.Submit("test", []*pb.Request{Put(tenant, "a", "1", "")}, func(*pb.Response) {})
	c.Run(15 * time.Second)
}

func TestRecoverTakesOverFromACellThatCanCommitNothing(t *testing.T) {
	for name, hung := range map[string]int{"all its disks hang": 3, "two do": 2} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6)
			tenant := TenantApartFrom(c, East, NodesHolding(c, East, replica.DirectoryGroup))
			c.Create(tenant, East)
			nodes := NodesHolding(c, East, replica.GroupID(pb.ShardOf(tenant, c.Config.Shards)))[:hung]
			hangUnderAWrite(c, tenant, nodes...)
			Equal(c, "the number of nodes that are named", len(strings.Fields(named(c, pb.WaitDisksHang))), hung)

			Equal(c, "the number of assumptions", len(c.Recover()), 0)
			Equal(c, "the owner", c.Tenant(West, tenant).GetOwner(), West)
			c.Must(West, Put(tenant, "a", "2", ""))
			for _, n := range nodes {
				n.Machine.FreeDisk()
			}
			c.Converge()
		})
	}
}

func TestRecoverTakesOverFromHungDisksUnderManualFailover(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(c *core.Config) { c.ManualFailover = true })
	c.WithAFollower()
	hangUnderAWrite(c, "acme", c.Nodes[East]...)
	Equal(c, "the owner at first", c.Tenant(West, "acme").GetOwner(), East)
	Equal(c, "the number of assumptions", len(c.Recover()), 0)
	c.Must(West, Put("acme", "a", "2", ""))
	Equal(c, "the owner", c.Tenant(West, "acme").GetOwner(), West)
}

func TestWithNoWitnessRecoverAsksForARegionWhoseDisksHangToBeStopped(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(c *core.Config) { c.Witness = "" })
	c.WithAFollower()
	hangUnderAWrite(c, "acme", c.Nodes[East]...)
	c.RecoverAsTold(func(wait *pb.Wait) {
		Equal(c, "the wait", wait.Code, pb.WaitDisksHang)
		for _, n := range c.Nodes[East] {
			n.Kill()
		}
	})
	c.Must(West, Put("acme", "a", "2", ""))
	Equal(c, "the owner", c.Tenant(West, "acme").GetOwner(), West)
}

func TestOneHungDiskOrAHangThatHasEndedCallsForNoTakeover(t *testing.T) {
	c := NewCluster(t, WithOneLog, func(c *core.Config) { c.ManualFailover = true })
	leader, follower, other := c.WithAFollower()
	hangUnderAWrite(c, "acme", follower)
	Equal(c, "the nodes that are named", named(c, pb.WaitDisksHang), "")

	// The node whose disk hangs cannot tell that the others go on without it.
	c.Blocked = func(from, to machine.Peer) bool { return from == follower.Peer || to == follower.Peer }
	c.Run(5 * time.Second)
	status := c.DoAt(follower, &pb.Request{Body: &pb.Request_Status{Status: &pb.StatusRequest{}}}).GetStatus()
	Equal(c, "the waits at a node that is cut off too", len(status.Waits), 0)
	c.Heal()
	c.Run(5 * time.Second)

	hangUnderAWrite(c, "acme", leader, other)
	for _, n := range c.Nodes[East] {
		n.Machine.FreeDisk()
	}
	c.Recover()
	Equal(c, "the number of takeovers", len(c.Takeovers(West)), 0)
}

func TestRecoverAsksForASurvivorWhoseDisksHangToBeStopped(t *testing.T) {
	c := NewCluster(t, WithOneLog)
	c.WithAFollower()
	c.Kill(West)
	c.Eventually("East has taken over", func() bool { return len(c.Takeovers(East)) == 1 })
	hangUnderAWrite(c, "acme", c.Nodes[East]...)
	c.StartRegion(West)
	c.RecoverAsTold(func(wait *pb.Wait) {
		Equal(c, "the wait", wait.Code, pb.WaitDisksHang)
		c.Kill(East)
	})
	c.Must(West, Put("acme", "a", "2", ""))
}

func TestAShardThatNobodyWritesToIsNotWritableOnDisksThatHang(t *testing.T) {
	c := NewCluster(t, WithOneLog, ManualFailover)
	c.WithAFollower()
	hangUnderAWrite(c, "acme", c.Nodes[East]...)
	statuses := c.Statuses()
	for _, shard := range statuses[East].Shards {
		shard.Writable = true // as one says that has no write under way
	}
	Equal(c, "that recover would call every shard writable", statuses.ShardsWritable(), false)
}
