package core_test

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
)

// A move is accepted, and its shard then has too long a backlog until the operation gives up. The backlog drains,
// and East's directory, or all of East, returns on disks from when the move was still running.
func TestAMoveThatFailedDoesNotRunAgainOnOldDisks(t *testing.T) {
	for name, whole := range map[string]bool{"the directory": false, "the region": true} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover, func(config *core.Config) { config.MemoryBytes = 64 << 20 })
			returning := nodesHolding(c, east, replica.DirectoryGroup)
			tenant := tenantApartFrom(c, east, returning)
			if whole {
				returning = c.nodes[east]
			}
			c.create(tenant, east)
			usual := c.Delay
			o := c.begin(east, move(west, tenant))
			c.sever()
			for round := range 130 {
				_, await := c.sendAll(c.next(east), noisyPuts(tenant, 100*round, 100)...)
				await()
			}
			c.narrowLink(10 << 10)
			c.heal()
			c.Run(10 * time.Second)
			old := c.disks(east)
			c.awaitCancellation(east)
			c.Sent, c.Delay = nil, usual
			c.Run(5 * time.Minute)
			c.converge()
			c.ended(east, o, "failed")

			for _, n := range returning {
				n.kill()
			}
			for _, n := range returning {
				c.startNode(east, n, old[slices.Index(c.nodes[east], n)])
			}
			c.converge()
			c.Run(time.Minute)
			equal(c, "the home", c.tenant(east, tenant).GetHome(), east)
			c.ended(east, o, "failed")
		})
	}
}

// awaitCancellation is for a region whose shards carry out no order.
func (c *cluster) awaitCancellation(region pb.Region) {
	c.Helper()
	c.eventually("the order is cancelled", func() bool { return slices.ContainsFunc(c.nodes[region], (*node).hasMoved) })
}

func noisyPuts(tenant string, first, count int) (writes []*pb.Request) {
	for i := range count {
		writes = append(writes, put(tenant, "a", noise(first+i, 128), ""))
	}
	return writes
}

// West has the tenant, and East dies before it hears that.
func TestAMoveThatATakeoverCutShortCountsWhatItMoved(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site.Region() == west && to.Site.Region() == east && slices.ContainsFunc(c.nodes[east], (*node).hasMoved)
	}
	o := c.begin(east, move(west, "acme"))
	c.awaitOwner("acme", west)
	c.kill(east)
	c.eventually("West takes over", func() bool { return c.status(west).Deposed == east })
	c.bringBack(east)
	o = c.must(east, getOperation(o.Id)).GetOperation()
	if home := c.tenant(east, "acme").Home; o.State == "failed" && o.Done == 0 && home != east {
		t.Fatalf("the move has failed and counts 0 tenants, but the home is %s", home.Name())
	}
	c.done(east, o, 1)
}

// A cut catches a move, and one region takes the other over. The operation says nothing until the rejoin.
func TestAMoveThatATakeoverCaughtInTransitSaysWhatBecameOfIt(t *testing.T) {
	for name, test := range map[string]struct {
		survivor, home pb.Region
		reseeded       bool
		moved          uint64
	}{
		"it is stranded":           {west, east, false, 0},
		"it is lost":               {west, east, true, 0},
		"its tenant is taken back": {east, west, false, 1},
		"its target is re-seeded":  {east, west, true, 1},
	} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover, func(c *core.Config) { c.Shards = 4 })
			deposed := test.survivor.Other()
			tenant, machines := c.tenantApartFromTheDirectory(deposed)
			c.create(tenant, east)
			o := c.cutAsTenantsAreGivenUp(east, tenant)
			c.ended(test.survivor, c.begin(test.survivor, failover(deposed)), "done")
			c.Run(time.Minute)
			equal(c, "that it runs until the rejoin, and says so", c.must(east, getOperation(o.Id)).GetOperation().AwaitsRejoin(), true)
			if test.reseeded {
				for _, n := range machines {
					n.kill()
				}
				for _, n := range machines {
					c.startNode(deposed, n, memfs.NewCrashable())
				}
			}
			c.heal()
			c.converge()
			equal(c, "the tenants that it counts", c.ended(east, o, "failed").Done, test.moved)
			equal(c, "the home", c.tenant(east, tenant).Home, test.home)
		})
	}
}

// The move is lost with its shard's disks, and the re-seed gives West the tenant. An operator then brings it home, which the earlier order must not undo.
func TestAMoveThatWasLostIsNotCarriedOutAfterTheReseed(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(c *core.Config) { c.Shards = 4 })
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	o := c.cutAsTenantsAreGivenUp(east, tenant)
	for _, n := range machines {
		n.kill()
	}
	for _, n := range machines {
		c.startNode(east, n, memfs.NewCrashable())
	}
	c.heal()
	c.converge()
	c.done(west, c.begin(west, failback(east)), 1)
	equal(c, "the tenants that it counts", c.ended(east, o, "failed").Done, 0)
	equal(c, "the owner", c.tenant(east, tenant).Owner, east)
}

