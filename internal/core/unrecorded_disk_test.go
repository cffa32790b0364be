package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// losePowerApartFromTheLeader has a shard lose power while one of its nodes cannot reach the directory's leader. West is in reach throughout.
func losePowerApartFromTheLeader(t *testing.T, apart int) (*cluster, string) {
	c := newClusterOf(t, 6)
	c.useRightCalendar()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats, voter := without(c.nodes[east], machines), machines[apart]
	leader := seats[slices.IndexFunc(seats, leadsDirectory)]
	c.Blocked = func(from, to machine.Peer) bool {
		return from == voter.peer && to == leader.peer || from == leader.peer && to == voter.peer
	}
	for _, n := range machines {
		n.kill()
	}
	for _, n := range machines {
		c.startNode(east, n, n.disk)
	}
	c.Run(20 * time.Second)
	return c, tenant
}

// The directory has not recorded that node's new disk. Its grants come by way of the directory's followers.
func TestAShardGoesOnThoughOneOfItsNodesCannotReachTheDirectorysLeader(t *testing.T) {
	for _, westDies := range []bool{false, true} {
		for apart := range 3 {
			t.Run(fmt.Sprint(westDies, apart), func(t *testing.T) {
				c, tenant := losePowerApartFromTheLeader(t, apart)
				if westDies {
					c.kill(west)
					c.Run(20 * time.Second)
				}
				equal(c, "the waits for an operator", len(c.status(east).GetWaits()), 0)
				_, machines := c.tenantApartFromTheDirectory(east)
				equal(c, "the refusal", c.doAt(machines[apart], put(tenant, "x", "1", "")).GetError(), nil)
			})
		}
	}
}
