package damage

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The write over "a" was acknowledged, so it cannot be made void, and after the restart no replica can apply it again.
func TestWritesBehindALostValueReachTheLedgerWithTheirTokens(t *testing.T) {
	c := Stocked(t)
	c.PutEach("a", "sent")
	c.Converge()
	c.Cut()
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "a", `"refused"`, ""), "other"))
	unsent := c.PutEach("a", "x", "y")
	c.Kill(East)
	c.SpoilEverywhere("a", East, West)
	c.StartRegion(East)
	c.HealsItself()
	Equal(c, "the ledger", fmt.Sprint(c.Filed()), fmt.Sprint(unsent))
	c.ReadsEverywhere(East, "sent", Scrambled("new sent"))
}

// Nothing says whether the condition was met, so no later write is sure of its offset, nor of the ETag that the next one names.
func TestWritesBehindAConditionOnALostValueReachTheLedger(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "a", `"refused"`, ""), "other"))
	made := c.Must(East, Put("acme", "x", "0", "")).GetCommit()
	for i := range 3 {
		made = c.Must(East, Conditionally(Put("acme", "x", fmt.Sprint(i+1), ""), made.Etag)).GetCommit()
	}
	c.Kill(East)
	c.SpoilEverywhere("a", East, West)
	c.StartRegion(East)
	c.Heal()
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, Get("acme", "a", ""))
	c.AwaitOwner("acme", West)
	c.Eventually("the re-seed", func() bool { return c.AtRest(East) && c.AtRest(West) && c.Status(West).StrandedOpen > 0 })
	var filed []string
	for _, item := range c.Ledger(West) {
		filed = append(filed, fmt.Sprintf("%s %v", item.Ops[0].Value, item.OutcomeUnknown))
	}
	Equal(c, "the ledger", strings.Join(filed, ", "), `"refused" true, 0 true, 1 true, 2 true, 3 true`)
	c.Expect(pb.Code_CODE_LOST, West, Get("acme", "x", made.Token))
}

// Each replica has lost both copies of another page of its index. Small documents lie in those pages, as do the runs that have them.
// A page of older records is lost on all three, so no merge can make the shard whole.
func TestThreeIndexesThatAreDamagedInDifferentPagesLoseNoWrite(t *testing.T) {
	const writes = 1500
	document := func(i int) string { return Scrambled(fmt.Sprint(i))[:8] + `"` }
	for turn := range 3 {
		t.Run(fmt.Sprint(turn), func(t *testing.T) {
			c := Stocked(t)
			for i := range writes {
				c.Must(East, Put("acme", fmt.Sprint("f", i), document(writes+i), ""))
			}
			c.Checkpoint()
			c.Cut()
			for i := range writes {
				c.Must(East, Put("acme", fmt.Sprint("k", i), document(i), ""))
			}
			c.Checkpoint()
			c.PutEach("x")
			c.Kill(East)
			for i, n := range c.Nodes[East] {
				c.SpoilText(n, document((i+turn)%3*(writes-1)/2))
				c.SpoilText(n, document(writes+500))
			}
			c.StartRegion(East)
			c.Run(time.Minute)
			c.HealsItself()
			crossed := c.Tenant(West, "acme").Records - uint64(len(Stock)) - 1 - writes
			Equal(c, "the number of writes that crossed or are stranded", crossed+c.Status(West).StrandedOpen, writes+1)
		})
	}
}

func TestAShardWhoseStateIsLostOnEveryReplicaHandsOverItsOutbox(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.PutEach("x", "y")
	c.Checkpoint()
	c.PutEach("z")
	c.SpoilState(c.Nodes[East])
	c.StartRegion(East)
	c.HealsItself()
	Equal(c, "the number of stranded writes", len(c.Filed()), 3)
}

func TestAShardOfWhichNothingCanBeReadIsReseeded(t *testing.T) {
	for name, prefix := range map[string]string{"both manifests and the footers": "MANIFEST", "every file": ""} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(c *core.Config) { c.Shards = 1 })
			c.Create("acme", East)
			c.Must(East, Put("acme", "e", Scrambled("e"), ""))
			c.PushOutOfTheRaftLog()
			c.Cut()
			c.PutEach("x", "y")
			c.Kill(East)
			for _, n := range c.Nodes[East] {
				c.SpoilShardZero(n, func(name string, data []byte) {
					if strings.HasPrefix(name, prefix) {
						clear(data)
					}
				})
				c.SpoilFooters(n, 0)
			}
			c.StartRegion(East)
			c.HealsItself()
			Equal(c, "the number of writes that the Raft logs have given the ledger", len(c.Filed()), 2)
			if !slices.ContainsFunc(c.Nodes[East], func(n *Node) bool { kept, _ := n.Disk.List("data/copies/unindexed"); return len(kept) > 0 }) {
				t.Fatal("the segments are deleted")
			}
		})
	}
}

