package copies

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// replaceRunningMachines starts nodes of East on other machines and empty disks. Their former machines run on, and reach only those of reached.
func replaceRunningMachines(c *Cluster, former []*Node, reached *[]*Node) (successors []*Node) {
	c.Blocked = func(from, to machine.Peer) bool {
		return IsAt(former, from) != IsAt(former, to) && !IsAt(*reached, from) && !IsAt(*reached, to)
	}
	c.Run(5 * time.Second)
	return startSuccessors(c, former)
}

func startSuccessors(c *Cluster, former []*Node) (successors []*Node) {
	for _, n := range former {
		successor := &Node{Name: n.Name, Peer: machine.Peer{Site: n.Peer.Site, Address: "later-" + n.Peer.Address}}
		c.Nodes[East][slices.Index(c.Nodes[East], n)] = successor
		successors = append(successors, successor)
		c.Cleanup(n.Kill)
	}
	for _, n := range successors {
		c.StartNode(East, n, memfs.NewCrashable())
	}
	return successors
}

// demandOneHistory writes through West and through former machines, which may acknowledge nothing of their own once the tenant has gone on.
func demandOneHistory(c *Cluster, tenant string, former []*Node, d time.Duration) {
	c.Helper()
	var goneOn bool
	late := 0
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		c.Nodes[West][0].Core.Submit("test", []*pb.Request{Put(tenant, "x", "1", "")}, func(r *pb.Response) {
			goneOn = goneOn || r.GetCommit().GetEpoch() > 1
		})
		for _, n := range former {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "y", "1", "")}, func(r *pb.Response) {
				if goneOn && r.GetCommit() != nil {
					late++
				}
			})
		}
	}
	Equal(c, "that the tenant went on", goneOn, true)
	Equal(c, "the writes that former machines acknowledged after that", late, 0)
}

// The former machines reach one node of the directory, which is a follower in some stories, all along or only later.
func TestAShardsFormerMachinesDoNotWriteBesideTheirSuccessors(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for seat := range 3 {
			for _, allAlong := range []bool{false, true} {
				t.Run(fmt.Sprint(replaced, seat, allAlong), func(t *testing.T) {
					c := NewClusterOf(t, 6)
					tenant, machines := c.TenantApartFromTheDirectory(East)
					c.Create(tenant, East)
					c.Run(5 * time.Second)
					link, former := Without(c.Nodes[East], machines)[seat:][:1], machines[:replaced]
					var reached []*Node
					if allAlong && !LeadsDirectory(link[0]) {
						reached = link
					}
					replaceRunningMachines(c, former, &reached)
					if !allAlong {
						c.Run(20 * time.Second)
						reached = link
					}
					demandOneHistory(c, tenant, former, 20*time.Second)
					Equal(c, "that the former machines have the lease", HoldsLease(former), false)
				})
			}
		}
	}
}

// outliveSuccessors has a shard go on without some of its machines, on others that then die. The former ones reach nobody.
func outliveSuccessors(c *Cluster, replaced int) (tenant string, former, seats []*Node) {
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Must(East, Put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	former, seats = machines[:replaced], Without(c.Nodes[East], machines)
	successors := replaceRunningMachines(c, former, new([]*Node))
	c.Run(30 * time.Second)
	c.Must(West, Put(tenant, "x", `"new"`, ""))
	c.Run(2 * time.Second)
	for _, n := range successors {
		n.Kill()
	}
	return tenant, former, seats
}

// The directory takes the former machines for the members again, once their successors are down.
func TestFormerMachinesDoNotWriteOnceTheirSuccessorsAreDown(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	seats := Without(c.Nodes[East], former)
	var reached []*Node
	successors := replaceRunningMachines(c, former, &reached)
	c.AwaitOwner(tenant, West)
	c.Run(20 * time.Second)
	for _, n := range successors {
		n.Kill()
	}
	reached = seats
	demandOneHistory(c, tenant, former, 20*time.Second)
}

// Each former machine could catch up from the others, which have yet to hear the directory. It may also have restarted, before or after.
func TestFormerMachinesThatReturnInTurnDoNotWrite(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for first := range replaced {
			for _, restarts := range []string{"never", "before", "after", "reboot"} {
				t.Run(fmt.Sprint(replaced, first, restarts), func(t *testing.T) {
					c := NewClusterOf(t, 6)
					var returned []*Node
					tenant, former, seats := outliveSuccessors(c, replaced)
					c.Blocked = func(from, to machine.Peer) bool {
						linked := IsAt(returned, from) && IsAt(seats, to) || IsAt(seats, from) && IsAt(returned, to)
						return IsAt(former, from) != IsAt(former, to) && !linked
					}
					for i := range former {
						n := former[(first+i)%replaced]
						switch restarts {
						case "before":
							n.Crash()
							c.StartNode(East, n, n.Disk)
						case "reboot":
							c.RestartNode(East, n)
						}
						returned = append(returned, n)
						demandNothingOf(c, tenant, former, 8*time.Second)
						if restarts == "after" {
							n.Crash()
							c.StartNode(East, n, n.Disk)
						}
					}
					demandNothingOf(c, tenant, former, 10*time.Second)

					c.Nodes[East] = append(Without(c.Nodes[East], c.NamesakesOf(former)), former...)
					c.Heal()
					c.Run(40 * time.Second)
					c.Must(East, Put(tenant, "y", "1", ""))
					Equal(c, "the successors' write", string(c.Must(East, Get(tenant, "x", "")).GetGet().GetValue()), `"new"`)
				})
			}
		}
	}
}

