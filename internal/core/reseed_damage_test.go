package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/call/callpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// stockedOnATinyBudget returns a cluster whose records have left every log, and in which a short absence ends in a re-seed.
func stockedOnATinyBudget(t *testing.T) *cluster {
	c := newCluster(t, tinyBudget, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	for _, key := range stock {
		c.must(east, put("acme", key, scrambled(key), ""))
	}
	c.putFiller(east, 100)
	c.checkpoint()
	return c
}

func (c *cluster) putFiller(region pb.Region, writes int) {
	for i := range writes {
		c.must(region, put("acme", "filler", noise(i, 8000), ""))
	}
}

// writeOffInWest has West take over from an East that is out of reach, write past the log's budget, and lose record "a".
func (c *cluster) writeOffInWest() {
	c.Run(10 * time.Second)
	c.awaitOwner("acme", west)
	c.putFiller(west, 30)
	c.checkpoint()
	c.spoilEverywhere("a", west)
	for range 3 {
		c.expect(pb.Code_CODE_UNAVAILABLE, west, get("acme", "a", ""))
	}
	c.Run(20 * time.Second)
}

func (c *cluster) awaitRecordInBothRegions(key string) {
	c.Helper()
	c.eventually("no damage is left", c.undamaged)
	c.converge()
	c.readsEverywhere(east, key, scrambled(key))
	c.readsEverywhere(west, key, scrambled(key))
}

func isRepair(topic machine.Topic, _ []byte) bool { return topic == machine.TopicRepair }

// reseedBeforeWestRepairs heals the link, but for West's requests for repair, until East has been re-seeded.
func (c *cluster) reseedBeforeWestRepairs() {
	c.Helper()
	c.dropFrom(west, isRepair)
	c.eventually("East is re-seeded", func() bool { return c.atRest(east) && c.atRest(west) })
	c.heal()
}

func TestAReseedKeepsARecordThatTheSenderHasWrittenOff(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.isolate(east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.awaitRecordInBothRegions("a")
}

func TestAReseedKeepsARecordThatOnlyAnUndoHas(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.cut()
	c.must(east, put("acme", "a", `"stranded"`, ""))
	c.isolate(east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.awaitRecordInBothRegions("a")
}

func TestAReseedKeepsAnItemOfTheLedgerThatTheSenderHasWrittenOff(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.converge()
	c.putFiller(west, 100)
	c.checkpoint()

	c.isolate(east)
	c.Run(20 * time.Second)
	c.putFiller(west, 30)
	c.checkpoint()
	c.spoilEverywhere("x", west)
	for range 3 {
		c.expect(pb.Code_CODE_UNAVAILABLE, west, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(20 * time.Second)
	// West needs the item to apply East's rejoin, so the regions cannot come to rest before it is repaired.
	term := c.status(west).Shards[0].Term
	c.dropFrom(west, isRepair)
	c.eventually("East is re-seeded", func() bool {
		return slices.ContainsFunc(c.status(east).Shards, func(s *pb.ShardStatus) bool { return s.Term == term && s.State != "reseeding" })
	})
	c.heal()
	c.eventually("no damage is left", c.undamaged)
	c.converge()
	equal(c, "the items of East's ledger", len(c.ledger(east)), 1)
}

// The node is away for longer than a lost value is waited for elsewhere.
func TestAReseedWaitsForTheOnlyNodeThatMayHaveARecord(t *testing.T) {
	c := stockedOnATinyBudget(t)
	holder := c.nodes[east][2]
	holder.kill()
	c.Run(3 * time.Second)
	c.isolate(east)
	for _, n := range c.nodes[east][:2] {
		c.spoil(n, "a")
	}
	c.spoilLogs("a", east)
	c.writeOffInWest()
	c.heal()
	c.Run(90 * time.Second)
	c.startNode(east, holder, holder.disk)
	c.awaitRecordInBothRegions("a")
}

// West's replicas do not answer the search, which therefore outlasts West's snapshot.
func TestAReseedGoesOnWithoutARecordThatNoReplicaHas(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.isolate(east)
	c.spoilEverywhere("a", east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.readsEverywhere(east, "b", scrambled("b"))
	c.expect(pb.Code_CODE_UNAVAILABLE, east, get("acme", "a", ""))
}

// standInForARecordOnADownNode re-seeds an empty East while the only sound copy of "a" is on a node of West that is down.
func (c *cluster) standInForARecordOnADownNode() (holder *node) {
	holder = c.nodes[west][0]
	for _, n := range c.nodes[west][1:] {
		c.spoil(n, "a")
	}
	holder.kill()
	c.Run(5 * time.Second)
	c.restartWith(east, nil)
	c.Run(2 * time.Minute)
	c.readsEverywhere(east, "b", scrambled("b"))
	equal(c, "that East names the record", c.hasAlarm(east, `record "a" of tenant acme`), true)
	return holder
}

func TestAStandInGivesWayToItsRecordOnceThatIsFound(t *testing.T) {
	c := stockedOnATinyBudget(t)
	holder := c.standInForARecordOnADownNode()
	c.startNode(west, holder, holder.disk)
	c.eventually("East's alarm ends", func() bool { return !c.hasAlarm(east, `record "a"`) })
	c.awaitRecordInBothRegions("a")
}

func TestTheAlarmForAStandInEndsWithAPut(t *testing.T) {
	c := stockedOnATinyBudget(t)
	holder := c.standInForARecordOnADownNode()
	c.insist(west, put("acme", "a", `"new"`, ""), "")
	c.startNode(west, holder, holder.disk)
	c.eventually("East's alarm ends", func() bool { return !c.hasAlarm(east, `record "a"`) })
	c.converge()
	c.readsEverywhere(east, "a", `"new"`)
}

// standInForARecordOnAReplacedNode re-seeds East while the only sound copy of "a" is on a node of East that is down, and whose replica has
// been replaced. It returns that node and the one that took its place.
func standInForARecordOnAReplacedNode(t *testing.T) (c *cluster, holder, spare *node) {
	c = newClusterOf(t, 4, tinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, 15*time.Second })
	c.create("acme", east)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.putFiller(east, 100)
	c.checkpoint()
	for _, n := range c.everyNode() {
		hasShard := slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
		switch inEast := slices.Contains(c.nodes[east], n); {
		case !hasShard && inEast:
			spare = n
		case inEast && holder == nil && n != c.leader(east, 0):
			holder = n
		case hasShard:
			c.spoil(n, "a")
		}
	}
	c.spoilLogs("a", east, west)
	holder.kill()
	c.Run(100 * time.Second)
	c.isolate(east)
	c.Run(10 * time.Second)
	c.awaitOwner("acme", west)
	c.putFiller(west, 30)
	c.Run(20 * time.Second)
	c.heal()
	c.eventually("East has a stand-in", func() bool { return c.hasAlarm(east, "came with a re-seed") })
	return c, holder, spare
}

// returnUnasked starts a node of East, and for a minute lets no request for repair reach it. West must then get record "a".
func (c *cluster) returnUnasked(holder *node) {
	c.Helper()
	c.dropFrom(east, isRepair)
	c.startNode(east, holder, holder.disk)
	c.Run(time.Minute)
	c.heal()
	c.eventually("West has the record", func() bool { return string(c.do(west, get("acme", "a", "")).GetGet().GetValue()) == scrambled("a") })
	c.eventually("East's alarm ends", func() bool { return !c.hasAlarm(east, `record "a"`) })
}

func TestAReplacedNodeKeepsItsReplicaWhileTheShardHasAStandIn(t *testing.T) {
	c, holder, _ := standInForARecordOnAReplacedNode(t)
	c.returnUnasked(holder)
	c.awaitRecordInBothRegions("a")
}

// The node that took the holder's place dies, so the shard is placed on the holder again.
func TestARecordOutlivesASnapshotThatHasAStandInForIt(t *testing.T) {
	c, holder, spare := standInForARecordOnAReplacedNode(t)
	spare.kill()
	c.returnUnasked(holder)
	c.eventually("the holder's replica is ready", func() bool {
		return slices.ContainsFunc(holder.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 && r.Status.Ready })
	})
	c.startNode(east, spare, spare.disk)
	c.awaitRecordInBothRegions("a")
}

// The two nodes that are up have written the entry off by the time that the link heals.
func TestASalvageWaitsForTheOnlyNodeThatHasAStrandedWrite(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	holder := c.nodes[east][0]
	for _, n := range c.nodes[east][1:] {
		c.spoil(n, "x")
	}
	holder.kill()
	c.Run(5 * time.Second)
	for range 4 {
		c.do(east, get("acme", "x", ""))
	}
	c.Run(70 * time.Second)
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.Run(30 * time.Second)
	c.startNode(east, holder, holder.disk)
	c.converge()
	first := c.must(west, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Limit: 1}}}).GetListStranded().Items[0]
	equal(c, "the document of the ledger's first item", string(first.Ops[0].Value), scrambled("x"))
}

// West has written the record since the stranded write, and then lost it.
func TestAStrandedWriteToAStandInHasAnUnknownConflict(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.cut()
	c.must(east, put("acme", "a", `"stranded"`, ""))
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "a", scrambled("a2"), ""))
	c.putFiller(west, 100)
	c.checkpoint()
	c.putFiller(west, 30)
	c.checkpoint()
	c.spoilEverywhere("a2", west)
	for range 3 {
		c.do(west, get("acme", "a", ""))
	}
	c.Run(20 * time.Second)
	c.heal()
	c.Run(100 * time.Second)
	c.must(west, failback(east))
	c.Run(20 * time.Second)
	item := c.ledger(east)[0]
	equal(c, "the conflict", item.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN)
	equal(c, "that the current document is omitted", item.CurrentOmitted, true)
}

