package core_test

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (c *cluster) wantHome(tenant string, want pb.Region) {
	c.Helper()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the home in "+region.Name(), c.tenant(region, tenant).GetHome(), want)
	}
}

// The later move leaves the home where the loss has put it.
func TestALostMoveDoesNotUndoALaterOneThatKeptTheHome(t *testing.T) {
	for name, before := range map[string]func(*cluster){
		"it finds the tenant there": func(*cluster) {},
		"it brings the tenant there": func(c *cluster) {
			c.strand("acme")
			c.bringBack(east)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			disks := c.loseInBothRegions(func() { c.ended(east, c.begin(east, move(west, "acme")), "done") })
			before(c)
			owner := c.tenant(east, "acme").Owner
			c.ended(owner, c.begin(owner, move(east, "acme")), "done")
			c.handOver(0, disks[0])
			c.wantHome("acme", east)
		})
	}
}

// West never hears of the move. The shard's machines then start on empty folders, and the directory reports that it has failed.
func TestAReturningDiskDoesNotCarryOutAMoveThatHasFailed(t *testing.T) {
	c := newClusterOf(t, 6, manualFailover, func(c *core.Config) { c.Shards = 4 })
	tenant, machines := c.tenantApartFromTheDirectory(east)
	c.create(tenant, east)
	c.converge()
	o := c.cutAsTenantsAreGivenUp(east, tenant)
	disk := machines[0].synced()
	for _, n := range machines {
		n.kill()
	}
	for _, n := range machines {
		c.startNode(east, n, memfs.NewCrashable())
	}
	c.heal()
	c.ended(east, o, "failed")
	c.converge()
	c.wantHome(tenant, east)
	c.handOver(slices.Index(c.nodes[east], machines[0]), disk)
	c.wantHome(tenant, east)
}

// overrule has East's leader stop with a request that no follower has. The others elect another and write. Only then do they
// list a possible loss, and the old leader returns.
func (c *cluster) overrule(request *pb.Request) {
	leader, others := c.leaderOf(east, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.peer) != (to == leader.peer) }
	leader.core.Submit("test", []*pb.Request{request}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.kill()
	c.heal()
	c.Run(5 * time.Second)
	c.must(east, put("acme", "b", "1", ""))
	c.kill(east)
	for _, n := range others {
		c.putBack(n, n.disk)
	}
	c.Run(5 * time.Second)
	c.must(east, vouch("disks"))
	c.Run(20 * time.Second)
	c.putBack(leader, leader.disk)
	c.Run(30 * time.Second)
}

func TestADiscardThatAnElectionOverruledIsNotMade(t *testing.T) {
	c := oneShard(t)
	c.strand("acme", put("acme", "refund", "100", ""))
	c.bringBack(east)
	c.ended(west, c.begin(west, failback(east)), "done")
	c.converge()
	c.overrule(resolve(c.ledger(east)[0].Id, true))
	c.wantLedger("refund:open")
}

func TestAQuotaThatAnElectionOverruledIsNotSet(t *testing.T) {
	c := oneShard(t)
	c.overrule(setQuota("acme", new(uint64(1<<30))))
	c.wantQuota("acme", 0)
}

// loseQuota has East set one in a cut and lose its disks, which it returns. East then owns the tenant again.
func (c *cluster) loseQuota(maxBytes uint64) []*memfs.FS {
	disks := c.loseInACut(func() { c.must(east, setQuota("acme", &maxBytes)) })
	c.ended(west, c.begin(west, failback(east)), "done")
	c.converge()
	return disks
}

// No takeover comes between, so all three quotas are of one term.
func TestALostQuotaDoesNotReplaceALaterOneOfItsTerm(t *testing.T) {
	c := stocked(t)
	disks := c.loseInBothRegions(func() {
		c.must(east, setQuota("acme", new(uint64(3<<30))))
		c.must(east, setQuota("acme", new(uint64(1<<30))))
	})
	c.must(east, setQuota("acme", new(uint64(2<<30))))
	c.handOver(0, disks[0])
	c.wantQuota("acme", 2<<30)
}

// No log has the entry that the first quota is named for.
func TestALostQuotaReplacesOneThatWasSetAgainBeforeIt(t *testing.T) {
	c := stocked(t)
	c.handOver(0, c.loseQuota(1 << 30)[0])
	c.wantQuota("acme", 1<<30)
	disks := c.loseInBothRegions(func() { c.must(east, setQuota("acme", new(uint64(2<<30)))) })
	c.handOver(0, disks[0])
	c.wantQuota("acme", 2<<30)
}

