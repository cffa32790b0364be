package core_test

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// returnWithNoIndex puts back one of East's disks, on which nothing says what the segments of shard 0 hold.
func (c *cluster) returnWithNoIndex(node int, disk *memfs.FS) {
	n := c.nodes[east][node]
	n.kill()
	n.disk = disk
	c.spoilFooters(n, 0)
	c.spoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.putBack(n, disk)
	c.Run(time.Minute)
	c.converge()
}

// blankLogs destroys the runs of both logs that are left in the files of a disk, trimmed or not.
func (c *cluster) blankLogs(disk *memfs.FS) {
	c.spoilShardZero(&node{disk: disk}, func(_ string, data []byte) {
		for _, label := range []string{"\x0asl\x00\x00\x00\x00", "\x0asm\x00\x00\x00\x00"} {
			copy(data, bytes.ReplaceAll(data, []byte(label), make([]byte, len(label))))
		}
	})
}

// itemsFor returns those that put a record or delete it.
func (c *cluster) itemsFor(key string) []*pb.StrandedWrite {
	return slices.DeleteFunc(wholeLedger(c, west), func(item *pb.StrandedWrite) bool {
		return !slices.ContainsFunc(item.Ops, func(op *pb.StrandedOp) bool { return op.Key == key })
	})
}

// The files also have records that are in force, and versions of them that were overwritten under an earlier incarnation.
func TestADiskWithNoIndexAndNoEntriesFilesItsLostRecordsAndNoOthers(t *testing.T) {
	c := stocked(t)
	c.must(east, put("acme", "a", "2", ""))
	c.checkpoint()
	c.restartWith(east, c.disks(east))
	c.converge()
	c.must(east, put("acme", "a", "3", ""))
	c.checkpoint()
	long := strings.Repeat("k", 256)
	disks := c.loseInBothRegions(func() {
		c.must(east, put("acme", "x", scrambled("x"), ""))
		c.must(east, put("acme", long, "1", ""))
	})
	c.blankLogs(disks[0])
	c.returnWithNoIndex(0, disks[0])
	c.wantInForceOrFiled(west, "acme", "x")
	equal(c, "the items for the long key", len(c.itemsFor(long)), 1)
	c.handOver(1, disks[1])
	for key, want := range map[string]int{"x": 1, long: 1, "a": 0, "b": 0} {
		equal(c, "the items for "+key, len(c.itemsFor(key)), want)
	}
}

func TestADiskWithNoIndexAndNoEntriesGivesBackATenantAndItsSettings(t *testing.T) {
	c := stocked(t)
	disks := c.loseInBothRegions(c.openShop)
	c.blankLogs(disks[0])
	c.returnWithNoIndex(0, disks[0])
	c.wantShopBack()
}

// Both regions go back to before a takeover. One item is so large that its operations lie apart.
func TestADiskWithNoIndexAndNoEntriesGivesBackItsOpenItems(t *testing.T) {
	c := stocked(t)
	large := noise(1, 20_000)
	disks := c.loseInBothRegions(func() {
		c.strand("acme", put("acme", "x", scrambled("x"), ""), put("acme", "large", large, ""), put("acme", "unwanted", "1", ""))
		c.bringBack(east)
		c.checkpoint()
		c.must(west, resolve(c.itemsFor("unwanted")[0].Id, true))
		c.ended(west, c.begin(west, failback(east)), "done")
	})
	c.blankLogs(disks[0])
	c.returnWithNoIndex(0, disks[0])
	c.wantInForceOrFiled(west, "acme", "x")
	equal(c, "that the large one is whole", slices.ContainsFunc(c.itemsFor("large"), func(item *pb.StrandedWrite) bool { return string(item.Ops[0].Value) == large }), true)
	equal(c, "the items that were discarded", len(c.itemsFor("unwanted")), 0)
}

// The quota that is in force is from an incarnation that the log's summary no longer names.
func TestTheLastUnsentQuotaThatNoIndexLocatesReplacesAnOldOne(t *testing.T) {
	c := stocked(t)
	c.must(east, setQuota("acme", new(uint64(3<<30))))
	c.restartWith(east, c.disks(east))
	c.converge()
	c.must(east, put("acme", "a", "1", ""))
	c.checkpoint()
	c.cut()
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	c.must(east, setQuota("acme", new(uint64(2<<30))))
	c.pushOutOfTheRaftLog()
	c.spoilManifestsAndFooters()
	c.start(east)
	c.healsItself()
	c.Run(30 * time.Second)
	c.wantQuota("acme", 2<<30)
}