func TestADirectoryOfWhichNothingCanBeReadFormsAfresh(t *testing.T) {
	c := Stocked(t)
	c.PushOutOfTheRaftLog()
	c.Cut()
	unsent := c.PutEach("x")
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		c.SpoilFooters(n, 65534)
		for _, name := range []string{"MANIFEST-65534", "MANIFEST-65534.mirror"} {
			if err := n.Disk.Spoil(StoreFolder+name, func(data []byte) { clear(data) }); err != nil {
				t.Fatal(err)
			}
		}
	}
	c.StartRegion(East)
	c.Heal()
	c.Converge()
	if c.Do(West, Get("acme", "x", unsent["x"])).GetError() != nil && len(c.Filed()) == 0 {
		t.Fatal("the write that had not crossed the link is lost")
	}
	c.Insist(East, Put("acme", "after", "1", ""), "")
	c.Eventually("no damage is left", c.Undamaged)
}

// Two replicas come back on disks from before a restart, and are erased. The third has the only log, and no store.
func TestTheKeysOfErasedReplicasAreHandedOverIfNoOthersCanBeRead(t *testing.T) {
	c := Stocked(t)
	c.PushOutOfTheRaftLog()
	c.Cut()
	c.PutEach("x")
	c.Checkpoint()
	old := c.Disks(East)
	c.RestartWith(East, c.Disks(East))
	c.Run(5 * time.Second)
	c.Checkpoint()
	disks := append(old[:2], c.Disks(East)[2])
	c.Kill(East)
	c.Nodes[East][2].Disk = disks[2]
	c.SpoilShardZero(c.Nodes[East][2], func(_ string, data []byte) { clear(data) })
	c.RestartWith(East, disks)
	c.HealsItself()
	Equal(c, "the number of stranded writes", len(c.Filed()), 1)
}

// Only the third replica has the writes, of which most are no longer in its Raft log. It has lost the first page of its index,
// with its applied index, its state and the start of its outbox.
func TestTheNewestKeysAreHandedOverEvenIfTheirCheckpointCannotBeTold(t *testing.T) {
	c := Stocked(t)
	c.PushOutOfTheRaftLog() // so that the dictionary is older than the cut
	c.Cut()
	old := c.Disks(East)
	c.PushOutOfTheRaftLog()
	c.Kill(East)
	c.SpoilText(c.Nodes[East][2], "\x12\x06east-0\x12\x06east-1") // the voters, which are kept with the applied index
	c.RestartWith(East, append(old[:2], c.Nodes[East][2].Disk))
	c.HealsItself()
	const mostInAPage = 50
	if filed := c.Status(West).StrandedOpen; filed < Fillers-mostInAPage || filed > Fillers {
		t.Fatalf("the ledger has %d of %d writes", filed, Fillers)
	}
}

// keepsAll demands that East's shard 0 stays stopped with an alarm, and that the regions lose nothing once its disks are sound again.
func keepsAll(c *Cluster, sound []*memfs.FS) {
	c.Helper()
	c.Checkpoint()
	if !c.HasAlarm(East, "keeps its replica of shard 0 from applying writes") {
		c.Fatal("the shard has given way")
	}
	c.RestartWith(East, sound)
	c.Converge()
}

// West is away for longer than the log's budget, so only East's records tell of a delete and of a new tenant.
func TestAShardThatCannotBeLoadedDoesNotGiveWayToARegionThatWasLongAway(t *testing.T) {
	for name, spoil := range Unloadable {
		t.Run(name, func(t *testing.T) {
			c := survivorOfALongAbsence(t)
			sound := c.Disks(East)
			spoil(c)
			c.StartRegion(East)
			c.StartRegion(West)
			keepsAll(c, sound)
			c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "gone", ""))
			c.ReadsEverywhere(West, "k150", smallDocument(150))
			c.Must(West, Get("newco", "k", ""))
		})
	}
}

