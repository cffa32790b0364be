package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// demandNoBorrowedLease has West take a tenant over, to re-seed the second East. The first East's machines then reach the second's, but not West.
func (c *cluster) demandNoBorrowedLease(tenant string, first []*node) {
	c.Helper()
	apart := func(from, to machine.Peer) bool { return isAt(first, from) != isAt(first, to) }
	c.Blocked = apart
	c.awaitOwner(tenant, west)
	c.Run(20 * time.Second)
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
	equal(c, "that the first East's machines got the second's lease", leased, true)
	equal(c, "that they acknowledged a write under an older epoch than West's", acknowledged, false)
}

// Two of East's machines move during a cut. The second founding has their former addresses, and the third machine.
func TestAReplacedEastDoesNotWriteOnItsSuccessorsLease(t *testing.T) {
	c := newCluster(t, manualFailover)
	c.create("acme", east)
	c.cut()
	third := c.nodes[east][2]
	former, later := c.readdress(c.nodes[east][:2])
	c.foundBeside(append(former, third), later)
	c.demandNoBorrowedLease("acme", later)
}

// Nothing moves. The directory's machines lose their disks while those of a shard are out of reach.
func TestAShardThatOutlivedItsDirectoryDoesNotWriteOnTheNextOnesLease(t *testing.T) {
	c := newClusterOf(t, 6)
	tenant, apart := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	c.foundBeside(slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return slices.Contains(apart, n) }), apart)
	c.demandNoBorrowedLease(tenant, apart)
}