// East changes a home in a cut, and is taken over. Its directory has not heard from the shard, and West makes the change again.
func TestAStrandedChangeOfHomeIsCounted(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", west)
	c.ended(east, c.begin(east, failover(west)), "done")
	c.converge()
	c.cut()
	o := c.begin(east, move(east, "acme"))
	c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.nodes[east], (*node).hasMoved) })
	c.kill(east)
	c.ended(west, c.begin(west, failover(east)), "done")
	c.bringBack(east)
	equal(c, "the home", c.tenant(east, "acme").Home, east)
	equal(c, "the tenants that it counts", c.ended(east, o, "failed").Done, 1)
}

// West dies for good while as many moves wait as may run at once.
func TestMovesThatWaitForADeposedRegionKeepNoOrderOut(t *testing.T) {
	c, tenants := newShops(t, limits.RunningOperations+1)
	var operations []*pb.Operation
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	var orders []*pb.Request
	for _, tenant := range tenants[1:] {
		orders = append(orders, move(west, tenant))
	}
	answers, await := c.sendAll(c.next(east), orders...)
	await()
	for _, answer := range answers {
		operations = append(operations, answer.GetOperation())
	}
	c.refuses(pb.Code_CODE_OVERLOADED, east, move(east, tenants[0]))
	c.kill(west)
	c.eventually("East takes over", func() bool { return c.status(east).Deposed == west })
	c.owns(east, uint64(len(tenants)))
	c.Run(5 * time.Second)
	c.done(east, c.begin(east, move(east, tenants[0])), 1)

	c.bringBack(west)
	for i, o := range operations {
		equal(c, "that it counts its tenant", c.ended(east, o, "failed").Done == 1, c.tenant(east, tenants[i+1]).Home == west)
	}
}

// As in the first test, but the cancellation is still in the backlog when all of East returns on old disks. So the operation cannot have failed yet.
func TestAMoveThatFailedDoesNotRunAgainThoughItsCancellationWasLost(t *testing.T) {
	c := newCluster(t, manualFailover, func(config *core.Config) { config.MemoryBytes = 64 << 20 })
	c.create("acme", east)
	usual := c.Delay
	o := c.begin(east, move(west, "acme"))
	c.sever()
	for round := range 130 {
		_, await := c.sendAll(c.next(east), noisyPuts("acme", 100*round, 100)...)
		await()
	}
	c.narrowLink(10 << 10)
	c.heal()
	c.Run(10 * time.Second)
	old := c.disks(east)
	c.awaitCancellation(east)
	c.Run(5 * time.Second)
	said := c.must(east, getOperation(o.Id)).GetOperation().State
	c.kill(east)
	c.Sent, c.Delay = nil, usual
	c.restartWith(east, old)
	c.Run(5 * time.Minute)
	home := c.tenant(east, "acme").Home
	if said == "failed" && home != east {
		t.Fatalf("the move had failed, and now the home is %s", home.Name())
	}
	c.ended(east, o, map[pb.Region]string{east: "failed", west: "done"}[home])
}

// One shard has moved its tenant, and the other is held up. West's copy of the first then loses its disks, and East takes that tenant back to re-seed it.
func TestAMoveIsNotDoneIfAReseedTookTenantsBackWhileItRan(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(c *core.Config) { c.Shards = 4 })
	early, machines := c.tenantApartFromTheDirectory(west)
	late := tenantApartFrom(c, west, machines)
	c.create(early, east)
	c.create(late, east)
	holdUp := nodesHolding(c, west, replica.GroupID(pb.ShardOf(late, c.config.Shards)))
	var last machine.Topic
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) { last = topic }
	c.Blocked = func(_, to machine.Peer) bool {
		return last == machine.TopicMirror && slices.ContainsFunc(holdUp, func(n *node) bool { return n.peer == to })
	}
	o := c.begin(east, move(west, early, late))
	c.poll(east, getOperation(o.Id), func(r *pb.Response) bool { return r.GetOperation().GetDone() == 1 })
	for _, n := range machines {
		n.kill()
	}
	for _, n := range machines {
		c.startNode(west, n, memfs.NewCrashable())
	}
	c.awaitOwner(early, east)
	equal(c, "its state", c.must(east, getOperation(o.Id)).GetOperation().State, "running")
	c.heal()
	c.converge()
	equal(c, "the owner", c.tenant(east, early).Owner, east)
	equal(c, "the tenants that it counts", c.ended(east, o, "failed").Done, 2)
	c.done(east, c.begin(east, failback(west)), 1)
}