func survivorOfALongAbsence(t *testing.T) *Cluster {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second }, TinyBudget)
	c.Attend()
	c.Create("acme", East)
	c.Create("zeta", West)
	c.Must(East, Put("acme", "gone", "1", ""))
	c.Converge()
	c.Kill(West)
	c.AwaitOwner("zeta", East)
	c.Must(East, Put("acme", "gone", "", ""))
	c.Must(East, Creation("newco", East))
	c.Must(East, Put("newco", "k", "1", ""))
	putSmall(c, 0, smallWrites)
	for i := range 200 {
		c.Must(East, Put("acme", fmt.Sprint("c", i), Noise(i, 1000), ""))
		c.Run(20 * time.Millisecond)
	}
	c.Checkpoint()
	c.Checkpoint()
	return c
}

// West has forgotten a delete that it had confirmed, and whose entry East has trimmed. No record names that entry.
func TestAShardThatCannotBeLoadedDoesNotGiveWayToARegionOnOldDisks(t *testing.T) {
	ways := maps.Clone(Unloadable)
	ways["without its manifests"] = (*Cluster).SpoilManifestsAndFooters
	for name, spoil := range ways {
		t.Run(name, func(t *testing.T) {
			c := StockedWithBadIndexes(t)
			old := c.Disks(West)
			c.Must(East, Put("acme", "a", "", ""))
			c.Checkpoint()
			c.Checkpoint()
			sound := c.Disks(East)
			spoil(c)
			c.RestartWith(West, old)
			c.StartRegion(East)
			keepsAll(c, sound)
			c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "a", ""))
		})
	}
}

func TestAShardThatHasGivenWayKeepsAllIfTheOtherRegionThenForgets(t *testing.T) {
	for name, spoil := range Unloadable {
		t.Run(name, func(t *testing.T) {
			c := StockedWithBadIndexes(t)
			current := c.ForgetsAfterTheSurrender(spoil, c.AwaitSurrender)
			if response := c.Do(West, Get("acme", "a", "")); response.GetError() == nil {
				t.Fatalf("West has taken over, and the deleted record is back: %v", response)
			}
			losesNothingOn(c, current)
		})
	}
}

// losesNothingOn gives West back its current disks, and demands all three writes of forgetsAfterTheSurrender in both regions.
func losesNothingOn(c *Cluster, current []*memfs.FS) {
	c.Helper()
	c.RestartWith(West, current)
	c.HealsItself()
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "f", Scrambled("new f"))
		c.Expect(pb.Code_CODE_NOT_FOUND, region, Get("acme", "a", ""))
		Equal(c, "the home of the new tenant", c.Tenant(region, "newco").Home, East)
	}
}

func TestAShardThatIsBeingReseededKeepsAllIfTheOtherRegionThenForgets(t *testing.T) {
	c := StockedWithBadIndexes(t)
	current := c.ForgetsAfterTheSurrender(Unloadable["without its state"], func() {
		c.AwaitEast(func(a *ownership.ShardState) bool { return a.Phase == ownership.Phase_PHASE_SALVAGING })
	})
	losesNothingOn(c, current)
}

// The operator follows docs/runbooks/damaged-data.md.
func TestAnOperatorCanGiveUpAShardWhoseWritesTheOtherRegionHasForgotten(t *testing.T) {
	GivenUpByAnOperator(t).HealsItself()
}

// The shard serves again before its replicas have handed over the writes that are only in their Raft logs.
func TestTheLedgerIsNotCalledCompleteWhileAReplicaHasWritesToFile(t *testing.T) {
	c := GivenUpByAnOperator(t)
	c.Heal()
	var first *pb.StatusResponse
	for tries := 0; !first.GetStrandedComplete() || first.State != "serving"; tries++ {
		if first = c.Status(East); tries == 100_000 {
			c.Fatal("the ledger is never complete")
		}
		c.Run(time.Millisecond)
	}
	c.HealsItself()
	Equal(c, "open items when the ledger was called complete", first.ItemsOpen(), c.Status(East).ItemsOpen())
}