func TestTheQuotaOfTheLaterOfTwoLossesStandsWhicheverDiskReturnsFirst(t *testing.T) {
	for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			disks := []*memfs.FS{c.loseQuota(1 << 30)[0], c.loseQuota(2 << 30)[1]}
			for _, i := range order {
				c.handOver(i, disks[i])
			}
			c.wantQuota("acme", 2<<30)
		})
	}
}

func TestALostCreationIsReplayedWithItsLatestHome(t *testing.T) {
	c := oneShard(t)
	disks := c.loseInBothRegions(func() {
		c.create("shop", east)
		c.ended(east, c.begin(east, move(west, "shop")), "done")
	})
	c.handOver(0, disks[0])
	list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Kind: pb.KindAny, Tenant: "shop"}}}
	c.must(east, resolve(c.must(east, list).GetListStranded().Items[0].Id, false))
	c.converge()
	c.wantHome("shop", west)
}

// The first disk to return stopped between the creation and the quota.
func TestTheQuotaOfALostCreationIsSetThoughAnOlderDiskReturnedFirst(t *testing.T) {
	c := stocked(t)
	var older *memfs.FS
	disks := c.loseInACut(func() {
		c.must(east, creation("shop", east))
		c.Run(time.Second)
		older = c.disks(east)[0]
		c.must(east, setQuota("shop", new(uint64(1<<30))))
		c.Run(time.Second)
	})
	c.handOver(0, older)
	c.handOver(1, disks[1])
	c.replayAll(west)
	c.converge()
	c.wantQuota("shop", 1<<30)
}

// loseToOldDisks has East decide in a cut, and go back to disks that have all that West has. It returns the newer ones.
func (c *cluster) loseToOldDisks(decide func()) []*memfs.FS {
	c.cut()
	old := c.disks(east)
	decide()
	disks := c.disks(east)
	c.restartWith(east, old)
	c.heal()
	c.converge()
	return disks
}

// Three disks that return together are a shard, whose entries are stranded. By then no watch remembers the later decision.
func TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether(t *testing.T) {
	for name, lose := range map[string]func(*cluster, func()) []*memfs.FS{
		"in a cut": (*cluster).loseInACut, "in both regions": (*cluster).loseInBothRegions, "with no takeover": (*cluster).loseToOldDisks,
	} {
		for _, later := range []string{"no quota is set", "another is set", "it is lifted"} {
			t.Run(name+"/"+later, func(t *testing.T) {
				c := stocked(t)
				disks := lose(c, func() {
					c.must(east, setQuota("acme", new(uint64(4<<30))))
					c.must(east, setQuota("acme", new(uint64(2<<30))))
				})
				want := uint64(2 << 30)
				switch c.checkpoint(); later {
				case "another is set":
					want = 3 << 30
					c.must(west, setQuota("acme", &want))
				case "it is lifted":
					want = 0
					c.must(west, setQuota("acme", nil))
				}
				c.converge()
				c.restartWith(east, disks)
				c.Run(time.Minute)
				c.converge()
				c.wantQuota("acme", want)
			})
		}
	}
}

// East's quota never reached West, which took over and set another. West then lost both with its disks.
func TestALostQuotaReplacesOneThatItsTakeoverHadCutOff(t *testing.T) {
	for name, story := range map[string]struct{ eastRestarts, setSince, twoSites bool }{
		"East restarts": {true, false, false}, "East restarts, and it is set since": {true, true, false},
		"East stays up": {false, false, false}, "East stays up, and it is set since": {false, true, false},
		"the takeover is forgotten": {true, false, true}, "the takeover is forgotten, and it is set since": {true, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			var c *cluster
			if story.twoSites {
				c = newCluster(t, withOneLog, twoSites)
				c.attend()
				c.create("acme", east)
			} else {
				c = stocked(t)
			}
			old := c.disks(west)
			c.cut()
			c.must(east, setQuota("acme", new(uint64(1<<30))))
			if c.isolate(east); story.eastRestarts {
				c.kill(east)
			}
			if story.twoSites {
				c.Run(5 * time.Second)
				c.must(west, confirmDown(east))
			}
			c.awaitOwner("acme", west)
			want := uint64(2 << 30)
			c.must(west, setQuota("acme", new(want)))
			later := c.disks(west)
			c.restartWith(west, old)
			if c.heal(); story.eastRestarts {
				c.start(east)
			}
			c.converge()
			c.wantQuota("acme", 1<<30)
			if story.setSince {
				want = 3 << 30
				c.must(east, setQuota("acme", new(want)))
			}
			n := c.nodes[west][0]
			n.kill()
			clear(n.watermark[:])
			c.startNode(west, n, later[0])
			c.Run(30 * time.Second)
			c.converge()
			c.wantQuota("acme", want)
		})
	}
}
