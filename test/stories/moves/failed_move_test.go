package moves

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// A move is accepted, and its shard then has too long a backlog until the operation gives up. The backlog drains,
// and East's directory, or all of East, returns on disks from when the move was still running.
func TestAMoveThatFailedDoesNotRunAgainOnOldDisks(t *testing.T) {
	for name, whole := range map[string]bool{"the directory": false, "the region": true} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, ManualFailover, func(config *core.Config) { config.MemoryBytes = 64 << 20 })
			returning := NodesHolding(c, East, replica.DirectoryGroup)
			tenant := TenantApartFrom(c, East, returning)
			if whole {
				returning = c.Nodes[East]
			}
			c.Create(tenant, East)
			usual := c.Delay
			o := c.Begin(East, Move(West, tenant))
			c.Sever()
			for round := range 130 {
				_, await := c.SendAll(c.Next(East), noisyPuts(tenant, 100*round, 100)...)
				await()
			}
			c.NarrowLink(10 << 10)
			c.Heal()
			c.Run(10 * time.Second)
			old := c.Disks(East)
			awaitCancellation(c, East)
			c.Sent, c.Delay = nil, usual
			c.Run(5 * time.Minute)
			c.Converge()
			c.Ended(East, o, "failed")

			for _, n := range returning {
				n.Kill()
			}
			for _, n := range returning {
				c.StartNode(East, n, old[slices.Index(c.Nodes[East], n)])
			}
			c.Converge()
			c.Run(time.Minute)
			Equal(c, "the home", c.Tenant(East, tenant).GetHome(), East)
			c.Ended(East, o, "failed")
		})
	}
}

// awaitCancellation is for a region whose shards carry out no order.
func awaitCancellation(c *Cluster, region pb.Region) {
	c.Helper()
	c.Eventually("the order is cancelled", func() bool { return slices.ContainsFunc(c.Nodes[region], (*Node).HasMoved) })
}

func noisyPuts(tenant string, first, count int) (writes []*pb.Request) {
	for i := range count {
		writes = append(writes, Put(tenant, "a", Noise(first+i, 128), ""))
	}
	return writes
}

// West has the tenant, and East dies before it hears that.
func TestAMoveThatATakeoverCutShortCountsWhatItMoved(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region() == West && to.Site.Region() == East && slices.ContainsFunc(c.Nodes[East], (*Node).HasMoved)
	}
	o := c.Begin(East, Move(West, "acme"))
	c.AwaitOwner("acme", West)
	c.Kill(East)
	c.Eventually("West takes over", func() bool { return c.Status(West).Deposed == East })
	c.BringBack(East)
	o = c.Must(East, GetOperation(o.Id)).GetOperation()
	if home := c.Tenant(East, "acme").Home; o.State == "failed" && o.Done == 0 && home != East {
		t.Fatalf("the move has failed and counts 0 tenants, but the home is %s", home.Name())
	}
	c.Done(East, o, 1)
}

// A cut catches a move, and one region takes the other over. The operation says nothing until the rejoin.
func TestAMoveThatATakeoverCaughtInTransitSaysWhatBecameOfIt(t *testing.T) {
	for name, test := range map[string]struct {
		survivor, home pb.Region
		reseeded       bool
		moved          uint64
	}{
		"it is stranded":           {West, East, false, 0},
		"it is lost":               {West, East, true, 0},
		"its tenant is taken back": {East, West, false, 1},
		"its target is re-seeded":  {East, West, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, ManualFailover, func(c *core.Config) { c.Shards = 4 })
			deposed := test.survivor.Other()
			tenant, machines := c.TenantApartFromTheDirectory(deposed)
			c.Create(tenant, East)
			o := c.CutAsTenantsAreGivenUp(East, tenant)
			c.Ended(test.survivor, c.Begin(test.survivor, Failover(deposed)), "done")
			c.Run(time.Minute)
			Equal(c, "that it runs until the rejoin, and says so", c.Must(East, GetOperation(o.Id)).GetOperation().AwaitsRejoin(), true)
			if test.reseeded {
				for _, n := range machines {
					n.Kill()
				}
				for _, n := range machines {
					c.StartNode(deposed, n, memfs.NewCrashable())
				}
			}
			c.Heal()
			c.Converge()
			Equal(c, "the tenants that it counts", c.Ended(East, o, "failed").Done, test.moved)
			Equal(c, "the home", c.Tenant(East, tenant).Home, test.home)
		})
	}
}

// The move is lost with its shard's disks, and the re-seed gives West the tenant. An operator then brings it home, which the earlier order must not undo.
func TestAMoveThatWasLostIsNotCarriedOutAfterTheReseed(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover, func(c *core.Config) { c.Shards = 4 })
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	o := c.CutAsTenantsAreGivenUp(East, tenant)
	for _, n := range machines {
		n.Kill()
	}
	for _, n := range machines {
		c.StartNode(East, n, memfs.NewCrashable())
	}
	c.Heal()
	c.Converge()
	c.Done(West, c.Begin(West, Failback(East)), 1)
	Equal(c, "the tenants that it counts", c.Ended(East, o, "failed").Done, 0)
	Equal(c, "the owner", c.Tenant(East, tenant).Owner, East)
}

