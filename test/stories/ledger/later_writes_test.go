package ledger

import (
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	. "tidewell.dev/homeport/test/stories"
)

// loseVersions has both regions lose some writes of one record. It returns a disk that has the entries of the first few, and one that has trimmed them all.
func loseVersions(c *Cluster, key string, first int, versions ...string) (whole, trimmed *memfs.FS) {
	disks := c.LoseInBothRegions(func() {
		for i, version := range versions {
			if c.Must(East, Put("acme", key, version, "")); i+1 == first {
				c.Run(100 * time.Millisecond)
				whole = c.Disks(East)[0]
			}
		}
	})
	return whole, disks[1]
}

// A record is deleted, put and deleted again. No entry is left of the second delete, and the first must not pass for it.
func TestALostDeleteIsNotTakenForAnEarlierOneOfItsRecord(t *testing.T) {
	InEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
		c := Stocked(t)
		whole, trimmed := loseVersions(c, "a", 2, "", "2", "")
		if incompleteFirst {
			c.HandOver(1, trimmed)
		}
		if c.HandOver(0, whole); !incompleteFirst {
			c.HandOver(1, trimmed)
		}
		c.ForceOpen("a")
		c.WantRecord("a", "")
	})
}

func TestADeleteWhoseEntryIsDestroyedIsNotTakenForAnEarlierOneOfItsRecord(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "a", "", ""))
	c.Must(East, Put("acme", "a", "2", ""))
	c.Checkpoint()
	last := Put("acme", "a", "", "")
	last.GetCommit().IdempotencyKey = new("the-last-delete")
	c.Must(East, last)
	c.PushOutOfTheRaftLog()
	disks := c.Disks(East)
	c.RestartWith(East, nil)
	c.Heal()
	c.AwaitOwner("acme", West)
	c.Converge()
	c.SpoilText(&Node{Disk: disks[0]}, "the-last-delete")
	c.PutBack(c.Nodes[East][0], disks[0])
	c.Run(time.Minute)
	c.Converge()
	c.ForceOpen("a")
	c.WantRecord("a", "")
}

// The shard never had the record, so only the put in its ledger tells that the second disk lacks it.
func TestTheLostDeleteOfARecordThatOnlyTheLedgerHasIsFiledOnce(t *testing.T) {
	c := Stocked(t)
	whole, trimmed := loseVersions(c, "new", 1, "1", "")
	again := trimmed.CrashClone(memfs.Crash{})
	c.HandOver(0, whole)
	c.HandOver(1, trimmed)
	c.HandOver(1, again)
	Equal(c, "the items", len(c.ItemsFor("new")), 2)
	c.ForceOpen("new")
	c.WantRecord("new", "")
}

// Nobody knows the record's name when the list of records arrives.
func TestTheLostDeleteOfARecordIsFiledThoughItsPutComesOnALaterDisk(t *testing.T) {
	c := Stocked(t)
	whole, trimmed := loseVersions(c, "new", 1, "1", "")
	c.HandOver(1, trimmed)
	c.HandOver(0, whole)
	c.ForceOpen("new")
	c.WantRecord("new", "")
}