func TestNoPageOfTheLedgerIsCalledCompleteWhileAReplicaHasWritesToFile(t *testing.T) {
	for name, tenant := range map[string]string{"of every tenant": "", "of one tenant": "acme"} {
		t.Run(name, func(t *testing.T) {
			c := GivenUpByAnOperator(t)
			c.Heal()
			page := func() *pb.ListStrandedResponse {
				request := &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{
					Tenant: pb.NilIfEmpty(tenant),
				}}}
				return c.DoAt(c.Next(East), request).GetListStranded()
			}
			first := page()
			for tries := 0; !first.GetComplete(); tries++ {
				if c.Run(time.Millisecond); tries == 100_000 {
					c.Fatal("the ledger is never complete")
				}
				first = page()
			}
			c.HealsItself()
			Equal(c, "the items on the page that was called complete", len(first.Items), len(page().GetItems()))
		})
	}
}

// The operator follows docs/runbooks/damaged-data.md. The Raft log has never been trimmed, so it brings the stopped shard back.
func TestAnOperatorCanGiveUpAYoungShardByStartingOnEmptyFolders(t *testing.T) {
	c := StockedWithBadIndexes(t)
	c.ForgetsAfterTheSurrender(Unloadable["without its state"], c.AwaitSurrender)
	c.RestartWithoutShardZero()
	c.Checkpoint()
	if c.Do(East, Get("acme", "e", "")).GetError() == nil {
		t.Fatal("moving the files aside was enough, so the runbook asks for too much")
	}
	c.RestartWith(East, nil)
	c.HealsItself()
	c.ReadsEverywhere(East, "a", Scrambled("a"))
}

// East has the only copy of the records, so it keeps what it has and waits.
func TestAStoppedShardDoesNotGiveWayToOneThatHasNothing(t *testing.T) {
	c := Stocked(t)
	c.PutEach("a")
	c.Kill(East)
	c.SpoilEverywhere("a", East)
	c.RestartWith(West, nil)
	c.StartRegion(East)
	c.Checkpoint()
	if !c.HasAlarm(East, "keeps its replica of shard 0 from applying writes") {
		t.Fatal("the shard has given way")
	}
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		flipped := []byte(Scrambled("a"))
		flipped[20] ^= 1
		c.SpoilShardZero(n, func(_ string, data []byte) { copy(data, bytes.ReplaceAll(data, flipped, []byte(Scrambled("a")))) })
	}
	c.StartRegion(East)
	c.Converge()
	c.ReadsEverywhere(West, "b", Scrambled("b"))
}

// East could hand over every entry, but an empty shard cannot take over, and a reassembled one cannot serve.
func TestAShardDoesNotGiveWayToOneThatHasNothingEvenIfItHasTrimmedNothing(t *testing.T) {
	c := OneShard(t)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.Checkpoint()
	c.PutEach("a")
	sound := c.Disks(East)
	c.Kill(East)
	c.SpoilEverywhere("a", East)
	c.RestartWith(West, nil)
	c.StartRegion(East)
	keepsAll(c, sound)
}

func TestAShardThatStillServesIsReseededIfEveryIndexIsDamaged(t *testing.T) {
	c := StockedWithBadIndexes(t, East)
	c.HealsItself()
	c.ReadsEverywhere(East, "k150", `"small 150."`)
}

// Neither region could send the other a snapshot, so neither may give way.
func TestShardsThatAreDamagedInBothRegionsServeWhatTheyCan(t *testing.T) {
	c := StockedWithBadIndexes(t, East, West)
	c.Run(50 * time.Second)
	for _, n := range c.EveryNode() { // Reads would not show it, since the other region answers for one that has.
		for s := range n.Core.Replicas {
			Equal(c, "that "+n.Name+" has given way", s.ShardState().Damaged, false)
		}
	}
	c.ReadsEverywhere(East, "a", Scrambled("a"))
	c.ReadsEverywhere(West, "a", Scrambled("a"))
}

// A re-seed would give up bytes that the disks still have.
func TestAShardWhoseDisksRefuseReadsWaitsForThem(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.PutEach("x")
	outlastsRefusedReads(c)
	c.ReadsEverywhere(West, "x", Scrambled("new x"))
}

func TestAShardWhoseDisksRefuseReadsWaitsEvenIfAllHasCrossedTheLink(t *testing.T) {
	c := Stocked(t)
	outlastsRefusedReads(c)
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
}

func outlastsRefusedReads(c *Cluster) {
	failing := true
	c.Checkpoint()
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		n.Fault = func(op errorfs.Op) error {
			if failing && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, StoreFolder+"0-") {
				return syscall.EIO
			}
			return nil
		}
	}
	c.StartRegion(East)
	c.Heal()
	c.Checkpoint()
	failing = false
	c.Converge()
}

