package stories

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Checkpoint waits until every replica has saved what it holds.
func (c *Cluster) Checkpoint() { c.Run(65 * time.Second) }

// Stocked returns a cluster with some records on its disks, whose log entries have been trimmed.
func Stocked(t *testing.T) *Cluster {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.Attend()
	c.Create("acme", East)
	for _, key := range Stock {
		c.Must(East, Put("acme", key, Scrambled(key), ""))
	}
	c.Checkpoint()
	return c
}

var Stock = []string{"a", "b", "c", "d", "e"}

func (c *Cluster) ReadsEverywhere(region pb.Region, key, want string) {
	c.Helper()
	for _, n := range c.Nodes[region] {
		if response := c.DoAt(n, Get("acme", key, "")); string(response.GetGet().GetValue()) != want {
			c.Fatalf("%s answered a read of %s with %v", n.Name, key, response)
		}
	}
}

func (c *Cluster) Undamaged() bool {
	return !slices.ContainsFunc(slices.Concat(c.Nodes[East], c.Nodes[West]), func(n *Node) bool {
		return slices.ContainsFunc(n.Core.Vitals().Replicas, func(c replica.ReplicaReport) bool { return c.Damaged > 0 || c.Held })
	})
}

// Insist repeats a write, as a client would, until it is answered as expected.
func (c *Cluster) Insist(region pb.Region, request *pb.Request, refusal string) {
	c.Helper()
	c.Eventually(fmt.Sprintf("the answer %q", refusal), func() bool {
		e := c.Do(region, request.CloneVT()).GetError()
		if e == nil && refusal != "" || e != nil && e.Code != pb.Code_CODE_UNAVAILABLE {
			c.Fatalf("%v was answered with %v", request, e)
		}
		return e == nil || refusal != "" && strings.Contains(e.Detail, refusal)
	})
}

// RestartInTurn leaves nothing in the memory of a region's nodes.
func (c *Cluster) RestartInTurn(region pb.Region) {
	for _, n := range c.Nodes[region] {
		c.RestartNode(region, n)
		c.Eventually("it is ready", n.Core.Ready)
	}
}

func (c *Cluster) FiledDeletes() (keys []string) {
	for _, item := range WholeLedger(c, West) {
		for _, op := range item.Ops {
			if len(op.Value) == 0 {
				keys = append(keys, op.Key)
			}
		}
	}
	return keys
}

// ReturnWithNoIndex puts back one of East's disks, on which nothing says what the segments of shard 0 hold.
func (c *Cluster) ReturnWithNoIndex(node int, disk *memfs.FS) {
	n := c.Nodes[East][node]
	n.Kill()
	n.Disk = disk
	c.SpoilFooters(n, 0)
	c.SpoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.PutBack(n, disk)
	c.Run(time.Minute)
	c.Converge()
}

// ItemsFor returns those that put a record or delete it.
func (c *Cluster) ItemsFor(key string) []*pb.StrandedWrite {
	return slices.DeleteFunc(WholeLedger(c, West), func(item *pb.StrandedWrite) bool {
		return !slices.ContainsFunc(item.Ops, func(op *pb.StrandedOp) bool { return op.Key == key })
	})
}

func InEitherOrder(t *testing.T, story func(t *testing.T, incompleteFirst bool)) {
	t.Run("the incomplete first", func(t *testing.T) { story(t, true) })
	t.Run("the whole first", func(t *testing.T) { story(t, false) })
}

// In these stories damage stops a shard on all three replicas in East, and no operator comes.

// PutEach writes some new records in East, and returns their tokens by key.
func (c *Cluster) PutEach(keys ...string) map[string]string {
	c.Helper()
	tokens := map[string]string{}
	for _, key := range keys {
		tokens[key] = c.Must(East, Put("acme", key, Scrambled("new "+key), "")).GetCommit().Token
	}
	return tokens
}

// Filed returns the tokens of the ledger's writes by key, and demands that each is one of putEach and is there once.
func (c *Cluster) Filed() map[string]string {
	c.Helper()
	tokens := map[string]string{}
	for _, item := range c.Ledger(West) {
		if op := item.Ops[0]; string(op.Value) != Scrambled("new "+op.Key) || tokens[op.Key] != "" {
			c.Fatalf("the ledger has %v", item)
		}
		tokens[item.Ops[0].Key] = item.Token
	}
	return tokens
}

