package core_test

import (
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// strandQuotas has East make some changes in a cut and die, and West take over.
func strandQuotas(t *testing.T, changes ...*pb.Request) *cluster {
	c := newCluster(t, withOneLog)
	c.create("acme", east)
	c.cut()
	for _, change := range changes {
		c.must(east, change)
	}
	c.kill(east)
	c.awaitOwner("acme", west)
	return c
}

func TestTheRetryOfAStrandedQuotaDoesNotOutrankTheOneAfterIt(t *testing.T) {
	first, second, other := keyedQuota("first", 100), keyedQuota("second", 1000), keyedQuota("other", 7)
	for name, story := range map[string]struct {
		after  time.Duration
		inWest []*pb.Request
		want   uint64
	}{
		"the first is retried":      {0, []*pb.Request{first}, 1000},
		"the second is retried":     {0, []*pb.Request{second}, 1000},
		"another follows the retry": {0, []*pb.Request{first, other}, 7},
		"another comes before it":   {0, []*pb.Request{other, first}, 100},
		"the key has expired":       {80 * time.Minute, []*pb.Request{first}, 100},
	} {
		t.Run(name, func(t *testing.T) {
			c := strandQuotas(t, first.CloneVT(), second.CloneVT())
			c.Run(story.after)
			for _, change := range story.inWest {
				c.must(west, change.CloneVT())
			}
			c.bringBack(east)
			c.converge()
			c.wantQuota("acme", story.want)
		})
	}
}

func TestTheRetriesOfTwoStrandedQuotasDoNotOutrankAThird(t *testing.T) {
	c := strandQuotas(t, keyedQuota("first", 100), keyedQuota("second", 200), keyedQuota("third", 1000))
	c.must(west, keyedQuota("first", 100))
	c.must(west, keyedQuota("second", 200))
	c.bringBack(east)
	c.converge()
	c.wantQuota("acme", 1000)
}

// Whichever changes are retried, and in whatever order, the last of them ends in force, and no repeat undoes it.
func TestRetriesOfQuotasKeepThePlacesOfTheirFirstAttempts(t *testing.T) {
	change := func(i rune) *pb.Request { return keyedQuota(string(i), uint64(i)<<30) }
	for _, retries := range []string{"ba", "ca", "cba", "b"} {
		for _, fate := range []string{"stranded", "lost"} {
			t.Run(fate+" "+retries, func(t *testing.T) {
				var c *cluster
				var end func()
				if fate == "stranded" {
					c = strandQuotas(t, change('a'), change('b'), change('c'))
					end = func() { c.bringBack(east) }
				} else {
					c = stocked(t)
					disks := c.loseInACut(func() {
						for _, i := range "abc" {
							c.must(east, change(i))
						}
					})
					end = func() { c.handOver(0, disks[0]); c.handOver(1, disks[1]) }
				}
				for _, i := range retries {
					c.must(west, change(i))
				}
				end()
				c.converge()
				c.wantQuota("acme", 'c'<<30)
				for _, i := range "ab" {
					equal(c, "the quota after a repeat", c.must(west, change(i)).GetTenant().GetMaxBytes(), 'c'<<30)
				}
			})
		}
	}
}

// East has both changes in force, and it is the retry that comes back from a lost disk.
func TestALostRetryDoesNotUndoTheQuotaThatFollowedItsFirstAttempt(t *testing.T) {
	c := stocked(t)
	old := c.disks(west)
	c.cut()
	c.must(east, keyedQuota("first", 1<<30))
	c.must(east, keyedQuota("second", 2<<30))
	c.kill(east)
	c.awaitOwner("acme", west)
	c.must(west, keyedQuota("first", 1<<30))
	later := c.disks(west)
	c.restartWith(west, old)
	c.heal()
	c.start(east)
	c.converge()
	c.wantQuota("acme", 2<<30)
	n := c.nodes[west][0]
	n.kill()
	clear(n.watermark[:])
	c.startNode(west, n, later[0])
	c.Run(30 * time.Second)
	c.converge()
	c.wantQuota("acme", 2<<30)
}

func TestAStrandedQuotaKeepsItsKey(t *testing.T) {
	for name, setSince := range map[string]bool{"it is made again": false, "another was set since": true} {
		t.Run(name, func(t *testing.T) {
			c := strandQuotas(t, keyedQuota("stranded", 100))
			if setSince {
				c.must(west, keyedQuota("since", 7))
			}
			c.bringBack(east)
			c.converge()
			c.must(west, keyedQuota("later", 1000))
			equal(c, "the quota after a repeat", c.must(west, keyedQuota("stranded", 100)).GetTenant().GetMaxBytes(), 1000)
			c.converge()
			c.kill(west)
			c.awaitOwner("acme", east)
			equal(c, "the quota after a repeat in East", c.must(east, keyedQuota("stranded", 100)).GetTenant().GetMaxBytes(), 1000)
		})
	}
}

func TestALostQuotaKeepsItsKey(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() { c.must(east, keyedQuota("lost", 1<<30)) })
	n := c.nodes[east][0]
	n.kill()
	clear(n.watermark[:])
	c.startNode(east, n, disks[0])
	c.Run(30 * time.Second)
	c.converge()
	c.wantQuota("acme", 1<<30)
	c.must(east, keyedQuota("later", 2<<30))
	equal(c, "the quota after a repeat", c.must(east, keyedQuota("lost", 1<<30)).GetTenant().GetMaxBytes(), 2<<30)
}

