package ledger

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// strandQuotas has East make some changes in a cut and die, and West take over.
func strandQuotas(t *testing.T, changes ...*pb.Request) *Cluster {
	c := NewCluster(t, WithOneLog)
	c.Create("acme", East)
	c.Strand("acme", changes...)
	return c
}

// expectTheRetryToStand marks a story in which West lacks a change that was acknowledged, and takes its retry for a new one.
func expectTheRetryToStand(t *testing.T) {
	if WayOf(t) != ByACutBeforeTheUpgrade {
		knownissue.Expect(t, 2630, "the quota in east is")
	}
}

func TestTheRetryOfAStrandedQuotaDoesNotOutrankTheOneAfterIt(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		first, second, other := KeyedQuota("first", 100), KeyedQuota("second", 1000), KeyedQuota("other", 7)
		for name, story := range map[string]struct {
			after  time.Duration
			inWest []*pb.Request
			want   uint64
		}{
			"the first is retried":      {0, []*pb.Request{first}, 1000},
			"the second is retried":     {0, []*pb.Request{second}, 1000},
			"another follows the retry": {0, []*pb.Request{first, other}, 7},
			"another comes before it":   {0, []*pb.Request{other, first}, 7},
			"the key has expired":       {80 * time.Minute, []*pb.Request{first}, 100},
		} {
			t.Run(name, func(t *testing.T) {
				c := strandQuotas(t, first.CloneVT(), second.CloneVT())
				c.Run(story.after)
				for _, change := range story.inWest {
					c.Must(West, change.CloneVT())
				}
				c.BringBack(East)
				c.Converge()
				c.WantQuota("acme", story.want)
			})
		}
	})
}

func TestTheRetryOfAStrandedQuotaUndoesNoLaterOneBeforeTheRejoin(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		knownissue.Expect(t, 1141, "the quota after the retry is 100")
		c := strandQuotas(t, KeyedQuota("first", 100))
		c.Must(West, KeyedQuota("later", 7))
		c.Do(West, KeyedQuota("first", 100))
		Equal(c, "the quota after the retry", c.Tenant(West, "acme").GetMaxBytes(), 7)
	})
}

func TestTheRetriesOfTwoStrandedQuotasDoNotOutrankAThird(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		c := strandQuotas(t, KeyedQuota("first", 100), KeyedQuota("second", 200), KeyedQuota("third", 1000))
		c.Must(West, KeyedQuota("first", 100))
		c.Must(West, KeyedQuota("second", 200))
		c.BringBack(East)
		c.Converge()
		c.WantQuota("acme", 1000)
	})
}

// Whichever changes are retried, and in whatever order, the last of them ends in force, and no repeat undoes it.
func TestRetriesOfQuotasKeepThePlacesOfTheirFirstAttempts(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		change := func(i rune) *pb.Request { return KeyedQuota(string(i), uint64(i)<<30) }
		for _, retries := range []string{"ba", "ca", "cba", "b"} {
			for _, fate := range []string{"stranded", "lost"} {
				t.Run(fate+" "+retries, func(t *testing.T) {
					var c *Cluster
					var end func()
					if fate == "stranded" {
						c = strandQuotas(t, change('a'), change('b'), change('c'))
						end = func() { c.BringBack(East) }
					} else {
						c = Stocked(t)
						disks := c.LoseInACut(func() {
							for _, i := range "abc" {
								c.Must(East, change(i))
							}
						})
						end = func() { c.HandOver(0, disks[0]); c.HandOver(1, disks[1]) }
					}
					for _, i := range retries {
						c.Must(West, change(i))
					}
					end()
					c.Converge()
					c.WantQuota("acme", 'c'<<30)
					for _, i := range "ab" {
						Equal(c, "the quota after a repeat", c.Must(West, change(i)).GetTenant().GetMaxBytes(), 'c'<<30)
					}
				})
			}
		}
	})
}

