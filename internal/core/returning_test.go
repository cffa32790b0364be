package core_test

import (
	"bytes"
	"path"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The old disk's records are intact, but not the state that says which incarnations they are of. Its Raft log has a summary of that.
func TestAnOldDiskThatHasLostItsStateFilesNoWriteThatIsInForce(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.create("acme", east)
	c.must(east, put("acme", "kept", scrambled("kept"), ""))
	c.must(east, put("acme", "order", scrambled("placed"), ""))
	c.pushOutOfTheRaftLog()
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.checkpoint()
	n := c.nodes[east][0]
	c.spoilState([]*node{n})
	c.spoilText(n, "east-1") // among the members, in the record of what it has applied
	old := n.synced()
	c.restartWith(east, nil)
	c.heal()
	c.awaitOwner("acme", west)
	c.must(west, put("acme", "order", scrambled("shipped"), ""))
	c.converge()
	c.putBack(n, old)
	c.Run(time.Minute)
	c.wantLedger("x:open")
}

// The summary names only the latest incarnation, which both regions have lost. So nothing tells whether the older records are in force.
func TestARecordOfAnUnknownIncarnationIsNotFiledAsOutOfForce(t *testing.T) {
	c := stocked(t)
	c.must(east, put("acme", "order", scrambled("placed"), ""))
	c.converge()
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.restartWith(east, c.disks(east))
	c.converge()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	n := c.nodes[east][0]
	c.spoilState([]*node{n})
	current := n.synced()
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.must(east, put("acme", "order", scrambled("shipped"), ""))
	c.putBack(n, current)
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
	for _, item := range wholeLedger(c, west) {
		if key := item.Ops[0].Key; slices.Contains(stock, key) || key == "order" && !item.MayBeInForce {
			t.Fatalf("the write to %q is in force, and is filed with may_be_in_force %v", key, item.MayBeInForce)
		}
	}
}

// East is re-seeded on empty disks, so nothing there is damaged, and only the stand-in says that a record is lacking.
func TestAnOldDiskThatHasMovedAwayKeepsItsKeysWhileTheShardHasAStandIn(t *testing.T) {
	c := newClusterOf(t, 4, tinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, 15*time.Second })
	c.create("acme", east)
	c.must(east, put("acme", "a", scrambled("a"), ""))
	c.putFiller(east, 100)
	c.checkpoint()
	holder := c.nodes[east][slices.IndexFunc(c.nodes[east], hasShard)]
	old := holder.synced()
	c.kill(east)
	for _, n := range c.nodes[west] {
		if hasShard(n) {
			c.spoil(n, "a")
		}
	}
	c.spoilLogs("a", west)
	c.restartWith(east, nil)
	c.eventually("East has a stand-in", func() bool { return c.hasAlarm(east, "came with a re-seed") })
	holder.kill()
	c.Run(time.Minute)
	holder.disk = old
	clear(holder.watermark[:])
	c.returnUnasked(holder)
	c.awaitRecordInBothRegions("a")
}

func TestTheOutboxOfAReturningDiskThatHasLostItsManifestsReachesTheLedger(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	n := c.nodes[east][0]
	n.kill()
	n.disk = disks[0]
	c.spoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}

func TestAReturningDiskThatHasLostItsIndexKeepsItsFiles(t *testing.T) {
	for name, damage := range map[string]func(*cluster, *node){
		"both manifests and the footers": func(c *cluster, n *node) {
			c.spoilFooters(n, 0)
			c.spoilShardZero(n, func(name string, data []byte) {
				if strings.HasPrefix(name, "MANIFEST") {
					clear(data)
				}
			})
		},
		"a page": func(c *cluster, n *node) { c.spoilText(n, "acme") },
	} {
		t.Run(name, func(t *testing.T) {
			const alarm = "has kept the files of a replica with a damaged index in "
			c, disks := reseededWithoutItsDisks(t)
			n := c.nodes[east][0]
			n.kill()
			n.disk = disks[0]
			damage(c, n)
			c.putBack(n, disks[0])
			c.Run(time.Minute)
			c.converge()
			names, _ := n.disk.List(unfiledFolder)
			equal(c, "the folders that are kept", len(names), 1)
			dir := path.Join(unfiledFolder, names[0])
			equal(c, "that an alarm names it", c.hasAlarm(east, alarm+dir), true)

			n.kill()
			c.startNode(east, n, n.disk)
			c.Run(15 * time.Second)
			equal(c, "that the alarm outlasts a restart", c.hasAlarm(east, alarm+dir), true)
			names, _ = n.disk.List(dir)
			equal(c, "that the files have the write", slices.ContainsFunc(names, func(name string) bool {
				data, _ := durable.ReadFile(n.disk, path.Join(dir, name))
				return bytes.Contains(data, []byte(scrambled("x")))
			}), true)

			equal(c, "the error in taking them away", n.disk.RemoveAll(dir), nil)
			c.Run(5 * time.Second)
			equal(c, "that the alarm goes on", c.hasAlarm(east, alarm), false)
		})
	}
}

