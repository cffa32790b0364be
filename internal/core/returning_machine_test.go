package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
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

// repair is a machine that is off, and the shard that it had.
type repair struct {
	*cluster

	tenant            string
	machine           *node
	leader, followers []*node // the shard's other voters
}

// awayForRepair has a spare stand in for a node, while another voter reboots. The spare may be drained, and is then switched off in a cut.
func awayForRepair(t *testing.T, drained bool) repair {
	t.Helper()
	c := newClusterOf(t, 6)
	c.useRightCalendar()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	n := machines[0]
	address, disk := n.peer.Address, n.synced()
	n.kill()
	c.Run(4 * time.Second)
	n.peer.Address = "spare-" + address
	c.startNode(east, n, memfs.NewCrashable())
	c.Run(10 * time.Second)
	c.restartNode(east, machines[1])
	c.Run(10 * time.Second)
	if drained {
		c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: "drain"}}})
		c.Run(30 * time.Second)
	}
	c.cut()
	n.kill()
	c.Run(10 * time.Second)
	n.peer.Address, n.disk = address, disk

	r := repair{cluster: c, tenant: tenant, machine: n}
	isShard := func(r replica.ReplicaReport) bool {
		return r.ID == replica.GroupID(pb.ShardOf(tenant, c.config.Shards))
	}
	for _, voter := range without(c.nodes[east], []*node{n}) {
		replicas := voter.core.Vitals().Replicas
		if i := slices.IndexFunc(replicas, isShard); i >= 0 && replicas[i].Status.Leading {
			r.leader = append(r.leader, voter)
		} else if i >= 0 {
			r.followers = append(r.followers, voter)
		}
	}
	return r
}

// returnApartFrom starts the machine, and keeps it from some nodes until reach is called.
func (r repair) returnApartFrom(nodes []*node) (reach func()) {
	cut := r.Blocked
	r.Blocked = func(from, to machine.Peer) bool {
		return cut(from, to) || from == r.machine.peer && isAt(nodes, to) || to == r.machine.peer && isAt(nodes, from)
	}
	r.startNode(east, r.machine, r.machine.disk)
	r.Run(6 * time.Second)
	return func() { r.Blocked = cut }
}

func (r repair) demandNoStop() {
	r.Helper()
	r.Run(10 * time.Second)
	equal(r.cluster, "the loss windows", r.status(east).GetLossesOpen(), 0)
	r.must(east, put(r.tenant, "x", "1", ""))
}

func TestAMachineWhoseShardHasMovedAwayReturnsWithoutOneVoter(t *testing.T) {
	for follower := range 2 {
		for _, fault := range []string{"down", "late"} {
			t.Run(fmt.Sprint(follower, fault), func(t *testing.T) {
				r := awayForRepair(t, true)
				if fault == "down" {
					r.followers[follower].kill()
					r.Run(5 * time.Second)
				}
				r.returnApartFrom(r.followers[follower:][:1])()
				r.demandNoStop()
			})
		}
	}
}

func TestAMachineWhoseShardHasMovedAwayReturnsAndReachesOnlyTheLeader(t *testing.T) {
	r := awayForRepair(t, true)
	r.returnApartFrom(r.followers)()
	r.demandNoStop()
}

func TestAMachineReturnsFromRepairAndRestartsBeforeTheVotersAnswer(t *testing.T) {
	r := awayForRepair(t, false)
	reach := r.returnApartFrom(r.followers)
	r.machine.crash()
	reach()
	r.startNode(east, r.machine, r.machine.disk)
	r.demandNoStop()
}