// loseWestsQuotas leaves two changes in force in East. West's, which came later, return on a lost disk.
func loseWestsQuotas(t *testing.T, inWest ...*pb.Request) *Cluster {
	c := Stocked(t)
	old := c.Disks(West)
	c.Part()
	c.Must(East, KeyedQuota("first", 1<<30))
	c.Must(East, KeyedQuota("second", 2<<30))
	c.Kill(East)
	c.TakeOverInWest("acme")
	for _, change := range inWest {
		c.Must(West, change)
	}
	later := c.Disks(West)
	c.RestartWith(West, old)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.WantQuota("acme", 2<<30)
	n := c.Nodes[West][0]
	n.Kill()
	clear(n.Watermark[:])
	c.StartNode(West, n, later[0])
	c.Run(30 * time.Second)
	c.Converge()
	return c
}

func TestALostRetryDoesNotUndoTheQuotaThatFollowedItsFirstAttempt(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		loseWestsQuotas(t, KeyedQuota("first", 1<<30)).WantQuota("acme", 2<<30)
	})
}

func TestALostRetryDoesNotHideTheLostQuotaBeneathIt(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		loseWestsQuotas(t, KeyedQuota("since", 3<<30), KeyedQuota("first", 1<<30)).WantQuota("acme", 3<<30)
	})
}

func TestAQuotaThatTheRetryOfALostOneUndidIsPutBack(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		c := loseTwoQuotas(t, KeyedQuota("since", 3<<30), KeyedQuota("second", 2<<30), KeyedQuota("first", 1<<30))
		c.WantQuota("acme", 3<<30)
	})
}

func TestAStrandedQuotaKeepsItsKey(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for name, setSince := range map[string]bool{"it is made again": false, "another was set since": true} {
			t.Run(name, func(t *testing.T) {
				c := strandQuotas(t, KeyedQuota("stranded", 100))
				if setSince {
					c.Must(West, KeyedQuota("since", 7))
				}
				c.BringBack(East)
				c.Converge()
				c.Must(West, KeyedQuota("later", 1000))
				Equal(c, "the quota after a repeat", c.Must(West, KeyedQuota("stranded", 100)).GetTenant().GetMaxBytes(), 1000)
				c.Converge()
				c.Kill(West)
				c.AwaitOwner("acme", East)
				Equal(c, "the quota after a repeat in East", c.Must(East, KeyedQuota("stranded", 100)).GetTenant().GetMaxBytes(), 1000)
			})
		}
	})
}

func TestALostQuotaKeepsItsKey(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() { c.Must(East, KeyedQuota("lost", 1<<30)) })
		n := c.Nodes[East][0]
		n.Kill()
		clear(n.Watermark[:])
		c.StartNode(East, n, disks[0])
		c.Run(30 * time.Second)
		c.Converge()
		c.WantQuota("acme", 1<<30)
		c.Must(East, KeyedQuota("later", 2<<30))
		Equal(c, "the quota after a repeat", c.Must(East, KeyedQuota("lost", 1<<30)).GetTenant().GetMaxBytes(), 2<<30)
	})
}

func TestAnEarlierQuotaKeepsItsKeyThoughItsTenantsCreationWasStranded(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog)
		c.Create("other", East)
		c.Part()
		c.Must(East, CreationUnder("alice", "acme", East))
		c.Must(East, KeyedQuota("first", 100))
		c.Must(East, KeyedQuota("second", 1000))
		c.Kill(East)
		c.TakeOverInWest("other")
		c.BringBack(East)
		c.Converge()
		Equal(c, "what could not be replayed", c.ReplayAll(West), "")
		c.Converge()
		c.WantQuota("acme", 1000)
		Equal(c, "the quota after a repeat", c.Must(West, KeyedQuota("first", 100)).GetTenant().GetMaxBytes(), 1000)
	})
}

// loseTwoQuotas has East make two changes in a cut and lose its disks, and West make some. One of those disks then returns.
func loseTwoQuotas(t *testing.T, inWest ...*pb.Request) *Cluster {
	c := Stocked(t)
	disks := c.LoseInACut(func() {
		c.Must(East, KeyedQuota("first", 1<<30))
		c.Must(East, KeyedQuota("second", 2<<30))
	})
	for _, change := range inWest {
		c.Must(West, change)
	}
	c.HandOver(0, disks[0])
	return c
}

func TestTheRetryOfALostQuotaDoesNotOutrankTheOneAfterIt(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		expectTheRetryToStand(t)
		loseTwoQuotas(t, KeyedQuota("first", 1<<30)).WantQuota("acme", 2<<30)
	})
}

