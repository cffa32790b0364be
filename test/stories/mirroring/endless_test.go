package mirroring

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
	. "tidewell.dev/homeport/test/stories"
)

// Each of these stories once ended in a stop that nothing could end.

// Both regions lose power while a node of East is writing to its Raft log, and another machine of East never returns.
// The sector in the middle of that write has not reached the disk. No synced byte is lost, so the standing word is true.
func TestAStandingWordOutlastsAWriteThatThePowerTore(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.VouchAfter, config.MemoryBytes = 30*time.Second, 64<<20 })
	c.UseRightCalendar()
	c.Create("acme", East)
	c.Create("zenith", West)
	token := c.Must(East, Put("acme", "a", "1", "")).GetCommit().Token

	document, n, inFlight := Noise(1, 1500), c.Nodes[East][1], ""
	middle := []byte(document[1200:1232])
	n.Fault = func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".log") {
			if data, _ := n.Disk.UnsafeGetFileDataBuffer(op.Path); bytes.Contains(data, middle) {
				inFlight = op.Path
			}
		}
		return nil
	}
	n.Crash()
	c.StartNode(East, n, n.Disk)
	c.Converge()
	c.Run(5 * time.Second)
	c.Nodes[East][0].Core.Submit("test", []*pb.Request{Put("acme", "b", document, "")}, func(*pb.Response) {})
	Equal(c, "that the write began", c.RunUntil(time.Second, func() bool { return inFlight != "" }), true)
	c.Kill(East)
	c.Kill(West)
	n.Fault = nil
	if err := n.Disk.Spoil(inFlight, func(data []byte) { clear(data[bytes.Index(data, middle)&^511:][:512]) }); err != nil {
		t.Fatal(err)
	}

	c.StartRegion(West)
	for _, n := range c.Nodes[East][1:] {
		c.StartNode(East, n, n.Disk)
	}
	c.Run(2 * time.Minute)
	for _, request := range []*pb.Request{Get("acme", "a", token), Put("acme", "c", "1", ""), Put("zenith", "c", "1", "")} {
		c.Must(East, request)
		c.Must(West, request)
	}
}

// The link carries 4 Mbit/s. The salvage is one message that takes longer than a small one may, and so is a piece of the snapshot.
func TestAReseedCarriesALargeCommitOverASlowLink(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(config *core.Config) { config.Shards, config.LogBudgetBytes = 1, 1000 })
	c.Create("acme", East)
	c.Must(East, FourMegabytes(0))
	c.Converge()
	c.Strand("acme", FourMegabytes(10))
	c.Overspend(West, "acme")
	c.Heal()
	c.NarrowLink(512 << 10)
	c.StartRegion(East)
	for end := c.Now() + 5*time.Minute; !c.AtRest(East) || !c.AtRest(West); c.Run(time.Second) {
		if c.Now() > end {
			t.Fatalf("five minutes after its return East is %s", c.Status(East).State)
		}
	}
	c.Converge()
}

// All the shards ask for a piece at once, and the link takes six seconds for those.
func TestEveryShardOfAnEmptyRegionIsReseededOverASlowLink(t *testing.T) {
	const shards = 12
	c := NewCluster(t, func(config *core.Config) {
		config.Shards, config.LogRetention, config.MemoryBytes = shards, 2*time.Second, 16<<20
	})
	filled := map[uint32]bool{}
	for i := 0; len(filled) < shards; i++ {
		if name := fmt.Sprint("shop", i); !filled[pb.ShardOf(name, shards)] {
			filled[pb.ShardOf(name, shards)] = true
			c.Must(West, Creation(name, West))
			for record := range 32 {
				c.Must(West, Put(name, fmt.Sprint(record), Noise(record, 20<<10), ""))
			}
		}
	}
	c.Converge()
	c.Run(5 * time.Second)
	c.NarrowLink(4e6 / 8)
	c.RestartWith(East, nil)
	c.Run(time.Minute) // The link could carry it all four times.
	Equal(c, "that East is at rest", c.AtRest(East), true)
	c.Converge()
}

// Every fifth answer of the survivor's is lost, and the snapshot has dozens of pieces.
func TestAReseedResumesAfterALostPiece(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention, c.SnapshotPieceBytes = 1, time.Second, 100 })
	c.Create("acme", East)
	for i := range 30 {
		c.Must(East, Put("acme", fmt.Sprint("k", i), Noise(i, 200), ""))
	}
	c.Checkpoint()
	answers := 0
	c.DropFrom(West, func(topic machine.Topic, _ []byte) bool {
		if topic == machine.TopicSeed {
			answers++
		}
		return topic == machine.TopicSeed && answers%5 == 0
	})
	c.RestartWith(East, nil)
	c.Run(2 * time.Minute)
	Equal(c, "that East is at rest", c.AtRest(East), true)
	c.Converge()
}