// Each is sent the cluster map as it starts, before it has applied its log. The shard is too young for a checkpoint that names its voters.
func TestFormerMachinesThatHearTheDirectoryAsTheyStartDoNotWrite(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former, seats := outliveSuccessors(c, 3)
	c.Run(4 * time.Second)
	var returned []*Node
	c.Blocked = func(from, to machine.Peer) bool {
		linked := IsAt(returned, from) && IsAt(seats, to) || IsAt(seats, from) && IsAt(returned, to)
		return IsAt(former, from) != IsAt(former, to) && !linked
	}
	for _, n := range former {
		n.Crash()
		returned = append(returned, n)
		c.StartNode(East, n, n.Disk)
		demandNothingOf(c, tenant, former, 3*time.Second)
	}
	demandNothingOf(c, tenant, former, 15*time.Second)
}

// demandNothingOf asks former machines that reach neither West nor their successors' history for writes, and for a confirmed read.
// Either way a former machine cannot see that its name has been elsewhere.
func TestFormerMachinesThatCannotKnowOfTheirSuccessorsDoNotWrite(t *testing.T) {
	for name, hide := range map[string]func(*Cluster, *Node){
		"they have lost their cluster maps": func(c *Cluster, n *Node) {
			n.Crash()
			if err := n.Disk.Remove("data/charts"); err != nil {
				c.Fatal(err)
			}
			c.StartNode(East, n, n.Disk)
		},
		"an operator adds them at their addresses": func(c *Cluster, n *Node) {
			add := &pb.ChangeNodeRequest{Name: n.Name, Change: "add", Peer: n.Peer.Address}
			seat := slices.IndexFunc(c.Nodes[East], LeadsDirectory)
			answer := c.DoAt(c.Nodes[East][seat], &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: add}})
			Equal(c, "that it is added", answer.GetDone() != nil, true)
		},
	} {
		for _, replaced := range []int{2, 3} {
			t.Run(fmt.Sprint(name, ", ", replaced), func(t *testing.T) {
				c := NewClusterOf(t, 6)
				tenant, former, seats := outliveSuccessors(c, replaced)
				c.Run(10 * time.Second)
				for _, n := range former {
					hide(c, n)
				}
				c.Blocked = func(from, to machine.Peer) bool {
					return IsAt(former, from) != IsAt(former, to) && !IsAt(seats, from) && !IsAt(seats, to)
				}
				demandNothingOf(c, tenant, former, 30*time.Second)
			})
		}
	}
}

func demandNothingOf(c *Cluster, tenant string, former []*Node, d time.Duration) {
	c.Helper()
	var acknowledged, confirmed bool
	for end := c.Now() + d; c.Now() < end; c.Run(50 * time.Millisecond) {
		for _, n := range former {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "y", "2", ""), Get(tenant, "x", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil
				confirmed = confirmed || r.GetGet() != nil && string(r.GetGet().GetValue()) != `"new"` && !r.GetUnconfirmed()
			})
		}
	}
	Equal(c, "that the former machines acknowledged a write", acknowledged, false)
	Equal(c, "that they gave a confirmed read of the old history", confirmed, false)
}

// The nodes of a shard move with their disks, one at a time, and then back. None has had a successor.
func TestAShardThatMovesAndReturnsInACutNeedsNoOperator(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	c.Cut()
	for _, readdress := range []func(string) string{
		func(address string) string { return "later-" + address },
		func(address string) string { return strings.TrimPrefix(address, "later-") },
	} {
		for _, n := range machines {
			disk := n.Synced()
			n.Kill()
			n.Peer.Address = readdress(n.Peer.Address)
			c.StartNode(East, n, disk)
			c.Run(10 * time.Second)
			c.Must(East, Put(tenant, "x", "1", ""))
		}
	}
}

func TestTwoSetsOfMachinesAreNotReseededInTurn(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			c := NewClusterOf(t, 6)
			tenant, former := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			c.Run(5 * time.Second)
			var reached []*Node
			replaceRunningMachines(c, former, &reached)
			c.Run(delay)
			reached = slices.Concat(Without(c.Nodes[East], c.NamesakesOf(former)), c.Nodes[West])
			if delay == 0 {
				reached = c.Nodes[West] // or the directory would never hear the successors
			}
			c.Run(30 * time.Second)
			losses := c.Status(West).GetLossesOpen()
			c.Run(20 * time.Second)
			Equal(c, "the loss windows", c.Status(West).GetLossesOpen(), losses)
			both := Put(tenant, "x", "1", "")
			both.GetCommit().Both = true
			c.Must(West, both)
			demandOneHistory(c, tenant, former, time.Second)
		})
	}
}

