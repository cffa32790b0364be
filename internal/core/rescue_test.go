package core_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// loseEntry stops a region, and starts it with the same bit of a key's write flipped in all its Raft logs.
func (c *cluster) loseEntry(region pb.Region, key string) {
	c.spoilLogs(key, region)
	c.restartWith(region, c.disks(region))
}

// wantLedger waits until both regions have the same items, which are named by their keys and their states.
func (c *cluster) wantLedger(want string) []*pb.StrandedWrite {
	c.Helper()
	c.converge()
	c.Run(5 * time.Second)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		var got []string
		for _, item := range c.ledger(region) {
			name := item.Tenant
			for _, op := range item.Ops {
				name = op.Key
			}
			got = append(got, fmt.Sprintf("%s:%s", name, item.State.Name()))
		}
		equal(c, "the ledger of "+region.Name(), strings.Join(got, " "), want)
		status := c.status(region)
		equal(c, "the count of open items", int(status.StrandedOpen+status.CreationsOpen), strings.Count(want, ":open"))
	}
	return c.ledger(east)
}

func oneShard(t *testing.T) *cluster {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 64<<20 }) // so that no checkpoint comes between
	c.attend()
	c.create("acme", east)
	c.checkpoint()
	return c
}

func TestWritesAfterALostEntryGoToTheLedger(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, put("acme", "a", `1`, ""))
	c.must(east, put("acme", "b", `2`, "retried"))
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "refused", `3`, ""), "*"))
	token := c.must(east, put("acme", "a", `4`, "")).GetCommit().Token
	c.loseEntry(east, "lost")
	c.heal()

	items := c.wantLedger("a:open b:open refused:open a:open")
	if refused := items[2]; !refused.OutcomeUnknown || refused.Ops[0].IfMatch != "*" || refused.Token != "" {
		t.Fatalf("an operator cannot tell that its client may have been refused: %v", refused)
	}
	c.expect(pb.Code_CODE_LOST, east, get("acme", "a", token))
	c.must(east, put("acme", "b", `2`, "retried"))
	c.must(west, force(items[0].Id))
	c.must(east, force(items[3].Id))
	c.restartWith(east, c.disks(east))
	c.wantLedger("a:replayed b:superseded refused:open a:replayed")
	c.readsEverywhere(west, "a", `4`)
}

func TestALostEntryAndThoseAfterItComeFromTheOtherRegionIfTheyGotThere(t *testing.T) {
	c := oneShard(t)
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.expect(pb.Code_CODE_PRECONDITION_FAILED, east, conditionally(put("acme", "refused", `3`, ""), "*"))
	c.must(east, put("acme", "crossed", `1`, ""))
	c.converge()
	c.cut()
	c.must(east, put("acme", "a", `2`, ""))
	c.loseEntry(east, "lost")
	c.heal()

	c.must(east, force(c.wantLedger("a:open")[0].Id))
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.readsEverywhere(region, "lost", scrambled("lost"))
		c.readsEverywhere(region, "crossed", `1`)
		c.readsEverywhere(region, "a", `2`)
	}
}

func TestWritesAfterALostEntryReachTheLedgerOfARegionThatHasTakenOver(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, put("acme", "stranded", `1`, ""))
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, put("acme", "a", `2`, ""))
	c.spoilLogs("lost", east)
	disks := c.disks(east)
	c.kill(east)
	c.heal()
	c.awaitOwner("acme", west)
	c.restartWith(east, disks)
	c.wantLedger("stranded:open a:open")
}

func TestATenantThatWasCreatedAfterALostEntryComesBackWithItsWrites(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, creation("zeta", east))
	c.must(east, put("zeta", "a", `1`, ""))
	c.loseEntry(east, "lost")
	c.heal()
	for _, item := range c.wantLedger("zeta:open a:open") {
		c.must(east, force(item.Id))
	}
	c.wantLedger("zeta:replayed a:replayed")
	equal(c, "the record", string(c.must(west, get("zeta", "a", "")).GetGet().Value), `1`)
}

// The shard adopts a dictionary after the entry that is lost. Enough is written for the writes to be filed in several pieces.
func TestWritesAfterALostEntryAreDecompressedWithADictionaryThatWasGivenUpToo(t *testing.T) {
	c := oneShard(t)
	c.cut()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	const writes = 900
	document := func(i int) string {
		return fmt.Sprintf(`[%s%s]`, strings.Repeat(alike("east", i)+",", 4), scrambled(fmt.Sprint(i)))
	}
	dictionary := c.adoptDictionary(east, "orders")
	for i := range writes {
		c.putCompressed(east, dictionary, "acme", fmt.Sprint(i), document(i))
	}
	c.loseEntry(east, "lost")
	c.heal()
	c.converge()
	c.Run(10 * time.Second)
	equal(c, "the count of items", len(c.ledger(east)), writes)
	for i, item := range c.ledger(east) {
		equal(c, "the document", string(item.Ops[0].Value), document(i))
	}
}