// The salvage waits for the only node that has a stranded write until that node is replaced, and then goes on without the write.
func TestAReplacedNodeFilesWhatASalvageWentWithout(t *testing.T) {
	c := newClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 5*time.Minute })
	c.create("acme", east)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.checkpoint()
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	placed := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return !hasShard(n) })
	holder := placed[0]
	for _, n := range placed[1:] {
		c.spoil(n, "x")
	}
	holder.kill()
	c.Run(5 * time.Second)
	for range 4 {
		c.do(east, get("acme", "x", ""))
	}
	c.Run(75 * time.Second)
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.Run(6 * time.Minute)
	c.startNode(east, holder, holder.disk)
	c.Run(time.Minute)
	c.converge()
	equal(c, "that the replaced node still has its replica", hasShard(holder), false)
	c.wantInForceOrFiled(west, "acme", "x")
	equal(c, "the open items", c.status(west).StrandedOpen, fillers+1)
}

// East's stand-in is damaged on its three replicas, so its snapshot names the stand-in's checksum. West has found the record again.
func TestAReseedKeepsARecordWhoseStandInTheSenderHasLost(t *testing.T) {
	c := stockedOnATinyBudget(t)
	holder := c.standInForARecordOnADownNode()
	c.checkpoint()
	c.isolate(west)
	c.startNode(west, holder, holder.disk)
	c.Run(10 * time.Second)
	c.awaitOwner("acme", east)
	c.putFiller(east, 30)
	c.checkpoint()
	for _, n := range c.nodes[east] {
		for _, folder := range []string{storeFolder, logFolder} {
			names, _ := n.disk.List(folder)
			for _, name := range names {
				n.disk.Spoil(folder+name, func(data []byte) {
					if at := bytes.Index(data, bytes.Repeat([]byte("0"), 100)); at >= 0 {
						data[at+50] ^= 1
					}
				})
			}
		}
	}
	for range 3 {
		c.do(east, get("acme", "a", ""))
	}
	c.Run(70 * time.Second)
	c.heal()
	c.Run(300 * time.Second)
	for _, region := range []pb.Region{east, west} {
		equal(c, "the record", string(c.must(region, get("acme", "a", "")).GetGet().Value), scrambled("a"))
	}
}

