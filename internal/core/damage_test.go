package core_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// scrambled returns a document that does not compress, so that its bytes can be found on a disk.
func scrambled(key string) string {
	var seed [32]byte
	copy(seed[:], key)
	r, text := rand.New(rand.NewChaCha8(seed)), make([]byte, 120)
	for i := range text {
		text[i] = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"[r.IntN(62)]
	}
	return fmt.Sprintf("%q", text)
}

const storeFolder, logFolder = "data/copies/store/", "data/copies/log/"

// spoil flips a bit of a key's document wherever a node's store has it.
func (c *cluster) spoil(n *node, key string) {
	c.Helper()
	if c.spoilIn(n, storeFolder, key, func(_ []byte) bool { return true }) == 0 {
		c.Fatalf("the store of %s does not have record %s", n.name, key)
	}
}

// spoilIn flips a bit of a key's document in the files of a folder, wherever it accepts what comes before the document.
func (c *cluster) spoilIn(n *node, folder, key string, accept func(before []byte) bool) (found int) {
	c.Helper()
	names, _ := n.disk.List(folder)
	text := []byte(scrambled(key))[:60]
	for _, name := range names {
		err := n.disk.Spoil(folder+name, func(data []byte) {
			for i := range data {
				if bytes.HasPrefix(data[i:], text) && accept(data[:i]) {
					data[i+20] ^= 1
					found++
				}
			}
		})
		if err != nil {
			c.Fatal(err)
		}
	}
	return found
}

// spoilStores leaves the document in the Raft logs.
func (c *cluster) spoilStores(key string, regions ...pb.Region) {
	c.Helper()
	for _, region := range regions {
		for _, n := range c.nodes[region] {
			c.spoil(n, key)
		}
	}
}

func (c *cluster) spoilLogs(key string, regions ...pb.Region) {
	for _, region := range regions {
		for _, n := range c.nodes[region] {
			c.spoilIn(n, logFolder, key, func([]byte) bool { return true })
		}
	}
}

func (c *cluster) spoilEverywhere(key string, regions ...pb.Region) {
	c.Helper()
	c.spoilStores(key, regions...)
	c.spoilLogs(key, regions...)
}

// checkpoint waits until every replica has saved what it holds.
func (c *cluster) checkpoint() { c.Run(65 * time.Second) }

// stocked returns a cluster with some records on its disks, whose log entries have been trimmed.
func stocked(t *testing.T) *cluster {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.attend()
	c.create("acme", east)
	for _, key := range stock {
		c.must(east, put("acme", key, scrambled(key), ""))
	}
	c.checkpoint()
	return c
}

var stock = []string{"a", "b", "c", "d", "e"}

func (c *cluster) readsEverywhere(region pb.Region, key, want string) {
	c.Helper()
	for _, n := range c.nodes[region] {
		if response := c.doAt(n, get("acme", key, "")); string(response.GetGet().GetValue()) != want {
			c.Fatalf("%s answered a read of %s with %v", n.name, key, response)
		}
	}
}

func (c *cluster) undamaged() bool {
	return !slices.ContainsFunc(slices.Concat(c.nodes[east], c.nodes[west]), func(n *node) bool {
		return slices.ContainsFunc(n.core.Vitals().Replicas, func(c replica.ReplicaReport) bool { return c.Damaged > 0 || c.Held })
	})
}

func conditionally(request *pb.Request, etag string) *pb.Request {
	request.GetCommit().Ops[0].IfMatch = etag
	return request
}

// insist repeats a write, as a client would, until it is answered as expected.
func (c *cluster) insist(region pb.Region, request *pb.Request, refusal string) {
	c.Helper()
	c.eventually(fmt.Sprintf("the answer %q", refusal), func() bool {
		e := c.do(region, request.CloneVT()).GetError()
		if e == nil && refusal != "" || e != nil && e.Code != pb.Code_CODE_UNAVAILABLE {
			c.Fatalf("%v was answered with %v", request, e)
		}
		return e == nil || refusal != "" && strings.Contains(e.Detail, refusal)
	})
}

// The three records are written in one commit, so each replica's only copy of that entry of the outbox is damaged too.
func TestThreeReplicasLoseNothingToThreeBitsInACut(t *testing.T) {
	c := stocked(t)
	c.cut()
	commit := put("acme", "x", scrambled("x"), "")
	for _, key := range []string{"y", "z"} {
		commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: key, Value: []byte(scrambled(key))})
	}
	c.must(east, commit)
	c.checkpoint()
	for i, key := range []string{"x", "y", "z"} {
		c.spoil(c.nodes[east][i], key)
	}
	for _, key := range []string{"x", "y", "z"} {
		c.readsEverywhere(east, key, scrambled(key))
	}
	c.heal()
	c.converge()
	c.readsEverywhere(west, "y", scrambled("y"))
	c.eventually("no damage is left", c.undamaged)
}