// HealsItself waits for West to re-seed the shard, and demands that a loss is listed and that all works again.
func (c *Cluster) HealsItself() {
	c.Helper()
	c.Heal()
	c.AwaitOwner("acme", West)
	c.Converge()
	if !slices.ContainsFunc(c.Losses(East), func(l *pb.Loss) bool { return l.Cause == "reseed" }) {
		c.Fatal("no loss is listed")
	}
	c.ReadsEverywhere(East, "e", Scrambled("e"))
	c.Insist(East, Put("acme", "after", "1", ""), "")
	c.RestartInTurn(East)
	c.Converge()
	c.Eventually("no damage is left", c.Undamaged)
}

func OfShardZero(name string) bool {
	return strings.HasPrefix(name, "0-") || name == "MANIFEST-0" || name == "MANIFEST-0.mirror"
}

const Fillers = 1500

// PushOutOfTheRaftLog writes so much that the log no longer reaches back to what came before.
func (c *Cluster) PushOutOfTheRaftLog() {
	for i := range Fillers {
		c.Must(East, Put("acme", "filler", "["+Scrambled(fmt.Sprint("a", i))+","+Scrambled(fmt.Sprint("b", i))+"]", ""))
	}
	c.Checkpoint()
}

// Unloadable has ways to kill East's nodes and keep all of them from loading shard 0.
var Unloadable = map[string]func(*Cluster){
	"without its state": func(c *Cluster) { c.SpoilState(c.Nodes[East]) },
	"without its tenants": func(c *Cluster) {
		for _, n := range c.Nodes[East] {
			n.Kill()
			c.SpoilText(n, "tacme")
		}
	},
}

// ForgetsAfterTheSurrender has West return on old disks just after East has given way, and returns West's current disks.
// West then lacks a put, a delete and a new tenant, whose entries East has trimmed.
func (c *Cluster) ForgetsAfterTheSurrender(spoil func(*Cluster), wait func()) (current []*memfs.FS) {
	c.Helper()
	old := c.Disks(West)
	c.PutEach("f")
	c.Must(East, Put("acme", "a", "", ""))
	c.Must(East, Creation("newco", East))
	c.Checkpoint()
	c.Checkpoint()
	spoil(c)
	c.StartRegion(East)
	wait()
	current = c.Disks(West)
	c.RestartWith(West, old)
	c.Checkpoint()
	if response := c.Do(East, Get("acme", "a", "")); response.GetError() == nil {
		c.Fatalf("East has given up its keys, and the deleted record is back: %v", response)
	}
	if !c.HasAlarm(East, "1 shards are being re-seeded from west") {
		c.Fatal("no alarm says that the shard waits")
	}
	return current
}

func GivenUpByAnOperator(t *testing.T) *Cluster {
	c := StockedWithBadIndexes(t)
	c.PushOutOfTheRaftLog()
	c.ForgetsAfterTheSurrender(Unloadable["without its state"], c.AwaitSurrender)
	c.RestartWithoutShardZero()
	return c
}

func (c *Cluster) RestartWithoutShardZero() {
	c.Helper()
	c.Kill(East)
	for _, n := range c.Nodes[East] {
		names, _ := n.Disk.List(StoreFolder)
		for _, name := range slices.DeleteFunc(names, func(name string) bool { return !OfShardZero(name) }) {
			if err := n.Disk.Remove(StoreFolder + name); err != nil {
				c.Fatal(err)
			}
		}
	}
	c.StartRegion(East)
}

// AwaitSurrender returns as soon as a replica of East has applied the marker of a reassembly.
func (c *Cluster) AwaitSurrender() {
	c.Helper()
	c.AwaitEast(func(a *ownership.ShardState) bool { return a.Damaged })
}

func (c *Cluster) AwaitEast(reached func(*ownership.ShardState) bool) {
	c.Helper()
	gaveWay := func(n *Node) bool {
		for s := range n.Core.Replicas {
			return reached(s.ShardState())
		}
		return false
	}
	if !c.RunUntil(time.Minute, func() bool { return slices.ContainsFunc(c.Nodes[East], gaveWay) }) {
		c.Fatal("the shard does not give way")
	}
}

