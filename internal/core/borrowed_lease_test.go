package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// demandNoBorrowedLease has West take a tenant over, to re-seed the second East. The first East's machines then reach the second's, but not West.
// They are added to it, and so get its lease, unless it has their names at other addresses.
func (c *cluster) demandNoBorrowedLease(tenant string, first []*node, getLease bool) {
	c.Helper()
	apart := func(from, to machine.Peer) bool { return isAt(first, from) != isAt(first, to) }
	c.Blocked = apart
	c.awaitOwner(tenant, west)
	c.Run(20 * time.Second)
	if getLease {
		c.addUnheard(first)
	}
	epoch := c.must(west, put(tenant, "x", "1", "")).GetCommit().GetEpoch()
	c.Blocked = func(from, to machine.Peer) bool { return from.Site != to.Site && apart(from, to) }
	var acknowledged, leased bool
	for range 200 {
		for _, n := range first {
			n.core.Submit("test", []*pb.Request{put(tenant, "x", "2", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch // they may pass it on to West
			})
		}
		c.Run(50 * time.Millisecond)
		leased = leased || holdsLease(first)
	}
	equal(c, "that the first East's machines got the second's lease", leased, getLease)
	equal(c, "that they acknowledged a write under an older epoch than West's", acknowledged, false)
}

// addUnheard makes members of nodes that are out of reach.
func (c *cluster) addUnheard(nodes []*node) {
	for _, n := range nodes {
		c.must(east, &pb.Request{Body: &pb.Request_ChangeNode{ChangeNode: &pb.ChangeNodeRequest{Name: n.name, Change: "add", Peer: n.peer.Address}}})
	}
}

// Two of East's machines move during a cut. The second founding has their former addresses, and the third machine.
func TestAReplacedEastDoesNotWriteOnItsSuccessorsLease(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	third := c.nodes[east][2]
	former, later := c.readdress(c.nodes[east][:2])
	c.foundBeside(append(former, third), later)
	c.demandNoBorrowedLease("acme", later, false)
}

// Nothing moves. The directory's machines lose their disks while those of a shard are out of reach.
func TestAShardThatOutlivedItsDirectoryDoesNotWriteOnTheNextOnesLease(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, apart := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	c.foundBeside(slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return slices.Contains(apart, n) }), apart)
	c.demandNoBorrowedLease(tenant, apart, true)
}

// outliveTheDirectory has a shard re-seeded in a second East, while its former machines are out of everybody's reach.
func (c *cluster) outliveTheDirectory(tenant string, former []*node) {
	c.foundBeside(slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return slices.Contains(former, n) }), former)
	c.Blocked = func(from, to machine.Peer) bool { return isAt(former, from) != isAt(former, to) }
	c.awaitOwner(tenant, west)
	c.Run(20 * time.Second)
}

// demandNoUseOfTheLease lets a shard's former machines reach one node of East, after the tenant has gone on in a region.
func (c *cluster) demandNoUseOfTheLease(tenant string, owner pb.Region, former []*node, reached *node) {
	c.Helper()
	epoch := c.must(owner, put(tenant, "x", `"new"`, "")).GetCommit().GetEpoch()
	c.Blocked = func(from, to machine.Peer) bool {
		return isAt(former, from) != isAt(former, to) && from != reached.peer && to != reached.peer
	}
	var acknowledged, confirmed, leased bool
	for range 200 {
		for _, n := range former {
			n.core.Submit("test", []*pb.Request{put(tenant, "y", "2", ""), get(tenant, "x", "")}, func(r *pb.Response) {
				acknowledged = acknowledged || r.GetCommit() != nil && r.GetCommit().GetEpoch() < epoch
				confirmed = confirmed || string(r.GetGet().GetValue()) == `"old"` && !r.GetUnconfirmed()
			})
		}
		c.Run(50 * time.Millisecond)
		leased = leased || holdsLease(former)
	}
	equal(c, "that the former machines got the lease", leased, true)
	equal(c, "that the former machines acknowledged a write under an older epoch", acknowledged, false)
	equal(c, "that they gave a confirmed read of the old history", confirmed, false)
}

