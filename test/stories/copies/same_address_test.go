package copies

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
	. "tidewell.dev/homeport/test/stories"
)

// replaceAtTheSameAddresses is replaceRunningMachines for addresses that are DNS names. Whoever reaches both machines of a name answers both.
func replaceAtTheSameAddresses(c *Cluster, former []*Node, reached *[]*Node) (successors []*Node) {
	return c.ReplaceAtTheSameAddressesOn(func(*Node) *memfs.FS { return memfs.NewCrashable() }, former, reached)
}

func TestFormerMachinesDoNotWriteBesideSuccessorsAtTheSameAddresses(t *testing.T) {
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
					if allAlong {
						c.UseRightCalendar() // or the directory may keep to the former machines, which never fall silent
						reached = link
					}
					replaceAtTheSameAddresses(c, former, &reached)
					if !allAlong {
						c.Run(20 * time.Second)
						reached = link
					}
					demandOneHistory(c, tenant, former, 20*time.Second)
					if allAlong {
						Equal(c, "that the former machines have the lease", HoldsLease(former), false)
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
				c := NewClusterOf(t, 6)
				tenant, machines := c.TenantApartFromTheDirectory(East)
				c.Create(tenant, East)
				c.Run(5 * time.Second)
				reached, former := Without(c.Nodes[East], machines)[seat:][:1], machines[:replaced]
				successors := replaceAtTheSameAddresses(c, former, &reached)
				demandRisingWrites(c, tenant, slices.Concat(c.Nodes[West][:1], former, successors), 20*time.Second)
				for _, n := range former {
					n.Kill()
				}
				Equal(c, "that the epoch has risen", c.EpochOfAWrite(West, tenant) > 1, true)
				c.Converge()
			})
		}
	}
}

// demandRisingWrites writes through those nodes. Each write must follow all that were acknowledged before it was sent.
func demandRisingWrites(c *Cluster, tenant string, nodes []*Node, d time.Duration) {
	c.Helper()
	var highest []uint64
	for end := c.Now() + d; c.Now() < end; c.Run(100 * time.Millisecond) {
		for _, n := range nodes {
			before := highest
			n.Core.Submit("test", []*pb.Request{Put(tenant, "x", "1", "")}, func(r *pb.Response) {
				place := []uint64{r.GetCommit().GetEpoch(), r.GetCommit().GetSeq()}
				switch {
				case r.GetCommit() == nil:
				case slices.Compare(place, before) <= 0:
					c.Errorf("%s acknowledged epoch and seq %v, after %v", n.Name, place, before)
				case slices.Compare(place, highest) > 0:
					highest = place
				}
			})
		}
	}
	Equal(c, "that a write was acknowledged", highest != nil, true)
}

// replaceUnrecorded starts successors on copies of their disks. They reach the directory's followers, but not its leader, until reachLeader.
func replaceUnrecorded(c *Cluster, replaced int, reached *[]*Node) (tenant string, former, successors, followers []*Node, reachLeader func()) {
	c.UseRightCalendar()
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Must(East, Put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	former, seats := machines[:replaced], Without(c.Nodes[East], machines)
	leader := seats[slices.IndexFunc(seats, LeadsDirectory)]
	successors = c.ReplaceAtTheSameAddressesOn((*Node).Synced, former, reached)
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return slices.ContainsFunc(successors, func(n *Node) bool {
				return n.Machine == from && m == leader.Machine || n.Machine == m && from == leader.Machine
			})
		})
	}
	return tenant, former, successors, Without(seats, []*Node{leader}), func() { c.Route = route }
}

// While the cluster map has the former machines' disks, any follower of the directory gives them the lease.
func TestSuccessorsAtTheSameAddressesWaitUntilTheirDisksAreRecorded(t *testing.T) {
	for _, replaced := range []int{2, 3} {
		t.Run(fmt.Sprint(replaced), func(t *testing.T) {
			c := NewClusterOf(t, 6)
			var reached []*Node
			tenant, former, _, followers, reachLeader := replaceUnrecorded(c, replaced, &reached)
			c.Run(15 * time.Second)
			reached = followers[:1]
			c.After(15*time.Second, reachLeader)
			demandOneHistory(c, tenant, former, 40*time.Second)
		})
	}
}

// The shard does not wait for the disk of a voter that is silent, so the map keeps that of its former machine.
func TestFormerMachinesDoNotWriteThoughASuccessorDiedUnrecorded(t *testing.T) {
	c := NewClusterOf(t, 6)
	var reached []*Node
	tenant, former, successors, followers, reachLeader := replaceUnrecorded(c, 3, &reached)
	c.Run(15 * time.Second)
	leader := slices.IndexFunc(former, func(n *Node) bool {
		return slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.Status.Leading })
	})
	successors[leader].Kill()
	reachLeader()
	c.Run(20 * time.Second)
	reached = followers[:1]
	demandOneHistory(c, tenant, former, 20*time.Second)
}

