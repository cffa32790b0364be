package damage

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// The three records are written in one commit, so each replica's only copy of that entry of the outbox is damaged too.
func TestThreeReplicasLoseNothingToThreeBitsInACut(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	commit := Put("acme", "x", Scrambled("x"), "")
	for _, key := range []string{"y", "z"} {
		commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: key, Value: []byte(Scrambled(key))})
	}
	c.Must(East, commit)
	c.Checkpoint()
	for i, key := range []string{"x", "y", "z"} {
		c.Spoil(c.Nodes[East][i], key)
	}
	for _, key := range []string{"x", "y", "z"} {
		c.ReadsEverywhere(East, key, Scrambled(key))
	}
	c.Heal()
	c.Converge()
	c.ReadsEverywhere(West, "y", Scrambled("y"))
	c.Eventually("no damage is left", c.Undamaged)
}

// The write has not crossed the link, and every store has its document damaged. The start of its command is gone from every log,
// up to and including the record's key, as when a retired file is written over that far.
func TestADocumentComesFromWhatIsLeftOfItsCommand(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Checkpoint()
	c.SpoilStores("x", East)
	const lengthAndTagBytes, startBytes = 3, 24
	for _, n := range c.Nodes[East] {
		c.SpoilIn(n, LogFolder, "x", func(before []byte) bool {
			clear(before[len(before)-lengthAndTagBytes-startBytes : len(before)-lengthAndTagBytes])
			return false
		})
	}
	c.Eventually("the record is back", func() bool { return c.Do(East, Get("acme", "x", "")).GetError() == nil })
	c.Heal()
	c.Converge()
	c.ReadsEverywhere(West, "x", Scrambled("x"))
	c.Eventually("no damage is left", c.Undamaged)
}

func TestARecordThatIsDamagedOnAllThreeReplicasComesFromTheOtherRegion(t *testing.T) {
	c := Stocked(t)
	etag := c.Must(East, Get("acme", "b", "")).GetGet().Etag
	c.SpoilEverywhere("a", East)
	c.SpoilEverywhere("b", East)
	c.SpoilEverywhere("c", West)
	c.Insist(East, Conditionally(Put("acme", "b", `"new"`, "once"), etag), "")
	c.Eventually("the record is back", func() bool { return c.Do(East, Get("acme", "a", "")).GetError() == nil })
	c.ReadsEverywhere(West, "c", Scrambled("c"))
	c.Run(time.Second)
	c.ReadsEverywhere(East, "a", Scrambled("a"))
	c.Eventually("no damage is left", c.Undamaged)
	c.Converge()
}

// The others have overwritten the record and saved that by the time that the damaged replica needs it.
func TestAReplicaThatNeedsAnOverwrittenRecordIsSentASnapshot(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			c := Stocked(t)
			n := c.Nodes[East][i]
			c.Spoil(n, "a")
			c.Spoil(c.Nodes[East][(i+1)%3], "b")
			c.Spoil(c.Nodes[East][(i+2)%3], "b")
			c.SpoilEverywhere("b", West)
			n.Machine.Pause()
			c.Run(3 * time.Second)
			c.Eventually("a write", func() bool { return c.DoAt(c.Nodes[East][(i+1)%3], Put("acme", "a", `"new"`, "")).GetError() == nil })
			c.Checkpoint()
			n.Machine.Resume()
			c.Eventually("it has caught up", func() bool { return n.Core.Ready() && c.Undamaged() })
			c.ReadsEverywhere(East, "a", `"new"`)
			c.ReadsEverywhere(East, "b", Scrambled("b"))
		})
	}
}

func TestARecordThatIsDamagedEverywhereCostsOnlyItself(t *testing.T) {
	c := Stocked(t)
	for _, key := range []string{"a", "b", "c"} {
		c.SpoilEverywhere(key, East, West)
	}
	// Nobody has read them, so each write is in the log before any replica knows.
	c.Insist(East, Conditionally(Put("acme", "a", `"new"`, ""), "*"), `record "a" is damaged`)
	c.Insist(East, Put("acme", "b", `"new"`, ""), "")
	c.Insist(East, Put("acme", "f", `"new"`, ""), "")

	for _, region := range []pb.Region{East, West} {
		c.RestartWith(region, c.Disks(region))
		c.Eventually("the alarm", func() bool { return c.AtRest(region) && c.HasAlarm(region, `record "c" of tenant acme`) })
		if e := c.Expect(pb.Code_CODE_UNAVAILABLE, region, Get("acme", "c", "")).GetError(); !strings.Contains(e.Detail, `record "c" is damaged`) {
			t.Fatalf("a read of it was refused with %v", e)
		}
		c.ReadsEverywhere(region, "b", `"new"`)
		c.ReadsEverywhere(region, "d", Scrambled("d"))
	}

	c.Nodes[East][0].Kill()
	c.StartNode(East, c.Nodes[East][0], memfs.NewCrashable())
	c.Eventually("an empty disk is refilled", c.Nodes[East][0].Core.Ready)

	c.Insist(East, Put("acme", "a", `"new"`, ""), "")
	c.Insist(East, Put("acme", "c", "", ""), "")
	c.Eventually("no damage is left", c.Undamaged)
	c.Converge()
	c.Expect(pb.Code_CODE_NOT_FOUND, West, Get("acme", "c", ""))
}

