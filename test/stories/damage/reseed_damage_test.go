package damage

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
	. "tidewell.dev/homeport/test/stories"
)

// writeOffInWest has West take over from an East that is out of reach, write past the log's budget, and lose record "a".
func writeOffInWest(c *Cluster) {
	c.Run(10 * time.Second)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 30)
	c.Checkpoint()
	c.SpoilEverywhere("a", West)
	for range 3 {
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, Get("acme", "a", ""))
	}
	c.Run(20 * time.Second)
}

// reseedBeforeWestRepairs heals the link, but for West's requests for repair, until East has been re-seeded.
func reseedBeforeWestRepairs(c *Cluster) {
	c.Helper()
	c.DropFrom(West, IsRepair)
	c.Eventually("East is re-seeded", func() bool { return c.AtRest(East) && c.AtRest(West) })
	c.Heal()
}

func TestAReseedKeepsARecordThatTheSenderHasWrittenOff(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Isolate(East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.AwaitRecordInBothRegions("a")
}

func TestAReseedKeepsARecordThatOnlyAnUndoHas(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Cut()
	c.Must(East, Put("acme", "a", `"stranded"`, ""))
	c.Isolate(East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.AwaitRecordInBothRegions("a")
}

func TestAReseedKeepsAnItemOfTheLedgerThatTheSenderHasWrittenOff(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Converge()
	c.PutFiller(West, 100)
	c.Checkpoint()

	c.Isolate(East)
	c.Run(20 * time.Second)
	c.PutFiller(West, 30)
	c.Checkpoint()
	c.SpoilEverywhere("x", West)
	for range 3 {
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}})
	}
	c.Run(20 * time.Second)
	// West needs the item to apply East's rejoin, so the regions cannot come to rest before it is repaired.
	term := c.Status(West).Shards[0].Term
	c.DropFrom(West, IsRepair)
	c.Eventually("East is re-seeded", func() bool {
		return slices.ContainsFunc(c.Status(East).Shards, func(s *pb.ShardStatus) bool { return s.Term == term && s.State != "reseeding" })
	})
	c.Heal()
	c.Eventually("no damage is left", c.Undamaged)
	c.Converge()
	Equal(c, "the items of East's ledger", len(c.Ledger(East)), 1)
}

// The node is away for longer than a lost value is waited for elsewhere.
func TestAReseedWaitsForTheOnlyNodeThatMayHaveARecord(t *testing.T) {
	c := StockedOnATinyBudget(t)
	holder := c.Nodes[East][2]
	holder.Kill()
	c.Run(3 * time.Second)
	c.Isolate(East)
	for _, n := range c.Nodes[East][:2] {
		c.Spoil(n, "a")
	}
	c.SpoilLogs("a", East)
	writeOffInWest(c)
	c.Heal()
	c.Run(90 * time.Second)
	for s := range c.Nodes[East][0].Core.Replicas {
		Equal(c, "that the re-seed still waits", s.ShardState().AwaitsSeed(), true)
	}
	c.StartNode(East, holder, holder.Disk)
	c.AwaitRecordInBothRegions("a")
}

