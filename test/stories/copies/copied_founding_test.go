package copies

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// East moves during a cut. To West the copies are an East that has only lost power.
func copiedAfterAnUnseenMove(t *testing.T, move func(*Cluster) (former, moved []*Node)) (c *Cluster, founders, later []*Node) {
	c = NewCluster(t, ManualFailover)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	c.Cut()
	old := c.Disks(East)
	founders, later = move(c)
	c.CopyBeside(founders, later, old)
	return c, founders, later
}

func TestCopiesOfARegionsDisksWaitOutTheLeaseOfItsMovedSelf(t *testing.T) {
	c, founders, later := copiedAfterAnUnseenMove(t, moveOnAWord)
	var epoch uint64
	Equal(c, "the last writer", c.WriteThrough(30*time.Second, &epoch, later[0], founders[0]), founders[0])
}

// Only the first East reaches the witness, so nothing tells the copies or West of it.
func TestCopiesOfARegionsDisksThatMissTheWitnessMakeNoSecondWriter(t *testing.T) {
	c, founders, later := copiedAfterAnUnseenMove(t, (*Cluster).ReaddressFounders)
	inReach := func(p machine.Peer) bool { return p.Site == machine.Witness || IsAt(later, p) }
	c.Blocked = func(from, to machine.Peer) bool { return inReach(from) != inReach(to) }
	var epoch uint64
	c.WriteThrough(30*time.Second, &epoch, later[0], founders[0])
}

// Both regions start again as they were before East moved, or as a new cluster. Only the witness knows that the first East runs.
func TestASecondClusterWaitsWhileTheWitnessHearsTheFirstEast(t *testing.T) {
	for name, story := range map[string]struct{ survivor, empty bool }{
		"old disks": {}, "old disks beside a survivor": {survivor: true}, "empty disks": {empty: true}, "empty disks beside a survivor": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, ManualFailover)
			c.Attend()
			c.Create("acme", East)
			c.Run(5 * time.Second)
			oldEast, oldWest := c.Disks(East), c.Disks(West)
			if story.empty {
				oldEast, oldWest = nil, nil
			}
			founders, later := c.ReaddressFounders()
			c.Kill(West)
			if story.survivor {
				c.Must(East, Failover(West))
				c.Run(10 * time.Second)
			}
			c.CopyBeside(founders, later, oldEast)
			c.RestartWith(West, oldWest)
			c.InitializeSoon()
			for end := c.Now() + 30*time.Second; c.Now() < end; c.Run(50 * time.Millisecond) {
				Equal(c, "that both Easts hold a lease", later[0].Core.Vitals().HoldsLease && founders[0].Core.Vitals().HoldsLease, false)
			}
			if later[0].Core.Vitals().HoldsLease {
				Equal(c, "that the second East says why it waits", c.HasAlarm(East, "knows another directory"), true)
			}
			for _, n := range later {
				n.Kill()
			}
			c.BootWitnessAgain()
			c.Converge()
		})
	}
}

// With no witness, the second cluster sees just what it would after a power loss in both regions.
func TestASecondClusterOnOldDisksMakesNoSecondWriterBetweenTwoSites(t *testing.T) {
	c := NewCluster(t, TwoSites)
	c.Create("acme", East)
	c.Run(5 * time.Second)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	founders, later := c.ReaddressFounders()
	c.Kill(West)
	c.CopyBeside(founders, later, oldEast)
	c.RestartWith(West, oldWest)
	var epoch uint64
	c.WriteThrough(30*time.Second, &epoch, later[0], founders[0])
	Equal(c, "that the second East says why it waits", c.WaitsFor(East, pb.WaitBothForgot), true)
	c.RecoverWithout(later, epoch)
}

// West re-seeds a second East, and so takes the tenant. Its directory alone then goes back to before that, and meets the first East's.
// The two shards of the tenant cannot talk.
func TestADirectoryThatForgotAReplacementMakesNoSecondWriter(t *testing.T) {
	forgetAReplacement(t, func(*Cluster, string) {})
}

func forgetAReplacement(t *testing.T, meanwhile func(c *Cluster, tenant string)) {
	c := NewClusterOf(t, 6, ManualFailover)
	seats := NodesHolding(c, West, replica.DirectoryGroup)
	tenant := TenantApartFrom(c, West, seats)
	c.Create(tenant, East)
	c.Run(5 * time.Second)
	c.Cut()
	putBack := c.CopyDisksOf(West, seats)
	founders, later := foundAgainUnseen(c)
	c.AwaitOwner(tenant, West)
	c.Converge()
	meanwhile(c, tenant)
	c.Kill(East)
	c.Nodes[East] = slices.Concat(later, founders)
	apart := func(a, b machine.Peer) bool {
		return a.Site == machine.East && b.Site == machine.West && !IsAt(seats, b)
	}
	c.Blocked = func(from, to machine.Peer) bool { return apart(from, to) || apart(to, from) }
	putBack()
	waitsFor := func(alarm string) (inEast *pb.CommitResponse) {
		c.Run(20 * time.Second)
		inWest := c.DoAt(c.Nodes[West][0], Put(tenant, "x", "1", "")).GetCommit()
		inEast = c.DoAt(later[0], Put(tenant, "x", "2", "")).GetCommit()
		if inWest != nil && inEast != nil {
			c.Fatalf("both regions write: West under epoch %d, and then East under %d", inWest.Epoch, inEast.Epoch)
		}
		Equal(c, "that West says why it waits", c.HasAlarm(West, alarm), true)
		return inEast
	}
	waitsFor("east has no lease, and so cannot confirm it")
	// The first East's word is older than West's directory. A new one has that confirmed, which leaves it all to the shard.
	Equal(c, "that the word is taken", c.DoAt(later[0], Vouch("region")).GetError() == nil, true)
	inEast := waitsFor("until they have met their peer shards")
	c.Blocked = nil
	c.Nodes[East] = later
	c.Converge()
	if after := c.EpochOfAWrite(West, tenant); after < inEast.GetEpoch() {
		c.Fatalf("a write under epoch %d follows one under %d", after, inEast.GetEpoch())
	}
}
