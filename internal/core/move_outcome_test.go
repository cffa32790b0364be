package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The directory's leader dies while it stores the tenants of a large move, which therefore never becomes an operation.
// The next move, of one other tenant, gets the same serial, and is resumed by a third leader.
func TestAMoveTakesOnlyTheTenantsThatItNames(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.HandoverBytes, config.MemoryBytes = 64<<20, 64<<20 })
	var tenants []string
	for i := range 4000 {
		tenants = append(tenants, fmt.Sprintf("tenant-%04d", i))
	}
	for names := range slices.Chunk(tenants, 50) {
		created := 0
		for _, name := range names {
			c.next(east).core.Submit("test", []*pb.Request{creation(name, east)}, func(r *pb.Response) {
				if created++; r.GetError() != nil {
					c.Fatal(r)
				}
			})
		}
		c.eventually("the tenants exist", func() bool { return created == len(names) })
	}
	c.create("acme", east)
	restartLeader := func() {
		n := c.leader(east, replica.DirectoryGroup)
		n.crash()
		c.startNode(east, n, n.disk)
	}

	first, appends := c.leader(east, replica.DirectoryGroup), 0
	c.Sent = func(from machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if from.Name == first.name && topic == machine.TopicLeaseRaft && len(body) > 10_000 {
			appends++ // of a thousand names, to one follower
		}
	}
	first.core.Submit("test", []*pb.Request{move(west, tenants...)}, func(*pb.Response) {})
	c.RunUntil(time.Minute, func() bool { return appends >= 5 })
	restartLeader()

	o := c.poll(east, move(west, "acme"), func(r *pb.Response) bool { return r.GetOperation() != nil }).GetOperation()
	restartLeader()
	o = c.ended(east, o, "done")
	c.converge()
	listed := len(c.must(east, listOperations()).GetListOperations().GetItems())
	if moved := c.status(west).TenantsOwned; o.Done != 1 || listed == 1 && moved != 1 {
		t.Fatalf("of %d operations, the move of one tenant says %v; West owns %d tenants", listed, o, moved)
	}
}

// moveBehindABacklog begins a move of acme out of East, and returns once East has given it up.
// The link is healthy but narrow, and the move waits behind writes that take some seconds to cross.
func moveBehindABacklog(t *testing.T) (c *cluster, first *pb.Operation) {
	c = newCluster(t)
	c.create("acme", east)
	c.narrowLink(100 << 10)
	for i := range 150 {
		c.must(east, put("acme", "a", noise(i, 16<<10), ""))
	}
	first = c.begin(east, move(west, "acme"))
	c.eventually("East has given acme up", func() bool { return c.tenant(east, "acme").GetOwner() == west })
	return c, first
}

// The order is sent again, as the answer "the directory changed leader meanwhile" advises. It must not be done before
// West has the tenant: an operator who then stops East strands the backlog.
func TestARepeatedMoveIsNotDoneWhileItsTenantIsInTransit(t *testing.T) {
	c, _ := moveBehindABacklog(t)
	second := c.do(east, move(west, "acme")).GetOperation()
	if second == nil {
		return // A refusal is true.
	}
	second = c.ended(east, second, "done")
	if e := c.do(west, put("acme", "b", "1", "")).GetError(); e != nil {
		t.Fatalf("%v; but West says that the owner is %s, and answers a write with %v", second, c.tenant(west, "acme").GetOwner().Name(), e)
	}
}

// The operator takes the move back, and sends that to West, which East now names as the owner.
func TestAMoveBackThatIsDoneLeavesTheTenantAtItsTarget(t *testing.T) {
	c, first := moveBehindABacklog(t)
	back := c.do(west, move(east, "acme")).GetOperation()
	if back == nil {
		return // A refusal is true.
	}
	back = c.ended(west, back, "done")
	c.ended(east, first, "done")
	c.converge()
	if owner := c.tenant(east, "acme").GetOwner(); owner != east {
		t.Fatalf("the last order was a move to East, and says %v; the owner is %s", back, owner.Name())
	}
}

