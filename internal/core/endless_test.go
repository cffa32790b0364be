package core_test

import (
	"bytes"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Each of these stories once ended in a stop that nothing could end.

// Both regions lose power while a node of East is writing to its Raft log, and another machine of East never returns.
// The sector in the middle of that write has not reached the disk. No synced byte is lost, so the standing word is true.
func TestAStandingWordOutlastsAWriteThatThePowerTore(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.VouchAfter, config.MemoryBytes = 30*time.Second, 64<<20 })
	c.create("acme", east)
	c.create("zenith", west)
	token := c.must(east, put("acme", "a", "1", "")).GetCommit().Token

	document, n, inFlight := noise(1, 1500), c.nodes[east][1], ""
	middle := []byte(document[1200:1232])
	n.fault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			if data, _ := n.disk.UnsafeGetFileDataBuffer(op.Path); bytes.Contains(data, middle) {
				inFlight = op.Path
			}
		}
		return nil
	}
	n.crash()
	c.startNode(east, n, n.disk)
	c.converge()
	c.Run(5 * time.Second)
	c.nodes[east][0].core.Submit("test", []*pb.Request{put("acme", "b", document, "")}, func(*pb.Response) {})
	equal(c, "that the write began", c.RunUntil(time.Second, func() bool { return inFlight != "" }), true)
	c.kill(east)
	c.kill(west)
	n.fault = nil
	if err := n.disk.Spoil(inFlight, func(data []byte) { clear(data[bytes.Index(data, middle)&^511:][:512]) }); err != nil {
		t.Fatal(err)
	}

	c.start(west)
	for _, n := range c.nodes[east][1:] {
		c.startNode(east, n, n.disk)
	}
	c.Run(2 * time.Minute)
	for _, request := range []*pb.Request{get("acme", "a", token), put("acme", "c", "1", ""), put("zenith", "c", "1", "")} {
		c.must(east, request)
		c.must(west, request)
	}
}

// fourMegabytes is a commit that compresses to half of that.
func fourMegabytes(seed int) *pb.Request {
	request := &pb.CommitRequest{Tenant: "acme"}
	for i := range 4 {
		request.Ops = append(request.Ops, &pb.Op{Key: fmt.Sprint("catalogue-", i), Value: []byte(noise(seed+i, 500<<10))})
	}
	return &pb.Request{Body: &pb.Request_Commit{Commit: request}}
}

// The link carries 4 Mbit/s. The salvage is one message that takes longer than a small one may, and so is a piece of the snapshot.
func TestAReseedCarriesALargeCommitOverASlowLink(t *testing.T) {
	c := newCluster(t, tinyBudget, func(config *core.Config) { config.Shards, config.LogBudgetBytes = 1, 1000 })
	c.create("acme", east)
	c.must(east, fourMegabytes(0))
	c.converge()
	c.strand("acme", fourMegabytes(10))
	c.overspend(west, "acme")
	c.heal()
	c.narrowLink(512 << 10)
	c.start(east)
	for end := c.Now() + 5*time.Minute; !c.atRest(east) || !c.atRest(west); c.Run(time.Second) {
		if c.Now() > end {
			t.Fatalf("five minutes after its return East is %s", c.status(east).State)
		}
	}
	c.converge()
}

// All the shards ask for a piece at once, and the link takes six seconds for those.
func TestEveryShardOfAnEmptyRegionIsReseededOverASlowLink(t *testing.T) {
	const shards = 12
	c := newCluster(t, func(config *core.Config) {
		config.Shards, config.LogRetention, config.MemoryBytes = shards, 2*time.Second, 16<<20
	})
	filled := map[uint32]bool{}
	for i := 0; len(filled) < shards; i++ {
		if name := fmt.Sprint("shop", i); !filled[pb.ShardOf(name, shards)] {
			filled[pb.ShardOf(name, shards)] = true
			c.must(west, creation(name, west))
			for record := range 32 {
				c.must(west, put(name, fmt.Sprint(record), noise(record, 20<<10), ""))
			}
		}
	}
	c.converge()
	c.Run(5 * time.Second)
	c.narrowLink(4e6 / 8)
	c.restartWith(east, nil)
	c.Run(time.Minute) // The link could carry it all four times.
	equal(c, "that East is at rest", c.atRest(east), true)
	c.converge()
}

// Every fifth answer of the survivor's is lost, and the snapshot has dozens of pieces.
func TestAReseedResumesAfterALostPiece(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.LogRetention, c.SnapshotPieceBytes = 1, time.Second, 100 })
	c.create("acme", east)
	for i := range 30 {
		c.must(east, put("acme", fmt.Sprint("k", i), noise(i, 200), ""))
	}
	c.checkpoint()
	answers := 0
	c.dropFrom(west, func(topic machine.Topic, _ []byte) bool {
		if topic == machine.TopicSeed {
			answers++
		}
		return topic == machine.TopicSeed && answers%5 == 0
	})
	c.restartWith(east, nil)
	c.Run(2 * time.Minute)
	equal(c, "that East is at rest", c.atRest(east), true)
	c.converge()
}