// West's replicas do not answer the search, which therefore outlasts West's snapshot.
func TestAReseedGoesOnWithoutARecordThatNoReplicaHas(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Isolate(East)
	c.SpoilEverywhere("a", East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.ReadsEverywhere(East, "b", Scrambled("b"))
	c.Expect(pb.Code_CODE_UNAVAILABLE, East, Get("acme", "a", ""))
}

// standInForARecordOnADownNode re-seeds an empty East while the only sound copy of "a" is on a node of West that is down.
func standInForARecordOnADownNode(c *Cluster) (holder *Node) {
	holder = c.Nodes[West][0]
	for _, n := range c.Nodes[West][1:] {
		c.Spoil(n, "a")
	}
	holder.Kill()
	c.Run(5 * time.Second)
	c.RestartWith(East, nil)
	c.Run(2 * time.Minute)
	c.ReadsEverywhere(East, "b", Scrambled("b"))
	Equal(c, "that East names the record", c.HasAlarm(East, `record "a" of tenant acme`), true)
	return holder
}

func TestAStandInGivesWayToItsRecordOnceThatIsFound(t *testing.T) {
	c := StockedOnATinyBudget(t)
	holder := standInForARecordOnADownNode(c)
	c.StartNode(West, holder, holder.Disk)
	c.Eventually("East's alarm ends", func() bool { return !c.HasAlarm(East, `record "a"`) })
	c.AwaitRecordInBothRegions("a")
}

func TestTheAlarmForAStandInEndsWithAPut(t *testing.T) {
	c := StockedOnATinyBudget(t)
	holder := standInForARecordOnADownNode(c)
	c.Insist(West, Put("acme", "a", `"new"`, ""), "")
	c.StartNode(West, holder, holder.Disk)
	c.Eventually("East's alarm ends", func() bool { return !c.HasAlarm(East, `record "a"`) })
	c.Converge()
	c.ReadsEverywhere(East, "a", `"new"`)
}

// standInForARecordOnAReplacedNode re-seeds East while the only sound copy of "a" is on a node of East that is down, and whose replica has
// been replaced. It returns that node and the one that took its place.
func standInForARecordOnAReplacedNode(t *testing.T) (c *Cluster, holder, spare *Node) {
	c = NewClusterOf(t, 4, TinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, 15*time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	for _, n := range c.EveryNode() {
		hasShard := slices.ContainsFunc(n.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 })
		switch inEast := slices.Contains(c.Nodes[East], n); {
		case !hasShard && inEast:
			spare = n
		case inEast && holder == nil && n != c.Leader(East, 0):
			holder = n
		case hasShard:
			c.Spoil(n, "a")
		}
	}
	c.SpoilLogs("a", East, West)
	holder.Kill()
	c.Run(100 * time.Second)
	c.Isolate(East)
	c.Run(10 * time.Second)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 30)
	c.Run(20 * time.Second)
	c.Heal()
	c.Eventually("East has a stand-in", func() bool { return c.HasAlarm(East, "came with a re-seed") })
	return c, holder, spare
}

func TestAReplacedNodeKeepsItsReplicaWhileTheShardHasAStandIn(t *testing.T) {
	c, holder, _ := standInForARecordOnAReplacedNode(t)
	c.ReturnUnasked(holder)
	c.AwaitRecordInBothRegions("a")
}

// The node that took the holder's place dies, so the shard is placed on the holder again.
func TestARecordOutlivesASnapshotThatHasAStandInForIt(t *testing.T) {
	c, holder, spare := standInForARecordOnAReplacedNode(t)
	spare.Kill()
	c.ReturnUnasked(holder)
	c.Eventually("the holder's replica is ready", func() bool {
		return slices.ContainsFunc(holder.Core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == 0 && r.Status.Ready })
	})
	c.StartNode(East, spare, spare.Disk)
	c.AwaitRecordInBothRegions("a")
}

// The two nodes that are up have written the entry off by the time that the link heals.
func TestASalvageWaitsForTheOnlyNodeThatHasAStrandedWrite(t *testing.T) {
	c := Stocked(t)
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	holder := c.Nodes[East][0]
	for _, n := range c.Nodes[East][1:] {
		c.Spoil(n, "x")
	}
	holder.Kill()
	c.Run(5 * time.Second)
	for range 4 {
		c.Do(East, Get("acme", "x", ""))
	}
	c.Run(70 * time.Second)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Run(30 * time.Second)
	c.StartNode(East, holder, holder.Disk)
	c.Converge()
	first := c.Must(West, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{Limit: 1}}}).GetListStranded().Items[0]
	Equal(c, "the document of the ledger's first item", string(first.Ops[0].Value), Scrambled("x"))
}