// A cut catches acme in transit, and a neighbour in its shard goes on writing. After the heal the move arrives at once,
// and the backlog behind it takes over half a minute to drain.
func TestAMoveThatWasCarriedOutIsNotSaidToHaveFailed(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards, config.MemoryBytes = 1, 64<<20 })
	c.create("acme", east)
	c.create("bolt", east)
	o := c.cutAsTenantsAreGivenUp(east, "acme")
	for round := range 130 {
		var writes []*pb.Request
		for i := range 100 {
			writes = append(writes, put("bolt", "a", noise(100*round+i, 128), ""))
		}
		_, await := c.sendAll(c.next(east), writes...)
		await()
	}
	c.narrowLink(10 << 10)
	c.heal()
	c.Run(40 * time.Second)

	o = c.must(east, getOperation(o.GetId())).GetOperation()
	if owner := c.tenant(west, "acme").GetOwner(); owner == west && o.State == "failed" {
		t.Fatalf("West owns acme and writes it under epoch %d, and the move says %v", c.epochOfAWrite(west, "acme"), o)
	}
}

// Two machines of West's directory are down, so West has no lease, and can take no order to hand anything back.
// Its other machines answer, and the tenant's shard is sound. The move must not leave the tenant without a writer.
func TestAMoveGivesNoTenantToARegionThatCannotWrite(t *testing.T) {
	for name, setting := range map[string]func(*core.Config){"two sites": twoSites, "manual failover": manualFailover} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, setting)
			down := nodesHolding(c, west, replica.DirectoryGroup)[:2]
			tenant := tenantApartFrom(c, west, down)
			c.create(tenant, east)
			for _, n := range down {
				n.kill()
			}
			c.Run(time.Minute)

			o := c.do(east, move(west, tenant)).GetOperation()
			c.Run(time.Minute)
			if e := c.do(east, put(tenant, "a", "1", "")).GetError(); e != nil {
				t.Fatalf("the move says %v, and a minute later a write is answered %v\nA move back is answered %v",
					c.do(east, getOperation(o.GetId())), e, c.doAt(c.nodes[west][5], move(east, tenant)))
			}
		})
	}
}

// East's disks are copied while a move is under way. It ends, the tenant is moved back, and East then returns on the copies.
func TestAFinishedMoveDoesNotRunAgainOnOldDisks(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	away := c.begin(east, move(west, "acme"))
	old := c.disks(east)
	c.ended(east, away, "done")
	c.ended(west, c.begin(west, move(east, "acme")), "done")
	c.must(east, put("acme", "a", "1", ""))
	c.converge()

	c.restartWith(east, old)
	c.converge()
	c.ended(west, c.begin(west, failback(east)), "done")
	c.Run(time.Minute)
	equal(c, "the owner", c.tenant(east, "acme").GetOwner(), east)
	c.done(east, away, 1)
}

// Only the directory's machines return on the copies, and the shard has since carried out more orders than it remembers.
func TestAFinishedMoveDoesNotRunAgainOnceItsShardHasForgottenIt(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	seats := nodesHolding(c, east, replica.DirectoryGroup)
	tenant := tenantApartFrom(c, east, seats)
	c.create(tenant, east)
	away := c.begin(east, move(west, tenant))
	old := c.disks(east)
	c.ended(east, away, "done")
	for range 64 {
		c.ended(west, c.begin(west, move(east, tenant)), "done")
		c.ended(east, c.begin(east, move(west, tenant)), "done")
	}
	c.ended(west, c.begin(west, move(east, tenant)), "done")

	for _, n := range seats {
		n.kill()
	}
	for _, n := range seats {
		c.startNode(east, n, old[slices.Index(c.nodes[east], n)])
	}
	c.converge()
	c.Run(time.Minute)
	equal(c, "the owner", c.tenant(east, tenant).GetOwner(), east)
	c.ended(east, away, "unknown")
}

// A move is ordered twice, so the second finds nothing to do. The tenant is moved back, and the directory returns on disks from during the second.
func TestAnOrderThatMovedNothingDoesNotRunAgain(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover)
	seats := nodesHolding(c, east, replica.DirectoryGroup)
	tenant := tenantApartFrom(c, east, seats)
	c.create(tenant, east)
	c.ended(east, c.begin(east, move(west, tenant)), "done")
	again := c.begin(east, move(west, tenant))
	old := c.disks(east)
	c.ended(east, again, "done")
	c.ended(west, c.begin(west, move(east, tenant)), "done")

	for _, n := range seats {
		n.kill()
	}
	for _, n := range seats {
		c.startNode(east, n, old[slices.Index(c.nodes[east], n)])
	}
	c.converge()
	c.Run(time.Minute)
	equal(c, "the owner", c.tenant(east, tenant).GetOwner(), east)
}