// Only the former machines reach West. They surrender, while their successors have the tenant and the witness's lease.
func TestWestDoesNotTakeOverForFormerMachines(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	var reached []*Node
	successors := replaceRunningMachines(c, former, &reached)
	c.Run(30 * time.Second)
	c.Must(West, Move(East, tenant))
	c.AwaitOwner(tenant, East)
	c.Run(5 * time.Second)
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site != to.Site && (IsAt(c.Nodes[West], from) || IsAt(c.Nodes[West], to)) {
			return IsAt(successors, from) || IsAt(successors, to)
		}
		return IsAt(former, from) != IsAt(former, to)
	}
	c.Run(30 * time.Second)
	c.Must(East, Put(tenant, "x", "1", ""))
	Equal(c, "the owner, as West has it", c.Tenant(West, tenant).GetOwner(), East)
}

// A follower of the directory that cannot reach its leader gets the lease from the third seat, but no cluster map.
func TestANodeWithAnOldClusterMapGivesFormerMachinesNoLease(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			c := NewClusterOf(t, 6)
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			c.Run(5 * time.Second)
			seats, former := Without(c.Nodes[East], machines), machines[:replaced]
			leader := seats[slices.IndexFunc(seats, LeadsDirectory):][:1]
			follower := Without(seats, leader)[:1]
			replaceRunningMachines(c, former, &follower)
			apart := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool {
				return apart(from, to) || IsAt(leader, from) && IsAt(follower, to) || IsAt(follower, from) && IsAt(leader, to)
			}
			demandOneHistory(c, tenant, former, 30*time.Second)
			Equal(c, "that the former machines have the lease", HoldsLease(former), false)
			Equal(c, "that the follower has the lease", HoldsLease(follower), true)
		})
	}
}

func TestFormerMachinesGetNoLeaseOnceTheirNodesAreRemoved(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	seats := Without(c.Nodes[East], former)
	var reached []*Node
	successors := replaceRunningMachines(c, former, &reached)
	c.Run(30 * time.Second)
	for _, n := range successors {
		for _, change := range []string{"drain", "remove"} {
			order := &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: change}}}
			c.Poll(East, order, func(r *pb.Response) bool { return r.GetDone() != nil })
			c.Run(10 * time.Second)
		}
		n.Kill()
	}
	epoch := c.Must(West, Put(tenant, "x", "1", "")).GetCommit().GetEpoch()
	reached = slices.DeleteFunc(slices.Clone(seats), LeadsDirectory)
	demandNoEpochBelow(c, epoch, tenant, former)
	Equal(c, "that the directory's followers give them the lease", HoldsLease(former), false)
	reached = seats
	demandNoEpochBelow(c, epoch, tenant, former)
}

// demandNoEpochBelow writes through former machines, which may pass the writes on.
func demandNoEpochBelow(c *Cluster, epoch uint64, tenant string, former []*Node) {
	c.Helper()
	stale := 0
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range former {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "y", "1", "")}, func(r *pb.Response) {
				if r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch {
					stale++
				}
			})
		}
	}
	Equal(c, "the writes that former machines acknowledged under an older epoch", stale, 0)
}

// Each former machine hears the directory until its own turn comes, and so knows of the replacements before it.
func TestFormerMachinesThatWereReplacedInTurnDoNotWrite(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for _, lastFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(replaced, lastFirst), func(t *testing.T) {
				c := NewClusterOf(t, 6)
				tenant, machines := c.TenantApartFromTheDirectory(East)
				c.Create(tenant, East)
				c.Must(East, Put(tenant, "x", `"old"`, ""))
				c.Run(5 * time.Second)
				former, seats := slices.Clone(machines[:replaced]), Without(c.Nodes[East], machines)
				linked := slices.Clone(former)
				apart := func(from, to machine.Peer) bool {
					return IsAt(former, from) != IsAt(former, to) && !(IsAt(linked, from) && IsAt(seats, to) || IsAt(seats, from) && IsAt(linked, to))
				}
				var successors []*Node
				for _, n := range former {
					linked = linked[1:]
					c.Blocked = apart
					c.Run(5 * time.Second)
					successors = append(successors, startSuccessors(c, []*Node{n})...)
					c.Run(5 * time.Second)
				}
				c.Run(30 * time.Second)
				c.Must(West, Put(tenant, "x", `"new"`, ""))
				c.Run(2 * time.Second)
				for _, n := range successors {
					n.Kill()
				}
				if lastFirst {
					slices.Reverse(former)
				}
				for _, n := range former {
					linked = append(linked, n)
					demandNothingOf(c, tenant, former, 8*time.Second)
				}
			})
		}
	}
}