// West has written the record since the stranded write, and then lost it.
func TestAStrandedWriteToAStandInHasAnUnknownConflict(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Cut()
	c.Must(East, Put("acme", "a", `"stranded"`, ""))
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "a", Scrambled("a2"), ""))
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.PutFiller(West, 30)
	c.Checkpoint()
	c.SpoilEverywhere("a2", West)
	for range 3 {
		c.Do(West, Get("acme", "a", ""))
	}
	c.Run(20 * time.Second)
	c.Heal()
	c.Run(100 * time.Second)
	c.Must(West, Failback(East))
	c.Run(20 * time.Second)
	item := c.Ledger(East)[0]
	Equal(c, "the conflict", item.Conflict, pb.StrandedConflict_STRANDED_CONFLICT_UNKNOWN)
	Equal(c, "that the current document is omitted", item.CurrentOmitted, true)
}

// The salvage waits for the only node that has a stranded write until that node is replaced, and then goes on without the write.
func TestAReplacedNodeFilesWhatASalvageWentWithout(t *testing.T) {
	c := NewClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 5*time.Minute })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.Checkpoint()
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	placed := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return !HasShard(n) })
	holder := placed[0]
	for _, n := range placed[1:] {
		c.Spoil(n, "x")
	}
	holder.Kill()
	c.Run(5 * time.Second)
	for range 4 {
		c.Do(East, Get("acme", "x", ""))
	}
	c.Run(75 * time.Second)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Run(6 * time.Minute)
	c.StartNode(East, holder, holder.Disk)
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "that the replaced node still has its replica", HasShard(holder), false)
	c.WantInForceOrFiled(West, "acme", "x")
	Equal(c, "the open items", c.Status(West).StrandedOpen, Fillers+1)
}

// East's stand-in is damaged on its three replicas, so its snapshot names the stand-in's checksum. West has found the record again.
func TestAReseedKeepsARecordWhoseStandInTheSenderHasLost(t *testing.T) {
	c := StockedOnATinyBudget(t)
	holder := standInForARecordOnADownNode(c)
	c.Checkpoint()
	c.Isolate(West)
	c.StartNode(West, holder, holder.Disk)
	c.Run(10 * time.Second)
	c.AwaitOwner("acme", East)
	c.PutFiller(East, 30)
	c.Checkpoint()
	for _, n := range c.Nodes[East] {
		for _, folder := range []string{StoreFolder, LogFolder} {
			names, _ := n.Disk.List(folder)
			for _, name := range names {
				n.Disk.Spoil(folder+name, func(data []byte) {
					if at := bytes.Index(data, bytes.Repeat([]byte("0"), 100)); at >= 0 {
						data[at+50] ^= 1
					}
				})
			}
		}
	}
	for range 3 {
		c.Do(East, Get("acme", "a", ""))
	}
	c.Run(70 * time.Second)
	c.Heal()
	c.Run(300 * time.Second)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "the record", string(c.Must(region, Get("acme", "a", "")).GetGet().Value), Scrambled("a"))
	}
}

