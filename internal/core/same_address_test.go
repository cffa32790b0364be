package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/machine/sim"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// replaceAtTheSameAddresses is replaceRunningMachines for addresses that are DNS names. Whoever reaches both machines of a name answers both.
func (c *cluster) replaceAtTheSameAddresses(former []*node, reached *[]*node) (successors []*node) {
	return c.replaceAtTheSameAddressesOn(func(*node) *memfs.FS { return memfs.NewCrashable() }, former, reached)
}

func (c *cluster) replaceAtTheSameAddressesOn(diskFor func(former *node) *memfs.FS, former []*node, reached *[]*node) (successors []*node) {
	runsOn := func(nodes []*node, m *sim.Machine) bool {
		return slices.ContainsFunc(nodes, func(n *node) bool { return n.machine == m })
	}
	c.Route = func(from *sim.Machine, to machine.Peer) (targets []*sim.Machine) {
		if to.Site == machine.Witness {
			targets = append(targets, c.witness)
		}
		for _, n := range slices.Concat(c.everyNode(), former) {
			if n.peer == to && !slices.Contains(targets, n.machine) {
				targets = append(targets, n.machine)
			}
		}
		return slices.DeleteFunc(targets, func(m *sim.Machine) bool {
			return runsOn(former, from) != runsOn(former, m) && !runsOn(*reached, from) && !runsOn(*reached, m)
		})
	}
	c.Run(5 * time.Second)
	for _, n := range former {
		successor := &node{name: n.name, peer: n.peer}
		c.nodes[east][slices.Index(c.nodes[east], n)] = successor
		successors = append(successors, successor)
		c.Cleanup(n.kill)
		c.Vacate(n.peer)
		c.startNode(east, successor, diskFor(n))
	}
	return successors
}

func TestFormerMachinesDoNotWriteBesideSuccessorsAtTheSameAddresses(t *testing.T) {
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
					if allAlong {
						c.useRightCalendar() // or the directory may keep to the former machines, which never fall silent
						reached = link
					}
					c.replaceAtTheSameAddresses(former, &reached)
					if !allAlong {
						c.Run(20 * time.Second)
						reached = link
					}
					c.demandOneHistory(tenant, former, 20*time.Second)
					if allAlong {
						equal(c, "that the former machines have the lease", holdsLease(former), false)
					}
				})
			}
		}
	}
}

// By wrong calendars the former machines may have the later disks, and keep the shard. Only one set may write.
func TestOneSetOfMachinesAtTheSameAddressesWritesThoughTheCalendarsAreWrong(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		for seat := range 3 {
			t.Run(fmt.Sprint(replaced, seat), func(t *testing.T) {
				c := newClusterOf(t, 6)
				tenant, machines := c.tenantApartFromTheDirectory(east)
				c.create(tenant, east)
				c.Run(5 * time.Second)
				reached, former := without(c.nodes[east], machines)[seat:][:1], machines[:replaced]
				successors := c.replaceAtTheSameAddresses(former, &reached)
				c.demandRisingWrites(tenant, slices.Concat(c.nodes[west][:1], former, successors), 20*time.Second)
				for _, n := range former {
					n.kill()
				}
				equal(c, "that the epoch has risen", c.epochOfAWrite(west, tenant) > 1, true)
				c.converge()
			})
		}
	}
}

// demandRisingWrites writes through those nodes. Each write must follow all that were acknowledged before it was sent.
func (c *cluster) demandRisingWrites(tenant string, nodes []*node, d time.Duration) {
	c.Helper()
	var highest []uint64
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			before := highest
			n.core.Submit("test", []*pb.Request{put(tenant, "x", "1", "")}, func(r *pb.Response) {
				place := []uint64{r.GetCommit().GetEpoch(), r.GetCommit().GetSeq()}
				switch {
				case r.GetCommit() == nil:
				case slices.Compare(place, before) <= 0:
					c.Errorf("%s acknowledged epoch and seq %v, after %v", n.name, place, before)
				case slices.Compare(place, highest) > 0:
					highest = place
				}
			})
		}
	}
	equal(c, "that a write was acknowledged", highest != nil, true)
}

// replaceUnrecorded starts successors on copies of their disks. They reach the directory's followers, but not its leader, until reachLeader.
func (c *cluster) replaceUnrecorded(replaced int, reached *[]*node) (tenant string, former, successors, followers []*node, reachLeader func()) {
	c.useRightCalendar()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.must(east, put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	former, seats := machines[:replaced], without(c.nodes[east], machines)
	leader := seats[slices.IndexFunc(seats, leadsDirectory)]
	successors = c.replaceAtTheSameAddressesOn((*node).synced, former, reached)
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return slices.ContainsFunc(successors, func(n *node) bool {
				return n.machine == from && m == leader.machine || n.machine == m && from == leader.machine
			})
		})
	}
	return tenant, former, successors, without(seats, []*node{leader}), func() { c.Route = route }
}

