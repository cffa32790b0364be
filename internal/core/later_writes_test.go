package core_test

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// forceOpen replays every open item of a record, in the order in which they are listed.
func (c *cluster) forceOpen(key string) {
	c.Helper()
	for _, item := range c.itemsFor(key) {
		if item.State == pb.StrandedState_STRANDED_STATE_OPEN {
			c.must(west, force(item.Id))
		}
	}
	c.converge()
}

func (c *cluster) wantRecord(key, want string) {
	c.Helper()
	equal(c, "the record "+key, string(c.do(west, get("acme", key, "")).GetGet().GetValue()), want)
}

// loseVersions has both regions lose some writes of one record. It returns a disk that has the entries of the first few, and one that has trimmed them all.
func (c *cluster) loseVersions(key string, first int, versions ...string) (whole, trimmed *memfs.FS) {
	disks := c.loseInBothRegions(func() {
		for i, version := range versions {
			if c.must(east, put("acme", key, version, "")); i+1 == first {
				c.Run(100 * time.Millisecond)
				whole = c.disks(east)[0]
			}
		}
	})
	return whole, disks[1]
}

// A record is deleted, put and deleted again. No entry is left of the second delete, and the first must not pass for it.
func TestALostDeleteIsNotTakenForAnEarlierOneOfItsRecord(t *testing.T) {
	inEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
		c := stocked(t)
		whole, trimmed := c.loseVersions("a", 2, "", "2", "")
		if incompleteFirst {
			c.handOver(1, trimmed)
		}
		if c.handOver(0, whole); !incompleteFirst {
			c.handOver(1, trimmed)
		}
		c.forceOpen("a")
		c.wantRecord("a", "")
	})
}

func TestADeleteWhoseEntryIsDestroyedIsNotTakenForAnEarlierOneOfItsRecord(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "a", "", ""))
	c.must(east, put("acme", "a", "2", ""))
	c.checkpoint()
	last := put("acme", "a", "", "")
	last.GetCommit().IdempotencyKey = "the-last-delete"
	c.must(east, last)
	c.pushOutOfTheRaftLog()
	disks := c.disks(east)
	c.restartWith(east, nil)
	c.heal()
	c.awaitOwner("acme", west)
	c.converge()
	c.spoilText(&node{disk: disks[0]}, "the-last-delete")
	c.putBack(c.nodes[east][0], disks[0])
	c.Run(time.Minute)
	c.converge()
	c.forceOpen("a")
	c.wantRecord("a", "")
}

// The shard never had the record, so only the put in its ledger tells that the second disk lacks it.
func TestTheLostDeleteOfARecordThatOnlyTheLedgerHasIsFiledOnce(t *testing.T) {
	c := stocked(t)
	whole, trimmed := c.loseVersions("new", 1, "1", "")
	again := trimmed.CrashClone(memfs.Crash{})
	c.handOver(0, whole)
	c.handOver(1, trimmed)
	c.handOver(1, again)
	equal(c, "the items", len(c.itemsFor("new")), 2)
	c.forceOpen("new")
	c.wantRecord("new", "")
}

// Nobody knows the record's name when the list of records arrives.
func TestTheLostDeleteOfARecordIsFiledThoughItsPutComesOnALaterDisk(t *testing.T) {
	c := stocked(t)
	whole, trimmed := c.loseVersions("new", 1, "1", "")
	c.handOver(1, trimmed)
	c.handOver(0, whole)
	c.forceOpen("new")
	c.wantRecord("new", "")
}

// loseThreeRecords has both regions lose three new records, and then a delete and a put of two. It returns disks that have only the first puts.
func (c *cluster) loseThreeRecords(spoil func(*node)) (whole []*memfs.FS, trimmed *memfs.FS) {
	c.restartWith(east, c.disks(east))
	c.converge()
	oldEast, oldWest := c.disks(east), c.disks(west)
	for _, key := range []string{"deleted", "rewritten", "left"} {
		c.must(east, put("acme", key, "1", ""))
	}
	c.Run(100 * time.Millisecond)
	whole = c.disks(east)
	c.must(east, put("acme", "deleted", "", ""))
	c.must(east, put("acme", "rewritten", "2", ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	spoil(c.nodes[east][1])
	trimmed = c.nodes[east][1].synced()
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	return whole, trimmed
}

func TestADiskThatHasLostItsStateFilesTheDeleteOfARecordThatOnlyAnotherDiskHas(t *testing.T) {
	inEitherOrder(t, func(t *testing.T, trimmedFirst bool) {
		c := stocked(t)
		whole, trimmed := c.loseThreeRecords(func(n *node) { c.spoilState([]*node{n}) })
		if trimmedFirst {
			c.handOver(1, trimmed)
		}
		if c.handOver(0, whole[0]); !trimmedFirst {
			c.handOver(1, trimmed)
		}
		equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[deleted]")
	})
}

// The puts reach the ledger by a re-seed, in the region that did not see the list arrive.
func TestTheLostDeleteOfARecordIsFiledThoughItsPutComesWithAWholeShard(t *testing.T) {
	c := stocked(t)
	whole, trimmed := c.loseThreeRecords(func(*node) {})
	c.handOver(1, trimmed)
	c.restartWith(east, whole)
	c.Run(time.Minute)
	c.converge()
	equal(c, "the deletes in the ledger", fmt.Sprint(c.filedDeletes()), "[deleted]")
	c.forceOpen("deleted")
	c.wantRecord("deleted", "")
}

// The last write has been made from its record. A later disk brings it whole, after an earlier write that puts the record back.
func TestForcingWritesInOrderEndsWithTheLastThoughItsPieceWasMadeBefore(t *testing.T) {
	for name, versions := range map[string][]string{"put, put": {"2", "3"}, "put, delete": {"2", ""}, "delete, put": {"", "3"}} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			whole, trimmed := c.loseVersions("a", 2, versions...)
			c.handOver(1, trimmed)
			c.forceOpen("a")
			c.handOver(0, whole)
			c.forceOpen("a")
			c.wantRecord("a", versions[1])
		})
	}
}