// East has a stand-in for a record, and West's only sound copy is on a node that is down and has been replaced. East then re-seeds West.
// That node returns after the search for the record has failed, and before West gives up its old keys.
func TestAReseedKeepsARecordThatIsRepairedDuringTheTransfer(t *testing.T) {
	c := NewClusterOf(t, 4, TinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter, c.SnapshotPieceBytes = 1, 15*time.Second, 100 })
	c.Create("acme", East)
	for i := range 200 {
		c.Must(East, Put("acme", fmt.Sprint("k", i), Noise(i, 200), ""))
	}
	c.Must(East, Put("acme", "z", Scrambled("z"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	var holder *Node
	for _, n := range c.Nodes[West] {
		if HasShard(n) && holder == nil && n != c.Leader(West, 0) {
			holder = n
		} else if HasShard(n) {
			c.Spoil(n, "z")
		}
	}
	c.SpoilLogs("z", West)
	holder.Kill()
	c.Run(5 * time.Second)
	c.RestartWith(East, nil)
	c.Run(150 * time.Second)
	Equal(c, "that East has a stand-in", c.HasAlarm(East, "came with a re-seed"), true)

	c.Cut()
	c.Must(West, Put("acme", "stranded", "1", ""))
	c.Isolate(West)
	c.Run(10 * time.Second)
	c.AwaitOwner("acme", East)
	c.PutFiller(East, 30)
	c.Run(20 * time.Second)
	c.Heal()
	c.Run(4 * time.Second)
	c.StartNode(West, holder, holder.Disk)
	c.Run(300 * time.Second)
	c.ReadsEverywhere(East, "z", Scrambled("z"))
	c.ReadsEverywhere(West, "z", Scrambled("z"))
}

// Two of West's replicas have lost an item, and the third is down while an empty East is re-seeded. That node then returns.
func TestAnItemThatAReseedWentWithoutArrivesOnceItIsFound(t *testing.T) {
	c := Stocked(t)
	c.Strand("acme", Put("acme", "x", Scrambled("x"), ""))
	c.BringBack(East)
	c.PutFiller(West, 100)
	c.Checkpoint()
	holder := c.Nodes[West][0]
	for _, n := range c.Nodes[West][1:] {
		c.Spoil(n, "x")
	}
	holder.Kill()
	c.Run(5 * time.Second)
	c.RestartWith(East, nil)
	c.Run(2 * time.Minute)
	Equal(c, "that East names the item", c.HasAlarm(East, "came with a re-seed"), true)
	complete := func() string {
		page := c.Must(East, &pb.Request{Body: &pb.Request_ListStranded{ListStranded: &pb.ListStrandedRequest{}}}).GetListStranded()
		return fmt.Sprint(page.Complete, c.Status(East).StrandedComplete)
	}
	Equal(c, "that a page and the status call the ledger complete", complete(), "false false")
	c.StartNode(West, holder, holder.Disk)
	c.Eventually("East's alarm ends", func() bool { return !c.HasAlarm(East, "came with a re-seed") })
	Equal(c, "the document of East's item", string(c.Ledger(East)[0].Ops[0].Value), Scrambled("x"))
	c.Eventually("both call it complete", func() bool { return complete() == "true true" })
	c.Converge()
}

// West's three replicas lose an entry of East's log, which East has whole. East is re-seeded before West has asked for it.
func TestAReseedKeepsARunOfALogThatTheSenderHasWrittenOff(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention, c.LogBudgetBytes = 1, time.Hour, 1000 })
	c.Create("acme", East)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Must(East, Put("acme", "x", "1", ""))
	c.PutFiller(East, 40) // Only the stores have the entry now.
	c.Checkpoint()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.PutFiller(West, 30)
	c.Checkpoint()
	c.SpoilEverywhere("x", West)
	read := &pb.Request{Body: &pb.Request_ReadLog{ReadLog: &pb.ReadLogRequest{Origin: East, After: new(uint64(0))}}}
	for range 3 {
		c.Expect(pb.Code_CODE_UNAVAILABLE, West, read)
	}
	c.Run(20 * time.Second)
	reseedBeforeWestRepairs(c)
	c.Run(3 * time.Minute)
	for _, region := range []pb.Region{East, West} {
		Equal(c, "that the log has the entry", strings.Contains(c.Must(region, read).String(), Scrambled("x")[1:60]), true)
	}
}

