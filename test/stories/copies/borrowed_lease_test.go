package copies

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// demandNoBorrowedLease has West take a tenant over, to re-seed the second East. The first East's machines then reach the second's, but not West.
// They are added to it, and so get its lease, unless it has their names at other addresses.
func demandNoBorrowedLease(c *Cluster, tenant string, first []*Node, getLease bool) {
	c.Helper()
	apart := func(from, to machine.Peer) bool { return IsAt(first, from) != IsAt(first, to) }
	c.Blocked = apart
	c.AwaitOwner(tenant, West)
	c.Run(20 * time.Second)
	if getLease {
		addUnheard(c, first)
	}
	epoch := c.Must(West, Put(tenant, "x", "1", "")).GetCommit().GetEpoch()
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && apart(from, to) }
	var acknowledged, leased bool
	for range 200 {
		for _, n := range first {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "x", "2", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch // they may pass it on to West
			})
		}
		c.Run(50 * time.Millisecond)
		leased = leased || HoldsLease(first)
	}
	Equal(c, "that they acknowledged a write under an older epoch than West's", acknowledged, false)
	Equal(c, "that the first East's machines got the second's lease", leased, getLease)
}

// addUnheard makes members of nodes that are out of reach.
func addUnheard(c *Cluster, nodes []*Node) {
	for _, n := range nodes {
		c.Must(East, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.Name, Change: "add", Peer: n.Peer.Address}}})
	}
}

// Two of East's machines move during a cut. The second founding has their former addresses, and the third machine.
func TestAReplacedEastDoesNotWriteOnItsSuccessorsLease(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Cut()
	third := c.Nodes[East][2]
	former, later := c.Readdress(c.Nodes[East][:2])
	c.FoundBeside(append(former, third), later)
	demandNoBorrowedLease(c, "acme", later, false)
}

// Nobody remembers the former disks, and the calendars have gone back, so those have the higher IDs.
func TestFormerMachinesDoNotTakeTheirNamesBackThroughEachOther(t *testing.T) {
	c := NewCluster(t, ManualFailover)
	c.UseRightCalendar()
	c.Create("acme", East)
	for _, n := range c.Nodes[East] {
		c.RestartNode(East, n)
		c.Run(3 * time.Second)
	}
	c.Cut()
	third := c.Nodes[East][2]
	former, later := c.Readdress(c.Nodes[East][:2])
	c.Calendar = c.Calendar.Add(-time.Hour)
	c.FoundBeside(append(former, third), later)
	demandNoBorrowedLease(c, "acme", later, false)
}

// Nothing moves. The directory's machines lose their disks while those of a shard are out of reach.
func TestAShardThatOutlivedItsDirectoryDoesNotWriteOnTheNextOnesLease(t *testing.T) {
	c := NewClusterOf(t, 6)
	tenant, apart := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	c.FoundBeside(slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return slices.Contains(apart, n) }), apart)
	demandNoBorrowedLease(c, tenant, apart, true)
}

// outliveTheDirectory has a shard re-seeded in a second East, while its former machines are out of everybody's reach.
func outliveTheDirectory(c *Cluster, tenant string, former []*Node) {
	c.FoundBeside(slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return slices.Contains(former, n) }), former)
	c.Blocked = func(from, to machine.Peer) bool { return IsAt(former, from) != IsAt(former, to) }
	c.AwaitOwner(tenant, West)
	c.Run(20 * time.Second)
}

