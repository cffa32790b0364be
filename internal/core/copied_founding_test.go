package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func isAt(nodes []*node, p machine.Peer) bool {
	return slices.ContainsFunc(nodes, func(n *node) bool { return n.peer == p })
}

// copyBeside is foundBeside, but the founders start on those disks.
func (c *cluster) copyBeside(founders, later []*node, disks []*memfs.FS) {
	c.foundBeside(founders, later)
	c.restartWith(east, disks)
}

// East moves during a cut. To West the copies are an East that has only lost power.
func copiedAfterAnUnseenMove(t *testing.T, move func(*cluster) (former, moved []*node)) (c *cluster, founders, later []*node) {
	c = newCluster(t, manualFailover)
	c.create("acme", east)
	c.Run(5 * time.Second)
	c.cut()
	old := c.disks(east)
	founders, later = move(c)
	c.copyBeside(founders, later, old)
	return c, founders, later
}

func TestCopiesOfARegionsDisksWaitOutTheLeaseOfItsMovedSelf(t *testing.T) {
	c, founders, later := copiedAfterAnUnseenMove(t, (*cluster).moveOnAWord)
	var epoch uint64
	equal(c, "the last writer", c.writeThrough(30*time.Second, &epoch, later[0], founders[0]), founders[0])
}

// Only the first East reaches the witness, so nothing tells the copies or West of it.
func TestCopiesOfARegionsDisksThatMissTheWitnessMakeNoSecondWriter(t *testing.T) {
	c, founders, later := copiedAfterAnUnseenMove(t, (*cluster).readdressFounders)
	inReach := func(p machine.Peer) bool { return p.Site == machine.Witness || isAt(later, p) }
	c.Blocked = func(from, to machine.Peer) bool { return inReach(from) != inReach(to) }
	var epoch uint64
	c.writeThrough(30*time.Second, &epoch, later[0], founders[0])
}

// Both regions start again as they were before East moved, or as a new cluster. Only the witness knows that the first East runs.
func TestASecondClusterWaitsWhileTheWitnessHearsTheFirstEast(t *testing.T) {
	for name, story := range map[string]struct{ survivor, empty bool }{
		"old disks": {}, "old disks beside a survivor": {survivor: true}, "empty disks": {empty: true}, "empty disks beside a survivor": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, manualFailover)
			c.attend()
			c.create("acme", east)
			c.Run(5 * time.Second)
			oldEast, oldWest := c.disks(east), c.disks(west)
			if story.empty {
				oldEast, oldWest = nil, nil
			}
			founders, later := c.readdressFounders()
			c.kill(west)
			if story.survivor {
				c.must(east, failover(west))
				c.Run(10 * time.Second)
			}
			c.copyBeside(founders, later, oldEast)
			c.restartWith(west, oldWest)
			c.initializeSoon()
			for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
				equal(c, "that both Easts hold a lease", later[0].core.Vitals().HoldsLease && founders[0].core.Vitals().HoldsLease, false)
			}
			if later[0].core.Vitals().HoldsLease {
				equal(c, "that the second East says why it waits", c.hasAlarm(east, "knows another directory"), true)
			}
			for _, n := range later {
				n.kill()
			}
			c.bootWitnessAgain()
			c.converge()
		})
	}
}

// With no witness, the second cluster sees just what it would after a power loss in both regions.
func TestASecondClusterOnOldDisksMakesNoSecondWriterBetweenTwoSites(t *testing.T) {
	c := newCluster(t, twoSites)
	c.create("acme", east)
	c.Run(5 * time.Second)
	oldEast, oldWest := c.disks(east), c.disks(west)
	founders, later := c.readdressFounders()
	c.kill(west)
	c.copyBeside(founders, later, oldEast)
	c.restartWith(west, oldWest)
	var epoch uint64
	c.writeThrough(30*time.Second, &epoch, later[0], founders[0])
	equal(c, "that the second East says why it waits", c.waitsFor(east, pb.WaitBothForgot), true)
	c.recoverWithout(later, epoch)
}

// West re-seeds a second East, and so takes the tenant. Its directory alone then goes back to before that, and meets the first East's.
// The two shards of the tenant cannot talk.
func TestADirectoryThatForgotAReplacementMakesNoSecondWriter(t *testing.T) {
	forgetAReplacement(t, func(*cluster, string) {})
}

func forgetAReplacement(t *testing.T, meanwhile func(c *cluster, tenant string)) {
	c := newClusterOf(t, 6, manualFailover)
	seats := nodesHolding(c, west, replica.DirectoryGroup)
	tenant := tenantApartFrom(c, west, seats)
	c.create(tenant, east)
	c.Run(5 * time.Second)
	c.cut()
	putBack := c.copyDisksOf(west, seats)
	founders, later := c.foundAgainUnseen()
	c.awaitOwner(tenant, west)
	c.converge()
	meanwhile(c, tenant)
	c.kill(east)
	c.nodes[east] = slices.Concat(later, founders)
	apart := func(a, b machine.Peer) bool {
		return a.Site == machine.East && b.Site == machine.West && !isAt(seats, b)
	}
	c.Blocked = func(from, to machine.Peer) bool { return apart(from, to) || apart(to, from) }
	putBack()
	waitsFor := func(alarm string) (inEast *pb.CommitResponse) {
		c.Run(20 * time.Second)
		inWest := c.doAt(c.nodes[west][0], put(tenant, "x", "1", "")).GetCommit()
		inEast = c.doAt(later[0], put(tenant, "x", "2", "")).GetCommit()
		if inWest != nil && inEast != nil {
			c.Fatalf("both regions write: West under epoch %d, and then East under %d", inWest.Epoch, inEast.Epoch)
		}
		equal(c, "that West says why it waits", c.hasAlarm(west, alarm), true)
		return inEast
	}
	waitsFor("wait for the witness")
	// The first East's word is older than West's directory. A new one has that confirmed, which leaves it all to the shard.
	equal(c, "that the word is taken", c.doAt(later[0], vouch("region")).GetError() == nil, true)
	inEast := waitsFor("until they have met their peer shards")
	c.Blocked = nil
	c.nodes[east] = later
	c.converge()
	if after := c.epochOfAWrite(west, tenant); after < inEast.GetEpoch() {
		c.Fatalf("a write under epoch %d follows one under %d", after, inEast.GetEpoch())
	}
}