// The rejoin completes a step before it meets the lost undo. The oldest write that it has undone then refers to one that it has not filed.
func TestARejoinThatMeetsALostUndoAfterSomeStepsBecomesAReseed(t *testing.T) {
	const writes = 4000
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "a", `"stranded"`, ""))
	c.checkpoint()
	for i := range writes {
		c.must(east, put("acme", fmt.Sprint("cart", i%100), fmt.Sprint(i), ""))
	}
	c.checkpoint()
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", `"newer"`, ""))
	c.checkpoint()
	c.spoilEverywhere("a", east)
	c.spoilLogs("a", west)
	c.heal()
	c.Run(10 * time.Second)
	equal(c, "the open items of the ledger", c.status(west).StrandedOpen, writes+1)
	c.converge()
}

// An item is damaged on East's three replicas. West discards it, and so no longer has the bytes that East lacks.
func TestAnItemThatOneRegionHasLostCanBeDiscardedInTheOther(t *testing.T) {
	c := stocked(t)
	c.strand("acme", put("acme", "x", scrambled("x"), ""))
	c.bringBack(east)
	c.putFiller(west, 100)
	c.checkpoint()
	id := c.ledger(west)[0].Id
	c.cut()
	c.spoilEverywhere("x", east)
	c.restartInTurn(east)
	c.do(west, resolve(id, true)) // It is saved, though in a cut it cannot be confirmed.
	c.putFiller(west, 100)
	c.checkpoint()
	c.heal()
	c.Run(90 * time.Second)
	if status := c.status(east); status.ShardsSilent > 0 || status.Link.LagSeconds > 5 {
		t.Fatalf("East is %s, and West has %d events to send: %q", status.State, c.status(west).Link.BacklogEvents, status.Alarms)
	}
	c.converge()
	c.must(west, resolve(id, true))
	c.eventually("no damage is left", c.undamaged)
	equal(c, "the open items in East", c.status(east).StrandedOpen, 0)
}

// withAnItem returns a cluster whose ledger has one item, of which no log has a copy, and that item's id.
func withAnItem(t *testing.T) (*cluster, string) {
	c := stocked(t)
	c.strand("acme", put("acme", "x", scrambled("x"), ""))
	c.bringBack(east)
	c.putFiller(west, 100)
	c.checkpoint()
	return c, c.ledger(west)[0].Id
}

// rejoinedWithALostItem has East rejoin while an open item is lost on all six replicas. West then goes through the ledger, to match
// older items with their retries.
func rejoinedWithALostItem(t *testing.T) *cluster {
	c, _ := withAnItem(t)
	c.spoilEverywhere("x", east, west)
	c.restartInTurn(west)
	c.isolate(east)
	c.Run(30 * time.Second)
	c.heal()
	c.Run(20 * time.Second)
	return c
}

func TestAnItemThatBothRegionsHaveLostDoesNotHoldUpAReinstatement(t *testing.T) {
	c := rejoinedWithALostItem(t)
	c.eventually("East is reinstated", func() bool { return !c.status(west).Deposed.Valid() })
}

func TestAnItemThatBothRegionsHaveLostDoesNotStopTheSurvivorOfATakeover(t *testing.T) {
	c := rejoinedWithALostItem(t)
	for range 20 {
		c.Run(300 * time.Millisecond)
		equal(c, "West's shards without a leader", c.status(west).ShardsSilent, 0)
	}
}

// The discard is made in a cut, and the item is then lost on all six replicas.
func TestTheDiscardOfAnItemThatBothRegionsHaveLostDoesNotStopTheLink(t *testing.T) {
	c, id := withAnItem(t)
	c.cut()
	c.do(west, resolve(id, true))
	c.putFiller(west, 100)
	c.checkpoint()
	c.spoilEverywhere("x", east, west)
	c.restartInTurn(east)
	c.restartInTurn(west)
	c.heal()
	c.Run(40 * time.Second)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
}

// An item of over 4 KiB is stored in parts. West's three replicas lose the part with its document, and East loses its disks.
func TestAReseedGoesOnWithoutALostPartOfAnItem(t *testing.T) {
	c := stocked(t)
	c.strand("acme", put("acme", "x", "["+scrambled("x")+","+noise(1, 5000)+"]", ""))
	c.bringBack(east)
	c.putFiller(west, 100)
	c.checkpoint()
	c.spoilEverywhere("x", west)
	c.restartWith(east, nil)
	c.Run(3 * time.Minute)
	status := c.status(east)
	equal(c, "that East serves", status.State == "serving" && status.Shards[0].Settled, true)

	item := c.ledger(east)[0]
	equal(c, "that the item is marked as incomplete", item.Incomplete, true)
	c.must(west, failback(east))
	c.awaitOwner("acme", east)
	replay := resolve(item.Id, false)
	replay.GetResolve().Force = true
	c.expect(pb.Code_CODE_UNAVAILABLE, east, replay)
}

