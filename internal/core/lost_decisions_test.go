package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// loseInACut has East decide in a cut, and then start on empty folders. It returns East's real disks.
func (c *cluster) loseInACut(decide func()) []*memfs.FS {
	c.cut()
	decide()
	disks := c.disks(east)
	c.restartWith(east, nil)
	c.heal()
	c.awaitOwner("acme", west)
	c.converge()
	return disks
}

// loseInBothRegions takes both back to before some requests, whose entries have left every log by then. It returns East's later disks.
func (c *cluster) loseInBothRegions(ask func()) []*memfs.FS {
	oldEast, oldWest := c.disks(east), c.disks(west)
	ask()
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	current := c.disks(east)
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	return current
}

// handOver puts back one of East's disks, and demands that its node is done with all that it sets aside.
func (c *cluster) handOver(node int, disk *memfs.FS) {
	c.Helper()
	n := c.nodes[east][node]
	c.putBack(n, disk)
	c.Run(30 * time.Second)
	c.converge()
	names, _ := n.disk.List(unfiledFolder)
	equal(c, "the files that are left", len(names), 0)
}

func (c *cluster) wantQuota(tenant string, want uint64) {
	c.Helper()
	for _, region := range []pb.Region{east, west} {
		equal(c, "the quota in "+region.Name(), c.tenant(region, tenant).GetMaxBytes(), want)
	}
}

func TestALostQuotaDoesNotReplaceALaterOne(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() {
		c.must(east, setQuota("acme", new(uint64(3<<30))))
		c.must(east, setQuota("acme", new(uint64(1<<30))))
	})
	c.must(west, setQuota("acme", new(uint64(2<<30))))
	c.handOver(0, disks[0])
	c.wantQuota("acme", 2<<30)
}

// Once the operator has removed the quota, the tenant looks as it did before the lost entry.
func TestALostQuotaIsSetOnlyOnce(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() { c.must(east, setQuota("acme", new(uint64(1<<30)))) })
	c.handOver(0, disks[0])
	c.wantQuota("acme", 1<<30)
	c.must(west, setQuota("acme", nil))
	c.handOver(1, disks[1])
	c.wantQuota("acme", 0)
}

func TestTheLastOfTwoLostQuotasStandsWhicheverDiskReturnsFirst(t *testing.T) {
	for name, order := range map[string][]int{"the older": {0, 1}, "the newer": {1, 0}} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			c.must(east, setQuota("acme", new(uint64(3<<30))))
			c.converge()
			var older *memfs.FS
			disks := c.loseInACut(func() {
				c.must(east, setQuota("acme", new(uint64(1<<30))))
				c.Run(time.Second)
				older = c.disks(east)[0]
				c.must(east, setQuota("acme", new(uint64(2<<30))))
				c.Run(time.Second)
			})
			disks[0] = older
			for _, i := range order {
				c.handOver(i, disks[i])
			}
			c.wantQuota("acme", 2<<30)
		})
	}
}

func TestAQuotaAndAMoveThatBothRegionsHaveLostAreMadeAgain(t *testing.T) {
	c := stocked(t)
	disks := c.loseInBothRegions(func() {
		c.must(east, setQuota("acme", new(uint64(1<<30))))
		c.must(east, move(west, "acme"))
		c.awaitOwner("acme", west)
	})
	c.handOver(0, disks[0])
	c.wantQuota("acme", 1<<30)
	equal(c, "the home", c.tenant(west, "acme").Home, west)
}

func TestALostCreationIsReplayedWithItsQuota(t *testing.T) {
	c := stocked(t)
	disks := c.loseInACut(func() {
		c.must(east, creation("shop", east))
		c.must(east, setQuota("shop", new(uint64(1<<30))))
	})
	c.handOver(0, disks[0])
	c.replayAll(west)
	c.converge()
	c.wantQuota("shop", 1<<30)
}

func TestADiscardThatBothRegionsHaveLostIsMadeAgain(t *testing.T) {
	c := stocked(t)
	c.strand("acme", put("acme", "refund", "100", ""))
	c.bringBack(east)
	id := c.ledger(west)[0].Id
	disks := c.loseInBothRegions(func() { c.must(west, resolve(id, true)) })
	equal(c, "the item after the loss", c.ledger(west)[0].State.Name(), "open")
	c.handOver(0, disks[0])
	equal(c, "the item", c.ledger(west)[0].State.Name(), "discarded")
}

// "b" has been written again since, and "new" was never on the returning disks.
func TestLostDeletesAreFiledOnceAndNoOthers(t *testing.T) {
	c := stocked(t)
	disks := c.loseInBothRegions(func() {
		c.must(east, put("acme", "a", "", ""))
		c.must(east, put("acme", "b", "", ""))
	})
	c.must(east, put("acme", "b", "1", ""))
	c.must(east, put("acme", "new", "1", ""))
	c.handOver(0, disks[0])
	c.handOver(1, disks[1])
	var deleted []string
	for _, item := range wholeLedger(c, west) {
		if len(item.Ops[0].Value) == 0 {
			deleted = append(deleted, item.Ops[0].Key)
			c.must(west, force(item.Id))
		}
	}
	equal(c, "the deletes", strings.Join(deleted, " "), "a")
	c.converge()
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "a", ""))
}

// putOrders writes or deletes every so many of 5,000 records, which take several pages and several lists.
func (c *cluster) putOrders(every int, value string) {
	for first := 0; first < 5000; first += 500 {
		commit := put("acme", "", "", "")
		commit.GetCommit().Ops = nil
		for i := first; i < first+500; i += every {
			op := &pb.Op{Key: fmt.Sprintf("order-%04d", i)}
			if value != "" {
				op.Value = []byte(value)
			}
			commit.GetCommit().Ops = append(commit.GetCommit().Ops, op)
		}
		c.must(east, commit)
	}
}

func TestMoreLostDeletesThanOneCommandTakesAreAllFiled(t *testing.T) {
	c := stocked(t)
	c.putOrders(1, "1")
	c.converge()
	disks := c.loseInBothRegions(func() { c.putOrders(4, "") })
	c.handOver(0, disks[0])
	deletes := slices.DeleteFunc(wholeLedger(c, west), func(item *pb.StrandedWrite) bool { return len(item.Ops[0].Value) > 0 })
	equal(c, "the deletes", len(deletes), 1250)
}

// spoilPagesOfEastsLog finds them by how their keys begin. It spares the manifests, which have their bounds.
func (c *cluster) spoilPagesOfEastsLog(n *node) {
	key := []byte("\x00\x00sl\x00\x00\x00\x00\x00\x00")
	c.spoilShardZero(n, func(name string, data []byte) {
		if !strings.HasPrefix(name, "MANIFEST") {
			copy(data, bytes.ReplaceAll(data, key, make([]byte, len(key))))
		}
	})
}

// The pages of the outbox are destroyed, and the first of the records.
func TestTheRecordsBeyondADestroyedPageOfAReturningDiskReachTheLedger(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	disks := c.loseInACut(func() {
		c.must(east, put("acme", "a", `"the first page"`, ""))
		c.putOrders(1, "1")
		c.must(east, put("acme", "x", scrambled("x"), ""))
		c.pushOutOfTheRaftLog()
	})
	n := c.nodes[east][0]
	n.kill()
	n.disk = disks[0]
	c.spoilText(n, "the first page")
	c.spoilPagesOfEastsLog(n)
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}