// The pages with the keys of the write's entry and of its record are both destroyed. Their values are intact, and nothing says where they lie.
func TestAWriteThatDestroyedPagesOfAReturningDiskHideReachesTheLedger(t *testing.T) {
	c := stocked(t)
	c.must(east, put("acme", "small", `"the only page"`, ""))
	c.checkpoint()
	disks := c.loseInACut(func() {
		c.must(east, put("acme", "x", scrambled("x"), ""))
		c.pushOutOfTheRaftLog()
	})
	n := c.nodes[east][0]
	n.kill()
	n.disk = disks[0]
	c.spoilText(n, "the only page")
	c.spoilPagesOfEastsLog(n)
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}

// Only the absence of its record tells of the delete.
func TestADeleteThatBothRegionsHaveLostReachesTheLedger(t *testing.T) {
	c := stocked(t)
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "a", "", ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	current := c.disks(east)[0]
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.putBack(c.nodes[east][0], current)
	c.Run(time.Minute)
	filed := slices.ContainsFunc(wholeLedger(c, west), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "a" })
	equal(c, "that the delete is in force or filed", filed || c.do(west, get("acme", "a", "")).GetError().GetCode() == pb.Code_CODE_NOT_FOUND, true)
}

// A takeover sets a stranded quota again.
func TestAQuotaOnAReturningDiskIsSetAgain(t *testing.T) {
	c := stocked(t)
	c.cut()
	c.must(east, setQuota("acme", new(uint64(1<<30))))
	disks := c.disks(east)
	c.restartWith(east, nil)
	c.heal()
	c.awaitOwner("acme", west)
	c.converge()
	c.putBack(c.nodes[east][0], disks[0])
	c.Run(time.Minute)
	equal(c, "the quota", c.tenant(west, "acme").GetMaxBytes(), 1<<30)
}

// The others elect a leader and write, which shows that the old leader's last entry was never committed. Only then do they list a possible loss.
func TestAWriteThatAnElectionOverruledIsNotFiled(t *testing.T) {
	c := oneShard(t)
	leader, others := c.leaderOf(east, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.peer) != (to == leader.peer) }
	leader.core.Submit("test", []*pb.Request{put("acme", "never", scrambled("never"), "")}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.kill()
	c.heal()
	c.Run(5 * time.Second)
	c.must(east, put("acme", "b", "1", ""))
	c.kill(east)
	for _, n := range others {
		c.putBack(n, n.disk)
	}
	c.Run(5 * time.Second)
	c.must(east, vouch("disks"))
	c.Run(20 * time.Second)
	c.putBack(leader, leader.disk)
	c.Run(30 * time.Second)
	c.wantLedger("")
}

// The old leader's write was acknowledged, and the follower that had it is on an older disk. The others' new term then proves nothing.
func TestAWriteThatOnlyALossyRestartOverruledIsFiled(t *testing.T) {
	c := oneShard(t)
	c.cut()
	leader, _ := c.leaderOf(east, "acme")
	old := c.disks(east)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.kill(east)
	c.heal()
	for i, n := range c.nodes[east] {
		if n != leader {
			c.putBack(n, old[i])
		}
	}
	c.Run(5 * time.Second)
	c.must(east, vouch("disks"))
	c.Run(20 * time.Second)
	c.must(east, put("acme", "b", "1", ""))
	c.putBack(leader, leader.disk)
	c.Run(30 * time.Second)
	c.wantLedger("x:open")
}

