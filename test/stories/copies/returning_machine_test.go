package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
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
					c := NewClusterOf(t, size)
					c.UseRightCalendar()
					tenant, machines := "shop", c.Nodes[East]
					if size > 3 {
						tenant, machines = c.TenantApartFromTheDirectory(East)
					}
					c.Create(tenant, East)
					c.Run(5 * time.Second)
					restartAt := func(n *Node, address string, disk *memfs.FS) {
						n.Kill()
						c.Run(4 * time.Second)
						n.Peer.Address = address
						c.StartNode(East, n, disk)
						c.Run(10 * time.Second)
					}
					n, voter := machines[repaired], machines[(repaired+1)%3]
					address, disk := n.Peer.Address, n.Synced()
					restartAt(n, "spare-"+address, memfs.NewCrashable())
					restartAt(voter, map[string]string{"moves": "later-"}[other]+voter.Peer.Address, voter.Synced())
					switch other {
					case "powerLoss":
						for _, n := range machines {
							n.Kill()
						}
						for _, n := range machines {
							c.StartNode(East, n, n.Disk)
						}
						c.Run(30 * time.Second)
					case "drained":
						c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}}})
						c.Run(30 * time.Second)
					}
					losses := c.Status(East).GetLossesOpen()
					epoch := c.Must(East, Put(tenant, "x", "1", "")).GetCommit().GetEpoch()
					c.Cut()
					c.Run(10 * time.Second)
					restartAt(n, address, disk)
					Equal(c, "the loss windows", c.Status(East).GetLossesOpen(), losses)
					Equal(c, "the epoch", c.Must(East, Put(tenant, "x", "2", "")).GetCommit().GetEpoch(), epoch)
				})
			}
		}
	}
}

// repair is a machine that is off, and the shard that it had.
type repair struct {
	*Cluster

	tenant            string
	machine           *Node
	leader, followers []*Node // the shard's other voters
}

// awayForRepair has a spare stand in for a node, while another voter reboots. The spare may be drained, and is then switched off in a cut.
func awayForRepair(t *testing.T, drained bool) repair {
	t.Helper()
	c := NewClusterOf(t, 6)
	c.UseRightCalendar()
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	n := machines[0]
	address, disk := n.Peer.Address, n.Synced()
	n.Kill()
	c.Run(4 * time.Second)
	n.Peer.Address = "spare-" + address
	c.StartNode(East, n, memfs.NewCrashable())
	c.Run(10 * time.Second)
	c.RestartNode(East, machines[1])
	c.Run(10 * time.Second)
	if drained {
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "drain"}}})
		c.Run(30 * time.Second)
	}
	c.Cut()
	n.Kill()
	c.Run(10 * time.Second)
	n.Peer.Address, n.Disk = address, disk

	r := repair{Cluster: c, tenant: tenant, machine: n}
	isShard := func(r replica.ReplicaReport) bool {
		return r.ID == replica.GroupID(pb.ShardOf(tenant, c.Config.Shards))
	}
	for _, voter := range Without(c.Nodes[East], []*Node{n}) {
		replicas := voter.Core.Vitals().Replicas
		if i := slices.IndexFunc(replicas, isShard); i >= 0 && replicas[i].Status.Leading {
			r.leader = append(r.leader, voter)
		} else if i >= 0 {
			r.followers = append(r.followers, voter)
		}
	}
	return r
}

// returnApartFrom starts the machine, and keeps it from some nodes until reach is called.
func (r repair) returnApartFrom(nodes []*Node) (reach func()) {
	cut := r.Blocked
	r.Blocked = func(from, to machine.Peer) bool {
		return cut(from, to) || from == r.machine.Peer && IsAt(nodes, to) || to == r.machine.Peer && IsAt(nodes, from)
	}
	r.StartNode(East, r.machine, r.machine.Disk)
	r.Run(6 * time.Second)
	return func() { r.Blocked = cut }
}

func (r repair) demandNoStop() {
	r.Helper()
	r.Run(10 * time.Second)
	Equal(r.Cluster, "the loss windows", r.Status(East).GetLossesOpen(), 0)
	r.Must(East, Put(r.tenant, "x", "1", ""))
}

func TestAMachineWhoseShardHasMovedAwayReturnsWithoutOneVoter(t *testing.T) {
	for follower := range 2 {
		for _, fault := range []string{"down", "late"} {
			t.Run(fmt.Sprint(follower, fault), func(t *testing.T) {
				r := awayForRepair(t, true)
				if fault == "down" {
					r.followers[follower].Kill()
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
	r.machine.Crash()
	reach()
	r.StartNode(East, r.machine, r.machine.Disk)
	r.demandNoStop()
}