// The rejoin completes a step before it meets the lost undo. The oldest write that it has undone then refers to one that it has not filed.
func TestARejoinThatMeetsALostUndoAfterSomeStepsBecomesAReseed(t *testing.T) {
	const writes = 4000
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "a", `"stranded"`, ""))
	c.Checkpoint()
	for i := range writes {
		c.Must(East, Put("acme", fmt.Sprint("cart", i%100), fmt.Sprint(i), ""))
	}
	c.Checkpoint()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", `"newer"`, ""))
	c.Checkpoint()
	c.SpoilEverywhere("a", East)
	c.SpoilLogs("a", West)
	c.Heal()
	c.Run(10 * time.Second)
	Equal(c, "the open items of the ledger", c.Status(West).StrandedOpen, writes+1)
	c.Converge()
}

// An item is damaged on East's three replicas. West discards it, and so no longer has the bytes that East lacks.
func TestAnItemThatOneRegionHasLostCanBeDiscardedInTheOther(t *testing.T) {
	c := Stocked(t)
	c.Strand("acme", Put("acme", "x", Scrambled("x"), ""))
	c.BringBack(East)
	c.PutFiller(West, 100)
	c.Checkpoint()
	id := c.Ledger(West)[0].Id
	c.Cut()
	c.SpoilEverywhere("x", East)
	c.RestartInTurn(East)
	c.Do(West, Resolve(id, true)) // It is saved, though in a cut it cannot be confirmed.
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.Heal()
	c.Run(90 * time.Second)
	if status := c.Status(East); status.ShardsSilent > 0 || status.Link.LagSeconds > 5 {
		t.Fatalf("East is %s, and West has %d events to send: %q", status.State, c.Status(West).Link.BacklogEvents, status.Alarms)
	}
	c.Converge()
	c.Must(West, Resolve(id, true))
	c.Eventually("no damage is left", c.Undamaged)
	Equal(c, "the open items in East", c.Status(East).StrandedOpen, 0)
}

// rejoinedWithALostItem has East rejoin while an open item is lost on all six replicas. West then goes through the ledger, to match
// older items with their retries.
func rejoinedWithALostItem(t *testing.T) *Cluster {
	c, _ := WithAnItem(t)
	c.SpoilEverywhere("x", East, West)
	c.RestartInTurn(West)
	c.Isolate(East)
	c.Run(30 * time.Second)
	c.Heal()
	c.Run(20 * time.Second)
	return c
}

func TestAnItemThatBothRegionsHaveLostDoesNotHoldUpAReinstatement(t *testing.T) {
	c := rejoinedWithALostItem(t)
	c.Eventually("East is reinstated", func() bool { return !c.Status(West).Deposed.Valid() })
}

func TestAnItemThatBothRegionsHaveLostDoesNotStopTheSurvivorOfATakeover(t *testing.T) {
	c := rejoinedWithALostItem(t)
	for range 20 {
		c.Run(300 * time.Millisecond)
		Equal(c, "West's shards without a leader", c.Status(West).ShardsSilent, 0)
	}
}

// The discard is made in a cut, and the item is then lost on all six replicas.
func TestTheDiscardOfAnItemThatBothRegionsHaveLostDoesNotStopTheLink(t *testing.T) {
	c, id := WithAnItem(t)
	c.Cut()
	c.Do(West, Resolve(id, true))
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.SpoilEverywhere("x", East, West)
	c.RestartInTurn(East)
	c.RestartInTurn(West)
	c.Heal()
	c.Run(40 * time.Second)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
}

// An item of over 4 KiB is stored in parts. West's three replicas lose the part with its document, and East loses its disks.
func TestAReseedGoesOnWithoutALostPartOfAnItem(t *testing.T) {
	c := Stocked(t)
	c.Strand("acme", Put("acme", "x", "["+Scrambled("x")+","+Noise(1, 5000)+"]", ""))
	c.BringBack(East)
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.SpoilEverywhere("x", West)
	c.RestartWith(East, nil)
	c.Run(3 * time.Minute)
	status := c.Status(East)
	Equal(c, "that East serves", status.State == "serving" && status.Shards[0].Settled, true)

	item := c.Ledger(East)[0]
	Equal(c, "that the item is marked as incomplete", item.Incomplete, true)
	c.Must(West, Failback(East))
	c.AwaitOwner("acme", East)
	replay := Resolve(item.Id, false)
	replay.GetResolve().Force = true
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, replay)
}

// East's three replicas lose their manifests. Every segment is intact, and West is whole but for one write that was not sent.
func TestAShardThatHasLostItsManifestsHandsOverAnUnsentWrite(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.SpoilManifests()
	c.StartRegion(East)
	c.Heal()
	c.Run(3 * time.Minute)
	c.Converge()
	inForce := string(c.Do(West, Get("acme", "x", "")).GetGet().GetValue())
	Equal(c, "that West has the write", inForce == Scrambled("x") || c.Filed()["x"] == Scrambled("x"), true)
}

