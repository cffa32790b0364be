package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A spare stands in for a node, while another voter reboots or moves. Then the whole shard may lose power, or leave the spare.
// No two machines ever run under one name.
func TestAMachineReturnsFromRepairInACut(t *testing.T) {
	for _, size := range []int{3, 6} {
		for _, other := range []string{"reboots", "moves", "powerLoss", "drained"} {
			for repaired := range 3 {
				if size == 3 && other == "drained" {
					continue
				}
				t.Run(fmt.Sprint(size, other, repaired), func(t *testing.T) {
					c := newClusterOf(t, size)
					c.useRightCalendar()
					tenant, machines := "shop", c.nodes[east]
					if size > 3 {
						tenant, machines = c.tenantApartFromTheDirectory(east)
					}
					c.create(tenant, east)
					c.Run(5 * time.Second)
					restartAt := func(n *node, address string, disk *memfs.FS) {
						n.kill()
						c.Run(4 * time.Second)
						n.peer.Address = address
						c.startNode(east, n, disk)
						c.Run(10 * time.Second)
					}
					n, voter := machines[repaired], machines[(repaired+1)%3]
					address, disk := n.peer.Address, n.synced()
					restartAt(n, "spare-"+address, memfs.NewCrashable())
					restartAt(voter, map[string]string{"moves": "later-"}[other]+voter.peer.Address, voter.synced())
					switch other {
					case "powerLoss":
						for _, n := range machines {
							n.kill()
						}
						for _, n := range machines {
							c.startNode(east, n, n.disk)
						}
						c.Run(30 * time.Second)
					case "drained":
						c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: "drain"}}})
						c.Run(30 * time.Second)
					}
					losses := c.status(east).GetLossesOpen()
					epoch := c.must(east, put(tenant, "x", "1", "")).GetCommit().GetEpoch()
					c.cut()
					c.Run(10 * time.Second)
					restartAt(n, address, disk)
					equal(c, "the loss windows", c.status(east).GetLossesOpen(), losses)
					equal(c, "the epoch", c.must(east, put(tenant, "x", "2", "")).GetCommit().GetEpoch(), epoch)
				})
			}
		}
	}
}