// wantMadeOnce forces both items of a record, with a client's write between them.
func (c *cluster) wantMadeOnce(key string, incompleteFirst bool) {
	c.Helper()
	items := c.itemsFor(key)
	equal(c, "the items", len(items), 2)
	if equal(c, "that one is incomplete", items[0].Incomplete != items[1].Incomplete, true); items[0].Incomplete != incompleteFirst {
		slices.Reverse(items)
	}
	c.must(west, force(items[0].Id))
	c.must(west, put("acme", key, `"later"`, ""))
	c.must(west, force(items[1].Id))
	c.converge()
	c.readsEverywhere(west, key, `"later"`)
}

func putXAndDeleteA() *pb.Request {
	commit := put("acme", "x", scrambled("x"), "")
	commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: "a"})
	return commit
}

func inEitherOrder(t *testing.T, story func(t *testing.T, incompleteFirst bool)) {
	t.Run("the incomplete first", func(t *testing.T) { story(t, true) })
	t.Run("the whole first", func(t *testing.T) { story(t, false) })
}

// The salvage makes the write up from its record, and the search then finds its entry.
func TestAWriteThatIsFoundByItsLabelAndMadeUpFromItsRecordIsMadeOnce(t *testing.T) {
	inEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
		c := stocked(t)
		c.putOrders(1, "1")
		c.converge()
		c.cut()
		c.must(east, putXAndDeleteA())
		c.pushOutOfTheRaftLog()
		c.kill(east)
		for _, n := range c.nodes[east] {
			c.spoilPagesOfEastsLog(n)
		}
		c.start(east)
		c.healsItself()
		c.Run(30 * time.Second)
		c.wantMadeOnce("x", incompleteFirst)
		c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "a", ""))
	})
}

// loseTrimmedAndNot has both regions lose a write. It returns a disk of East that still has its entry, and one that has trimmed that.
func (c *cluster) loseTrimmedAndNot(write *pb.Request) (whole, trimmed *memfs.FS) {
	disks := c.loseInBothRegions(func() {
		c.must(east, write)
		c.Run(100 * time.Millisecond)
		whole = c.disks(east)[0]
	})
	return whole, disks[1]
}

func TestAWriteThatOneDiskHasTrimmedAndALaterOneHasWholeIsMadeOnce(t *testing.T) {
	for _, key := range []string{"x", "a"} {
		t.Run(key, func(t *testing.T) {
			inEitherOrder(t, func(t *testing.T, incompleteFirst bool) {
				c := stocked(t)
				whole, trimmed := c.loseTrimmedAndNot(putXAndDeleteA())
				c.handOver(1, trimmed)
				c.handOver(0, whole)
				c.wantMadeOnce(key, incompleteFirst)
			})
		})
	}
}

func TestAClosedWriteIsNotFiledAgainByADiskThatHasTrimmedIt(t *testing.T) {
	c := stocked(t)
	whole, trimmed := c.loseTrimmedAndNot(putXAndDeleteA())
	c.handOver(0, whole)
	c.must(west, resolve(c.itemsFor("x")[0].Id, true))
	c.handOver(1, trimmed)
	equal(c, "the items for the put", len(c.itemsFor("x")), 1)
	equal(c, "the items for the delete", len(c.itemsFor("a")), 1)
}

// "new" was never on the disk, and "c" was put before the incarnations that the log's summary names.
func TestADiskThatHasLostItsStateFilesItsTrimmedDeletes(t *testing.T) {
	c := stocked(t)
	c.restartWith(east, c.disks(east))
	c.converge()
	c.must(east, put("acme", "e", "1", ""))
	c.checkpoint()
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "c", "", ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	n := c.nodes[east][0]
	c.spoilState([]*node{n})
	current := n.synced()
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.must(east, put("acme", "new", "1", ""))
	c.handOver(0, current)
	for key, want := range map[string]int{"c": 1, "d": 0, "new": 0} {
		equal(c, "the items for "+key, len(c.itemsFor(key)), want)
	}
}