// East has a stand-in for a record, and West's only sound copy is on a node that is down and has been replaced. East then re-seeds West.
// That node returns after the search for the record has failed, and before West gives up its old keys.
func TestAReseedKeepsARecordThatIsRepairedDuringTheTransfer(t *testing.T) {
	c := newClusterOf(t, 4, tinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter, c.SnapshotPieceBytes = 1, 15*time.Second, 100 })
	c.create("acme", east)
	for i := range 200 {
		c.must(east, put("acme", fmt.Sprint("k", i), noise(i, 200), ""))
	}
	c.must(east, put("acme", "z", scrambled("z"), ""))
	c.putFiller(east, 100)
	c.checkpoint()
	var holder *node
	for _, n := range c.nodes[west] {
		if hasShard(n) && holder == nil && n != c.leader(west, 0) {
			holder = n
		} else if hasShard(n) {
			c.spoil(n, "z")
		}
	}
	c.spoilLogs("z", west)
	holder.kill()
	c.Run(5 * time.Second)
	c.restartWith(east, nil)
	c.Run(150 * time.Second)
	equal(c, "that East has a stand-in", c.hasAlarm(east, "came with a re-seed"), true)

	c.cut()
	c.must(west, put("acme", "stranded", "1", ""))
	c.isolate(west)
	c.Run(10 * time.Second)
	c.awaitOwner("acme", east)
	c.putFiller(east, 30)
	c.Run(20 * time.Second)
	c.heal()
	c.Run(4 * time.Second)
	c.startNode(west, holder, holder.disk)
	c.Run(300 * time.Second)
	c.readsEverywhere(east, "z", scrambled("z"))
	c.readsEverywhere(west, "z", scrambled("z"))
}

