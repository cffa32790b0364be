package damage

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/shard/schema"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func wantFiled(c *Cluster, key, document string) {
	c.Helper()
	puts := func(op *pb.StrandedOp) bool { return op.Key == key && string(op.Value) == document }
	filed := slices.ContainsFunc(c.ItemsFor(key), func(item *pb.StrandedWrite) bool {
		return slices.ContainsFunc(item.Ops, puts)
	})
	Equal(c, "that the ledger has "+key, filed, true)
}

// The entry that brought a dictionary is lost from all three Raft logs, before the other region had it.
func TestAWriteNeedsNoDictionaryThatOnlyItsOwnRegionHas(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	bringing := PutManyShaped("acme", "new")
	bringing.GetCommit().Ops[0].Value = []byte(Scrambled("lost"))
	c.Must(East, bringing)
	c.Must(East, Put("acme", "a", Shaped("new", 1000), ""))
	c.LoseEntry(East, "lost")
	c.Heal()
	c.WantLedger("a:open")
	wantFiled(c, "a", Shaped("new", 1000))
}

func TestCompressedWritesAfterALostEntryGoToTheLedger(t *testing.T) {
	c := OneShard(t)
	c.ShareDictionary("old")
	c.Cut()
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.PutWithDictionary(East, "a", Shaped("old", 1000))
	c.Must(East, PutManyShaped("acme", "new"))
	c.LoseEntry(East, "lost")
	c.Heal()
	c.WantLedger("a:open new39:open")
	wantFiled(c, "a", Shaped("old", 1000))
	wantFiled(c, "new7", Shaped("new", 7))
}

func TestCompressedWritesReachTheLedgerThoughNoIndexLocatesTheirDictionaries(t *testing.T) {
	c := Stocked(t)
	c.ShareDictionary("old")
	c.Checkpoint()
	c.Cut()
	c.PutWithDictionary(East, "x", Shaped("old", 1000))
	c.PushOutOfTheRaftLog()
	c.PutWithDictionary(East, "y", Shaped("old", 1001)) // It is in no checkpoint.
	c.Must(East, PutManyShaped("acme", "new"))
	c.SpoilManifestsAndFooters()
	c.StartRegion(East)
	c.HealsItself()
	c.Run(30 * time.Second)
	wantFiled(c, "x", Shaped("old", 1000))
	wantFiled(c, "y", Shaped("old", 1001))
	wantFiled(c, "new7", Shaped("new", 7))
}

// Both regions go back to before the dictionary, and then one later disk returns.
func TestTheOnlyDiskWithADictionaryHandsOverItsCompressedWrites(t *testing.T) {
	for _, index := range []string{"with its index", "with none"} {
		t.Run(index, func(t *testing.T) {
			c := Stocked(t)
			oldEast, oldWest := c.Disks(East), c.Disks(West)
			c.ShareDictionary("old")
			c.PutWithDictionary(East, "x", Shaped("old", 1000))
			c.PushOutOfTheRaftLog()
			c.Checkpoint()
			c.PutWithDictionary(East, "y", Shaped("old", 1001)) // It is in no checkpoint.
			disk := c.Disks(East)[0]
			c.BlankLogs(disk)
			c.Kill(East)
			c.RestartWith(West, oldWest)
			c.RestartWith(East, oldEast)
			c.Converge()
			if index == "with none" {
				c.ReturnWithNoIndex(0, disk)
			} else {
				c.HandOver(0, disk)
			}
			wantFiled(c, "x", Shaped("old", 1000))
			wantFiled(c, "y", Shaped("old", 1001))
		})
	}
}

// spoilDictionary flips a bit in one of the two copies of a dictionary, on every node of both regions.
func spoilDictionary(c *Cluster, table schema.Table, shape string) {
	c.Helper()
	label, phrase := []byte(string(rune(table))+"acme\x00"), []byte(shape+"warehouse")
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		found := false
		c.SpoilShardZero(n, func(_ string, data []byte) {
			_, labelled, _ := bytes.Cut(data, label)
			if at := bytes.Index(labelled, phrase); at >= 0 {
				labelled[at] ^= 1
				found = true
			}
		})
		Equal(c, "that "+n.Name+" has the dictionary", found, true)
	}
}

func TestEitherCopyOfADictionaryMendsTheOther(t *testing.T) {
	c := Stocked(t)
	c.ShareDictionary("old")
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	for _, table := range []schema.Table{schema.TenantDictionaries, schema.SpareDictionaries} {
		spoilDictionary(c, table, "old")
		for _, region := range []pb.Region{East, West} {
			c.RestartInTurn(region)
			c.ReadsEverywhere(region, "old7", Shaped("old", 7))
		}
		c.Run(10 * time.Second)
		c.Eventually("no damage is left", c.Undamaged)
	}
}

// All twelve copies are damaged alike, and no log has another.
func TestALostDictionaryCostsOnlyTheRecordsThatNeedIt(t *testing.T) {
	c := Stocked(t)
	c.ShareDictionary("old")
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	for _, n := range slices.Concat(c.Nodes[East], c.Nodes[West]) {
		c.SpoilText(n, "oldwarehouse")
	}
	c.RestartInTurn(East)
	c.RestartInTurn(West)
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "old7", ""))
	merge := Put("acme", "old8", `{"paid":true}`, "")
	merge.GetCommit().Ops[0].Merge = true
	c.Insist(East, merge, `record "old8" is damaged`)
	c.Insist(East, Put("acme", "old7", Shaped("old", 1000), ""), "")
	c.Run(5 * time.Second)
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "old7", Shaped("old", 1000))
		c.ReadsEverywhere(region, "e", Scrambled("e"))
	}
	Equal(c, "that an alarm names it", c.HasAlarm(East, "a dictionary of tenant acme"), true)
}