// The write has not crossed the link, and every store has its document damaged. The start of its command is gone from every log,
// up to and including the record's key, as when a retired file is written over that far.
func TestADocumentComesFromWhatIsLeftOfItsCommand(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.checkpoint()
	c.spoilStores("x", east)
	const lengthAndTagBytes, startBytes = 3, 24
	for _, n := range c.nodes[east] {
		c.spoilIn(n, logFolder, "x", func(before []byte) bool {
			clear(before[len(before)-lengthAndTagBytes-startBytes : len(before)-lengthAndTagBytes])
			return false
		})
	}
	c.eventually("the record is back", func() bool { return c.do(east, get("acme", "x", "")).GetError() == nil })
	c.heal()
	c.converge()
	c.readsEverywhere(west, "x", scrambled("x"))
	c.eventually("no damage is left", c.undamaged)
}

func TestARecordThatIsDamagedOnAllThreeReplicasComesFromTheOtherRegion(t *testing.T) {
	c := stocked(t)
	etag := c.must(east, get("acme", "b", "")).GetGet().Etag
	c.spoilEverywhere("a", east)
	c.spoilEverywhere("b", east)
	c.spoilEverywhere("c", west)
	c.insist(east, conditionally(put("acme", "b", `"new"`, "once"), etag), "")
	c.eventually("the record is back", func() bool { return c.do(east, get("acme", "a", "")).GetError() == nil })
	c.readsEverywhere(west, "c", scrambled("c"))
	c.Run(time.Second)
	c.readsEverywhere(east, "a", scrambled("a"))
	c.eventually("no damage is left", c.undamaged)
	c.converge()
}

// The others have overwritten the record and saved that by the time that the damaged replica needs it.
func TestAReplicaThatNeedsAnOverwrittenRecordIsSentASnapshot(t *testing.T) {
	for i := range 3 {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			c := stocked(t)
			n := c.nodes[east][i]
			c.spoil(n, "a")
			c.spoil(c.nodes[east][(i+1)%3], "b")
			c.spoil(c.nodes[east][(i+2)%3], "b")
			c.spoilEverywhere("b", west)
			n.machine.Pause()
			c.Run(3 * time.Second)
			c.eventually("a write", func() bool { return c.doAt(c.nodes[east][(i+1)%3], put("acme", "a", `"new"`, "")).GetError() == nil })
			c.checkpoint()
			n.machine.Resume()
			c.eventually("it has caught up", func() bool { return n.core.Ready() && c.undamaged() })
			c.readsEverywhere(east, "a", `"new"`)
			c.readsEverywhere(east, "b", scrambled("b"))
		})
	}
}

func TestARecordThatIsDamagedEverywhereCostsOnlyItself(t *testing.T) {
	c := stocked(t)
	for _, key := range []string{"a", "b", "c"} {
		c.spoilEverywhere(key, east, west)
	}
	// Nobody has read them, so each write is in the log before any replica knows.
	c.insist(east, conditionally(put("acme", "a", `"new"`, ""), "*"), `record "a" is damaged`)
	c.insist(east, put("acme", "b", `"new"`, ""), "")
	c.insist(east, put("acme", "f", `"new"`, ""), "")

	for _, region := range []pb.Region{east, west} {
		c.restartWith(region, c.disks(region))
		c.eventually("the alarm", func() bool { return c.atRest(region) && c.hasAlarm(region, `record "c" of tenant acme`) })
		if e := c.expect(pb.Code_CODE_UNAVAILABLE, region, get("acme", "c", "")).GetError(); !strings.Contains(e.Detail, `record "c" is damaged`) {
			t.Fatalf("a read of it was refused with %v", e)
		}
		c.readsEverywhere(region, "b", `"new"`)
		c.readsEverywhere(region, "d", scrambled("d"))
	}

	c.nodes[east][0].kill()
	c.startNode(east, c.nodes[east][0], memfs.NewCrashable())
	c.eventually("an empty disk is refilled", c.nodes[east][0].core.Ready)

	c.insist(east, put("acme", "a", `"new"`, ""), "")
	c.insist(east, put("acme", "c", "", ""), "")
	c.eventually("no damage is left", c.undamaged)
	c.converge()
	c.expect(pb.Code_CODE_NOT_FOUND, west, get("acme", "c", ""))
}

