package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// replaceRunningMachines starts nodes of East on other machines and empty disks. Their former machines run on, and reach only those of reached.
func (c *cluster) replaceRunningMachines(former []*node, reached *[]*node) (successors []*node) {
	c.Blocked = func(from, to machine.Peer) bool {
		return isAt(former, from) != isAt(former, to) && !isAt(*reached, from) && !isAt(*reached, to)
	}
	c.Run(5 * time.Second)
	return c.startSuccessors(former)
}

func (c *cluster) startSuccessors(former []*node) (successors []*node) {
	for _, n := range former {
		successor := &node{name: n.name, peer: machine.Peer{Site: n.peer.Site, Address: "later-" + n.peer.Address}}
		c.nodes[east][slices.Index(c.nodes[east], n)] = successor
		successors = append(successors, successor)
		c.Cleanup(n.kill)
	}
	for _, n := range successors {
		c.startNode(east, n, memfs.NewCrashable())
	}
	return successors
}

// demandOneHistory writes through West and through former machines, which may acknowledge nothing of their own once the tenant has gone on.
func (c *cluster) demandOneHistory(tenant string, former []*node, d time.Duration) {
	c.Helper()
	var goneOn bool
	late := 0
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		c.nodes[west][0].core.Submit("test", []*pb.Request{put(tenant, "x", "1", "")}, func(r *pb.Response) {
			goneOn = goneOn || r.GetCommit().GetEpoch() > 1
		})
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "1", "")}, func(r *pb.Response) {
				if goneOn && r.GetCommit() != nil {
					late++
				}
			})
		}
	}
	equal(c, "that the tenant went on", goneOn, true)
	equal(c, "the writes that former machines acknowledged after that", late, 0)
}

func without(nodes, others []*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(others, n) })
}

// The former machines reach one node of the directory, which is a follower in some stories, all along or only later.
func TestAShardsFormerMachinesDoNotWriteBesideTheirSuccessors(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for seat := range 3 {
			for _, allAlong := range []bool{false, true} {
				t.Run(fmt.Sprint(replaced, seat, allAlong), func(t *testing.T) {
					c := newClusterOf(t, 6)
					tenant, machines := c.tenantApartFromTheDirectory(east)
					c.create(tenant, east)
					c.Run(5 * time.Second)
					link, former := without(c.nodes[east], machines)[seat:][:1], machines[:replaced]
					var reached []*node
					if allAlong && !leadsDirectory(link[0]) {
						reached = link
					}
					c.replaceRunningMachines(former, &reached)
					if !allAlong {
						c.Run(20 * time.Second)
						reached = link
					}
					c.demandOneHistory(tenant, former, 20*time.Second)
					equal(c, "that the former machines have the lease", holdsLease(former), false)
				})
			}
		}
	}
}

func leadsDirectory(n *node) bool {
	return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.DirectoryGroup && r.Status.Leading })
}

// outliveSuccessors has a shard go on without some of its machines, on others that then die. The former ones reach nobody.
func (c *cluster) outliveSuccessors(replaced int) (tenant string, former, seats []*node) {
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.must(east, put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	former, seats = machines[:replaced], without(c.nodes[east], machines)
	successors := c.replaceRunningMachines(former, new([]*node))
	c.Run(30 * time.Second)
	c.must(west, put(tenant, "x", `"new"`, ""))
	c.Run(2 * time.Second)
	for _, n := range successors {
		n.kill()
	}
	return tenant, former, seats
}

// The directory takes the former machines for the members again, once their successors are down.
func TestFormerMachinesDoNotWriteOnceTheirSuccessorsAreDown(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats := without(c.nodes[east], former)
	var reached []*node
	successors := c.replaceRunningMachines(former, &reached)
	c.awaitOwner(tenant, west)
	c.Run(20 * time.Second)
	for _, n := range successors {
		n.kill()
	}
	reached = seats
	c.demandOneHistory(tenant, former, 20*time.Second)
}

// Each former machine could catch up from the others, which have yet to hear the directory. It may also have restarted, before or after.
func TestFormerMachinesThatReturnInTurnDoNotWrite(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for first := range replaced {
			for _, restarts := range []string{"never", "before", "after", "reboot"} {
				t.Run(fmt.Sprint(replaced, first, restarts), func(t *testing.T) {
					c := newClusterOf(t, 6)
					var returned []*node
					tenant, former, seats := c.outliveSuccessors(replaced)
					c.Blocked = func(from, to machine.Peer) bool {
						linked := isAt(returned, from) && isAt(seats, to) || isAt(seats, from) && isAt(returned, to)
						return isAt(former, from) != isAt(former, to) && !linked
					}
					for i := range former {
						n := former[(first+i)%replaced]
						switch restarts {
						case "before":
							n.crash()
							c.startNode(east, n, n.disk)
						case "reboot":
							c.restartNode(east, n)
						}
						returned = append(returned, n)
						c.demandNothingOf(tenant, former, 8*time.Second)
						if restarts == "after" {
							n.crash()
							c.startNode(east, n, n.disk)
						}
					}
					c.demandNothingOf(tenant, former, 10*time.Second)

					c.nodes[east] = append(without(c.nodes[east], c.namesakesOf(former)), former...)
					c.heal()
					c.Run(40 * time.Second)
					c.must(east, put(tenant, "y", "1", ""))
					equal(c, "the successors' write", string(c.must(east, get(tenant, "x", "")).GetGet().GetValue()), `"new"`)
				})
			}
		}
	}
}