// Two of West's replicas have lost an item, and the third is down while an empty East is re-seeded. That node then returns.
func TestAnItemThatAReseedWentWithoutArrivesOnceItIsFound(t *testing.T) {
	c := stocked(t)
	c.strand("acme", put("acme", "x", scrambled("x"), ""))
	c.bringBack(east)
	c.putFiller(west, 100)
	c.checkpoint()
	holder := c.nodes[west][0]
	for _, n := range c.nodes[west][1:] {
		c.spoil(n, "x")
	}
	holder.kill()
	c.Run(5 * time.Second)
	c.restartWith(east, nil)
	c.Run(2 * time.Minute)
	equal(c, "that East names the item", c.hasAlarm(east, "came with a re-seed"), true)
	complete := func() string {
		page := c.must(east, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}).GetListStranded()
		return fmt.Sprint(page.Complete, c.status(east).StrandedComplete)
	}
	equal(c, "that a page and the status call the ledger complete", complete(), "false false")
	c.startNode(west, holder, holder.disk)
	c.eventually("East's alarm ends", func() bool { return !c.hasAlarm(east, "came with a re-seed") })
	equal(c, "the document of East's item", string(c.ledger(east)[0].Ops[0].Value), scrambled("x"))
	c.eventually("both call it complete", func() bool { return complete() == "true true" })
	c.converge()
}

// West's three replicas lose an entry of East's log, which East has whole. East is re-seeded before West has asked for it.
func TestAReseedKeepsARunOfALogThatTheSenderHasWrittenOff(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.LogRetention, c.LogBudgetBytes = 1, time.Hour, 1000 })
	c.create("acme", east)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.must(east, put("acme", "x", "1", ""))
	c.putFiller(east, 40) // Only the stores have the entry now.
	c.checkpoint()
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.putFiller(west, 30)
	c.checkpoint()
	c.spoilEverywhere("x", west)
	read := &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: east, After: new(uint64(0))}}}
	for range 3 {
		c.expect(pb.Code_CODE_UNAVAILABLE, west, read)
	}
	c.Run(20 * time.Second)
	c.reseedBeforeWestRepairs()
	c.Run(3 * time.Minute)
	for _, region := range []pb.Region{east, west} {
		equal(c, "that the log has the entry", strings.Contains(c.must(region, read).String(), scrambled("x")[1:60]), true)
	}
}

// East has record "a" whole only in one follower's Raft log. That node stalls just as it is asked to search its log.
func TestAReseedKeepsARecordWhoseHolderStallsDuringTheSearch(t *testing.T) {
	c := newCluster(t, tinyBudget, func(c *core.Config) { c.Shards, c.SnapshotPieceBytes = 1, 4000 })
	c.create("acme", east)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.checkpoint()
	c.isolate(east)
	c.awaitOwner("acme", west)
	for i := range 800 {
		c.must(west, put("acme", fmt.Sprint("k", i), noise(i, 2000), ""))
	}
	c.writeOffInWest()
	leader, others := c.leaderOf(east, "acme")
	holder := others[0]
	c.spoilStores("a", east)
	for _, n := range []*node{leader, others[1]} {
		c.spoilIn(n, logFolder, "a", func([]byte) bool { return true })
	}
	c.dropFrom(west, func(topic machine.Topic, body []byte) bool { return len(askedForRepair(topic, body)) > 0 })
	sent, stalls := c.Sent, true
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		sent(from, to, topic, body)
		if stalls && to == holder.peer && slices.ContainsFunc(askedForRepair(topic, body), (*replicapb.RepairRequest).GetSearch) {
			stalls = false
			holder.machine.Pause()
			c.After(3*time.Second, holder.machine.Resume)
		}
	}
	c.eventually("East is re-seeded", func() bool { return c.atRest(east) && c.atRest(west) })
	c.putFiller(west, 100)
	c.heal()
	c.Run(5 * time.Minute)
	c.awaitRecordInBothRegions("a")
}

