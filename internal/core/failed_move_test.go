package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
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
