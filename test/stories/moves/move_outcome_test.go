package moves

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The directory's leader dies while it stores the tenants of a large move, which therefore never becomes an operation.
// The next move, of one other tenant, gets the same serial, and is resumed by a third leader.
func TestAMoveTakesOnlyTheTenantsThatItNames(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.HandoverBytes, config.MemoryBytes = 64<<20, 64<<20 })
	var tenants []string
	for i := range 4000 {
		tenants = append(tenants, fmt.Sprintf("tenant-%04d", i))
	}
	for names := range slices.Chunk(tenants, 50) {
		created := 0
		for _, name := range names {
			c.Next(East).Core.Submit("test", []*pb.Request{Creation(name, East)}, func(r *pb.Response) {
				if created++; r.GetError() != nil {
					c.Fatal(r)
				}
			})
		}
		c.Eventually("the tenants exist", func() bool { return created == len(names) })
	}
	c.Create("acme", East)
	restartLeader := func() {
		n := c.Leader(East, replica.DirectoryGroup)
		n.Crash()
		c.StartNode(East, n, n.Disk)
	}

	first, appends := c.Leader(East, replica.DirectoryGroup), 0
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if from.Name == first.Name && topic == machine.TopicLeaseRaft && len(body) > 10_000 {
			appends++ // of a thousand names, to one follower
		}
	}
	first.Core.Submit("test", []*pb.Request{Move(West, tenants...)}, func(*pb.Response) {})
	c.RunUntil(time.Minute, func() bool { return appends >= 5 })
	restartLeader()

	o := c.Poll(East, Move(West, "acme"), func(r *pb.Response) bool { return r.GetOperation() != nil }).GetOperation()
	restartLeader()
	o = c.Ended(East, o, "done")
	c.Converge()
	listed := len(c.Must(East, ListOperations()).GetListOperations().GetItems())
	if moved := c.Status(West).TenantsOwned; o.Done != 1 || listed == 1 && moved != 1 {
		t.Fatalf("of %d operations, the move of one tenant says %v; West owns %d tenants", listed, o, moved)
	}
}

// moveBehindABacklog begins a move of acme out of East, and returns once East has given it up.
// The link is healthy but narrow, and the move waits behind the writes of a cut, which take some seconds to cross.
func moveBehindABacklog(t *testing.T) (c *Cluster, first *pb.Operation) {
	c = NewCluster(t)
	c.Create("acme", East)
	c.Cut()
	c.Run(2 * time.Second)
	for i := range 150 {
		c.Must(East, Put("acme", "a", Noise(i, 16<<10), ""))
	}
	c.NarrowLink(100 << 10)
	c.Heal()
	c.Run(2 * time.Second)
	first = c.Begin(East, Move(West, "acme"))
	c.Eventually("East has given acme up", func() bool { return c.Tenant(East, "acme").GetOwner() == West })
	Equal(c, "that the move waits behind most of the writes", c.Status(East).Link.BacklogEvents > 100, true)
	return c, first
}

// The order is sent again, as the answer "the directory changed leader meanwhile" advises. It must not be done before
// West has the tenant: an operator who then stops East strands the backlog.
func TestARepeatedMoveIsNotDoneWhileItsTenantIsInTransit(t *testing.T) {
	c, _ := moveBehindABacklog(t)
	second := c.Do(East, Move(West, "acme")).GetOperation()
	if second == nil {
		return // A refusal is true.
	}
	second = c.Ended(East, second, "done")
	if e := c.Do(West, Put("acme", "b", "1", "")).GetError(); e != nil {
		t.Fatalf("%v; but West says that the owner is %s, and answers a write with %v", second, c.Tenant(West, "acme").GetOwner().Name(), e)
	}
}

// The operator takes the move back, and sends that to West, which East now names as the owner.
func TestAMoveBackThatIsDoneLeavesTheTenantAtItsTarget(t *testing.T) {
	c, first := moveBehindABacklog(t)
	back := c.Do(West, Move(East, "acme")).GetOperation()
	if back == nil {
		return // A refusal is true.
	}
	back = c.Ended(West, back, "done")
	c.Ended(East, first, "done")
	c.Converge()
	if owner := c.Tenant(East, "acme").GetOwner(); owner != East {
		t.Fatalf("the last order was a move to East, and says %v; the owner is %s", back, owner.Name())
	}
}