// demandNoUseOfTheLease lets a shard's former machines reach one node of East, after the tenant has gone on in a region.
func demandNoUseOfTheLease(c *Cluster, tenant string, owner pb.Region, former []*Node, reached *Node) {
	c.Helper()
	epoch := c.Must(owner, Put(tenant, "x", `"new"`, "")).GetCommit().GetEpoch()
	c.Blocked = func(from, to machine.Peer) bool {
		return IsAt(former, from) != IsAt(former, to) && from != reached.Peer && to != reached.Peer
	}
	var acknowledged, confirmed, leased bool
	for range 200 {
		for _, n := range former {
			n.Core.Submit("test", []*pb.Request{Put(tenant, "y", "2", ""), Get(tenant, "x", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch
				confirmed = confirmed || string(r.GetGet().GetValue()) == `"old"` && !r.GetUnconfirmed()
			})
		}
		c.Run(50 * time.Millisecond)
		leased = leased || HoldsLease(former)
	}
	Equal(c, "that the former machines got the lease", leased, true)
	Equal(c, "that the former machines acknowledged a write under an older epoch", acknowledged, false)
	Equal(c, "that they gave a confirmed read of the old history", confirmed, false)
}

func TestAReplacedShardHasNoUseOfItsSuccessorsLease(t *testing.T) {
	for _, story := range []string{"plain", "survivor", "vouched"} {
		for reached := range 3 {
			t.Run(fmt.Sprint(story, reached), func(t *testing.T) {
				c := NewClusterOf(t, 6)
				tenant, former := c.TenantApartFromTheDirectory(East)
				c.Create(tenant, East)
				c.Must(East, Put(tenant, "x", `"old"`, ""))
				c.Run(5 * time.Second)
				if story == "vouched" {
					c.Cut()
					c.Must(East, Vouch("region"))
					c.Run(2 * time.Second)
				}
				outliveTheDirectory(c, tenant, former)
				addUnheard(c, former) // or they would get no lease
				owner := West
				if story == "survivor" {
					c.Kill(West)
					c.Run(20 * time.Second)
					owner = East
				}
				demandNoUseOfTheLease(c, tenant, owner, former, c.Nodes[East][reached])
			})
		}
	}
}

// The shard stays up, and has not met its peer shard since its directory lost power. West then dies.
func TestAShardThatWasNotReplacedGoesOnWithoutWest(t *testing.T) {
	for _, story := range []string{"survivor", "vouched"} {
		t.Run(story, func(t *testing.T) {
			c := NewClusterOf(t, 6, func(config *core.Config) { config.ManualFailover = story == "vouched" })
			tenant, machines := c.TenantApartFromTheDirectory(East)
			c.Create(tenant, East)
			c.Run(5 * time.Second)
			c.Blocked = func(from, to machine.Peer) bool {
				return from.Site != to.Site && (IsAt(machines, from) || IsAt(machines, to))
			}
			c.Run(5 * time.Second)
			others := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return slices.Contains(machines, n) })
			var disks []*memfs.FS
			for _, n := range others {
				disks = append(disks, n.Synced())
				n.Kill()
			}
			for i, n := range others {
				c.StartNode(East, n, disks[i])
			}
			c.Run(20 * time.Second)
			c.Expect(pb.Code_CODE_FENCED, East, Put(tenant, "x", "1", ""))
			Equal(c, "that a read is unconfirmed meanwhile", c.Do(East, Get(tenant, "x", "")).GetUnconfirmed(), true)
			c.Kill(West)
			c.Run(15 * time.Second)
			if story == "vouched" {
				c.Must(East, Vouch("region"))
				c.Run(2 * time.Second)
			}
			c.Must(East, Put(tenant, "x", "1", ""))
			Equal(c, "that a read is unconfirmed", c.Must(East, Get(tenant, "x", "")).GetUnconfirmed(), false)
		})
	}
}

// formerMachinesRejoinASurvivor has a shard's former machines reach a second East that has taken over. Their replicas are erased.
func formerMachinesRejoinASurvivor(t *testing.T) (c *Cluster, tenant string) {
	c = NewClusterOf(t, 6)
	tenant, former := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	outliveTheDirectory(c, tenant, former)
	c.Kill(West)
	c.Run(20 * time.Second)
	c.Must(East, Put(tenant, "x", "1", ""))
	c.Heal()
	c.Run(60 * time.Second)
	return c, tenant
}

func TestASurvivorGoesOnWhenAShardsFormerMachinesReturn(t *testing.T) {
	c, tenant := formerMachinesRejoinASurvivor(t)
	Equal(c, "that the survivor refuses a write", c.Do(East, Put(tenant, "x", "2", "")).GetError() != nil, false)
}

func TestAVouchEndsTheWaitThatAShardsFormerMachinesCause(t *testing.T) {
	c, tenant := formerMachinesRejoinASurvivor(t)
	c.Must(East, Vouch("region"))
	c.Run(5 * time.Second)
	c.Must(East, Put(tenant, "x", "2", ""))
}