// The entry of the write to "y" is gone from all three outboxes, and its record is not. Of another write nothing is left.
func TestARejoinThatMeetsALostEntryFilesWhatItsRecordsTell(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	unsent := c.PutEach("x", "gone", "y", "z")
	gone := unsent["gone"]
	delete(unsent, "gone")
	c.Checkpoint()
	c.Kill(East)
	c.SpoilEverywhere("new gone", East)
	c.AwaitOwner("acme", West)
	for _, n := range c.Nodes[East] {
		c.SpoilShardZero(n, func(_ string, data []byte) {
			if at := bytes.Index(data, []byte("y\x12z"+Scrambled("new y"))); at >= 0 {
				clear(data[at-8 : at+60])
			}
		})
	}
	c.StartRegion(East)
	c.HealsItself()
	Equal(c, "the ledger", fmt.Sprint(c.Filed()), fmt.Sprint(unsent))
	c.Expect(pb.Code_CODE_LOST, West, Get("acme", "gone", gone))
	for _, region := range []pb.Region{East, West} {
		if !slices.ContainsFunc(c.Ledger(region), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "y" && item.Incomplete }) {
			t.Fatal("a write that was made up from its records passes for the whole of it")
		}
	}
}

// The run of the outbox that has the writes is gone from all three stores. The Raft logs still have their commands.
func TestARejoinThatMeetsALostEntryFilesTheWholeWriteFromTheRaftLog(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	mixed := Put("acme", "y", Scrambled("new y"), "")
	mixed.GetCommit().Ops = append(mixed.GetCommit().Ops, &pb.Op{Key: "a"})
	c.Expect(pb.Code_CODE_PRECONDITION_FAILED, East, Conditionally(Put("acme", "b", "", "refused"), "other"))
	c.Must(East, mixed)
	key := Scrambled("key")[1:121] // so long that the entry does not lie in the index
	c.Must(East, Put("acme", "c", "", key))
	c.Checkpoint()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	for _, n := range c.Nodes[East] {
		c.SpoilShardZero(n, func(_ string, data []byte) {
			for _, text := range []string{"y\x12z" + Scrambled("new y"), key} {
				if at := bytes.Index(data, []byte(text)); at >= 0 {
					clear(data[at-8 : at+8])
				}
			}
		})
	}
	c.StartRegion(East)
	c.HealsItself()
	var filed []string
	for _, item := range c.Ledger(West) {
		for _, op := range item.Ops {
			filed = append(filed, fmt.Sprintf("%s:%d:%v:%v", op.Key, len(op.Value), item.IdempotencyKey == key, item.Incomplete))
		}
	}
	Equal(c, "the ledger", strings.Join(filed, " "), "y:122:false:true a:0:false:true c:0:true:false")
}

const preservedFolder = "data/copies/unsent/"

// preservedEverywhere demands that each node of East has some text in a preserved Raft log, which would outlast a power loss.
func preservedEverywhere(c *Cluster, text string) {
	c.Helper()
	for i, disk := range c.Disks(East) {
		names, _ := disk.List(preservedFolder)
		if len(names) != 1 {
			c.Fatalf("node %d has preserved %v, want one log", i, names)
		}
		if data, _ := disk.UnsafeGetFileDataBuffer(preservedFolder + names[0]); !bytes.Contains(data, []byte(text)) {
			c.Fatalf("the log that node %d has preserved lacks the write", i)
		}
	}
}

func TestEveryReplicaPreservesItsRaftLogIfAWriteCannotBeHandedOver(t *testing.T) {
	c := Stocked(t)
	key := c.LoseADelete()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.HealsItself()
	preservedEverywhere(c, key)
}

// One replica never applies the command that asks for it, since it is sent a Raft snapshot.
func TestAReplicaThatMissedTheReseedPreservesItsRaftLog(t *testing.T) {
	c := Stocked(t)
	key := c.LoseADelete()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.Heal()
	c.AwaitSurrender() // A stopped shard gives way only while all three of its nodes are up.
	late := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool {
		return slices.ContainsFunc(slices.Collect(n.Core.Replicas), func(s *shard.Shard) bool { return s.Status().Leader != n.Name && !s.ShardState().Damaged })
	})]
	late.Kill()
	if names, _ := late.Disk.List(preservedFolder); len(names) > 0 {
		t.Fatal("the replica has not missed the command")
	}
	c.Converge()
	c.PushOutOfTheRaftLog()
	c.StartNode(East, late, late.Disk)
	c.Eventually("it has caught up", late.Core.Ready)
	preservedEverywhere(c, key)
}

