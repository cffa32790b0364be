package damage

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// In these stories each replica in East has lost both copies of another page of its index, and the shard mends itself.

const smallWrites = 1500

// smallDocument fits in a page of the index, as do the runs of the log that have it.
func smallDocument(i int) string { return Scrambled(fmt.Sprint(i))[:8] + `"` }

func putSmall(c *Cluster, from, to int) {
	c.Helper()
	for i := from; i < to; i++ {
		c.Must(East, Put("acme", fmt.Sprint("k", i), smallDocument(i), ""))
	}
}

// wantMerged demands that East mends itself before the link is back, and that both regions then have every small document, without a takeover or a stranded write.
func wantMerged(c *Cluster, writes int) {
	c.Helper()
	c.Run(15 * time.Second)
	c.Eventually("no damage is left", c.Undamaged)
	c.Heal()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		for i := range writes {
			Equal(c, "a record", string(c.Must(region, Get("acme", fmt.Sprint("k", i), "")).GetGet().Value), smallDocument(i))
		}
	}
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 0)
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
}

// The link is cut, so the lost pages have parts of the outbox too.
func TestReplicasMergeIndexesThatAreDamagedInDifferentPages(t *testing.T) {
	for turn := range 3 {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			c := Stocked(t)
			c.Cut()
			putSmall(c, 0, smallWrites)
			c.Checkpoint()
			c.PutEach("x")
			c.Kill(East)
			for i, n := range c.Nodes[East] {
				c.SpoilText(n, smallDocument((i+turn)%3*(smallWrites-1)/2))
			}
			c.StartRegion(East)
			wantMerged(c, smallWrites)
			c.ReadsEverywhere(West, "x", Scrambled("new x"))
		})
	}
}

// West has been away for longer than the log's budget, so it could not re-seed East.
func TestASurvivorMergesItsIndexesAndKeepsItsDeletesAndCreations(t *testing.T) {
	c := survivorOfALongAbsence(t)
	c.Kill(East)
	for i, n := range c.Nodes[East] {
		c.SpoilText(n, smallDocument([]int{0, 749, 1498}[i]))
	}
	c.StartRegion(East)
	c.StartRegion(West)
	c.Converge()
	c.Eventually("no damage is left", c.Undamaged)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "gone", ""))
	c.Must(West, Get("newco", "k", ""))
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 0)
}

// The replicas make their last checkpoints at three indexes. The first is the oldest, and the others have lost pages that have changed since.
func TestAReplicaAdvancesToAnothersCheckpointBeforeTheyMerge(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	putSmall(c, 0, smallWrites)
	c.Checkpoint()
	first, second := c.Nodes[East][0], c.Nodes[East][1]
	first.Kill()
	c.Run(3 * time.Second)
	putSmall(c, smallWrites, smallWrites+20)
	c.Must(East, Put("acme", "a", "", ""))
	c.Checkpoint()
	c.StartNode(East, first, first.Disk) // Its log catches up, and it makes no checkpoint.
	c.Run(3 * time.Second)
	second.Kill()
	c.Run(3 * time.Second)
	putSmall(c, smallWrites+20, smallWrites+40)
	c.Kill(East)
	c.SpoilText(first, smallDocument(749))
	c.SpoilText(second, smallDocument(smallWrites+10))
	c.SpoilShardZero(c.Nodes[East][2], func(_ string, data []byte) { clear(data) })
	c.StartRegion(East)
	wantMerged(c, smallWrites+40)
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "a", ""))
}

// The second replica was away and then applied many writes at a time, so it has cut the outbox and the undo into longer runs than the first.
// A rejoin goes back through all of them, and rewrites them.
func TestAMergedShardCanUndoItsWrites(t *testing.T) {
	rejoinsWithLostPages(t, func(*Cluster) {}, func(c *Cluster) {
		c.Sever()
		c.StartRegion(East)
		c.Run(20 * time.Second)
		c.Eventually("the replicas are merged", c.Undamaged)
		c.Heal()
	})
}

// The second replica misses a checkpoint, so it must advance to the first's. The undo reaches its lost page before that, unless
// the shard is slow to elect a leader, hence the several starts.
func TestAShardThatUndoesItsWritesBeforeItIsMergedIsNotReseeded(t *testing.T) {
	missACheckpoint := func(c *Cluster) {
		second := c.Nodes[East][1]
		second.Kill()
		c.Run(3 * time.Second)
		c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "a", "1", ""), "other")) // a command, but no write
		c.Checkpoint()
		c.StartNode(East, second, second.Disk) // Its log catches up, and it makes no checkpoint.
		c.Run(3 * time.Second)
	}
	for i := range 5 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			rejoinsWithLostPages(t, missACheckpoint, func(c *Cluster) {
				c.Run(time.Duration(i) * 130 * time.Millisecond)
				c.StartRegion(East)
			})
		})
	}
}

func rejoinsWithLostPages(t *testing.T, beforeTheDamage, start func(*Cluster)) {
	c := Stocked(t)
	c.Cut()
	first, second := c.Nodes[East][0], c.Nodes[East][1]
	second.Kill()
	c.Run(3 * time.Second)
	putSmall(c, 0, smallWrites)
	c.StartNode(East, second, second.Disk)
	c.Checkpoint()
	c.Checkpoint()
	beforeTheDamage(c)
	c.Kill(East)
	c.SpoilText(first, smallDocument(1100))
	c.SpoilText(second, smallDocument(900))
	c.SpoilShardZero(c.Nodes[East][2], func(_ string, data []byte) { clear(data) })
	c.Heal()
	c.AwaitOwner("acme", West)
	start(c)
	c.Converge()
	c.Eventually("no damage is left", c.Undamaged)
	Equal(c, "the number of stranded writes", c.Status(West).StrandedOpen, smallWrites)
	if slices.ContainsFunc(c.Losses(East), func(l *pb.Loss) bool { return l.Cause == "reseed" }) {
		t.Fatal("the shard was re-seeded")
	}
}

// Two replicas have lost neighbouring pages, of the records or of the outbox, and the third has nothing.
func TestReplicasMergeIndexesThatAreDamagedInAdjacentPages(t *testing.T) {
	for _, lost := range [][2]int{{0, smallWrites - 1}, {700, 640}, {300, 250}} {
		t.Run(fmt.Sprint(lost), func(t *testing.T) {
			c := Stocked(t)
			c.Cut()
			putSmall(c, 0, smallWrites)
			c.Checkpoint()
			c.Kill(East)
			c.SpoilText(c.Nodes[East][0], smallDocument(lost[0]))
			c.SpoilText(c.Nodes[East][1], smallDocument(lost[1]))
			c.SpoilShardZero(c.Nodes[East][2], func(_ string, data []byte) { clear(data) })
			c.StartRegion(East)
			wantMerged(c, smallWrites)
		})
	}
}

// The shard still serves, so its replicas keep coming to new checkpoints, at none of which they can be merged.
func TestAShardThatHasLostOnePageOnEveryReplicaStopsMergingAndGivesWay(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	putSmall(c, 0, smallWrites)
	c.Checkpoint()
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		c.SpoilText(n, smallDocument(749))
	}
	c.StartRegion(East)
	c.Heal()
	c.AwaitSurrender()
	c.Converge()
}