// loseThreeRecords has both regions lose three new records, and then a delete and a put of two. It returns disks that have only the first puts.
func loseThreeRecords(c *Cluster, spoil func(*Node)) (whole []*memfs.FS, trimmed *memfs.FS) {
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	for _, key := range []string{"deleted", "rewritten", "left"} {
		c.Must(East, Put("acme", key, "1", ""))
	}
	c.Run(100 * time.Millisecond)
	whole = c.Disks(East)
	c.Must(East, Put("acme", "deleted", "", ""))
	c.Must(East, Put("acme", "rewritten", "2", ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	spoil(c.Nodes[East][1])
	trimmed = c.Nodes[East][1].Synced()
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	return whole, trimmed
}

func TestADiskThatHasLostItsStateFilesTheDeleteOfARecordThatOnlyAnotherDiskHas(t *testing.T) {
	InEitherOrder(t, func(t *testing.T, trimmedFirst bool) {
		c := Stocked(t)
		whole, trimmed := loseThreeRecords(c, func(n *Node) { c.SpoilState([]*Node{n}) })
		if trimmedFirst {
			c.HandOver(1, trimmed)
		}
		if c.HandOver(0, whole[0]); !trimmedFirst {
			c.HandOver(1, trimmed)
		}
		Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[deleted]")
	})
}

// The puts reach the ledger by a re-seed, in the region that did not see the list arrive.
func TestTheLostDeleteOfARecordIsFiledThoughItsPutComesWithAWholeShard(t *testing.T) {
	c := Stocked(t)
	whole, trimmed := loseThreeRecords(c, func(*Node) {})
	c.HandOver(1, trimmed)
	c.RestartWith(East, whole)
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "the deletes in the ledger", fmt.Sprint(c.FiledDeletes()), "[deleted]")
	c.ForceOpen("deleted")
	c.WantRecord("deleted", "")
}

// The last write has been made from its record. A later disk brings it whole, after an earlier write that puts the record back.
func TestForcingWritesInOrderEndsWithTheLastThoughItsPieceWasMadeBefore(t *testing.T) {
	for name, versions := range map[string][]string{"put, put": {"2", "3"}, "put, delete": {"2", ""}, "delete, put": {"", "3"}} {
		t.Run(name, func(t *testing.T) {
			c := Stocked(t)
			whole, trimmed := loseVersions(c, "a", 2, versions...)
			c.HandOver(1, trimmed)
			c.ForceOpen("a")
			c.HandOver(0, whole)
			c.ForceOpen("a")
			c.WantRecord("a", versions[1])
		})
	}
}

func TestARescuedImportComesBackAboveItsEpoch(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		for _, how := range []string{"replayed", "named again before", "named again after"} {
			for _, lost := range []string{"entry", "row", "command"} {
				t.Run(how+"/"+lost, func(t *testing.T) {
					c := Stocked(t)
					var was uint64
					importShop := func() {
						imported := CreationUnder("alice", "shop", East)
						imported.GetCreateTenant().AfterEpoch = 50 * EpochsPerBump
						was = c.Must(East, imported).GetCreateTenant().Tenant.Epoch
					}
					var comeBack func()
					switch lost {
					case "entry":
						disks := c.LoseInACut(importShop)
						comeBack = func() { c.HandOver(0, disks[0]) }
					case "row":
						disks := c.LoseInBothRegions(importShop)
						comeBack = func() { c.HandOver(0, disks[0]) }
					case "command":
						c.Part()
						c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
						importShop()
						c.SpoilLogs("lost", East)
						c.Kill(East)
						disks := c.Disks(East)
						c.Heal()
						c.TakeOverInWest("acme")
						comeBack = func() { c.RestartWith(East, disks); c.Converge(); c.Run(30 * time.Second) }
					}
					if how == "named again before" {
						c.Must(West, CreationUnder("bob", "shop", West))
					}
					if comeBack(); how == "named again after" {
						c.Must(West, CreationUnder("bob", "shop", West))
					}
					c.Must(West, Force(c.ItemsOfShop()[0].Id))
					c.Converge()
					if is := c.Tenant(West, "shop").Epoch; is <= was {
						t.Fatalf("the tenant had epoch %d, and now has %d", was, is)
					}
				})
			}
		}
	})
}

func TestAStrandedQuotaReachesItsTenantThoughTheCreationWasRetriedBeforeTheRejoin(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := OneShard(t)
		c.Strand("acme", CreationUnder("alice", "shop", East), SetQuota("shop", new(uint64(1<<30))))
		c.Must(West, CreationUnder("alice", "shop", East))
		c.BringBack(East)
		c.WantQuota("shop", 1<<30)
	})
}

// The first disk's log ends with the delete, and the second's next entry puts the record again. Their names must not order them by chance.
func TestALostDeleteIsListedBeforeTheWriteThatFollowedIt(t *testing.T) {
	for _, key := range Stock {
		t.Run(key, func(t *testing.T) {
			c := Stocked(t)
			var first *memfs.FS
			disks := c.LoseInBothRegions(func() {
				c.Must(East, Put("acme", key, "", ""))
				c.PushOutOfTheRaftLog()
				c.Checkpoint()
				first = c.Disks(East)[0]
				c.Must(East, Put("acme", key, "2", ""))
			})
			c.HandOver(0, first)
			c.HandOver(1, disks[1])
			c.ForceOpen(key)
			c.WantRecord(key, "2")
		})
	}
}

// The files still have a record that was deleted and a quota that was lifted, in force and again in what was lost.
func TestLabelsBringBackNoRecordThatWasDeletedAndNoQuotaThatWasLifted(t *testing.T) {
	c := Stocked(t)
	c.Must(East, SetQuota("acme", new(uint64(3<<30))))
	c.Checkpoint()
	c.Must(East, Put("acme", "a", "", ""))
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Checkpoint()
	disks := c.LoseInBothRegions(func() {
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		c.Checkpoint()
		c.Must(East, SetQuota("acme", nil))
	})
	c.BlankLogs(disks[0])
	c.ReturnWithNoIndex(0, disks[0])
	c.WantQuota("acme", 0)
	Equal(c, "the items for the record", len(c.ItemsFor("a")), 0)
}