// East cannot say what its write overwrote, so it cannot undo it. West has the record.
func TestAStrandedWriteOverALostRecordIsUndoneByAReseed(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.SpoilEverywhere("a", East)
	c.Insist(East, Put("acme", "a", `"new"`, ""), "")
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.ReadsEverywhere(East, "a", Scrambled("a"))
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 1)
}

// The record is written in a cut, so its entry of the outbox is lost with it, and no later entry can cross the link.
func TestAnEntryOfTheOutboxThatIsLostCostsOnlyItsRecord(t *testing.T) {
	c := Stocked(t)
	c.Create("other", West)
	c.Cut()
	for _, key := range []string{"x", "y", "z"} {
		c.Must(East, Put("acme", key, Scrambled(key), ""))
	}
	written := c.Must(West, Put("other", "k", `"v"`, "")).GetCommit()
	c.Checkpoint()
	c.SpoilEverywhere("y", East)
	for _, n := range c.Nodes[East] { // The leader still has the entry in memory.
		c.RestartNode(East, n)
		c.Eventually("it is ready", n.Core.Ready)
	}
	// The alarm about the entry ends with the re-seed that follows the heal.
	c.Eventually("the alarm", func() bool { return c.HasAlarm(East, `record "y"`) && c.HasAlarm(East, "log east.0") })
	c.Heal()
	c.Eventually("the record's alarm", func() bool { return c.HasAlarm(East, `record "y"`) })
	c.Insist(East, Put("acme", "y", "", ""), "")
	c.Converge()
	c.ReadsEverywhere(West, "x", Scrambled("x"))
	c.ReadsEverywhere(West, "z", Scrambled("z"))
	c.Must(West, Get("other", "k", written.Token))
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), 0)
	c.Eventually("no damage is left", func() bool {
		Equal(c, "that an alarm outlasts the repair", c.HasAlarm(East, "cannot be repaired"), false)
		return c.Undamaged()
	})
}

// The record and its entry of the outbox are damaged in all three stores, and West has never had them.
func TestARecordThatOnlyTheRaftLogsHaveSurvives(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	for _, key := range Stock {
		c.Must(East, Put("acme", key, Scrambled("new "+key), ""))
	}
	c.Checkpoint()
	c.SpoilStores("new a", East)
	c.SpoilStores("new c", East)
	c.RestartInTurn(East)
	c.Eventually("no damage is left", c.Undamaged)
	c.Heal()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "a", Scrambled("new a"))
		c.ReadsEverywhere(region, "c", Scrambled("new c"))
	}
}

func TestARecordAndItsEntryOfTheOutboxMendEachOther(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	for _, key := range []string{"x", "y"} {
		c.Must(East, Put("acme", key, Scrambled(key), ""))
	}
	c.Checkpoint()
	for _, key := range []string{"x", "y"} {
		c.SpoilLogs(key, East)
		for _, n := range c.Nodes[East] {
			// In an entry, the document follows its key, a tag and a length. x is damaged there, and y as a record.
			if c.SpoilIn(n, StoreFolder, key, func(before []byte) bool { return bytes.HasSuffix(before, []byte(key+"\x12z")) == (key == "x") }) == 0 {
				t.Fatalf("%s does not have %s", n.Name, key)
			}
		}
	}
	c.RestartInTurn(East)
	c.Eventually("no damage is left", c.Undamaged)
	c.Heal()
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		c.ReadsEverywhere(region, "x", Scrambled("x"))
		c.ReadsEverywhere(region, "y", Scrambled("y"))
	}
}

