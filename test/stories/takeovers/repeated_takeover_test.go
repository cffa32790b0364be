package takeovers

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// lostTakeover is a cluster in which one shard of West loses a takeover with its disks, while West's directory stays up.
type lostTakeover struct {
	*Cluster
	tenant   string
	machines []*Node
	// before has disks from before the takeover.
	before []*memfs.FS
}

func newLostTakeover(t *testing.T) lostTakeover {
	c := lostTakeover{Cluster: NewClusterOf(t, 6, TwoSites)}
	c.tenant, c.machines = c.TenantApartFromTheDirectory(West)
	c.Create(c.tenant, East)
	c.Converge()
	c.Run(2 * time.Second)
	for _, n := range c.machines {
		c.before = append(c.before, n.Synced())
	}
	return c
}

func (c lostTakeover) goBack() {
	for i, n := range c.machines {
		n.Kill()
		c.StartNode(West, n, c.before[i].CrashClone(memfs.Crash{}))
	}
}

func (c lostTakeover) wipe() {
	for _, n := range c.machines {
		n.Kill()
		c.StartNode(West, n, memfs.NewCrashable())
	}
}

// takeOver returns the epoch of West's last write. With a vouch, that has the margin of a takeover from old records.
func (c lostTakeover) takeOver(vouched bool) uint64 {
	c.Must(West, ConfirmDown(East))
	epoch := c.EpochOfAWrite(West, c.tenant)
	if !vouched {
		return epoch
	}
	c.goBack()
	c.Eventually("the shard asks for its word", func() bool { return c.HasAlarm(West, "some shards do not take over") })
	c.Must(West, Vouch("disks"))
	return c.EpochOfAWrite(West, c.tenant)
}

// demandFirstWriteAbove tries both regions, and judges the first write that either acknowledges.
func (c lostTakeover) demandFirstWriteAbove(last uint64) {
	c.Helper()
	var first uint64
	for _, n := range []*Node{c.Nodes[East][0], c.Nodes[West][0]} {
		var try func()
		try = func() {
			n.Core.Submit("test", []*pb.Request{Put(c.tenant, "a", "1", "")}, func(r *pb.Response) {
				if first == 0 {
					first = r.GetCommit().GetEpoch()
				}
			})
			if first == 0 {
				n.Machine.After(20*time.Millisecond, try)
			}
		}
		if !n.Machine.Dead() {
			n.Machine.After(0, try)
		}
	}
	c.Eventually("a write is acknowledged", func() bool { return first != 0 })
	if first <= last {
		c.Fatalf("the tenant was written under epoch %d, and without that write under %d", last, first)
	}
}

// East returns on proved disks, so no directory asks for an epoch bump. If it was frozen, it hears of the takeover's term, but not of its epochs.
func TestAShardThatLostItsTakeoverPassesItWhenTheOtherRegionReturns(t *testing.T) {
	t.Parallel()
	for name, story := range map[string]struct{ wiped, vouched, frozen bool }{
		"old disks":                    {},
		"empty disks":                  {wiped: true},
		"old disks, after a vouch":     {vouched: true},
		"empty disks, after a vouch":   {wiped: true, vouched: true},
		"East was frozen, and reseeds": {vouched: true, frozen: true},
	} {
		t.Run(name, func(t *testing.T) {
			c := newLostTakeover(t)
			if story.frozen {
				c.Freeze(East)
			} else {
				c.Crash(East)
			}
			last := c.takeOver(story.vouched)
			if story.wiped {
				c.wipe()
			} else {
				c.goBack()
			}
			c.Run(10 * time.Second)
			if !story.frozen {
				c.StartRegion(East)
			}
			for _, n := range c.Nodes[East] {
				n.Machine.Resume()
			}
			c.demandFirstWriteAbove(last)
			c.Converge()
		})
	}
}

// East is reinstated while West's shard is down, so no takeover is due when that returns.
func TestATakeoverThatAnEmptyShardLostIsPassedAfterTheReinstatement(t *testing.T) {
	c := newLostTakeover(t)
	c.Crash(East)
	last := c.takeOver(false)
	for _, n := range c.machines {
		n.Kill()
	}
	c.StartRegion(East)
	c.Run(2 * time.Minute)
	c.wipe()
	c.demandFirstWriteAbove(last)
}

// East's shard confirms West's, and dies again. East's directory never reaches West's, so only a new term can pass the lost takeover.
func TestAShardThatLostItsTakeoverAndGetsNoEpochBumpGoesOnInANewTerm(t *testing.T) {
	c := newLostTakeover(t)
	_, peers := c.TenantApartFromTheDirectory(East)
	c.Crash(East)
	last := c.takeOver(true)
	c.goBack()
	seats := Without(c.Nodes[East], peers)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && (IsAt(seats, from) || IsAt(seats, to))
	}
	c.StartRegion(East)
	c.Eventually("the shard asks for a failover", func() bool {
		if epoch := c.Do(West, Put(c.tenant, "a", "1", "")).GetCommit().GetEpoch(); epoch != 0 {
			t.Fatalf("the tenant was written under epoch %d, and without that write under %d", last, epoch)
		}
		return c.HasAlarm(West, "has agreed to raise their epochs. Mend the link. Or run `homeport recover`")
	})
	c.Crash(East)
	c.Run(10 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.demandFirstWriteAbove(last)
}

// Both directories go back to before five epoch bumps, and propose the first again before the slow shards can tell them better.
func TestAnEpochBumpThatIsCountedAgainDoesNotExcuseAShard(t *testing.T) {
	ForgetBumpsThatSlowShardsRemember(NewClusterOf(t, 6, TwoSites), 5, 8*time.Second)
}