func TestALostQuotaKeepsItsKeyThoughAnotherWasSetSince(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := loseTwoQuotas(t, KeyedQuota("since", 3<<30))
		c.WantQuota("acme", 3<<30)
		Equal(c, "the quota after a repeat", c.Must(West, KeyedQuota("first", 1<<30)).GetTenant().GetMaxBytes(), 3<<30)
	})
}

// cutAtAnEpochBump restarts East, and cuts the link before West has the entry that raises East's epochs. It returns West's earlier disks.
func cutAtAnEpochBump(t *testing.T) (*Cluster, []*memfs.FS) {
	c := NewCluster(t, WithOneLog, TwoSites)
	c.Attend()
	c.Create("acme", East)
	old := c.Disks(West)
	c.Kill(East)
	c.StartRegion(East)
	raised := false
	c.RunUntil(time.Minute, func() bool {
		for _, n := range c.Nodes[East] {
			n.Core.Replicas(func(s *shard.Shard) bool {
				raised = raised || s.ShardState().Outbox.EpochBumps > 0
				return true
			})
		}
		return raised
	})
	c.Cut()
	return c, old
}

// East's own epoch bump looks like the one that follows the loss of West's disks. Whatever East answers, the later quota must stand.
func TestALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump(t *testing.T) {
	c, old := cutAtAnEpochBump(t)
	inEast := c.Do(East, SetQuota("acme", new(uint64(1<<30)))).GetTenant().GetMaxBytes()
	c.Kill(East)
	c.Run(5 * time.Second)
	c.Must(West, ConfirmDown(East))
	c.AwaitOwner("acme", West)
	c.Must(West, SetQuota("acme", new(uint64(2<<30))))
	later := c.Disks(West)
	c.RestartWith(West, old)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.WantQuota("acme", inEast)
	n := c.Nodes[West][0]
	n.Kill()
	clear(n.Watermark[:])
	c.StartNode(West, n, later[0])
	c.Run(30 * time.Second)
	c.Converge()
	c.WantQuota("acme", 2<<30)
}

func TestBeforeTheUpgradeALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump(t *testing.T) {
	StartBeforeUpgrade(t)
	TestALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump(t)
}

func TestSettingsWaitForAnEpochBumpOnlyUntilTheHealOrATakeover(t *testing.T) {
	StartBeforeUpgrade(t)
	for name, end := range map[string]func(*Cluster){
		"the heal": func(c *Cluster) { c.Heal(); c.Converge() },
		"a takeover": func(c *Cluster) {
			c.Kill(West)
			c.Run(5 * time.Second)
			c.Must(East, ConfirmDown(West))
			c.Run(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := cutAtAnEpochBump(t)
			c.Expect(pb.Code_CODE_UNAVAILABLE, East, SetQuota("acme", new(uint64(1<<30))))
			c.Must(East, Put("acme", "a", "1", ""))
			end(c)
			c.Must(East, SetQuota("acme", new(uint64(1<<30))))
			c.Must(East, Move(East, "acme"))
		})
	}
}

// West acknowledged East's epoch bump, and takes over on disks from before it. So the bump again lies where that of West's later loss would.
func TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := NewCluster(t, WithOneLog, TwoSites)
		c.Attend()
		c.Create("acme", East)
		old, older := c.Disks(West), c.Disks(West)
		c.RestartWith(East, c.Disks(East))
		c.Converge()
		c.Part()
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		c.Kill(East)
		c.RestartWith(West, old)
		c.TakeOverWithTheDisksThatAreLeft(West)
		c.AwaitOwner("acme", West)
		c.Run(30 * time.Second)
		c.Must(West, SetQuota("acme", new(uint64(2<<30))))
		later := c.Disks(West)
		c.RestartWith(West, older)
		c.Heal()
		c.StartRegion(East)
		c.Converge()
		Equal(c, "what both regions go on with", c.Must(East, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme"}}}).GetTenant().GetMaxBytes(), 1<<30)
		n := c.Nodes[West][0]
		n.Kill()
		clear(n.Watermark[:])
		c.StartNode(West, n, later[0])
		c.Run(30 * time.Second)
		c.Converge()
		c.WantQuota("acme", 2<<30)
	})
}