// While the cluster map has the former machines' disks, any follower of the directory gives them the lease.
func TestSuccessorsAtTheSameAddressesWaitUntilTheirDisksAreRecorded(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			c := newClusterOf(t, 6)
			var reached []*node
			tenant, former, _, followers, reachLeader := c.replaceUnrecorded(replaced, &reached)
			c.Run(15 * time.Second)
			reached = followers[:1]
			c.After(15*time.Second, reachLeader)
			c.demandOneHistory(tenant, former, 40*time.Second)
		})
	}
}

// The shard does not wait for the disk of a voter that is silent, so the map keeps that of its former machine.
func TestFormerMachinesDoNotWriteThoughASuccessorDiedUnrecorded(t *testing.T) {
	c := newClusterOf(t, 6)
	var reached []*node
	tenant, former, successors, followers, reachLeader := c.replaceUnrecorded(3, &reached)
	c.Run(15 * time.Second)
	leader := slices.IndexFunc(former, func(n *node) bool {
		return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.Status.Leading })
	})
	successors[leader].kill()
	reachLeader()
	c.Run(20 * time.Second)
	reached = followers[:1]
	c.demandOneHistory(tenant, former, 20*time.Second)
}

// The reboots give the former machines later disks than their successors'.
func TestFormerMachinesAtTheSameAddressesDoNotWriteThoughTheyHaveRebooted(t *testing.T) {
	c := newClusterOf(t, 6)
	c.useRightCalendar()
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	seats := without(c.nodes[east], former)
	var reached []*node
	c.replaceAtTheSameAddresses(former, &reached)
	c.Run(20 * time.Second)
	for _, n := range former {
		c.Vacate(n.peer)
		c.restartNode(east, n)
		c.Run(5 * time.Second)
	}
	reached = seats
	c.demandOneHistory(tenant, former, 20*time.Second)
}

// The former machines take their names back, and their shard begins anew. Their successors are then the former machines.
func TestMachinesAtTheSameAddressesThatReturnInTurnDoNotWrite(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.must(east, put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	seats := without(c.nodes[east], former)
	var reached []*node
	successors := c.replaceAtTheSameAddresses(former, &reached)
	c.Run(30 * time.Second)
	c.must(west, put(tenant, "x", `"new"`, ""))
	c.Run(2 * time.Second)
	for _, n := range successors {
		n.machine.Pause()
	}
	reached = seats
	c.demandNothingOf(tenant, former, 20*time.Second)

	reached = slices.Concat(seats, c.nodes[west])
	c.Run(30 * time.Second)
	c.must(west, put(tenant, "x", `"newer"`, ""))
	equal(c, "that the former machines have the lease", holdsLease(former), true)
	for _, n := range successors {
		n.machine.Resume()
	}
	var tokens []string
	var confirmed bool
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
		for _, n := range successors {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "2", ""), get(tenant, "x", "")}, func(r *pb.Response) {
				if commit := r.GetCommit(); commit != nil {
					tokens = append(tokens, strings.Clone(commit.Token))
				}
				confirmed = confirmed || r.GetGet() != nil && string(r.GetGet().GetValue()) != `"newer"` && !r.GetUnconfirmed()
			})
		}
	}
	equal(c, "that their successors gave a confirmed read of their old history", confirmed, false)
	for _, n := range successors {
		n.kill()
	}
	c.epochOfAWrite(west, tenant)
	for _, token := range tokens { // They may pass a write on, but make none in their own history.
		c.must(west, get(tenant, "y", token))
	}
}

// Only the former machines reach West. They surrender, while their successors have the tenant and the witness's lease.
func TestWestDoesNotTakeOverForFormerMachinesAtTheSameAddresses(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	var reached []*node
	successors := c.replaceAtTheSameAddresses(former, &reached)
	c.Run(30 * time.Second)
	c.must(west, move(east, tenant))
	c.awaitOwner(tenant, east)
	c.Run(5 * time.Second)
	reached = c.nodes[west]
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return slices.ContainsFunc(successors, func(n *node) bool {
				return n.machine == from && isAt(c.nodes[west], to) || n.machine == m && isAt(c.nodes[west], from.Self().Peer)
			})
		})
	}
	c.Run(30 * time.Second)
	c.must(east, put(tenant, "x", "1", ""))
	equal(c, "the owner, as West has it", c.tenant(west, tenant).GetOwner(), east)
}