// What East's write overwrote is lost in both regions, since West has overwritten it too.
func TestARejoinWhoseUndoIsLostBecomesAReseed(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	for _, key := range Stock {
		c.Must(East, Put("acme", key, `"stranded"`, ""))
	}
	c.Checkpoint()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", `"newer"`, ""))
	c.Checkpoint()
	c.SpoilEverywhere("a", East)
	c.SpoilLogs("a", West)
	c.Heal()
	c.StartRegion(East)
	c.Converge()
	c.ReadsEverywhere(East, "a", `"newer"`)
	c.ReadsEverywhere(East, "b", Scrambled("b"))
	Equal(c, "the number of stranded writes", len(c.Ledger(West)), len(Stock))
	c.Eventually("no damage is left", c.Undamaged)
}

func TestReplacingALostRecordLeavesItsTenantsSizeRight(t *testing.T) {
	c := Stocked(t)
	size := uint64(len("a") + len(Scrambled("a")))
	c.SpoilEverywhere("a", East, West)
	c.SpoilEverywhere("b", East, West)
	c.Insist(East, Put("acme", "a", "1", ""), "")
	c.Insist(East, Put("acme", "b", "", ""), "")
	c.Holds("acme", 4, 3*size+2, 0)
}

// This follows docs/runbooks/damaged-data.md, for a shard that is stopped on all its replicas in East.
func TestAShardThatDamageHasStoppedIsReseededOnceItsFilesAreMovedAside(t *testing.T) {
	for name, damage := range map[string]func(*Cluster){
		"a value that an acknowledged write needs": func(c *Cluster) { c.SpoilEverywhere("a", East, West) },
		"both copies of the index": func(c *Cluster) {
			eachFileOfShardZero(c, East, func(n *Node, path string) error {
				return n.Disk.Spoil(path, func(data []byte) { clear(data) })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := Stocked(t)
			c.Must(East, Put("acme", "a", `"new"`, ""))
			c.Converge()
			c.Kill(East)
			damage(c)
			c.StartRegion(East)
			c.Run(10 * time.Second)
			c.Eventually("the alarm", func() bool { return c.HasAlarm(East, "keeps its replica of shard 0 from applying writes") })
			c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "b", ""))

			c.Kill(East)
			eachFileOfShardZero(c, East, func(n *Node, path string) error { return n.Disk.Remove(path) })
			c.StartRegion(East)
			c.Converge()
			// A log that is whole from its first entry rebuilds the shard by itself, and nothing is lost.
			if c.Tenant(East, "acme").Owner == West && len(c.Losses(East)) == 0 {
				t.Fatal("West re-seeded the shard, and no loss window is reported")
			}
			c.ReadsEverywhere(East, "a", `"new"`)
			c.ReadsEverywhere(East, "b", Scrambled("b"))
			c.Insist(East, Put("acme", "b", `"new"`, ""), "")
			c.Eventually("no damage is left", c.Undamaged)
		})
	}
}

func eachFileOfShardZero(c *Cluster, region pb.Region, do func(n *Node, path string) error) {
	for _, n := range c.Nodes[region] {
		names, _ := n.Disk.List(StoreFolder)
		for _, name := range names {
			if strings.HasPrefix(name, "0-") || name == "MANIFEST-0" || name == "MANIFEST-0.mirror" {
				if err := do(n, StoreFolder+name); err != nil {
					c.Fatal(err)
				}
			}
		}
	}
}

// Each document of one write is sound on one replica alone, and the Raft logs have none. Two have been overwritten, so they are
// sound only inside different replicas' damaged runs, beside many documents that are not.
func TestARunComesFromRecordsAndFromAnotherReplicasRemains(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	const documents, overwritten = 24, 2
	commit := Put("acme", "0", Scrambled("0"), "")
	for i := 1; i < documents; i++ {
		commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: strconv.Itoa(i), Value: []byte(Scrambled(strconv.Itoa(i)))})
	}
	c.Must(East, commit)
	for i := range overwritten {
		c.Must(East, Put("acme", strconv.Itoa(i), "1", ""))
	}
	c.Checkpoint()
	for i := range documents {
		c.SpoilLogs(strconv.Itoa(i), East)
		c.Spoil(c.Nodes[East][(i+1)%3], strconv.Itoa(i))
		c.Spoil(c.Nodes[East][(i+2)%3], strconv.Itoa(i))
	}
	for i := overwritten; i < documents; i++ {
		c.ReadsEverywhere(East, strconv.Itoa(i), Scrambled(strconv.Itoa(i)))
	}
	c.RestartInTurn(East) // so that no node has the entry in memory
	c.Eventually("no damage is left", c.Undamaged)
	c.Heal()
	c.Converge()
	c.ReadsEverywhere(West, "2", Scrambled("2"))
	if takeovers := c.Takeovers(West); len(takeovers) > 0 {
		t.Fatalf("the run was given up, and the shard re-seeded: %v", takeovers)
	}
}
