package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lostTakeover is a cluster in which one shard of West loses a takeover with its disks, while West's directory stays up.
type lostTakeover struct {
	*cluster
	tenant   string
	machines []*node
	// before has disks from before the takeover.
	before []*memfs.FS
}

func newLostTakeover(t *testing.T) lostTakeover {
	c := lostTakeover{cluster: newClusterOf(t, 6, twoSites)}
	c.tenant, c.machines = c.tenantApartFromTheDirectory(west)
	c.create(c.tenant, east)
	c.converge()
	c.Run(2 * time.Second)
	for _, n := range c.machines {
		c.before = append(c.before, n.synced())
	}
	return c
}

func (c lostTakeover) goBack() {
	for i, n := range c.machines {
		n.kill()
		c.startNode(west, n, c.before[i].CrashClone(memfs.Crash{}))
	}
}

func (c lostTakeover) wipe() {
	for _, n := range c.machines {
		n.kill()
		c.startNode(west, n, memfs.NewCrashable())
	}
}

// takeOver returns the epoch of West's last write. With a vouch, that has the margin of a takeover from old records.
func (c lostTakeover) takeOver(vouched bool) uint64 {
	c.must(west, confirmDown(east))
	epoch := c.epochOfAWrite(west, c.tenant)
	if !vouched {
		return epoch
	}
	c.goBack()
	c.eventually("the shard asks for its word", func() bool { return c.hasAlarm(west, "some shards do not take over") })
	c.must(west, vouch("disks"))
	return c.epochOfAWrite(west, c.tenant)
}

// demandFirstWriteAbove tries both regions, and judges the first write that either acknowledges.
func (c lostTakeover) demandFirstWriteAbove(last uint64) {
	c.Helper()
	var first uint64
	for _, n := range []*node{c.nodes[east][0], c.nodes[west][0]} {
		var try func()
		try = func() {
			n.core.Submit("test", []*pb.Request{put(c.tenant, "a", "1", "")}, func(r *pb.Response) {
				if first == 0 {
					first = r.GetCommit().GetEpoch()
				}
			})
			if first == 0 {
				n.machine.After(20*time.Millisecond, try)
			}
		}
		if !n.machine.Dead() {
			n.machine.After(0, try)
		}
	}
	c.eventually("a write is acknowledged", func() bool { return first != 0 })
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
				c.freeze(east)
			} else {
				c.crash(east)
			}
			last := c.takeOver(story.vouched)
			if story.wiped {
				c.wipe()
			} else {
				c.goBack()
			}
			c.Run(10 * time.Second)
			if !story.frozen {
				c.start(east)
			}
			for _, n := range c.nodes[east] {
				n.machine.Resume()
			}
			c.demandFirstWriteAbove(last)
			c.converge()
		})
	}
}

// East is reinstated while West's shard is down, so no takeover is due when that returns.
func TestATakeoverThatAnEmptyShardLostIsPassedAfterTheReinstatement(t *testing.T) {
	c := newLostTakeover(t)
	c.crash(east)
	last := c.takeOver(false)
	for _, n := range c.machines {
		n.kill()
	}
	c.start(east)
	c.Run(2 * time.Minute)
	c.wipe()
	c.demandFirstWriteAbove(last)
}

// East's shard confirms West's, and dies again. East's directory never reaches West's, so only a new term can pass the lost takeover.
func TestAShardThatLostItsTakeoverAndGetsNoEpochBumpGoesOnInANewTerm(t *testing.T) {
	c := newLostTakeover(t)
	_, peers := c.tenantApartFromTheDirectory(east)
	c.crash(east)
	last := c.takeOver(true)
	c.goBack()
	seats := without(c.nodes[east], peers)
	c.Blocked = func(from, to machine.Peer) bool {
		return from.Site != to.Site && (isAt(seats, from) || isAt(seats, to))
	}
	c.start(east)
	c.eventually("the shard asks for a failover", func() bool {
		if epoch := c.do(west, put(c.tenant, "a", "1", "")).GetCommit().GetEpoch(); epoch != 0 {
			t.Fatalf("the tenant was written under epoch %d, and without that write under %d", last, epoch)
		}
		return c.hasAlarm(west, "has agreed to raise their epochs. Mend the link. Or run `homeport recover`")
	})
	c.crash(east)
	c.Run(10 * time.Second)
	c.must(west, confirmDown(east))
	c.demandFirstWriteAbove(last)
}

// Both directories go back to before five epoch bumps, and propose the first again before the slow shards can tell them better.
func TestAnEpochBumpThatIsCountedAgainDoesNotExcuseAShard(t *testing.T) {
	forgetBumpsThatSlowShardsRemember(newClusterOf(t, 6, twoSites), 5, 8*time.Second)
}

func forgetBumpsThatSlowShardsRemember(c *cluster, bumps int, slowFor time.Duration) {
	c.attend()
	tenant, machines := c.tenantApartFromTheDirectory(east)
	_, peers := c.tenantApartFromTheDirectory(west)
	c.create(tenant, east)
	others := func(region pb.Region, than []*node) []*node {
		return slices.DeleteFunc(slices.Clone(c.nodes[region]), func(n *node) bool { return slices.Contains(than, n) })
	}
	oldEast, oldWest := c.copyDisksOf(east, others(east, machines)), c.copyDisksOf(west, others(west, peers))
	for range bumps {
		c.restartWith(west, c.disks(west))
		c.converge()
	}
	c.cut()
	putBack := c.copyDisksOf(east, machines)
	first := c.epochOfAWrite(east, tenant)
	c.kill(east)
	c.kill(west)
	c.heal()
	oldEast()
	oldWest()
	putBack()
	for _, n := range peers {
		c.startNode(west, n, n.disk)
	}
	for _, slowness := range []time.Duration{400 * time.Millisecond, 0} {
		for _, n := range slices.Concat(machines, peers) {
			n.machine.Slowness = slowness
		}
		c.Run(slowFor)
	}
	if second := c.epochOfAWrite(east, tenant); second <= first {
		c.Fatalf("the tenant was written under epoch %d, and without that write under %d", first, second)
	}
}
