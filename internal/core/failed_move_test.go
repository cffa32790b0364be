package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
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
			c.ended(east, o, "failed")
			c.Sent, c.Delay = nil, usual
			c.Run(5 * time.Minute)
			c.converge()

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

func noisyPuts(tenant string, first, count int) (writes []*pb.Request) {
	for i := range count {
		writes = append(writes, put(tenant, "a", noise(first+i, 128), ""))
	}
	return writes
}

// West has the tenant, and East dies before it hears that.
func TestAMoveThatATakeoverCutShortCountsWhatItMoved(t *testing.T) {
	knownissue.Expect(t, 77, "failed and counts 0 tenants, but the home is west")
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
}

// As in the first test, but the cancellation is still in the backlog when all of East returns on old disks.
func TestAMoveThatFailedDoesNotRunAgainThoughItsCancellationWasLost(t *testing.T) {
	knownissue.Expect(t, 77, "the move had failed, and now the home is west")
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
	c.ended(east, o, "failed")
	c.kill(east)
	c.Sent, c.Delay = nil, usual
	c.restartWith(east, old)
	c.Run(5 * time.Minute)
	if home := c.tenant(east, "acme").Home; home != east {
		t.Fatalf("the move had failed, and now the home is %s", home.Name())
	}
}