// A cut catches acme in transit, and a neighbour in its shard goes on writing. After the heal the move arrives at once,
// and the backlog behind it takes over half a minute to drain.
func TestAMoveThatWasCarriedOutIsNotSaidToHaveFailed(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })
	c.Create("acme", East)
	c.Create("bolt", East)
	o := c.CutAsTenantsAreGivenUp(East, "acme")
	for round := range 130 {
		var writes []*pb.Request
		for i := range 100 {
			writes = append(writes, Put("bolt", "a", Noise(100*round+i, 128), ""))
		}
		_, await := c.SendAll(c.Next(East), writes...)
		await()
	}
	c.NarrowLink(10 << 10)
	c.Heal()
	c.Run(40 * time.Second)

	o = c.Must(East, GetOperation(o.GetId())).GetOperation()
	if owner := c.Tenant(West, "acme").GetOwner(); owner == West && o.State == "failed" {
		t.Fatalf("West owns acme and writes it under epoch %d, and the move says %v", c.EpochOfAWrite(West, "acme"), o)
	}
}

// Two machines of West's directory are down, so West has no lease, and can take no order to hand anything back.
// Its other machines answer, and the tenant's shard is sound. The move must not leave the tenant without a writer.
func TestAMoveGivesNoTenantToARegionThatCannotWrite(t *testing.T) {
	for name, setting := range map[string]func(*core.Config){"two sites": TwoSites, "manual failover": ManualFailover} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 6, setting)
			down := NodesHolding(c, West, replica.DirectoryGroup)[:2]
			tenant := TenantApartFrom(c, West, down)
			c.Create(tenant, East)
			for _, n := range down {
				n.Kill()
			}
			c.Run(time.Minute)

			o := c.Do(East, Move(West, tenant)).GetOperation()
			c.Run(time.Minute)
			if e := c.Do(East, Put(tenant, "a", "1", "")).GetError(); e != nil {
				t.Fatalf("the move says %v, and a minute later a write is answered %v\nA move back is answered %v",
					c.Do(East, GetOperation(o.GetId())), e, c.DoAt(c.Nodes[West][5], Move(East, tenant)))
			}
		})
	}
}

// East's disks are copied while a move is under way. It ends, the tenant is moved back, and East then returns on the copies.
func TestAFinishedMoveDoesNotRunAgainOnOldDisks(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	away := c.Begin(East, Move(West, "acme"))
	old := c.Disks(East)
	c.Ended(East, away, "done")
	c.Ended(West, c.Begin(West, Move(East, "acme")), "done")
	c.Must(East, Put("acme", "a", "1", ""))
	c.Converge()

	c.RestartWith(East, old)
	c.Converge()
	c.Ended(West, c.Begin(West, Failback(East)), "done")
	c.Run(time.Minute)
	Equal(c, "the owner", c.Tenant(East, "acme").GetOwner(), East)
	c.Done(East, away, 1)
}

// Only the directory's machines return on the copies, and the shard has since carried out more orders than it remembers.
func TestAFinishedMoveDoesNotRunAgainOnceItsShardHasForgottenIt(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	tenant := TenantApartFrom(c, East, seats)
	c.Create(tenant, East)
	away := c.Begin(East, Move(West, tenant))
	old := c.Disks(East)
	c.Ended(East, away, "done")
	for range 64 {
		c.Ended(West, c.Begin(West, Move(East, tenant)), "done")
		c.Ended(East, c.Begin(East, Move(West, tenant)), "done")
	}
	c.Ended(West, c.Begin(West, Move(East, tenant)), "done")

	for _, n := range seats {
		n.Kill()
	}
	for _, n := range seats {
		c.StartNode(East, n, old[slices.Index(c.Nodes[East], n)])
	}
	c.Converge()
	c.Run(time.Minute)
	Equal(c, "the owner", c.Tenant(East, tenant).GetOwner(), East)
	c.Ended(East, away, "unknown")
}

// A move is ordered twice, so the second finds nothing to do. The tenant is moved back, and the directory returns on disks from during the second.
func TestAnOrderThatMovedNothingDoesNotRunAgain(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover)
	seats := NodesHolding(c, East, replica.DirectoryGroup)
	tenant := TenantApartFrom(c, East, seats)
	c.Create(tenant, East)
	c.Ended(East, c.Begin(East, Move(West, tenant)), "done")
	again := c.Begin(East, Move(West, tenant))
	old := c.Disks(East)
	c.Ended(East, again, "done")
	c.Ended(West, c.Begin(West, Move(East, tenant)), "done")

	for _, n := range seats {
		n.Kill()
	}
	for _, n := range seats {
		c.StartNode(East, n, old[slices.Index(c.Nodes[East], n)])
	}
	c.Converge()
	c.Run(time.Minute)
	Equal(c, "the owner", c.Tenant(East, tenant).GetOwner(), East)
}