// Only that node has the reassembled keys, so the shard waits for it. It need not come back with its disk.
func TestAShardIsReassembledAgainIfTheNodeThatDidSoLosesItsDisk(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.PutEach("a", "x", "y")
	c.Kill(East)
	c.SpoilEverywhere("a", East, West)
	c.StartRegion(East)
	c.Heal()
	c.AwaitSurrender()
	n := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool {
		return slices.ContainsFunc(slices.Collect(n.Core.Replicas), func(s *shard.Shard) bool { return s.ShardState().Damaged })
	})]
	n.Kill()
	c.Run(time.Minute)
	Equal(c, "that an alarm names the node", c.HasAlarm(East, "wait for "+n.Name), true)
	c.StartNode(East, n, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.Must(West, Put("acme", "after", "1", ""))
	Equal(c, "the number of stranded writes", len(c.Filed()), 3)
}

func TestEveryReplicaPreservesItsRaftLogIfTheOutboxIsDropped(t *testing.T) {
	c := Stocked(t)
	key := c.LoseADelete()
	c.RestartInTurn(East)
	c.Heal()
	c.Checkpoint()
	c.Converge()
	Equal(c, "the owner", c.Tenant(West, "acme").Owner, East)
	preservedEverywhere(c, key)
}

func TestARecordThatIsLostAtTheSenderDoesNotHoldUpAReseed(t *testing.T) {
	c := Stocked(t)
	c.Kill(West)
	c.SpoilEverywhere("a", East)
	c.RestartWith(West, nil)
	c.Eventually("West is re-seeded", func() bool { return c.AtRest(East) && c.AtRest(West) })
	c.ReadsEverywhere(West, "b", Scrambled("b"))

	c.Kill(East)
	c.AwaitOwner("acme", West)
	if e := c.Expect(pb.Code_CODE_UNAVAILABLE, West, Get("acme", "a", "")).GetError(); !strings.Contains(e.Detail, `record "a" is damaged`) {
		t.Fatalf("a read of it was refused with %v", e)
	}
	c.Insist(West, Conditionally(Put("acme", "a", `"new"`, ""), "*"), `record "a" is damaged`)
	c.Insist(West, Put("acme", "a", `"new"`, ""), "")
	c.StartRegion(East)
	c.Converge()
	c.Eventually("no damage is left", c.Undamaged)
}

// The entry of the outbox is lost with the record. The others' entries and records must cross all the same.
func TestALostRecordDoesNotKeepLaterWritesFromTheOtherRegion(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.PutEach("x", "y", "z")
	c.Checkpoint()
	c.SpoilEverywhere("new y", East)
	c.RestartInTurn(East)
	c.Heal()
	c.Eventually("West has the last write", func() bool {
		read := c.Do(West, Get("acme", "z", ""))
		return read.GetGet() != nil && read.GetAnsweredBy() != East
	})
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, Get("acme", "y", ""))
}

// Only East's third replica has the record whole, and it has lost the manifests that say where.
func TestAReplicaWithoutAnIndexSuppliesAValue(t *testing.T) {
	c := Stocked(t)
	c.Kill(East)
	c.SpoilEverywhere("a", West)
	c.SpoilLogs("a", East)
	c.Spoil(c.Nodes[East][0], "a")
	c.Spoil(c.Nodes[East][1], "a")
	c.SpoilFooters(c.Nodes[East][2], 0)
	c.SpoilShardZero(c.Nodes[East][2], func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.StartRegion(East)
	c.Eventually("the record is back", func() bool { return c.Do(East, Get("acme", "a", "")).GetError() == nil })
	c.Converge()
	c.ReadsEverywhere(West, "a", Scrambled("a"))
}

// The three replicas are damaged in the same byte, so they do not make the record whole. Somebody else's may, one day.
func TestASnapshotLeavesAReplicaItsRemainsOfALostRecord(t *testing.T) {
	c := Stocked(t)
	c.SpoilEverywhere("a", East, West)
	behind := c.Nodes[East][2]
	behind.Kill()
	c.Checkpoint()
	c.PushOutOfTheRaftLog()
	c.StartNode(East, behind, behind.Disk)
	c.Eventually("it has caught up", behind.Core.Ready)
	c.Checkpoint()
	c.SpoilText(behind, Scrambled("a")[30:])
}