// All the writes had crossed the link, so none is filed, though each is dated a day before the last.
func TestWritesAfterALostEntryAreFoundInTheOutboxWhateverTheCalendars(t *testing.T) {
	c := oneShard(t)
	for _, key := range []string{"lost", "b", "c", "d"} {
		for _, n := range c.nodes[east] {
			n.machine.WallError -= 24 * time.Hour
		}
		c.must(east, put("acme", key, scrambled(key), ""))
	}
	c.converge()
	c.loseEntry(east, "lost")
	c.Run(30 * time.Second)
	c.wantLedger("")
}

// The entry is destroyed on two replicas, so the salvage makes the write up from its record. The third then returns with all of it.
func TestAWriteThatIsFiledIncompleteAndWholeIsReplayedOnce(t *testing.T) {
	c := newClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 15*time.Second })
	c.create("acme", east)
	c.cut()
	key := scrambled("key")[1:121] // so long that the entry does not lie in the index
	commit := put("acme", "x", scrambled("x"), "")
	commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: key})
	c.must(east, commit)
	c.pushOutOfTheRaftLog()
	placed := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return !hasShard(n) })
	holder := placed[0]
	holder.kill()
	for _, n := range placed[1:] {
		blank := func(data []byte) { copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key)))) }
		c.spoilShardZero(n, func(_ string, data []byte) { blank(data) })
		names, _ := n.disk.List(logFolder)
		for _, name := range names {
			_ = n.disk.Spoil(logFolder+name, blank)
		}
	}
	c.Run(90 * time.Second)
	c.isolate(east)
	c.awaitOwner("acme", west)
	c.heal()
	c.Run(2 * time.Minute)
	c.startNode(east, holder, holder.disk)
	c.Run(time.Minute)
	c.converge()
	equal(c, "the open items", c.status(west).StrandedOpen, fillers+2)
	before := c.tenant(west, "acme").Seq
	for _, item := range c.ledger(west) {
		if item.Ops[0].Key == "x" {
			c.must(west, force(item.Id))
		}
	}
	equal(c, "the times that it was made", c.tenant(west, "acme").Seq-before, 1)
}

// Two pairs of disks are each vouched for, and go on by themselves. The node that has the loser's write returns once it has been replaced.
func TestTheLossOfARivalThatHasMovedAwayIsListed(t *testing.T) {
	c := newClusterOf(t, 4, manualFailover, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, time.Minute })
	c.create("acme", east)
	c.converge()
	placed := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return !hasShard(n) })
	rival, shared, winner := placed[0], placed[1], placed[2]
	spare := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool { return !hasShard(n) })]
	goOnWith := func(n *node, sharedDisk, spareDisk *memfs.FS) {
		c.putBack(n, n.disk)
		c.putBack(shared, sharedDisk)
		c.putBack(spare, spareDisk)
		c.must(east, vouch("disks"))
		c.Run(15 * time.Second)
	}
	c.kill(east)
	oldShared, oldSpare := shared.synced(), spare.synced()
	goOnWith(winner, shared.disk, spare.disk)
	c.converge()
	listed := c.status(east).LossesOpen
	c.kill(east)
	newShared, newSpare := shared.synced(), spare.synced()

	c.cut()
	goOnWith(rival, oldShared, oldSpare)
	c.must(east, vouch("region"))
	c.Run(15 * time.Second)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.kill(east)
	c.heal()

	goOnWith(winner, newShared, newSpare)
	c.Run(3 * time.Minute)
	equal(c, "that a loss is listed as the rival is retired", c.status(east).LossesOpen > listed, true)
	c.must(east, clearLosses(c.losses(east)...))
	c.putBack(rival, rival.disk)
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
	equal(c, "that the write awaits a decision", c.status(east).StrandedOpen > 0, true)
	equal(c, "that the rival's node still has a replica", hasShard(rival), false)
	c.Run(time.Minute)
	equal(c, "the losses that are listed again", c.status(east).LossesOpen, 0)
	c.must(east, put("acme", "y", "1", ""))
}
