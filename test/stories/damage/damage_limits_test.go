package damage

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// These stories go to the edge of what repair can do.

// East loses its manifests and every file of its later checkpoints, so its footers describe an older version that is whole.
func TestAnOlderVersionFromTheFootersDoesNotPassForTheCurrentOne(t *testing.T) {
	c := Stocked(t)
	c.Checkpoint()
	old := c.Disks(East)
	c.Cut()
	c.Must(East, Put("acme", "a", "", ""))
	c.PushOutOfTheRaftLog()
	c.Must(East, Put("acme", "y", Scrambled("y"), ""))
	c.Kill(East)
	for i, n := range c.Nodes[East] {
		leaveOnlySegmentsOf(c, old[i], n)
	}
	c.StartRegion(East)
	c.Run(20 * time.Second)
	c.Expect(pb.Code_CODE_FENCED, East, Get("acme", "a", ""))
	c.Heal()
	c.Run(3 * time.Minute)
	c.Converge()
	Equal(c, "that a possible loss is listed", len(c.Losses(East)) > 0, true)
	c.WantInForceOrFiled(West, "acme", "y")
}

// leaveOnlySegmentsOf replaces a node's files of shard 0 with the segments that another disk has.
func leaveOnlySegmentsOf(c *Cluster, disk *memfs.FS, n *Node) {
	c.Helper()
	must := func(err error) {
		if err != nil {
			c.Fatal(err)
		}
	}
	names, _ := n.Disk.List(StoreFolder)
	for _, name := range names {
		if OfShardZero(name) {
			must(n.Disk.Remove(StoreFolder + name))
		}
	}
	names, _ = disk.List(StoreFolder)
	for _, name := range names {
		if strings.HasPrefix(name, "0-") {
			data, err := durable.ReadFile(disk, StoreFolder+name)
			must(err)
			must(durable.WriteFile(n.Disk, StoreFolder+name, data))
		}
	}
}

// West returns on old disks, takes a write that it cannot send, and halts as it catches up. The link then stays up.
func TestAHaltedShardThatIsBehindGivesWayOverALiveLinkAndKeepsItsUnsentWrite(t *testing.T) {
	c := NewCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.Create("acme", East)
	c.Create("zenith", West)
	c.Converge()
	old := c.Disks(West)
	dictionary := DictionaryFor(Skus(10929))
	c.PutCompressed(East, dictionary, "acme", "a", Skus(10929))
	c.Converge()
	entries := func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror }
	c.DropFrom(East, entries)
	c.RestartWith(West, old)
	c.Run(3 * time.Second)
	c.Eventually("West is confirmed", func() bool { return c.Nodes[West][0].Core.Vitals().HoldsLease })
	c.DropFrom(West, entries)
	stopRenaming := c.RenameOnTheLink(dictionary)
	c.Must(West, Put("zenith", "x", Scrambled("x"), ""))
	c.AwaitHaltInWest()
	stopRenaming()
	c.Heal()
	c.Run(time.Minute)
	c.Converge()
	c.WantInForceOrFiled(East, "zenith", "x")
}

// West's discard of an item reaches East while one of its nodes is down. No replica has the item, and none has yet read it.
func TestTheDiscardOfALostItemDoesNotStopAShardWhoseThirdNodeIsDown(t *testing.T) {
	c, id := WithAnItem(t)
	c.Cut()
	c.Do(West, Resolve(id, true))
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.SpoilEverywhere("x", East, West)
	down := c.Nodes[East][0]
	down.Kill()
	c.Run(5 * time.Second)
	c.Heal()
	c.Run(3 * time.Minute)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)

	c.StartNode(East, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
	c.ReadsEverywhere(East, "b", Scrambled("b"))
}