// East has record "a" whole only in one follower's Raft log. That node stalls just as it is asked to search its log.
func TestAReseedKeepsARecordWhoseHolderStallsDuringTheSearch(t *testing.T) {
	c := NewCluster(t, TinyBudget, func(c *core.Config) { c.Shards, c.SnapshotPieceBytes = 1, 4000 })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.Checkpoint()
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	for i := range 800 {
		c.Must(West, Put("acme", fmt.Sprint("k", i), Noise(i, 2000), ""))
	}
	writeOffInWest(c)
	leader, others := c.LeaderOf(East, "acme")
	holder := others[0]
	c.SpoilStores("a", East)
	for _, n := range []*Node{leader, others[1]} {
		c.SpoilIn(n, LogFolder, "a", func([]byte) bool { return true })
	}
	c.DropFrom(West, func(topic machine.Topic, body []byte) bool { return len(askedForRepair(topic, body)) > 0 })
	sent, stalls := c.Sent, true
	c.Sent = func(from machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		sent(from, to, topic, body)
		if stalls && to == holder.Peer && slices.ContainsFunc(askedForRepair(topic, body), (*replicapb.RepairRequest).GetSearch) {
			stalls = false
			holder.Machine.Pause()
			c.After(3*time.Second, holder.Machine.Resume)
		}
	}
	c.Eventually("East is re-seeded", func() bool { return c.AtRest(East) && c.AtRest(West) })
	c.PutFiller(West, 100)
	c.Heal()
	c.Run(5 * time.Minute)
	c.AwaitRecordInBothRegions("a")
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
	c := StockedOnATinyBudget(t)
	c.Isolate(East)
	c.SpoilEverywhere("a", East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.Isolate(East)
	c.Run(20 * time.Second)
	c.PutFiller(West, 30)
	c.Must(West, Put("acme", "later", "1", ""))
	c.Checkpoint()
	c.Heal()
	c.Eventually("East is re-seeded again", func() bool { return string(c.Do(East, Get("acme", "later", "")).GetGet().GetValue()) == "1" })
	c.Insist(West, Put("acme", "a", `"new"`, ""), "")
	c.Run(2 * time.Minute)
	c.Eventually("no damage is left", c.Undamaged)
	c.Converge()
}

// East's disks return wrong bytes for "a" while it is re-seeded, so it takes a stand-in and keeps its old bank. They then recover,
// but all three replicas lose the shard's state, and with it the fact that the bank is kept.
func TestAReassemblyThatHasLostItsStateSearchesTheKeptBank(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Isolate(East)
	sound := c.Disks(East)
	c.SpoilEverywhere("a", East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.Checkpoint()
	c.SpoilState(c.Nodes[East])
	for i, n := range c.Nodes[East] {
		recoverRecord(c, n, sound[i], "a")
	}
	unasked := func() {
		c.DropFrom(West, func(topic machine.Topic, body []byte) bool { return len(askedForRepair(topic, body)) > 0 })
	}
	unasked()
	c.StartRegion(East)
	c.AwaitSurrender()
	c.Cut()
	c.Checkpoint()
	for _, n := range c.Nodes[East] {
		for s := range n.Core.Replicas {
			Equal(c, "that "+n.Name+" has given way, and keeps the old bank", s.ShardState().Damaged && s.State().OldBankKept, true)
		}
	}
	unasked()
	c.Eventually("East is re-seeded again", func() bool { return c.AtRest(East) && c.AtRest(West) })
	c.Checkpoint()
	c.Heal()
	c.Run(2 * time.Minute)
	c.AwaitRecordInBothRegions("a")
}

// recoverRecord has a node's disk return the segments with a record as an earlier copy has them.
func recoverRecord(c *Cluster, n *Node, sound *memfs.FS, key string) {
	c.SpoilShardZero(n, func(name string, data []byte) {
		if was, _ := sound.UnsafeGetFileDataBuffer(StoreFolder + name); strings.Contains(string(was), Scrambled(key)[:60]) {
			copy(data, was)
		}
	})
}

// East is re-seeded with a stand-in. One of its nodes is then down for long, and its disk recovers the record. It returns just as another dies.
func TestAReplicaThatHasTheRecordOfAStandInStillGivesItsShardAQuorum(t *testing.T) {
	c := StockedOnATinyBudget(t)
	c.Isolate(East)
	sound := c.Disks(East)
	c.SpoilEverywhere("a", East)
	writeOffInWest(c)
	reseedBeforeWestRepairs(c)
	c.Checkpoint()
	holder := c.Nodes[East][0]
	holder.Crash()
	recoverRecord(c, holder, sound[0], "a")
	c.Run(5 * time.Second)
	c.PutFiller(West, 100)
	c.Checkpoint()
	c.Nodes[East][1].Kill()
	c.StartNode(East, holder, holder.Disk)
	c.Insist(West, Put("acme", "later", "1", ""), "")
	c.Run(3 * time.Minute)
	Equal(c, "West's backlog", c.Status(West).Link.BacklogEvents, 0)
	c.StartNode(East, c.Nodes[East][1], c.Nodes[East][1].Disk)
	c.AwaitRecordInBothRegions("a")
}