// StockedWithBadIndexes returns a cluster whose replicas in some regions have lost a page of the index that no write needs.
func StockedWithBadIndexes(t *testing.T, regions ...pb.Region) *Cluster {
	c := Stocked(t)
	for i := range 300 {
		c.Must(East, Put("acme", fmt.Sprint("k", i), fmt.Sprintf(`"small %d."`, i), ""))
	}
	c.Checkpoint()
	c.Checkpoint()
	for _, region := range regions {
		for _, n := range c.Nodes[region] {
			n.Kill()
			c.SpoilText(n, "small 150.")
		}
		c.StartRegion(region)
	}
	return c
}

// LoseADelete has East acknowledge a delete in a cut, and destroys that write's entry in its three outboxes.
// The write has no idempotency key and leaves no record, so nothing ties its command to an offset. It returns the deleted key.
func (c *Cluster) LoseADelete() string {
	c.Helper()
	key := Scrambled("key")[1:121] // so long that the entry does not lie in the index
	c.Cut()
	c.Must(East, Put("acme", key, "", ""))
	c.Checkpoint()
	for _, n := range c.Nodes[East] {
		c.SpoilShardZero(n, func(_ string, data []byte) {
			copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key))))
		})
	}
	return key
}

// LoseEntry stops a region, and starts it with the same bit of a key's write flipped in all its Raft logs.
func (c *Cluster) LoseEntry(region pb.Region, key string) {
	c.SpoilLogs(key, region)
	c.RestartWith(region, c.Disks(region))
}

// WantLedger waits until both regions have the same items, which are named by their keys and their states.
func (c *Cluster) WantLedger(want string) []*pb.StrandedWrite {
	c.Helper()
	c.Converge()
	c.Run(5 * time.Second)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		var got []string
		for _, item := range c.Ledger(region) {
			name := item.Tenant
			for _, op := range item.Ops {
				name = op.Key
			}
			got = append(got, fmt.Sprintf("%s:%s", name, item.State.Name()))
		}
		Equal(c, "the ledger of "+region.Name(), strings.Join(got, " "), want)
		status := c.Status(region)
		Equal(c, "the count of open items", int(status.StrandedOpen+status.CreationsOpen), strings.Count(want, ":open"))
	}
	return c.Ledger(East)
}

// StockedOnATinyBudget returns a cluster whose records have left every log, and in which a short absence ends in a re-seed.
func StockedOnATinyBudget(t *testing.T) *Cluster {
	c := NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	for _, key := range Stock {
		c.Must(East, Put("acme", key, Scrambled(key), ""))
	}
	c.PutFiller(East, 100)
	c.Checkpoint()
	return c
}

func (c *Cluster) PutFiller(region pb.Region, writes int) {
	for i := range writes {
		c.Must(region, Put("acme", "filler", Noise(i, 8000), ""))
	}
}

func (c *Cluster) AwaitRecordInBothRegions(key string) {
	c.Helper()
	c.Eventually("no damage is left", c.Undamaged)
	// A stand-in is no damage. The command that replaces it comes after the repair of its record.
	digest := &pb.Request{Body: &pb.Request_Digest{Digest: &pb.DigestRequest{}}}
	c.Eventually("no stand-in is left", func() bool {
		return c.Do(East, digest).GetDigest().GetDigest() == c.Do(West, digest).GetDigest().GetDigest()
	})
	c.Converge()
	c.ReadsEverywhere(East, key, Scrambled(key))
	c.ReadsEverywhere(West, key, Scrambled(key))
}

func IsRepair(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRepair }

// ReturnUnasked starts a node of East, and for a minute lets no request for repair reach it. West must then get record "a".
func (c *Cluster) ReturnUnasked(holder *Node) {
	c.Helper()
	c.DropFrom(East, IsRepair)
	c.StartNode(East, holder, holder.Disk)
	c.Run(time.Minute)
	c.Heal()
	c.Eventually("West has the record", func() bool { return string(c.Do(West, Get("acme", "a", "")).GetGet().GetValue()) == Scrambled("a") })
	c.Eventually("East's alarm ends", func() bool { return !c.HasAlarm(East, `record "a"`) })
}