// askedForRepair returns the requests for repair in a message.
func askedForRepair(topic machine.Topic, body []byte) (requests []*replicapb.RepairRequest) {
	var packet callpb.Packet
	if topic != machine.TopicRepair || packet.UnmarshalVT(body) != nil {
		return nil
	}
	for _, question := range packet.Questions {
		if request := (&replicapb.RepairRequest{}); request.UnmarshalVT(question.Body) == nil {
			requests = append(requests, request)
		}
	}
	return requests
}

// The record is lost on all six replicas, so East keeps its old bank. It needs that room for a second re-seed.
func TestAnOldBankThatHasNothingMakesWayForTheNextReseed(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.isolate(east)
	c.spoilEverywhere("a", east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.isolate(east)
	c.Run(20 * time.Second)
	c.putFiller(west, 30)
	c.must(west, put("acme", "later", "1", ""))
	c.checkpoint()
	c.heal()
	c.eventually("East is re-seeded again", func() bool { return string(c.do(east, get("acme", "later", "")).GetGet().GetValue()) == "1" })
	c.insist(west, put("acme", "a", `"new"`, ""), "")
	c.Run(2 * time.Minute)
	c.eventually("no damage is left", c.undamaged)
	c.converge()
}

// East's disks return wrong bytes for "a" while it is re-seeded, so it takes a stand-in and keeps its old bank. They then recover,
// but all three replicas lose the shard's state, and with it the fact that the bank is kept.
func TestAReassemblyThatHasLostItsStateSearchesTheKeptBank(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.isolate(east)
	sound := c.disks(east)
	c.spoilEverywhere("a", east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.checkpoint()
	c.spoilState(c.nodes[east])
	for i, n := range c.nodes[east] {
		c.recoverRecord(n, sound[i], "a")
	}
	unasked := func() {
		c.dropFrom(west, func(topic machine.Topic, body []byte) bool { return len(askedForRepair(topic, body)) > 0 })
	}
	unasked()
	c.start(east)
	c.awaitSurrender()
	c.cut()
	c.checkpoint()
	for _, n := range c.nodes[east] {
		for s := range n.core.Replicas {
			equal(c, "that "+n.name+" has given way, and keeps the old bank", s.ShardState().Damaged && s.State().OldBankKept, true)
		}
	}
	unasked()
	c.eventually("East is re-seeded again", func() bool { return c.atRest(east) && c.atRest(west) })
	c.checkpoint()
	c.heal()
	c.Run(2 * time.Minute)
	c.awaitRecordInBothRegions("a")
}

// recoverRecord has a node's disk return the segments with a record as an earlier copy has them.
func (c *cluster) recoverRecord(n *node, sound *memfs.FS, key string) {
	c.spoilShardZero(n, func(name string, data []byte) {
		if was, _ := sound.UnsafeGetFileDataBuffer(storeFolder + name); strings.Contains(string(was), scrambled(key)[:60]) {
			copy(data, was)
		}
	})
}

// East is re-seeded with a stand-in. One of its nodes is then down for long, and its disk recovers the record. It returns just as another dies.
func TestAReplicaThatHasTheRecordOfAStandInStillGivesItsShardAQuorum(t *testing.T) {
	c := stockedOnATinyBudget(t)
	c.isolate(east)
	sound := c.disks(east)
	c.spoilEverywhere("a", east)
	c.writeOffInWest()
	c.reseedBeforeWestRepairs()
	c.checkpoint()
	holder := c.nodes[east][0]
	holder.crash()
	c.recoverRecord(holder, sound[0], "a")
	c.Run(5 * time.Second)
	c.putFiller(west, 100)
	c.checkpoint()
	c.nodes[east][1].kill()
	c.startNode(east, holder, holder.disk)
	c.insist(west, put("acme", "later", "1", ""), "")
	c.Run(3 * time.Minute)
	equal(c, "West's backlog", c.status(west).Link.BacklogEvents, 0)
	c.startNode(east, c.nodes[east][1], c.nodes[east][1].disk)
	c.awaitRecordInBothRegions("a")
}