// Each is sent the cluster map as it starts, before it has applied its log. The shard is too young for a checkpoint that names its voters.
func TestFormerMachinesThatHearTheDirectoryAsTheyStartDoNotWrite(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former, seats := c.outliveSuccessors(3)
	c.Run(4 * time.Second)
	var returned []*node
	c.Blocked = func(from, to machine.Peer) bool {
		linked := isAt(returned, from) && isAt(seats, to) || isAt(seats, from) && isAt(returned, to)
		return isAt(former, from) != isAt(former, to) && !linked
	}
	for _, n := range former {
		n.crash()
		returned = append(returned, n)
		c.startNode(east, n, n.disk)
		c.demandNothingOf(tenant, former, 3*time.Second)
	}
	c.demandNothingOf(tenant, former, 15*time.Second)
}

func (c *cluster) namesakesOf(former []*node) []*node {
	return slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool {
		return !slices.ContainsFunc(former, func(f *node) bool { return f.name == n.name })
	})
}

// demandNothingOf asks former machines that reach neither West nor their successors' history for writes, and for a confirmed read.
func (c *cluster) demandNothingOf(tenant string, former []*node, d time.Duration) {
	c.Helper()
	var acknowledged, confirmed bool
	for end := c.Now() + d; c.Now() < end; c.Run(50 * time.Millisecond) {
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "2", ""), get(tenant, "x", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil
				confirmed = confirmed || r.GetGet() != nil && string(r.GetGet().GetValue()) != `"new"` && !r.GetUnconfirmed()
			})
		}
	}
	equal(c, "that the former machines acknowledged a write", acknowledged, false)
	equal(c, "that they gave a confirmed read of the old history", confirmed, false)
}

// The nodes of a shard move with their disks, one at a time, and then back. None has had a successor.
func TestAShardThatMovesAndReturnsInACutNeedsNoOperator(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	c.cut()
	for _, readdress := range []func(string) string{
		func(address string) string { return "later-" + address },
		func(address string) string { return strings.TrimPrefix(address, "later-") },
	} {
		for _, n := range machines {
			disk := n.synced()
			n.kill()
			n.peer.Address = readdress(n.peer.Address)
			c.startNode(east, n, disk)
			c.Run(10 * time.Second)
			c.must(east, put(tenant, "x", "1", ""))
		}
	}
}

func TestTwoSetsOfMachinesAreNotReseededInTurn(t *testing.T) {
	for _, delay := range []time.Duration{0, 30 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			c := newClusterOf(t, 6)
			tenant, former := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			c.Run(5 * time.Second)
			var reached []*node
			c.replaceRunningMachines(former, &reached)
			c.Run(delay)
			reached = slices.Concat(without(c.nodes[east], c.namesakesOf(former)), c.nodes[west])
			if delay == 0 {
				reached = c.nodes[west] // or the directory would never hear the successors
			}
			c.Run(30 * time.Second)
			losses := c.status(west).GetLossesOpen()
			c.Run(20 * time.Second)
			equal(c, "the loss windows", c.status(west).GetLossesOpen(), losses)
			both := put(tenant, "x", "1", "")
			both.GetCommit().Both = true
			c.must(west, both)
			c.demandOneHistory(tenant, former, time.Second)
		})
	}
}

