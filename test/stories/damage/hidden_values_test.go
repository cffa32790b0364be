package damage

import (
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The files also have records that are in force, and versions of them that were overwritten under an earlier incarnation.
func TestADiskWithNoIndexAndNoEntriesFilesItsLostRecordsAndNoOthers(t *testing.T) {
	c := Stocked(t)
	c.Must(East, Put("acme", "a", "2", ""))
	c.Checkpoint()
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Must(East, Put("acme", "a", "3", ""))
	c.Checkpoint()
	long := strings.Repeat("k", 256)
	disks := c.LoseInBothRegions(func() {
		c.Must(East, Put("acme", "x", Scrambled("x"), ""))
		c.Must(East, Put("acme", long, "1", ""))
	})
	c.BlankLogs(disks[0])
	c.ReturnWithNoIndex(0, disks[0])
	c.WantInForceOrFiled(West, "acme", "x")
	Equal(c, "the items for the long key", len(c.ItemsFor(long)), 1)
	c.HandOver(1, disks[1])
	for key, want := range map[string]int{"x": 1, long: 1, "a": 0, "b": 0} {
		Equal(c, "the items for "+key, len(c.ItemsFor(key)), want)
	}
}

func TestADiskWithNoIndexAndNoEntriesGivesBackATenantAndItsSettings(t *testing.T) {
	c := Stocked(t)
	disks := c.LoseInBothRegions(c.OpenShop)
	c.BlankLogs(disks[0])
	c.ReturnWithNoIndex(0, disks[0])
	c.WantShopBack()
}

// Both regions go back to before a takeover. One item is so large that its operations lie apart.
func TestADiskWithNoIndexAndNoEntriesGivesBackItsOpenItems(t *testing.T) {
	c := Stocked(t)
	large := Noise(1, 20_000)
	disks := c.LoseInBothRegions(func() {
		c.Strand("acme", Put("acme", "x", Scrambled("x"), ""), Put("acme", "large", large, ""), Put("acme", "unwanted", "1", ""))
		c.BringBack(East)
		c.Checkpoint()
		c.Must(West, Resolve(c.ItemsFor("unwanted")[0].Id, true))
		c.Ended(West, c.Begin(West, Failback(East)), "done")
	})
	c.BlankLogs(disks[0])
	c.ReturnWithNoIndex(0, disks[0])
	c.WantInForceOrFiled(West, "acme", "x")
	Equal(c, "that the large one is whole", slices.ContainsFunc(c.ItemsFor("large"), func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) == large }), true)
	Equal(c, "the items that were discarded", len(c.ItemsFor("unwanted")), 0)
}

// The quota that is in force is from an incarnation that the log's summary no longer names.
func TestTheLastUnsentQuotaThatNoIndexLocatesReplacesAnOldOne(t *testing.T) {
	InWays(t, []Way{ByACutBeforeTheUpgrade, ByARival}, func(t *testing.T) {
		c := Stocked(t)
		c.Must(East, SetQuota("acme", new(uint64(3<<30))))
		c.RestartWith(East, c.Disks(East))
		c.Converge()
		c.Must(East, Put("acme", "a", "1", ""))
		c.Checkpoint()
		c.Part()
		c.Must(East, SetQuota("acme", new(uint64(1<<30))))
		c.Must(East, SetQuota("acme", new(uint64(2<<30))))
		c.PushOutOfTheRaftLog()
		c.SpoilManifestsAndFooters()
		c.DeposeEast()
		c.StartRegion(East)
		c.HealsItself()
		c.Run(30 * time.Second)
		c.WantQuota("acme", 2<<30)
	})
}

// wantMadeOnce forces both items of a record, with a client's write between them.
func wantMadeOnce(c *Cluster, key string, incompleteFirst bool) {
	c.Helper()
	items := c.ItemsFor(key)
	Equal(c, "the items", len(items), 2)
	if Equal(c, "that one is incomplete", items[0].Incomplete != items[1].Incomplete, true); items[0].Incomplete != incompleteFirst {
		slices.Reverse(items)
	}
	c.Must(West, Force(items[0].Id))
	c.Must(West, Put("acme", key, `"later"`, ""))
	c.Must(West, Force(items[1].Id))
	c.Converge()
	c.ReadsEverywhere(West, key, `"later"`)
}

func putXAndDeleteA() *pb.Request {
	commit := Put("acme", "x", Scrambled("x"), "")
	commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: "a"})
	return commit
}

// The salvage makes the write up from its record, and the search then finds its entry.
func TestAWriteThatIsFoundByItsLabelAndMadeUpFromItsRecordIsMadeOnce(t *testing.T) {
	InEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
		c := Stocked(t)
		c.PutOrders(1, "1")
		c.Converge()
		c.Cut()
		c.Must(East, putXAndDeleteA())
		c.PushOutOfTheRaftLog()
		c.Kill(East)
		for _, n := range c.Nodes[East] {
			c.SpoilPagesOfEastsLog(n)
		}
		c.StartRegion(East)
		c.HealsItself()
		c.Run(30 * time.Second)
		wantMadeOnce(c, "x", incompleteFirst)
		c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "a", ""))
	})
}

// loseTrimmedAndNot has both regions lose a write. It returns a disk of East that still has its entry, and one that has trimmed that.
func loseTrimmedAndNot(c *Cluster, write *pb.Request) (whole, trimmed *memfs.FS) {
	disks := c.LoseInBothRegions(func() {
		c.Must(East, write)
		c.Run(100 * time.Millisecond)
		whole = c.Disks(East)[0]
	})
	return whole, disks[1]
}

func TestAWriteThatOneDiskHasTrimmedAndALaterOneHasWholeIsMadeOnce(t *testing.T) {
	for _, key := range []string{"x", "a"} {
		t.Run(key, func(t *testing.T) {
			InEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
				c := Stocked(t)
				whole, trimmed := loseTrimmedAndNot(c, putXAndDeleteA())
				c.HandOver(1, trimmed)
				c.HandOver(0, whole)
				wantMadeOnce(c, key, incompleteFirst)
			})
		})
	}
}

func TestAClosedWriteIsNotFiledAgainByADiskThatHasTrimmedIt(t *testing.T) {
	c := Stocked(t)
	whole, trimmed := loseTrimmedAndNot(c, putXAndDeleteA())
	c.HandOver(0, whole)
	c.Must(West, Resolve(c.ItemsFor("x")[0].Id, true))
	c.HandOver(1, trimmed)
	Equal(c, "the items for the put", len(c.ItemsFor("x")), 1)
	Equal(c, "the items for the delete", len(c.ItemsFor("a")), 1)
}

// "new" was never on the disk, and "c" was put before the incarnations that the log's summary names.
func TestADiskThatHasLostItsStateFilesItsTrimmedDeletes(t *testing.T) {
	c := Stocked(t)
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Must(East, Put("acme", "e", "1", ""))
	c.Checkpoint()
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "c", "", ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	n := c.Nodes[East][0]
	c.SpoilState([]*Node{n})
	current := n.Synced()
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.Must(East, Put("acme", "new", "1", ""))
	c.HandOver(0, current)
	for key, want := range map[string]int{"c": 1, "d": 0, "new": 0} {
		Equal(c, "the items for "+key, len(c.ItemsFor(key)), want)
	}
}