// East cannot say what its write overwrote, so it cannot undo it. West has the record.
func TestAStrandedWriteOverALostRecordIsUndoneByAReseed(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.spoilEverywhere("a", east)
	c.insist(east, put("acme", "a", `"new"`, ""), "")
	c.kill(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.start(east)
	c.converge()
	c.readsEverywhere(east, "a", scrambled("a"))
	equal(c, "the number of stranded writes", len(c.ledger(west)), 1)
}

// The record is written in a cut, so its entry of the outbox is lost with it, and no later entry can cross the link.
func TestAnEntryOfTheOutboxThatIsLostCostsOnlyItsRecord(t *testing.T) {
	c := stocked(t)
	c.create("other", west)
	c.cut()
	for _, key := range []string{"x", "y", "z"} {
		c.must(east, put("acme", key, scrambled(key), ""))
	}
	written := c.must(west, put("other", "k", `"v"`, "")).GetCommit()
	c.checkpoint()
	c.spoilEverywhere("y", east)
	for _, n := range c.nodes[east] { // The leader still has the entry in memory.
		c.restartNode(east, n)
		c.eventually("it is ready", n.core.Ready)
	}
	c.heal()
	c.eventually("the alarm", func() bool { return c.hasAlarm(east, `record "y"`) && c.hasAlarm(east, "log east.0") })
	c.insist(east, put("acme", "y", "", ""), "")
	c.converge()
	c.readsEverywhere(west, "x", scrambled("x"))
	c.readsEverywhere(west, "z", scrambled("z"))
	c.must(west, get("other", "k", written.Token))
	equal(c, "the number of stranded writes", len(c.ledger(west)), 0)
	c.eventually("no damage is left", func() bool {
		equal(c, "that an alarm outlasts the repair", c.hasAlarm(east, "cannot be repaired"), false)
		return c.undamaged()
	})
}

// restartInTurn leaves nothing in the memory of a region's nodes.
func (c *cluster) restartInTurn(region pb.Region) {
	for _, n := range c.nodes[region] {
		c.restartNode(region, n)
		c.eventually("it is ready", n.core.Ready)
	}
}

// The record and its entry of the outbox are damaged in all three stores, and West has never had them.
func TestARecordThatOnlyTheRaftLogsHaveSurvives(t *testing.T) {
	c := stocked(t)
	c.cut()
	for _, key := range stock {
		c.must(east, put("acme", key, scrambled("new "+key), ""))
	}
	c.checkpoint()
	c.spoilStores("new a", east)
	c.spoilStores("new c", east)
	c.restartInTurn(east)
	c.eventually("no damage is left", c.undamaged)
	c.heal()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.readsEverywhere(region, "a", scrambled("new a"))
		c.readsEverywhere(region, "c", scrambled("new c"))
	}
}

func TestARecordAndItsEntryOfTheOutboxMendEachOther(t *testing.T) {
	c := stocked(t)
	c.cut()
	for _, key := range []string{"x", "y"} {
		c.must(east, put("acme", key, scrambled(key), ""))
	}
	c.checkpoint()
	for _, key := range []string{"x", "y"} {
		c.spoilLogs(key, east)
		for _, n := range c.nodes[east] {
			// In an entry, the document follows its key, a tag and a length. x is damaged there, and y as a record.
			if c.spoilIn(n, storeFolder, key, func(before []byte) bool { return bytes.HasSuffix(before, []byte(key+"\x12z")) == (key == "x") }) == 0 {
				t.Fatalf("%s does not have %s", n.name, key)
			}
		}
	}
	c.restartInTurn(east)
	c.eventually("no damage is left", c.undamaged)
	c.heal()
	c.converge()
	for _, region := range []pb.Region{east, west} {
		c.readsEverywhere(region, "x", scrambled("x"))
		c.readsEverywhere(region, "y", scrambled("y"))
	}
}

// What East's write overwrote is lost in both regions, since West has overwritten it too.
func TestARejoinWhoseUndoIsLostBecomesAReseed(t *testing.T) {
	c := stocked(t)
	c.cut()
	for _, key := range stock {
		c.must(east, put("acme", key, `"stranded"`, ""))
	}
	c.checkpoint()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", `"newer"`, ""))
	c.checkpoint()
	c.spoilEverywhere("a", east)
	c.spoilLogs("a", west)
	c.heal()
	c.start(east)
	c.converge()
	c.readsEverywhere(east, "a", `"newer"`)
	c.readsEverywhere(east, "b", scrambled("b"))
	equal(c, "the number of stranded writes", len(c.ledger(west)), len(stock))
	c.eventually("no damage is left", c.undamaged)
}