func TestARescuedImportComesBackAboveItsEpoch(t *testing.T) {
	for _, how := range []string{"replayed", "named again before", "named again after"} {
		for _, lost := range []string{"entry", "row", "command"} {
			t.Run(how+"/"+lost, func(t *testing.T) {
				c := stocked(t)
				var was uint64
				importShop := func() {
					imported := creationUnder("alice", "shop", east)
					imported.GetCreateTenant().AfterEpoch = 50 * epochsPerBump
					was = c.must(east, imported).GetCreateTenant().Tenant.Epoch
				}
				var comeBack func()
				switch lost {
				case "entry":
					disks := c.loseInACut(importShop)
					comeBack = func() { c.handOver(0, disks[0]) }
				case "row":
					disks := c.loseInBothRegions(importShop)
					comeBack = func() { c.handOver(0, disks[0]) }
				case "command":
					c.cut()
					c.must(east, put("acme", "lost", scrambled("lost"), ""))
					importShop()
					c.spoilLogs("lost", east)
					c.kill(east)
					disks := c.disks(east)
					c.heal()
					c.awaitOwner("acme", west)
					comeBack = func() { c.restartWith(east, disks); c.converge(); c.Run(30 * time.Second) }
				}
				if how == "named again before" {
					c.must(west, creationUnder("bob", "shop", west))
				}
				if comeBack(); how == "named again after" {
					c.must(west, creationUnder("bob", "shop", west))
				}
				c.must(west, force(c.itemsOfShop()[0].Id))
				c.converge()
				if is := c.tenant(west, "shop").Epoch; is <= was {
					t.Fatalf("the tenant had epoch %d, and now has %d", was, is)
				}
			})
		}
	}
}

func TestAStrandedQuotaReachesItsTenantThoughTheCreationWasRetriedBeforeTheRejoin(t *testing.T) {
	c := oneShard(t)
	c.strand("acme", creationUnder("alice", "shop", east), setQuota("shop", new(uint64(1<<30))))
	c.must(west, creationUnder("alice", "shop", east))
	c.bringBack(east)
	c.wantQuota("shop", 1<<30)
}

// The first disk's log ends with the delete, and the second's next entry puts the record again. Their names must not order them by chance.
func TestALostDeleteIsListedBeforeTheWriteThatFollowedIt(t *testing.T) {
	for _, key := range stock {
		t.Run(key, func(t *testing.T) {
			c := stocked(t)
			var first *memfs.FS
			disks := c.loseInBothRegions(func() {
				c.must(east, put("acme", key, "", ""))
				c.pushOutOfTheRaftLog()
				c.checkpoint()
				first = c.disks(east)[0]
				c.must(east, put("acme", key, "2", ""))
			})
			c.handOver(0, first)
			c.handOver(1, disks[1])
			c.forceOpen(key)
			c.wantRecord(key, "2")
		})
	}
}

// The files still have a record that was deleted and a quota that was lifted, in force and again in what was lost.
func TestLabelsBringBackNoRecordThatWasDeletedAndNoQuotaThatWasLifted(t *testing.T) {
	c := stocked(t)
	c.must(east, setQuota("acme", new(uint64(3<<30))))
	c.checkpoint()
	c.must(east, put("acme", "a", "", ""))
	c.restartWith(east, c.disks(east))
	c.converge()
	c.checkpoint()
	disks := c.loseInBothRegions(func() {
		c.must(east, setQuota("acme", new(uint64(1<<30))))
		c.checkpoint()
		c.must(east, setQuota("acme", nil))
	})
	c.blankLogs(disks[0])
	c.returnWithNoIndex(0, disks[0])
	c.wantQuota("acme", 0)
	equal(c, "the items for the record", len(c.itemsFor("a")), 0)
}
