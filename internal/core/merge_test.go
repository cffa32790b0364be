package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In these stories each replica in East has lost both copies of another page of its index, and the shard mends itself.

const smallWrites = 1500

// smallDocument fits in a page of the index, as do the runs of the log that have it.
func smallDocument(i int) string { return scrambled(fmt.Sprint(i))[:8] + `"` }

func (c *cluster) putSmall(from, to int) {
	c.Helper()
	for i := from; i < to; i++ {
		c.must(east, put("acme", fmt.Sprint("k", i), smallDocument(i), ""))
	}
}

// wantMerged demands that East mends itself before the link is back, and that both regions then have every small document, without a takeover or a stranded write.
func (c *cluster) wantMerged(writes int) {
	c.Helper()
	c.Run(15 * time.Second)
	c.eventually("no damage is left", c.undamaged)
	c.heal()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		for i := range writes {
			equal(c, "a record", string(c.must(region, get("acme", fmt.Sprint("k", i), "")).GetGet().Value), smallDocument(i))
		}
	}
	equal(c, "the number of stranded writes", len(c.ledger(west)), 0)
	equal(c, "the owner", c.tenant(west, "acme").Owner, east)
}

// The link is cut, so the lost pages have parts of the outbox too.
func TestReplicasMergeIndexesThatAreDamagedInDifferentPages(t *testing.T) {
	for turn := range 3 {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			c := stocked(t)
			c.cut()
			c.putSmall(0, smallWrites)
			c.checkpoint()
			c.putEach("x")
			c.kill(east)
			for i, n := range c.nodes[east] {
				c.spoilText(n, smallDocument((i+turn)%3*(smallWrites-1)/2))
			}
			c.start(east)
			c.wantMerged(smallWrites)
			c.readsEverywhere(west, "x", scrambled("new x"))
		})
	}
}

// West has been away for longer than the log's budget, so it could not re-seed East.
func TestASurvivorMergesItsIndexesAndKeepsItsDeletesAndCreations(t *testing.T) {
	c := survivorOfALongAbsence(t)
	c.kill(east)
	for i, n := range c.nodes[east] {
		c.spoilText(n, smallDocument([]int{0, 749, 1498}[i]))
	}
	c.start(east)
	c.start(west)
	c.converge()
	c.eventually("no damage is left", c.undamaged)
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "gone", ""))
	c.must(west, get("newco", "k", ""))
	equal(c, "the number of stranded writes", len(c.ledger(west)), 0)
}

// The replicas make their last checkpoints at three indexes. The first is the oldest, and the others have lost pages that have changed since.
func TestAReplicaAdvancesToAnothersCheckpointBeforeTheyMerge(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putSmall(0, smallWrites)
	c.checkpoint()
	first, second := c.nodes[east][0], c.nodes[east][1]
	first.kill()
	c.Run(3 * time.Second)
	c.putSmall(smallWrites, smallWrites+20)
	c.must(east, put("acme", "a", "", ""))
	c.checkpoint()
	c.startNode(east, first, first.disk) // Its log catches up, and it makes no checkpoint.
	c.Run(3 * time.Second)
	second.kill()
	c.Run(3 * time.Second)
	c.putSmall(smallWrites+20, smallWrites+40)
	c.kill(east)
	c.spoilText(first, smallDocument(749))
	c.spoilText(second, smallDocument(smallWrites+10))
	c.spoilShardZero(c.nodes[east][2], func(_ string, data []byte) { clear(data) })
	c.start(east)
	c.wantMerged(smallWrites + 40)
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "a", ""))
}

// The second replica was away and then applied many writes at a time, so it has cut the outbox and the undo into longer runs than the first.
// A rejoin goes back through all of them, and rewrites them.
func TestAMergedShardCanUndoItsWrites(t *testing.T) {
	rejoinsWithLostPages(t, func(*cluster) {}, func(c *cluster) {
		c.sever()
		c.start(east)
		c.Run(20 * time.Second)
		c.eventually("the replicas are merged", c.undamaged)
		c.heal()
	})
}

// The second replica misses a checkpoint, so it must advance to the first's. The undo reaches its lost page before that, unless
// the shard is slow to elect a leader, hence the several starts.
func TestAShardThatUndoesItsWritesBeforeItIsMergedIsNotReseeded(t *testing.T) {
	missACheckpoint := func(c *cluster) {
		second := c.nodes[east][1]
		second.kill()
		c.Run(3 * time.Second)
		c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "a", "1", ""), "other")) // a command, but no write
		c.checkpoint()
		c.startNode(east, second, second.disk) // Its log catches up, and it makes no checkpoint.
		c.Run(3 * time.Second)
	}
	for i := range 5 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			rejoinsWithLostPages(t, missACheckpoint, func(c *cluster) {
				c.Run(time.Duration(i) * 130 * time.Millisecond)
				c.start(east)
			})
		})
	}
}

func rejoinsWithLostPages(t *testing.T, beforeTheDamage, start func(*cluster)) {
	c := stocked(t)
	c.cut()
	first, second := c.nodes[east][0], c.nodes[east][1]
	second.kill()
	c.Run(3 * time.Second)
	c.putSmall(0, smallWrites)
	c.startNode(east, second, second.disk)
	c.checkpoint()
	c.checkpoint()
	beforeTheDamage(c)
	c.kill(east)
	c.spoilText(first, smallDocument(1100))
	c.spoilText(second, smallDocument(900))
	c.spoilShardZero(c.nodes[east][2], func(_ string, data []byte) { clear(data) })
	c.heal()
	c.awaitOwner("acme", west)
	start(c)
	c.converge()
	c.eventually("no damage is left", c.undamaged)
	equal(c, "the number of stranded writes", c.status(west).StrandedOpen, smallWrites)
	if slices.ContainsFunc(c.losses(east), func(l *pb.Loss) bool { return l.Cause == "reseed" }) {
		t.Fatal("the shard was re-seeded")
	}
}

// Two replicas have lost neighbouring pages, of the records or of the outbox, and the third has nothing.
func TestReplicasMergeIndexesThatAreDamagedInAdjacentPages(t *testing.T) {
	for _, lost := range [][2]int{{0, smallWrites - 1}, {700, 640}, {300, 250}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			c := stocked(t)
			c.cut()
			c.putSmall(0, smallWrites)
			c.checkpoint()
			c.kill(east)
			c.spoilText(c.nodes[east][0], smallDocument(lost[0]))
			c.spoilText(c.nodes[east][1], smallDocument(lost[1]))
			c.spoilShardZero(c.nodes[east][2], func(_ string, data []byte) { clear(data) })
			c.start(east)
			c.wantMerged(smallWrites)
		})
	}
}

// The shard still serves, so its replicas keep coming to new checkpoints, at none of which they can be merged.
func TestAShardThatHasLostOnePageOnEveryReplicaStopsMergingAndGivesWay(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.putSmall(0, smallWrites)
	c.checkpoint()
	c.kill(east)
	for _, n := range c.nodes[east] {
		c.spoilText(n, smallDocument(749))
	}
	c.start(east)
	c.heal()
	c.awaitSurrender()
	c.converge()
}