func TestReplacingALostRecordLeavesItsTenantsSizeRight(t *testing.T) {
	c := stocked(t)
	size := uint64(len("a") + len(scrambled("a")))
	c.spoilEverywhere("a", east, west)
	c.spoilEverywhere("b", east, west)
	c.insist(east, put("acme", "a", "1", ""), "")
	c.insist(east, put("acme", "b", "", ""), "")
	c.holds("acme", 4, 3*size+2, 0)
}

// This follows docs/runbooks/damaged-data.md, for a shard that is stopped on all its replicas in East.
func TestAShardThatDamageHasStoppedIsReseededOnceItsFilesAreMovedAside(t *testing.T) {
	for name, damage := range map[string]func(*cluster){
		"a value that an acknowledged write needs": func(c *cluster) { c.spoilEverywhere("a", east, west) },
		"both copies of the index": func(c *cluster) {
			c.eachFileOfShardZero(east, func(n *node, path string) error {
				return n.disk.Spoil(path, func(data []byte) { clear(data) })
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := stocked(t)
			c.must(east, put("acme", "a", `"new"`, ""))
			c.converge()
			c.kill(east)
			damage(c)
			c.start(east)
			c.Run(10 * time.Second)
			c.eventually("the alarm", func() bool { return c.hasAlarm(east, "keeps its replica of shard 0 from applying writes") })
			c.expect(pb.Code_CODE_UNAVAILABLE, east, get("acme", "b", ""))

			c.kill(east)
			c.eachFileOfShardZero(east, func(n *node, path string) error { return n.disk.Remove(path) })
			c.start(east)
			c.converge()
			// A log that is whole from its first entry rebuilds the shard by itself, and nothing is lost.
			if c.tenant(east, "acme").Owner == west && len(c.losses(east)) == 0 {
				t.Fatal("West re-seeded the shard, and no loss window is reported")
			}
			c.readsEverywhere(east, "a", `"new"`)
			c.readsEverywhere(east, "b", scrambled("b"))
			c.insist(east, put("acme", "b", `"new"`, ""), "")
			c.eventually("no damage is left", c.undamaged)
		})
	}
}

func (c *cluster) eachFileOfShardZero(region pb.Region, do func(n *node, path string) error) {
	for _, n := range c.nodes[region] {
		names, _ := n.disk.List(storeFolder)
		for _, name := range names {
			if strings.HasPrefix(name, "0-") || name == "MANIFEST-0" || name == "MANIFEST-0.mirror" {
				if err := do(n, storeFolder+name); err != nil {
					c.Fatal(err)
				}
			}
		}
	}
}

// Each document of one write is sound on one replica alone, and the Raft logs have none. Two have been overwritten, so they are
// sound only inside different replicas' damaged runs, beside many documents that are not.
func TestARunComesFromRecordsAndFromAnotherReplicasRemains(t *testing.T) {
	c := stocked(t)
	c.cut()
	const documents, overwritten = 24, 2
	commit := put("acme", "0", scrambled("0"), "")
	for i := 1; i < documents; i++ {
		commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: strconv.Itoa(i), Value: []byte(scrambled(strconv.Itoa(i)))})
	}
	c.must(east, commit)
	for i := range overwritten {
		c.must(east, put("acme", strconv.Itoa(i), "1", ""))
	}
	c.checkpoint()
	for i := range documents {
		c.spoilLogs(strconv.Itoa(i), east)
		c.spoil(c.nodes[east][(i+1)%3], strconv.Itoa(i))
		c.spoil(c.nodes[east][(i+2)%3], strconv.Itoa(i))
	}
	for i := overwritten; i < documents; i++ {
		c.readsEverywhere(east, strconv.Itoa(i), scrambled(strconv.Itoa(i)))
	}
	c.restartInTurn(east) // so that no node has the entry in memory
	c.eventually("no damage is left", c.undamaged)
	c.heal()
	c.converge()
	c.readsEverywhere(west, "2", scrambled("2"))
	if takeovers := c.takeovers(west); len(takeovers) > 0 {
		t.Fatalf("the run was given up, and the shard re-seeded: %v", takeovers)
	}
}