// East changes a home in a cut, and is taken over. Its directory has not heard from the shard, and West makes the change again.
func TestAStrandedChangeOfHomeIsCounted(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", West)
	c.Ended(East, c.Begin(East, Failover(West)), "done")
	c.Converge()
	c.Cut()
	o := c.Begin(East, Move(East, "acme"))
	c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.Nodes[East], (*Node).HasMoved) })
	c.Kill(East)
	c.Ended(West, c.Begin(West, Failover(East)), "done")
	c.BringBack(East)
	Equal(c, "the home", c.Tenant(East, "acme").Home, East)
	Equal(c, "the tenants that it counts", c.Ended(East, o, "failed").Done, 1)
}

// West dies for good while as many moves wait as may run at once.
func TestMovesThatWaitForADeposedRegionKeepNoOrderOut(t *testing.T) {
	c, tenants := newShops(t, limits.RunningOperations+1)
	var operations []*pb.Operation
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	var orders []*pb.Request
	for _, tenant := range tenants[1:] {
		orders = append(orders, Move(West, tenant))
	}
	answers, await := c.SendAll(c.Next(East), orders...)
	await()
	for _, answer := range answers {
		operations = append(operations, answer.GetOperation())
	}
	refuses(c, pb.Code_CODE_OVERLOADED, East, Move(East, tenants[0]))
	c.Kill(West)
	c.Eventually("East takes over", func() bool { return c.Status(East).Deposed == West })
	c.Owns(East, uint64(len(tenants)))
	c.Run(5 * time.Second)
	c.Done(East, c.Begin(East, Move(East, tenants[0])), 1)

	c.BringBack(West)
	for i, o := range operations {
		Equal(c, "that it counts its tenant", c.Ended(East, o, "failed").Done == 1, c.Tenant(East, tenants[i+1]).Home == West)
	}
}

// As in the first test, but the cancellation is still in the backlog when all of East returns on old disks. So the operation cannot have failed yet.
func TestAMoveThatFailedDoesNotRunAgainThoughItsCancellationWasLost(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(config *core.Config) { config.MemoryBytes = 64 << 20 })
	c.Create("acme", East)
	usual := c.Delay
	o := c.Begin(East, Move(West, "acme"))
	c.Sever()
	for round := range 130 {
		_, await := c.SendAll(c.Next(East), noisyPuts("acme", 100*round, 100)...)
		await()
	}
	c.NarrowLink(10 << 10)
	c.Heal()
	c.Run(10 * time.Second)
	old := c.Disks(East)
	awaitCancellation(c, East)
	c.Run(5 * time.Second)
	said := c.Must(East, GetOperation(o.Id)).GetOperation().State
	c.Kill(East)
	c.Sent, c.Delay = nil, usual
	c.RestartWith(East, old)
	c.Run(5 * time.Minute)
	home := c.Tenant(East, "acme").Home
	if said == "failed" && home != East {
		t.Fatalf("the move had failed, and now the home is %s", home.Name())
	}
	c.Ended(East, o, map[pb.Region]string{East: "failed", West: "done"}[home])
}

// One shard has moved its tenant, and the other is held up. West's copy of the first then loses its disks, and East takes that tenant back to re-seed it.
func TestAMoveIsNotDoneIfAReseedTookTenantsBackWhileItRan(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover, func(c *core.Config) { c.Shards = 4 })
	early, machines := c.TenantApartFromTheDirectory(West)
	late := TenantApartFrom(c, West, machines)
	c.Create(early, East)
	c.Create(late, East)
	holdUp := NodesHolding(c, West, replica.GroupID(pb.ShardOf(late, c.Config.Shards)))
	var last machine.Topic
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) { last = topic }
	c.Blocked = func(_, to machine.Peer) bool {
		return last == machine.TopicMirror && slices.ContainsFunc(holdUp, func(n *Node) bool { return n.Peer == to })
	}
	o := c.Begin(East, Move(West, early, late))
	c.Poll(East, GetOperation(o.Id), func(r *pb.Response) bool { return r.GetOperation().GetDone() == 1 })
	for _, n := range machines {
		n.Kill()
	}
	for _, n := range machines {
		c.StartNode(West, n, memfs.NewCrashable())
	}
	c.AwaitOwner(early, East)
	Equal(c, "its state", c.Must(East, GetOperation(o.Id)).GetOperation().State, "running")
	c.Heal()
	c.Converge()
	Equal(c, "the owner", c.Tenant(East, early).Owner, East)
	Equal(c, "the tenants that it counts", c.Ended(East, o, "failed").Done, 2)
	c.Done(East, c.Begin(East, Failback(West)), 1)
}
