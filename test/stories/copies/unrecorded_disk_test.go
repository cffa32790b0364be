package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	. "tidewell.dev/homeport/test/stories"
)

// losePowerApartFromTheLeader has a shard lose power while one of its nodes cannot reach the directory's leader. West is in reach throughout.
func losePowerApartFromTheLeader(t *testing.T, apart int) (*Cluster, string) {
	c := NewClusterOf(t, 6)
	c.UseRightCalendar()
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	seats, voter := Without(c.Nodes[East], machines), machines[apart]
	leader := seats[slices.IndexFunc(seats, LeadsDirectory)]
	c.Blocked = func(from, to machine.Peer) bool {
		return from == voter.Peer && to == leader.Peer || from == leader.Peer && to == voter.Peer
	}
	for _, n := range machines {
		n.Kill()
	}
	for _, n := range machines {
		c.StartNode(East, n, n.Disk)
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
					c.Kill(West)
					c.Run(20 * time.Second)
				}
				Equal(c, "the waits for an operator", len(c.Status(East).GetWaits()), 0)
				_, machines := c.TenantApartFromTheDirectory(East)
				Equal(c, "the refusal", c.DoAt(machines[apart], Put(tenant, "x", "1", "")).GetError(), nil)
			})
		}
	}
}
