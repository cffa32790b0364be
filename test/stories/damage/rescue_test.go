package damage

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

func TestWritesAfterALostEntryGoToTheLedger(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Must(East, Put("acme", "a", `1`, ""))
	c.Must(East, Put("acme", "b", `2`, "retried"))
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "refused", `3`, ""), "*"))
	token := c.Must(East, Put("acme", "a", `4`, "")).GetCommit().Token
	c.LoseEntry(East, "lost")
	c.Heal()

	items := c.WantLedger("a:open b:open refused:open a:open")
	if refused := items[2]; !refused.OutcomeUnknown || refused.Ops[0].IfMatch != "*" || refused.Token != "" {
		t.Fatalf("an operator cannot tell that its client may have been refused: %v", refused)
	}
	c.Expect(pb.Code_CODE_LOST, East, Get("acme", "a", token))
	c.Must(East, Put("acme", "b", `2`, "retried"))
	c.Must(West, Force(items[0].Id))
	c.Must(East, Force(items[3].Id))
	c.RestartWith(East, c.Disks(East))
	c.WantLedger("a:replayed b:superseded refused:open a:replayed")
	c.ReadsEverywhere(West, "a", `4`)
}

func TestALostEntryAndThoseAfterItComeFromTheOtherRegionIfTheyGotThere(t *testing.T) {
	c := OneShard(t)
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "refused", `3`, ""), "*"))
	c.Must(East, Put("acme", "crossed", `1`, ""))
	c.Converge()
	c.Cut()
	c.Must(East, Put("acme", "a", `2`, ""))
	c.LoseEntry(East, "lost")
	c.Heal()

	c.Must(East, Force(c.WantLedger("a:open")[0].Id))
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "lost", Scrambled("lost"))
		c.ReadsEverywhere(region, "crossed", `1`)
		c.ReadsEverywhere(region, "a", `2`)
	}
}

func TestWritesAfterALostEntryReachTheLedgerOfARegionThatHasTakenOver(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	c.Must(East, Put("acme", "stranded", `1`, ""))
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Must(East, Put("acme", "a", `2`, ""))
	c.SpoilLogs("lost", East)
	disks := c.Disks(East)
	c.Kill(East)
	c.Heal()
	c.AwaitOwner("acme", West)
	c.RestartWith(East, disks)
	c.WantLedger("stranded:open a:open")
}

func TestATenantThatWasCreatedAfterALostEntryComesBackWithItsWrites(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := OneShard(t)
		c.Part()
		c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
		c.Must(East, Creation("zeta", East))
		c.Must(East, Put("zeta", "a", `1`, ""))
		c.SpoilLogs("lost", East)
		c.Kill(East)
		c.DeposeEast()
		c.StartRegion(East)
		c.Heal()
		for _, item := range c.WantLedger("zeta:open a:open") {
			c.Must(East, Force(item.Id))
		}
		c.WantLedger("zeta:replayed a:replayed")
		Equal(c, "the record", string(c.Must(West, Get("zeta", "a", "")).GetGet().Value), `1`)
	})
}

// The shard adopts a dictionary after the entry that is lost. Enough is written for the writes to be filed in several pieces.
func TestWritesAfterALostEntryAreDecompressedWithADictionaryThatWasGivenUpToo(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	const writes = 900
	document := func(i int) string {
		return fmt.Sprintf(`[%s%s]`, strings.Repeat(Alike("east", i)+",", 4), Scrambled(fmt.Sprint(i)))
	}
	dictionary := DictionaryFor(Alike("east", 0))
	for i := range writes {
		c.PutCompressed(East, dictionary, "acme", fmt.Sprint(i), document(i))
	}
	c.LoseEntry(East, "lost")
	c.Heal()
	c.Converge()
	c.Run(10 * time.Second)
	Equal(c, "the count of items", len(c.Ledger(East)), writes)
	for i, item := range c.Ledger(East) {
		Equal(c, "the document", string(item.Ops[0].Value), document(i))
	}
}

