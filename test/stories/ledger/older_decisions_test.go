package ledger

import (
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The later move leaves the home where the loss has put it.
func TestALostMoveDoesNotUndoALaterOneThatKeptTheHome(t *testing.T) {
	for name, before := range map[string]func(*Cluster){
		"it finds the tenant there": func(*Cluster) {},
		"it brings the tenant there": func(c *Cluster) {
			c.Strand("acme")
			c.BringBack(East)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := Stocked(t)
			disks := c.LoseInBothRegions(func() { c.Ended(East, c.Begin(East, Move(West, "acme")), "done") })
			before(c)
			owner := c.Tenant(East, "acme").Owner
			c.Ended(owner, c.Begin(owner, Move(East, "acme")), "done")
			c.HandOver(0, disks[0])
			c.WantHome("acme", East)
		})
	}
}

// West never hears of the move. The shard's machines then start on empty folders, and the directory reports that it has failed.
func TestAReturningDiskDoesNotCarryOutAMoveThatHasFailed(t *testing.T) {
	c := NewClusterOf(t, 6, ManualFailover, func(c *core.Config) { c.Shards = 4 })
	tenant, machines := c.TenantApartFromTheDirectory(East)
	c.Create(tenant, East)
	c.Converge()
	o := c.CutAsTenantsAreGivenUp(East, tenant)
	disk := machines[0].Synced()
	for _, n := range machines {
		n.Kill()
	}
	for _, n := range machines {
		c.StartNode(East, n, memfs.NewCrashable())
	}
	c.Heal()
	c.Ended(East, o, "failed")
	c.Converge()
	c.WantHome(tenant, East)
	c.HandOver(slices.Index(c.Nodes[East], machines[0]), disk)
	c.WantHome(tenant, East)
}

// overrule has East's leader stop with a request that no follower has. The others elect another and write. Only then do they
// list a possible loss, and the old leader returns.
func overrule(c *Cluster, request *pb.Request) {
	leader, others := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.Peer) != (to == leader.Peer) }
	leader.Core.Submit("test", []*pb.Request{request}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.Kill()
	c.Heal()
	c.Run(5 * time.Second)
	c.Must(East, Put("acme", "b", "1", ""))
	c.Kill(East)
	for _, n := range others {
		c.PutBack(n, n.Disk)
	}
	c.Run(5 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Run(20 * time.Second)
	c.PutBack(leader, leader.Disk)
	c.Run(30 * time.Second)
}

func TestADiscardThatAnElectionOverruledIsNotMade(t *testing.T) {
	c := OneShard(t)
	c.Strand("acme", Put("acme", "refund", "100", ""))
	c.BringBack(East)
	c.Ended(West, c.Begin(West, Failback(East)), "done")
	c.Converge()
	overrule(c, Resolve(c.Ledger(East)[0].Id, true))
	c.WantLedger("refund:open")
}

func TestAQuotaThatAnElectionOverruledIsNotSet(t *testing.T) {
	c := OneShard(t)
	overrule(c, SetQuota("acme", new(uint64(1<<30))))
	c.WantQuota("acme", 0)
}

// loseQuota has East set one in a cut and lose its disks, which it returns. East then owns the tenant again.
func loseQuota(c *Cluster, maxBytes uint64) []*memfs.FS {
	disks := c.LoseInACut(func() { c.Must(East, SetQuota("acme", &maxBytes)) })
	c.Ended(West, c.Begin(West, Failback(East)), "done")
	c.Converge()
	return disks
}

// No takeover comes between, so all three quotas are of one term.
func TestALostQuotaDoesNotReplaceALaterOneOfItsTerm(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInBothRegions(func() {
		c.Must(East, SetQuota("acme", new(uint64(3<<30))))
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
	})
	c.Must(East, SetQuota("acme", new(uint64(2<<30))))
	c.HandOver(0, disks[0])
	c.WantQuota("acme", 2<<30)
}

// No log has the entry that the first quota is named for.
func TestALostQuotaReplacesOneThatWasSetAgainBeforeIt(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		c.HandOver(0, loseQuota(c, 1<<30)[0])
		c.WantQuota("acme", 1<<30)
		disks := c.LoseInBothRegions(func() { c.Must(East, SetQuota("acme", new(uint64(2<<30)))) })
		c.HandOver(0, disks[0])
		c.WantQuota("acme", 2<<30)
	})
}

func TestTheQuotaOfTheLaterOfTwoLossesStandsWhicheverDiskReturnsFirst(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
			t.Run(name, func(t *testing.T) {
				c := Stocked(t)
				disks := []*memfs.FS{loseQuota(c, 1<<30)[0], loseQuota(c, 2<<30)[1]}
				for _, i := range order {
					c.HandOver(i, disks[i])
				}
				c.WantQuota("acme", 2<<30)
			})
		}
	})
}

