package core_test

import (
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// These stories go to the edge of what repair can do.

// East loses its manifests and every file of its later checkpoints, so its footers describe an older version that is whole.
func TestAnOlderVersionFromTheFootersDoesNotPassForTheCurrentOne(t *testing.T) {
	c := stocked(t)
	c.checkpoint()
	old := c.disks(east)
	c.cut()
	c.must(east, put("acme", "a", "", ""))
	c.pushOutOfTheRaftLog()
	c.must(east, put("acme", "y", scrambled("y"), ""))
	c.kill(east)
	for i, n := range c.nodes[east] {
		c.leaveOnlySegmentsOf(old[i], n)
	}
	c.start(east)
	c.Run(20 * time.Second)
	c.expect(pb.Code_CODE_FENCED, east, get("acme", "a", ""))
	c.heal()
	c.Run(3 * time.Minute)
	c.converge()
	equal(c, "that a possible loss is listed", len(c.losses(east)) > 0, true)
	c.wantInForceOrFiled(west, "acme", "y")
}

// leaveOnlySegmentsOf replaces a node's files of shard 0 with the segments that another disk has.
func (c *cluster) leaveOnlySegmentsOf(disk *memfs.FS, n *node) {
	c.Helper()
	must := func(err error) {
		if err != nil {
			c.Fatal(err)
		}
	}
	names, _ := n.disk.List(storeFolder)
	for _, name := range names {
		if ofShardZero(name) {
			must(n.disk.Remove(storeFolder + name))
		}
	}
	names, _ = disk.List(storeFolder)
	for _, name := range names {
		if strings.HasPrefix(name, "0-") {
			data, err := durable.ReadFile(disk, storeFolder+name)
			must(err)
			must(durable.WriteFile(n.disk, storeFolder+name, data))
		}
	}
}

// West returns on old disks, takes a write that it cannot send, and halts as it catches up. The link then stays up.
func TestAHaltedShardThatIsBehindGivesWayOverALiveLinkAndKeepsItsUnsentWrite(t *testing.T) {
	c := newCluster(t, func(config *core.Config) { config.Shards = 1 })
	c.create("acme", east)
	c.create("zenith", west)
	c.converge()
	old := c.disks(west)
	c.putCompressed(east, c.adoptDictionary(east, "sku-10929"), "acme", "a", skus(10929))
	c.converge()
	entries := func(topic machine.Topic, _ []byte) bool { return topic == machine.TopicMirror }
	c.dropFrom(east, entries)
	c.restartWith(west, old)
	c.Run(3 * time.Second)
	c.eventually("West is confirmed", func() bool { return c.nodes[west][0].core.Vitals().HoldsLease })
	c.adoptDictionary(west, "sku-66427") // which has the same ID
	c.dropFrom(west, entries)
	c.must(west, put("zenith", "x", scrambled("x"), ""))
	c.awaitHaltInWest()
	c.heal()
	c.Run(time.Minute)
	c.converge()
	c.wantInForceOrFiled(east, "zenith", "x")
}

// West's discard of an item reaches East while one of its nodes is down. No replica has the item, and none has yet read it.
func TestTheDiscardOfALostItemDoesNotStopAShardWhoseThirdNodeIsDown(t *testing.T) {
	c, id := withAnItem(t)
	c.cut()
	c.do(west, resolve(id, true))
	c.putFiller(west, 100)
	c.checkpoint()
	c.spoilEverywhere("x", east, west)
	down := c.nodes[east][0]
	down.kill()
	c.Run(5 * time.Second)
	c.heal()
	c.Run(3 * time.Minute)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)

	c.startNode(east, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
	c.readsEverywhere(east, "b", scrambled("b"))
}

// Nobody has read the item before the discard is in the log. For all that the others know, the node that is down has applied that.
func TestAShardThatALostItemHasStoppedNamesItsThirdNodeAndGoesOnOnceThatStarts(t *testing.T) {
	c, id := withAnItem(t)
	c.spoilEverywhere("x", east, west)
	down := c.nodes[west][0]
	down.kill()
	c.Run(5 * time.Second)
	c.do(west, resolve(id, true))
	c.Run(time.Minute)
	equal(c, "that the status names the node", c.hasAlarm(west, "shard 0 waits for "+down.name), true)
	c.startNode(west, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.insist(west, put("acme", "after", "1", ""), "")
	c.readsEverywhere(west, "b", scrambled("b"))
}

func TestTheDiscardOfAnItemThatIsKnownToBeLostDoesNotStopItsOwnerWhileANodeIsDown(t *testing.T) {
	c, id := withAnItem(t)
	c.spoilEverywhere("x", east, west)
	c.nodes[west][0].kill()
	c.Run(5 * time.Second)
	for _, n := range c.nodes[west][1:] {
		c.doAt(n, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(5 * time.Second)
	c.expect(pb.Code_CODE_UNAVAILABLE, west, resolve(id, true))
	c.must(west, put("acme", "after", "1", ""))
}

// A node of East has the last copy of a record, which the others had overwritten before they were re-seeded with its stand-in.
func TestAReplicaWithARecordThatNoKeptBankHasStillGivesItsShardAQuorum(t *testing.T) {
	c, _ := returnedWithAnOverwrittenRecord(t)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
	equal(c, "the record", string(c.do(east, get("acme", "a", "")).GetGet().GetValue()), scrambled("a"))
}

func TestARecordThatNoKeptBankHasComesBackOnceTheThirdNodeStarts(t *testing.T) {
	c, down := returnedWithAnOverwrittenRecord(t)
	c.startNode(east, down, memfs.NewCrashable())
	c.Run(3 * time.Minute)
	c.awaitRecordInBothRegions("a")
}

// The replica takes the snapshot and restarts before any search has reached it.
func TestTheLastCopyOfARecordOutlivesASnapshotAndARestart(t *testing.T) {
	c, holder, _ := awayWithAnOverwrittenRecord(t)
	c.dropFrom(east, isRepair)
	c.startNode(east, holder, holder.disk)
	c.insist(west, put("acme", "later", "1", ""), "")
	c.Run(30 * time.Second)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
	holder.crash()
	c.startNode(east, holder, holder.disk)
	c.Run(10 * time.Second)
	c.heal()
	c.Run(3 * time.Minute)
	equal(c, "the record", string(c.do(east, get("acme", "a", "")).GetGet().GetValue()), scrambled("a"))
}

func returnedWithAnOverwrittenRecord(t *testing.T) (c *cluster, down *node) {
	c, holder, down := awayWithAnOverwrittenRecord(t)
	c.startNode(east, holder, holder.disk)
	c.insist(west, put("acme", "later", "1", ""), "")
	c.Run(3 * time.Minute)
	return c, down
}

func awayWithAnOverwrittenRecord(t *testing.T) (c *cluster, holder, down *node) {
	c = newCluster(t, tinyBudget, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.create("acme", east)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.putFiller(east, 100)
	c.checkpoint()
	holder, down = c.nodes[east][0], c.nodes[east][1]
	holder.crash()
	c.Run(5 * time.Second)
	c.cut()
	for _, n := range c.nodes[east][1:] {
		c.spoil(n, "a")
	}
	c.spoilLogs("a", east)
	c.expect(pb.Code_CODE_UNAVAILABLE, east, get("acme", "a", ""))
	c.checkpoint()
	c.insist(east, put("acme", "a", `"stranded"`, ""), "")
	c.checkpoint()
	c.isolate(east)
	c.writeOffInWest()
	c.heal()
	c.Run(3 * time.Minute)
	c.putFiller(west, 100)
	c.checkpoint()
	equal(c, "that East has caught up", c.status(west).Link.BacklogEvents == 0, true)
	down.kill()
	return c, holder, down
}