// East's three logs lose one entry and West's another. The write in West's is intact only beyond the gap in East's.
func TestAWriteSurvivesALostEntryInEachRegion(t *testing.T) {
	c := OneShard(t)
	c.Create("zeta", West)
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Converge()
	c.Must(West, Put("zeta", "x", Scrambled("x"), ""))
	c.Must(West, Put("zeta", "y", `1`, ""))
	c.Must(East, Put("acme", "a", `2`, ""))
	c.Converge()
	c.SpoilLogs("lost", East)
	c.SpoilLogs("x", West)
	eastDisks, westDisks := c.Disks(East), c.Disks(West)
	c.Kill(West)
	c.RestartWith(East, eastDisks)
	c.RestartWith(West, westDisks)
	c.Converge()
	c.Run(5 * time.Second)
	for _, item := range c.Ledger(East) {
		c.Must(East, Force(item.Id))
	}
	c.Converge()
	c.ReadsEverywhere(East, "lost", Scrambled("lost"))
	c.ReadsEverywhere(West, "a", `2`)
	for key, want := range map[string]string{"x": Scrambled("x"), "y": `1`} {
		Equal(c, "record "+key, string(c.Must(East, Get("zeta", key, "")).GetGet().Value), want)
	}
	Equal(c, "the count of writes", c.Tenant(East, "zeta").Seq+c.Tenant(East, "acme").Seq, 4)
}

func TestWritesThatCrossedTheLinkAfterALostEntryAreNotFiledThoughTheLogIsTrimmed(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second })
	c.Create("acme", East)
	c.Checkpoint()
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	c.Must(East, Put("acme", "crossed", `1`, ""))
	c.Converge()
	c.Run(5 * time.Second)
	c.Cut()
	c.Must(East, Put("acme", "a", `2`, ""))
	c.LoseEntry(East, "lost")
	c.Heal()
	c.WantLedger("a:open")
}

// West has the lost entry, so East is re-seeded. But no write that was compressed with East's dictionary has crossed the link.
func TestWritesAfterALostEntryAreDecompressedWithADictionaryFromBeforeAReseed(t *testing.T) {
	c := OneShard(t)
	dictionary, document := DictionaryFor(Alike("east", 0)), Alike("a", 1)
	c.Checkpoint()
	c.Must(East, Put("acme", Scrambled("lost")[:100], "", ""))
	c.Converge()
	c.Cut()
	c.PutCompressed(East, dictionary, "acme", "a", document)
	c.LoseEntry(East, "lost")
	c.Heal()
	takeovers := &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}
	for len(c.Do(East, takeovers).GetListTakeovers().GetItems()) == 0 && c.Now() < time.Hour {
		c.Run(10 * time.Millisecond)
	}
	c.RestartWith(East, c.Disks(East)) // which forgets the writes that it had decompressed
	Equal(c, "the document", string(c.WantLedger("a:open")[0].Ops[0].Value), document)
}

func TestWritesThatShareALostEntryWithADamagedOneGoToTheLedger(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	var keys []string
	for i := range 16 {
		keys = append(keys, fmt.Sprint(i))
	}
	answered, n := 0, c.Nodes[East][0]
	for _, key := range keys {
		n.Core.Submit("test", []*pb.Request{Put("acme", key, Scrambled(key), "")}, func(*pb.Response) { answered++ })
	}
	c.Eventually("all are answered", func() bool { return answered == len(keys) })
	c.Must(East, Put("acme", "last", `1`, ""))
	c.LoseEntry(East, "7")
	c.Heal()
	c.Converge()
	c.Run(5 * time.Second)
	for _, item := range c.Ledger(West) {
		c.Must(East, Force(item.Id))
	}
	for _, key := range slices.Delete(keys, 7, 8) {
		c.ReadsEverywhere(East, key, Scrambled(key))
	}
	c.Expect(pb.Code_CODE_NOT_FOUND, East, Get("acme", "7", ""))
}

// Only one node has the last write, and the others go on without it, on a standing word that is false. When it returns, the
// shard has been rebuilt elsewhere. Its own store is ruined, so the write's dictionary must come from the leader's.
func TestTheWriteOfARuinedReplicaThatWasRebuiltElsewhereGoesToTheLedger(t *testing.T) {
	c := NewClusterOf(t, 4, func(c *core.Config) {
		c.Shards, c.MemoryBytes, c.VouchAfter, c.ReplaceAfter, c.Witness = 1, 64<<20, time.Second, 5*time.Second, ""
	})
	c.Attend()
	c.Create("acme", East)
	c.ShareDictionary("orders")
	c.Checkpoint()
	c.Cut()
	away, old := c.Nodes[East][0], c.Disks(East)
	document := Shaped("orders", 1000)
	c.PutWithDictionary(East, "a", document)
	c.Kill(East)
	c.SpoilShardZero(away, func(_ string, data []byte) { clear(data) })
	c.Heal()
	for i, n := range c.Nodes[East][1:] {
		c.StartNode(East, n, old[i+1])
	}
	c.Run(time.Minute)
	c.StartNode(East, away, away.Disk)

	Equal(c, "the document", string(c.WantLedger("a:open")[0].Ops[0].Value), document)
	c.Eventually("the replica that moved away is gone", func() bool {
		return !slices.ContainsFunc(away.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
	})
}