// East's three logs lose one entry and West's another. The write in West's is intact only beyond the gap in East's.
func TestAWriteSurvivesALostEntryInEachRegion(t *testing.T) {
	c := oneShard(t)
	c.create("zeta", west)
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.converge()
	c.must(west, put("zeta", "x", scrambled("x"), ""))
	c.must(west, put("zeta", "y", `1`, ""))
	c.must(east, put("acme", "a", `2`, ""))
	c.converge()
	c.spoilLogs("lost", east)
	c.spoilLogs("x", west)
	eastDisks, westDisks := c.disks(east), c.disks(west)
	c.kill(west)
	c.restartWith(east, eastDisks)
	c.restartWith(west, westDisks)
	c.converge()
	c.Run(5 * time.Second)
	for _, item := range c.ledger(east) {
		c.must(east, force(item.Id))
	}
	c.converge()
	c.readsEverywhere(east, "lost", scrambled("lost"))
	c.readsEverywhere(west, "a", `2`)
	for key, want := range map[string]string{"x": scrambled("x"), "y": `1`} {
		equal(c, "record "+key, string(c.must(east, get("zeta", key, "")).GetGet().Value), want)
	}
	equal(c, "the count of writes", c.tenant(east, "zeta").Seq+c.tenant(east, "acme").Seq, 4)
}

func TestWritesThatCrossedTheLinkAfterALostEntryAreNotFiledThoughTheLogIsTrimmed(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second })
	c.create("acme", east)
	c.checkpoint()
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	c.must(east, put("acme", "crossed", `1`, ""))
	c.converge()
	c.Run(5 * time.Second)
	c.cut()
	c.must(east, put("acme", "a", `2`, ""))
	c.loseEntry(east, "lost")
	c.heal()
	c.wantLedger("a:open")
}

// West has the lost entry, so East is re-seeded. But no write that was compressed with East's dictionary has crossed the link.
func TestWritesAfterALostEntryAreDecompressedWithADictionaryFromBeforeAReseed(t *testing.T) {
	c := oneShard(t)
	dictionary, document := c.adoptDictionary(east, "orders"), alike("a", 1)
	c.checkpoint()
	c.must(east, put("acme", scrambled("lost")[:100], "", ""))
	c.converge()
	c.cut()
	c.putCompressed(east, dictionary, "acme", "a", document)
	c.loseEntry(east, "lost")
	c.heal()
	takeovers := &pb.Request{Body: &pb.Request_ListTakeovers{ListTakeovers: &pb.ListTakeoversRequest{}}}
	for len(c.do(east, takeovers).GetListTakeovers().GetItems()) == 0 && c.Now() < time.Hour {
		c.Run(10 * time.Millisecond)
	}
	c.restartWith(east, c.disks(east)) // which forgets the writes that it had decompressed
	equal(c, "the document", string(c.wantLedger("a:open")[0].Ops[0].Value), document)
}

func TestWritesThatShareALostEntryWithADamagedOneGoToTheLedger(t *testing.T) {
	c := oneShard(t)
	c.cut()
	var keys []string
	for i := range 16 {
		keys = append(keys, fmt.Sprint(i))
	}
	answered, n := 0, c.nodes[east][0]
	for _, key := range keys {
		n.core.Submit("test", []*pb.Request{put("acme", key, scrambled(key), "")}, func(*pb.Response) { answered++ })
	}
	c.eventually("all are answered", func() bool { return answered == len(keys) })
	c.must(east, put("acme", "last", `1`, ""))
	c.loseEntry(east, "7")
	c.heal()
	c.converge()
	c.Run(5 * time.Second)
	for _, item := range c.ledger(west) {
		c.must(east, force(item.Id))
	}
	for _, key := range slices.Delete(keys, 7, 8) {
		c.readsEverywhere(east, key, scrambled(key))
	}
	c.expect(pb.Code_CODE_NOT_FOUND, east, get("acme", "7", ""))
}

// Only one node has the last write, and the others go on without it, on a standing word that is false. When it returns, the
// shard has been rebuilt elsewhere. Its own store is ruined, so the write's dictionary must come from the leader's.
func TestTheWriteOfARuinedReplicaThatWasRebuiltElsewhereGoesToTheLedger(t *testing.T) {
	c := newClusterOf(t, 4, func(c *core.Config) {
		c.Shards, c.MemoryBytes, c.VouchAfter, c.ReplaceAfter, c.Witness = 1, 64<<20, time.Second, 5*time.Second, ""
	})
	c.attend()
	c.create("acme", east)
	dictionary, document := c.adoptDictionary(east, "orders"), alike("a", 1)
	c.checkpoint()
	c.cut()
	away, old := c.nodes[east][0], c.disks(east)
	c.putCompressed(east, dictionary, "acme", "a", document)
	c.kill(east)
	c.spoilShardZero(away, func(_ string, data []byte) { clear(data) })
	c.heal()
	for i, n := range c.nodes[east][1:] {
		c.startNode(east, n, old[i+1])
	}
	c.Run(time.Minute)
	c.startNode(east, away, away.disk)

	equal(c, "the document", string(c.wantLedger("a:open")[0].Ops[0].Value), document)
	c.eventually("the replica that moved away is gone", func() bool {
		return !slices.ContainsFunc(away.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
	})
}