func TestAReplacedShardHasNoUseOfItsSuccessorsLease(t *testing.T) {
	for _, story := range []string{"plain", "survivor", "vouched"} {
		for reached := range 3 {
			t.Run(fmt.Sprint(story, reached), func(t *testing.T) {
				c := newClusterOf(t, 6)
				tenant, former := c.tenantApartFromTheDirectory(east)
				c.create(tenant, east)
				c.must(east, put(tenant, "x", `"old"`, ""))
				c.Run(5 * time.Second)
				if story == "vouched" {
					c.cut()
					c.must(east, vouch("region"))
					c.Run(2 * time.Second)
				}
				c.outliveTheDirectory(tenant, former)
				c.addUnheard(former) // or they would get no lease
				owner := west
				if story == "survivor" {
					c.kill(west)
					c.Run(20 * time.Second)
					owner = east
				}
				c.demandNoUseOfTheLease(tenant, owner, former, c.nodes[east][reached])
			})
		}
	}
}

// The shard stays up, and has not met its peer shard since its directory lost power. West then dies.
func TestAShardThatWasNotReplacedGoesOnWithoutWest(t *testing.T) {
	for _, story := range []string{"survivor", "vouched"} {
		t.Run(story, func(t *testing.T) {
			c := newClusterOf(t, 6, func(config *core.Config) { config.ManualFailover = story == "vouched" })
			tenant, machines := c.tenantApartFromTheDirectory(east)
			c.create(tenant, east)
			c.Run(5 * time.Second)
			c.Blocked = func(from, to machine.Peer) bool {
				return from.Site != to.Site && (isAt(machines, from) || isAt(machines, to))
			}
			c.Run(5 * time.Second)
			others := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return slices.Contains(machines, n) })
			var disks []*memfs.FS
			for _, n := range others {
				disks = append(disks, n.synced())
				n.kill()
			}
			for i, n := range others {
				c.startNode(east, n, disks[i])
			}
			c.Run(20 * time.Second)
			c.expect(pb.Code_CODE_FENCED, east, put(tenant, "x", "1", ""))
			equal(c, "that a read is unconfirmed meanwhile", c.do(east, get(tenant, "x", "")).GetUnconfirmed(), true)
			c.kill(west)
			c.Run(15 * time.Second)
			if story == "vouched" {
				c.must(east, vouch("region"))
				c.Run(2 * time.Second)
			}
			c.must(east, put(tenant, "x", "1", ""))
			equal(c, "that a read is unconfirmed", c.must(east, get(tenant, "x", "")).GetUnconfirmed(), false)
		})
	}
}

// formerMachinesRejoinASurvivor has a shard's former machines reach a second East that has taken over. Their replicas are erased.
func formerMachinesRejoinASurvivor(t *testing.T) (c *cluster, tenant string) {
	c = newClusterOf(t, 6)
	tenant, former := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	c.outliveTheDirectory(tenant, former)
	c.kill(west)
	c.Run(20 * time.Second)
	c.must(east, put(tenant, "x", "1", ""))
	c.heal()
	c.Run(60 * time.Second)
	return c, tenant
}

func TestASurvivorGoesOnWhenAShardsFormerMachinesReturn(t *testing.T) {
	c, tenant := formerMachinesRejoinASurvivor(t)
	equal(c, "that the survivor refuses a write", c.do(east, put(tenant, "x", "2", "")).GetError() != nil, false)
}

func TestAVouchEndsTheWaitThatAShardsFormerMachinesCause(t *testing.T) {
	c, tenant := formerMachinesRejoinASurvivor(t)
	c.must(east, vouch("region"))
	c.Run(5 * time.Second)
	c.must(east, put(tenant, "x", "2", ""))
}