// East's three replicas lose their manifests. Every segment is intact, and West is whole but for one write that was not sent.
func TestAShardThatHasLostItsManifestsHandsOverAnUnsentWrite(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.spoilManifests()
	c.start(east)
	c.heal()
	c.Run(3 * time.Minute)
	c.converge()
	inForce := string(c.do(west, get("acme", "x", "")).GetGet().GetValue())
	equal(c, "that West has the write", inForce == scrambled("x") || c.filed()["x"] == scrambled("x"), true)
}

// The same, but the footers that would do in the manifests' place are damaged too, in both files on every node.
func TestAShardThatHasLostItsWholeIndexHandsOverAnUnsentWrite(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.spoilManifestsAndFooters()
	c.start(east)
	c.heal()
	c.Run(3 * time.Minute)
	c.converge()
	c.wantInForceOrFiled(west, "acme", "x")
}

// Every path between the regions loses large packets, but for the one between two replicas.
func TestAStalledShardTriesEveryPairOfLeaders(t *testing.T) {
	t.Parallel()
	for pair := range 9 {
		t.Run(fmt.Sprintf("east-%d and west-%d", pair/3, pair%3), func(t *testing.T) {
			c := newSteadyCluster(t)
			e, w := c.nodes[east][pair/3].peer, c.nodes[west][pair%3].peer
			c.loseLarge(func(from, to machine.Peer) bool { return (from != e || to != w) && (from != w || to != e) })
			c.must(east, put("east", "a", noise(1, 4<<10), ""))
			c.Run(2 * time.Minute)
			equal(c, "East's backlog", c.status(east).Link.BacklogEvents, 0)
		})
	}
}

// One node of East has the last sound copy of the item, and is down while the others take the discard without it.
func TestAnItemThatWasSetAsideComesBackWithItsLastCopy(t *testing.T) {
	c, id := withAnItem(t)
	c.cut()
	c.do(west, resolve(id, true))
	c.putFiller(west, 100)
	c.checkpoint()
	holder := c.nodes[east][0]
	holder.kill()
	c.spoilEverywhere("x", west)
	c.spoilLogs("x", east)
	for _, n := range c.nodes[east][1:] {
		c.spoil(n, "x")
	}
	c.heal()
	c.Run(3 * time.Minute)
	c.startNode(east, holder, holder.disk)
	c.Run(2 * time.Minute)
	c.eventually("no damage is left", c.undamaged)
	c.converge()
	equal(c, "the open items in East", c.status(east).StrandedOpen, 0)
}

// haltedWhileBehind has West return on disks that lack a write which both regions had, and halt as it is sent that again.
// East dies before it hears of that. It returns the write's document.
func haltedWhileBehind(t *testing.T) (*cluster, string) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.attend()
	c.create("acme", east)
	c.converge()
	old, document := c.disks(west), skus(10929)
	c.putCompressed(east, c.adoptDictionary(east, "sku-10929"), "acme", "a", document)
	both := put("acme", "b", "1", "")
	both.GetCommit().Both = true
	c.must(east, both)
	c.dropFrom(east, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.restartWith(west, old)
	c.Run(3 * time.Second)
	c.eventually("West's shard has met East's", func() bool { return c.status(west).Shards[0].Linked })
	c.Run(time.Second)
	c.adoptDictionary(west, "sku-66427") // which has the same ID
	c.heal()
	c.awaitHaltInWest()
	c.kill(east)
	c.Run(30 * time.Second)
	return c, document
}

func (c *cluster) awaitHaltInWest() {
	c.Helper()
	halted := func() bool {
		for _, n := range c.nodes[west] {
			for s := range n.core.Replicas {
				if s.ShardState().Halted {
					return true
				}
			}
		}
		return false
	}
	equal(c, "that West has halted", c.RunUntil(time.Minute, halted), true)
}

func TestAHaltedShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad(t *testing.T) {
	c, document := haltedWhileBehind(t)
	equal(c, "that West has taken the tenant", c.do(west, put("acme", "c", "1", "")).GetError() == nil, false)
	c.bringBack(east)
	c.readsEverywhere(west, "a", document)
	c.readsEverywhere(west, "b", "1")
	equal(c, "the items in the ledger", len(c.ledger(west)), 0)
}

func TestAHaltedShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft(t *testing.T) {
	c, _ := haltedWhileBehind(t)
	equal(c, "that the status names the way out", c.waitsFor(west, pb.WaitTakeoverHeldBack), true)
	c.must(west, vouch("disks"))
	c.epochOfAWrite(west, "acme")
}

// A node of West is down, so the lost item is waited for, and no step that needs it could be made void.
func TestAnItemThatIsYetToBeWrittenOffDoesNotStopTheSurvivorOfATakeover(t *testing.T) {
	c, _ := withAnItem(t)
	c.isolate(east)
	c.Run(30 * time.Second)
	c.spoilEverywhere("x", east, west)
	c.nodes[west][0].kill()
	c.Run(5 * time.Second)
	for _, n := range c.nodes[west][1:] {
		c.doAt(n, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(5 * time.Second)
	c.heal()
	c.Run(30 * time.Second)
	c.must(west, put("acme", "later", "1", ""))
}