// Nobody has read the item before the discard is in the log. For all that the others know, the node that is down has applied that.
func TestAShardThatALostItemHasStoppedNamesItsThirdNodeAndGoesOnOnceThatStarts(t *testing.T) {
	c, id := WithAnItem(t)
	c.SpoilEverywhere("x", East, West)
	down := c.Nodes[West][0]
	down.Kill()
	c.Run(5 * time.Second)
	c.Do(West, Resolve(id, true))
	c.Run(time.Minute)
	Equal(c, "that the status names the node", c.HasAlarm(West, "shard 0 waits for "+down.Name), true)
	c.StartNode(West, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.Insist(West, Put("acme", "after", "1", ""), "")
	c.ReadsEverywhere(West, "b", Scrambled("b"))
}

func TestTheDiscardOfAnItemThatIsKnownToBeLostDoesNotStopItsOwnerWhileANodeIsDown(t *testing.T) {
	c, id := WithAnItem(t)
	c.SpoilEverywhere("x", East, West)
	c.Nodes[West][0].Kill()
	c.Run(5 * time.Second)
	for _, n := range c.Nodes[West][1:] {
		c.DoAt(n, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(5 * time.Second)
	c.Expect(pb.Code_CODE_UNAVAILABLE, West, Resolve(id, true))
	c.Must(West, Put("acme", "after", "1", ""))
}

// A node of East has the last copy of a record, which the others had overwritten before they were re-seeded with its stand-in.
func TestAReplicaWithARecordThatNoKeptBankHasStillGivesItsShardAQuorum(t *testing.T) {
	c, _ := returnedWithAnOverwrittenRecord(t)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
	Equal(c, "the record", string(c.Do(East, Get("acme", "a", "")).GetGet().GetValue()), Scrambled("a"))
}

func TestARecordThatNoKeptBankHasComesBackOnceTheThirdNodeStarts(t *testing.T) {
	c, down := returnedWithAnOverwrittenRecord(t)
	c.StartNode(East, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.AwaitRecordInBothRegions("a")
}

// The replica takes the snapshot and restarts before any search has reached it.
func TestTheLastCopyOfARecordOutlivesASnapshotAndARestart(t *testing.T) {
	c, holder, _ := awayWithAnOverwrittenRecord(t)
	c.DropFrom(East, IsRepair)
	c.StartNode(East, holder, holder.Disk)
	c.Insist(West, Put("acme", "later", "1", ""), "")
	c.Run(30 * time.Second)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
	holder.Crash()
	c.StartNode(East, holder, holder.Disk)
	c.Run(10 * time.Second)
	c.Heal()
	c.Run(3 * time.Minute)
	Equal(c, "the record", string(c.Do(East, Get("acme", "a", "")).GetGet().GetValue()), Scrambled("a"))
}

func returnedWithAnOverwrittenRecord(t *testing.T) (c *Cluster, down *Node) {
	c, holder, down := awayWithAnOverwrittenRecord(t)
	c.StartNode(East, holder, holder.Disk)
	c.Insist(West, Put("acme", "later", "1", ""), "")
	c.Run(3 * time.Minute)
	return c, down
}

func awayWithAnOverwrittenRecord(t *testing.T) (c *Cluster, holder, down *Node) {
	c = NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	holder, down = c.Nodes[East][0], c.Nodes[East][1]
	holder.Crash()
	c.Run(5 * time.Second)
	c.Cut()
	for _, n := range c.Nodes[East][1:] {
		c.Spoil(n, "a")
	}
	c.SpoilLogs("a", East)
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "a", ""))
	c.Checkpoint()
	c.Insist(East, Put("acme", "a", `"stranded"`, ""), "")
	c.Checkpoint()
	c.Isolate(East)
	writeOffInWest(c)
	c.Heal()
	c.Run(3 * time.Minute)
	c.PutFiller(West, 100)
	c.Checkpoint()
	Equal(c, "that East has caught up", c.Status(West).Link.BacklogEvents == 0, true)
	down.Kill()
	return c, holder, down
}