// The same, but the footers that would do in the manifests' place are damaged too, in both files on every node.
func TestAShardThatHasLostItsWholeIndexHandsOverAnUnsentWrite(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.SpoilManifestsAndFooters()
	c.StartRegion(East)
	c.Heal()
	c.Run(3 * time.Minute)
	c.Converge()
	c.WantInForceOrFiled(West, "acme", "x")
}

// Every path between the regions loses large packets, but for the one between two replicas.
func TestAStalledShardTriesEveryPairOfLeaders(t *testing.T) {
	t.Parallel()
	for pair := range 9 {
		t.Run(fmt.Sprintf("east-%d and west-%d", pair/3, pair%3), func(t *testing.T) {
			c := NewSteadyCluster(t)
			e, w := c.Nodes[East][pair/3].Peer, c.Nodes[West][pair%3].Peer
			loseLarge(c, func(from, to machine.Peer) bool { return (from != e || to != w) && (from != w || to != e) })
			c.Must(East, Put("east", "a", Noise(1, 4<<10), ""))
			c.Run(2 * time.Minute)
			Equal(c, "East's backlog", c.Status(East).Link.BacklogEvents, 0)
		})
	}
}

// One node of East has the last sound copy of the item, and is down while the others take the discard without it.
func TestAnItemThatWasSetAsideComesBackWithItsLastCopy(t *testing.T) {
	c, id := WithAnItem(t)
	c.Cut()
	c.Do(West, Resolve(id, true))
	c.PutFiller(West, 100)
	c.Checkpoint()
	holder := c.Nodes[East][0]
	holder.Kill()
	c.SpoilEverywhere("x", West)
	c.SpoilLogs("x", East)
	for _, n := range c.Nodes[East][1:] {
		c.Spoil(n, "x")
	}
	c.Heal()
	c.Run(3 * time.Minute)
	c.StartNode(East, holder, holder.Disk)
	c.Run(2 * time.Minute)
	c.Eventually("no damage is left", c.Undamaged)
	c.Converge()
	Equal(c, "the open items in East", c.Status(East).StrandedOpen, 0)
}

// haltedWhileBehind has West return on disks that lack a write which both regions had, and halt as it is sent that again.
// East dies before it hears of that. It returns the write's document.
func haltedWhileBehind(t *testing.T) (*Cluster, string) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Attend()
	c.Create("acme", East)
	c.Converge()
	old, document := c.Disks(West), Skus(10929)
	dictionary := DictionaryFor(Skus(10929))
	c.PutCompressed(East, dictionary, "acme", "a", document)
	both := Put("acme", "b", "1", "")
	both.GetCommit().Both = true
	c.Must(East, both)
	c.DropFrom(East, func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror })
	c.RestartWith(West, old)
	c.Run(3 * time.Second)
	c.Eventually("West's shard has met East's", func() bool { return c.Status(West).Shards[0].Linked })
	c.Run(time.Second)
	stopRenaming := c.RenameOnTheLink(dictionary)
	c.Heal()
	c.AwaitHaltInWest()
	stopRenaming()
	c.Kill(East)
	c.Run(30 * time.Second)
	return c, document
}

func TestAHaltedShardThatIsBehindDoesNotStrandAWriteThatBothRegionsHad(t *testing.T) {
	c, document := haltedWhileBehind(t)
	Equal(c, "that West has taken the tenant", c.Do(West, Put("acme", "c", "1", "")).GetError() == nil, false)
	c.BringBack(East)
	c.ReadsEverywhere(West, "a", document)
	c.ReadsEverywhere(West, "b", "1")
	Equal(c, "the items in the ledger", len(c.Ledger(West)), 0)
}

func TestAHaltedShardThatIsBehindTakesOverOnceItsDisksAreAllThatIsLeft(t *testing.T) {
	c, _ := haltedWhileBehind(t)
	Equal(c, "that the status names the way out", c.WaitsFor(West, pb.WaitTakeoverHeldBack), true)
	c.Must(West, Vouch("disks"))
	c.EpochOfAWrite(West, "acme")
}

// A node of West is down, so the lost item is waited for, and no step that needs it could be made void.
func TestAnItemThatIsYetToBeWrittenOffDoesNotStopTheSurvivorOfATakeover(t *testing.T) {
	c, _ := WithAnItem(t)
	c.Isolate(East)
	c.Run(30 * time.Second)
	c.SpoilEverywhere("x", East, West)
	c.Nodes[West][0].Kill()
	c.Run(5 * time.Second)
	for _, n := range c.Nodes[West][1:] {
		c.DoAt(n, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(5 * time.Second)
	c.Heal()
	c.Run(30 * time.Second)
	c.Must(West, Put("acme", "later", "1", ""))
}