// The reboots give the former machines later disks than their successors'.
func TestFormerMachinesAtTheSameAddressesDoNotWriteThoughTheyHaveRebooted(t *testing.T) {
	c := NewClusterOf(t, 6)
	c.UseRightCalendar()
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	seats := Without(c.Nodes[East], former)
	var reached []*Node
	replaceAtTheSameAddresses(c, former, &reached)
	c.Run(20 * time.Second)
	for _, n := range former {
		c.Vacate(n.Peer)
		c.RestartNode(East, n)
		c.Run(5 * time.Second)
	}
	reached = seats
	demandOneHistory(c, tenant, former, 20*time.Second)
}

// The former machines take their names back, and their shard begins anew. Their successors are then the former machines.
func TestMachinesAtTheSameAddressesThatReturnInTurnDoNotWrite(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Must(East, Put(tenant, "x", `"old"`, ""))
	c.Run(5 * time.Second)
	seats := Without(c.Nodes[East], former)
	var reached []*Node
	successors := replaceAtTheSameAddresses(c, former, &reached)
	c.Run(30 * time.Second)
	c.Must(West, Put(tenant, "x", `"new"`, ""))
	c.Run(2 * time.Second)
	for _, n := range successors {
		n.Machine.Pause()
	}
	reached = seats
	demandNothingOf(c, tenant, former, 20*time.Second)

	reached = slices.Concat(seats, c.Nodes[West])
	c.Run(30 * time.Second)
	c.Must(West, Put(tenant, "x", `"newer"`, ""))
	Equal(c, "that the former machines have the lease", HoldsLease(former), true)
	for _, n := range successors {
		n.Machine.Resume()
	}
	var tokens []string
	var confirmed bool
	for end := c.Now() + 20*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
		for _, n := range successors {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "y", "2", ""), Get(tenant, "x", "")}, func(r *pb.Response) {
				if commit := r.GetCommit(); commit != nil {
					tokens = append(tokens, strings.Clone(commit.Token))
				}
				confirmed = confirmed || r.GetGet() != nil && string(r.GetGet().GetValue()) != `"newer"` && !r.GetUnconfirmed()
			})
		}
	}
	Equal(c, "that their successors gave a confirmed read of their old history", confirmed, false)
	for _, n := range successors {
		n.Kill()
	}
	c.EpochOfAWrite(West, tenant)
	for _, token := range tokens { // They may pass a write on, but make none in their own history.
		c.Must(West, Get(tenant, "y", token))
	}
}

// Only the former machines reach West. They surrender, while their successors have the tenant and the witness's lease.
func TestWestDoesNotTakeOverForFormerMachinesAtTheSameAddresses(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	var reached []*Node
	successors := replaceAtTheSameAddresses(c, former, &reached)
	c.Run(30 * time.Second)
	c.Must(West, Move(East, tenant))
	c.AwaitOwner(tenant, East)
	c.Run(5 * time.Second)
	reached = c.Nodes[West]
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		return slices.DeleteFunc(route(from, to), func(m *sim.Machine) bool {
			return slices.ContainsFunc(successors, func(n *Node) bool {
				return n.Machine == from && IsAt(c.Nodes[West], to) || n.Machine == m && IsAt(c.Nodes[West], from.Self().Peer)
			})
		})
	}
	c.Run(30 * time.Second)
	c.Must(East, Put(tenant, "x", "1", ""))
	Equal(c, "the owner, as West has it", c.Tenant(West, tenant).GetOwner(), East)
}

// As with a real connection, each of West's messages reaches only one of the two machines at an address.
func TestTwoSetsAtTheSameAddressesCostWestOnlyTime(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	var reached []*Node
	replaceAtTheSameAddresses(c, former, &reached)
	c.Run(30 * time.Second)
	c.Must(West, Move(East, tenant))
	c.AwaitOwner(tenant, East)
	c.Run(5 * time.Second)
	reached = c.Nodes[West]
	route := c.Route
	c.Route = func(from *sim.Machine, to machine.Peer) []*sim.Machine {
		targets := route(from, to)
		if len(targets) > 1 {
			return targets[int(c.Now()/(700*time.Millisecond))%2:][:1]
		}
		return targets
	}
	answers := map[string]*pb.Error{}
	for i := range 20 {
		key := fmt.Sprint(i)
		answers[key] = c.Do(West, InBoth(tenant, key)).GetError()
		c.Run(300 * time.Millisecond)
	}
	for _, n := range former {
		n.Kill()
	}
	c.Converge()
	for key, refusal := range answers {
		if !refusal.GetOutcomeUnknown() {
			Equal(c, "that "+key+" is in force", c.InForce(West, tenant, key), refusal == nil)
		}
	}
	c.Must(West, InBoth(tenant, "last"))
}