// Only the former machines reach West. They surrender, while their successors have the tenant and the witness's lease.
func TestWestDoesNotTakeOverForFormerMachines(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	var reached []*node
	successors := c.replaceRunningMachines(former, &reached)
	c.Run(30 * time.Second)
	c.must(west, move(east, tenant))
	c.awaitOwner(tenant, east)
	c.Run(5 * time.Second)
	c.Blocked = func(from, to machine.Peer) bool {
		if from.Site != to.Site && (isAt(c.nodes[west], from) || isAt(c.nodes[west], to)) {
			return isAt(successors, from) || isAt(successors, to)
		}
		return isAt(former, from) != isAt(former, to)
	}
	c.Run(30 * time.Second)
	c.must(east, put(tenant, "x", "1", ""))
	equal(c, "the owner, as West has it", c.tenant(west, tenant).GetOwner(), east)
}

// A follower of the directory that cannot reach its leader gets the lease from the third seat, but no cluster map.
func TestANodeWithAnOldClusterMapGivesFormerMachinesNoLease(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			c := newClusterOf(t, 6)
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			c.Run(5 * time.Second)
			seats, former := without(c.nodes[east], machines), machines[:replaced]
			leader := seats[slices.IndexFunc(seats, leadsDirectory):][:1]
			follower := without(seats, leader)[:1]
			c.replaceRunningMachines(former, &follower)
			apart := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool {
				return apart(from, to) || isAt(leader, from) && isAt(follower, to) || isAt(follower, from) && isAt(leader, to)
			}
			c.demandOneHistory(tenant, former, 30*time.Second)
			equal(c, "that the former machines have the lease", holdsLease(former), false)
			equal(c, "that the follower has the lease", holdsLease(follower), true)
		})
	}
}

func TestFormerMachinesGetNoLeaseOnceTheirNodesAreRemoved(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats := without(c.nodes[east], former)
	var reached []*node
	successors := c.replaceRunningMachines(former, &reached)
	c.Run(30 * time.Second)
	for _, n := range successors {
		for _, change := range []string{"drain", "remove"} {
			order := &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: change}}}
			c.poll(east, order, func(r *pb.Response) bool { return r.GetDone() != nil })
			c.Run(10 * time.Second)
		}
		n.kill()
	}
	epoch := c.must(west, put(tenant, "x", "1", "")).GetCommit().GetEpoch()
	reached = slices.DeleteFunc(slices.Clone(seats), leadsDirectory)
	c.demandNoEpochBelow(epoch, tenant, former)
	equal(c, "that the directory's followers give them the lease", holdsLease(former), false)
	reached = seats
	c.demandNoEpochBelow(epoch, tenant, former)
}

// demandNoEpochBelow writes through former machines, which may pass the writes on.
func (c *cluster) demandNoEpochBelow(epoch uint64, tenant string, former []*node) {
	c.Helper()
	stale := 0
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "1", "")}, func(r *pb.Response) {
				if r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch {
					stale++
				}
			})
		}
	}
	equal(c, "the writes that former machines acknowledged under an older epoch", stale, 0)
}

// Each former machine hears the directory until its own turn comes, and so knows of the replacements before it.
func TestFormerMachinesThatWereReplacedInTurnDoNotWrite(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for _, lastFirst := range []bool{false, true} {
			t.Run(fmt.Sprint(replaced, lastFirst), func(t *testing.T) {
				c := newClusterOf(t, 6)
				tenant, machines := c.tenantApartFromTheDirectory(east)
				c.create(tenant, east)
				c.must(east, put(tenant, "x", `"old"`, ""))
				c.Run(5 * time.Second)
				former, seats := slices.Clone(machines[:replaced]), without(c.nodes[east], machines)
				linked := slices.Clone(former)
				apart := func(from, to machine.Peer) bool {
					return isAt(former, from) != isAt(former, to) && !(isAt(linked, from) && isAt(seats, to) || isAt(seats, from) && isAt(linked, to))
				}
				var successors []*node
				for _, n := range former {
					linked = linked[1:]
					c.Blocked = apart
					c.Run(5 * time.Second)
					successors = append(successors, c.startSuccessors([]*node{n})...)
					c.Run(5 * time.Second)
				}
				c.Run(30 * time.Second)
				c.must(west, put(tenant, "x", `"new"`, ""))
				c.Run(2 * time.Second)
				for _, n := range successors {
					n.kill()
				}
				if lastFirst {
					slices.Reverse(former)
				}
				for _, n := range former {
					linked = append(linked, n)
					c.demandNothingOf(tenant, former, 8*time.Second)
				}
			})
		}
	}
}