func TestALostCreationIsReplayedWithItsLatestHome(t *testing.T) {
	c := OneShard(t)
	disks := c.LoseInBothRegions(func() {
		c.Create("shop", East)
		c.Ended(East, c.Begin(East, Move(West, "shop")), "done")
	})
	c.HandOver(0, disks[0])
	list := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
		Kind: pb.KindAny, Tenant: new("shop"),
	}}}
	c.Must(East, Resolve(c.Must(East, list).GetListStranded().Items[0].Id, false))
	c.Converge()
	c.WantHome("shop", West)
}

// The first disk to return stopped between the creation and the quota.
func TestTheQuotaOfALostCreationIsSetThoughAnOlderDiskReturnedFirst(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		var older *memfs.FS
		disks := c.LoseInACut(func() {
			c.Must(East, Creation("shop", East))
			c.Run(time.Second)
			older = c.Disks(East)[0]
			c.Must(East, SetQuota("shop", new(uint64(1<<30))))
			c.Run(time.Second)
		})
		c.HandOver(0, older)
		c.HandOver(1, disks[1])
		c.ReplayAll(West)
		c.Converge()
		c.WantQuota("shop", 1<<30)
	})
}

// loseToOldDisks has East decide in a cut, and go back to disks that have all that West has. It returns the newer ones.
func loseToOldDisks(c *Cluster, decide func()) []*memfs.FS {
	c.Part()
	old := c.Disks(East)
	decide()
	disks := c.Disks(East)
	c.Kill(East)
	c.ForgetInWest()
	c.RestartWith(East, old)
	c.Heal()
	c.Converge()
	return disks
}

// Three disks that return together are a shard, whose entries are stranded. By then no watch remembers the later decision.
func TestLostSettingsDoNotReplaceLaterOnesThoughAllTheirDisksReturnTogether(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, lose := range map[string]func(*Cluster, func()) []*memfs.FS{
			"in a cut": (*Cluster).LoseInACut, "in both regions": (*Cluster).LoseInBothRegions, "with no takeover": loseToOldDisks,
		} {
			for _, later := range []string{"no quota is set", "another is set", "it is lifted"} {
				t.Run(name+"/"+later, func(t *testing.T) {
					c := Stocked(t)
					disks := lose(c, func() {
						c.Must(East, SetQuota("acme", new(uint64(4<<30))))
						c.Must(East, SetQuota("acme", new(uint64(2<<30))))
					})
					want := uint64(2 << 30)
					switch c.Checkpoint(); later {
					case "another is set":
						want = 3 << 30
						c.Must(West, SetQuota("acme", &want))
					case "it is lifted":
						want = 0
						c.Must(West, SetQuota("acme", nil))
					}
					c.Converge()
					c.RestartWith(East, disks)
					c.Run(time.Minute)
					c.Converge()
					c.WantQuota("acme", want)
				})
			}
		}
	})
}

// East's quota never reached West, which took over and set another. West then lost both with its disks.
func TestALostQuotaReplacesOneThatItsTakeoverHadCutOff(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, story := range map[string]struct{ eastRestarts, setSince, twoSites bool }{
			"East restarts": {true, false, false}, "East restarts, and it is set since": {true, true, false},
			"East stays up": {false, false, false}, "East stays up, and it is set since": {false, true, false},
			"the takeover is forgotten": {true, false, true}, "the takeover is forgotten, and it is set since": {true, true, true},
		} {
			if WayOf(t) == ByARival && !story.eastRestarts {
				continue // West's word would be false, and promises.md says that the loss of its disks then lets epochs fall.
			}
			t.Run(name, func(t *testing.T) {
				var c *Cluster
				if story.twoSites {
					c = NewCluster(t, WithOneLog, TwoSites)
					c.Attend()
					c.Create("acme", East)
				} else {
					c = Stocked(t)
				}
				old := c.Disks(West)
				c.Part()
				c.Must(East, SetQuota("acme", new(uint64(1<<30))))
				if c.Isolate(East); story.eastRestarts {
					c.Kill(East)
				}
				if story.twoSites && WayOf(t) == ByACutBeforeTheUpgrade {
					c.Run(5 * time.Second)
					c.Must(West, ConfirmDown(East))
				}
				c.TakeOverInWest("acme")
				want := uint64(2 << 30)
				c.Must(West, SetQuota("acme", new(want)))
				later := c.Disks(West)
				c.RestartWith(West, old)
				if c.Heal(); story.eastRestarts {
					c.StartRegion(East)
				}
				c.Converge()
				c.WantQuota("acme", 1<<30)
				if story.setSince {
					want = 3 << 30
					c.Must(East, SetQuota("acme", new(want)))
				}
				n := c.Nodes[West][0]
				n.Kill()
				clear(n.Watermark[:])
				c.StartNode(West, n, later[0])
				c.Run(30 * time.Second)
				c.Converge()
				c.WantQuota("acme", want)
			})
		}
	})
}