func TestAnEarlierQuotaKeepsItsKeyThoughItsTenantsCreationWasStranded(t *testing.T) {
	c := newCluster(t, withOneLog)
	c.create("other", east)
	c.cut()
	c.must(east, creationUnder("alice", "acme", east))
	c.must(east, keyedQuota("first", 100))
	c.must(east, keyedQuota("second", 1000))
	c.kill(east)
	c.awaitOwner("other", west)
	c.bringBack(east)
	c.converge()
	equal(c, "what could not be replayed", c.replayAll(west), "")
	c.converge()
	c.wantQuota("acme", 1000)
	equal(c, "the quota after a repeat", c.must(west, keyedQuota("first", 100)).GetTenant().GetMaxBytes(), 1000)
}

// loseTwoQuotas has East make two changes in a cut and lose its disks, and West make one. One of those disks then returns.
func loseTwoQuotas(t *testing.T, inWest *pb.Request) *cluster {
	c := stocked(t)
	disks := c.loseInACut(func() {
		c.must(east, keyedQuota("first", 1<<30))
		c.must(east, keyedQuota("second", 2<<30))
	})
	c.must(west, inWest)
	c.handOver(0, disks[0])
	return c
}

func TestTheRetryOfALostQuotaDoesNotOutrankTheOneAfterIt(t *testing.T) {
	loseTwoQuotas(t, keyedQuota("first", 1<<30)).wantQuota("acme", 2<<30)
}

func TestALostQuotaKeepsItsKeyThoughAnotherWasSetSince(t *testing.T) {
	c := loseTwoQuotas(t, keyedQuota("since", 3<<30))
	c.wantQuota("acme", 3<<30)
	equal(c, "the quota after a repeat", c.must(west, keyedQuota("first", 1<<30)).GetTenant().GetMaxBytes(), 3<<30)
}

// cutAtAnEpochBump restarts East, and cuts the link before West has the entry that raises East's epochs. It returns West's earlier disks.
func cutAtAnEpochBump(t *testing.T) (*cluster, []*memfs.FS) {
	c := newCluster(t, withOneLog, twoSites)
	c.attend()
	c.create("acme", east)
	old := c.disks(west)
	c.kill(east)
	c.start(east)
	raised := false
	c.RunUntil(time.Minute, func() bool {
		for _, n := range c.nodes[east] {
			n.core.Replicas(func(s *shard.Shard) bool {
				raised = raised || s.ShardState().Outbox.EpochBumps > 0
				return true
			})
		}
		return raised
	})
	c.cut()
	return c, old
}

// East's own epoch bump looks like the one that follows the loss of West's disks. Whatever East answers, the later quota must stand.
func TestALostQuotaReplacesOneThatWasCutOffAfterAnEpochBump(t *testing.T) {
	c, old := cutAtAnEpochBump(t)
	inEast := c.do(east, setQuota("acme", new(uint64(1<<30)))).GetTenant().GetMaxBytes()
	c.kill(east)
	c.Run(5 * time.Second)
	c.must(west, confirmDown(east))
	c.awaitOwner("acme", west)
	c.must(west, setQuota("acme", new(uint64(2<<30))))
	later := c.disks(west)
	c.restartWith(west, old)
	c.heal()
	c.start(east)
	c.converge()
	c.wantQuota("acme", inEast)
	n := c.nodes[west][0]
	n.kill()
	clear(n.watermark[:])
	c.startNode(west, n, later[0])
	c.Run(30 * time.Second)
	c.converge()
	c.wantQuota("acme", 2<<30)
}

func TestSettingsWaitForAnEpochBumpOnlyUntilTheHealOrATakeover(t *testing.T) {
	for name, end := range map[string]func(*cluster){
		"the heal": func(c *cluster) { c.heal(); c.converge() },
		"a takeover": func(c *cluster) {
			c.kill(west)
			c.Run(5 * time.Second)
			c.must(east, confirmDown(west))
			c.Run(30 * time.Second)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := cutAtAnEpochBump(t)
			c.expect(pb.Code_CODE_UNAVAILABLE, east, setQuota("acme", new(uint64(1<<30))))
			c.must(east, put("acme", "a", "1", ""))
			end(c)
			c.must(east, setQuota("acme", new(uint64(1<<30))))
			c.must(east, move(east, "acme"))
		})
	}
}

// West acknowledged East's epoch bump, and takes over on disks from before it. So the bump again lies where that of West's later loss would.
func TestALostQuotaReplacesOneThatWasCutOffAfterAForgottenEpochBump(t *testing.T) {
	c := newCluster(t, withOneLog, twoSites)
	c.attend()
	c.create("acme", east)
	old, older := c.disks(west), c.disks(west)
	c.restartWith(east, c.disks(east))
	c.converge()
	c.cut()
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	c.kill(east)
	c.restartWith(west, old)
	c.takeOverWithTheDisksThatAreLeft(west)
	c.awaitOwner("acme", west)
	c.Run(30 * time.Second)
	c.must(west, setQuota("acme", new(uint64(2<<30))))
	later := c.disks(west)
	c.restartWith(west, older)
	c.heal()
	c.start(east)
	c.converge()
	equal(c, "what both regions go on with", c.must(east, &pb.Request{Body: &pb.Request_GetTenant{GetTenant: &pb.GetTenantRequest{Tenant: "acme"}}}).GetTenant().GetMaxBytes(), 1<<30)
	n := c.nodes[west][0]
	n.kill()
	clear(n.watermark[:])
	c.startNode(west, n, later[0])
	c.Run(30 * time.Second)
	c.converge()
	c.wantQuota("acme", 2<<30)
}
