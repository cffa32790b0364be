package olddisks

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
	"tidewell.dev/homeport/test/knownissue"
	. "tidewell.dev/homeport/test/stories"
)

// The old disk's records are intact, but not the state that says which incarnations they are of. Its Raft log has a summary of that.
func TestAnOldDiskThatHasLostItsStateFilesNoWriteThatIsInForce(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "kept", Scrambled("kept"), ""))
	c.Must(East, Put("acme", "order", Scrambled("placed"), ""))
	c.PushOutOfTheRaftLog()
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Checkpoint()
	n := c.Nodes[East][0]
	c.SpoilState([]*Node{n})
	c.SpoilText(n, "east-1") // among the members, in the record of what it has applied
	old := n.Synced()
	c.RestartWith(East, nil)
	c.Heal()
	c.AwaitOwner("acme", West)
	c.Must(West, Put("acme", "order", Scrambled("shipped"), ""))
	c.Converge()
	c.PutBack(n, old)
	c.Run(time.Minute)
	c.WantLedger("x:open")
}

// The summary names only the latest incarnation, which both regions have lost. So nothing tells whether the older records are in force.
func TestARecordOfAnUnknownIncarnationIsNotFiledAsOutOfForce(t *testing.T) {
	c := Stocked(t)
	c.Must(East, Put("acme", "order", Scrambled("placed"), ""))
	c.Converge()
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.RestartWith(East, c.Disks(East))
	c.Converge()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	n := c.Nodes[East][0]
	c.SpoilState([]*Node{n})
	current := n.Synced()
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.Must(East, Put("acme", "order", Scrambled("shipped"), ""))
	c.PutBack(n, current)
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
	for _, item := range WholeLedger(c, West) {
		if key := item.Ops[0].Key; slices.Contains(Stock, key) || key == "order" && !item.MayBeInForce {
			t.Fatalf("the write to %q is in force, and is filed with may_be_in_force %v", key, item.MayBeInForce)
		}
	}
}

// East is re-seeded on empty disks, so nothing there is damaged, and only the stand-in says that a record is lacking.
func TestAnOldDiskThatHasMovedAwayKeepsItsKeysWhileTheShardHasAStandIn(t *testing.T) {
	c := NewClusterOf(t, 4, TinyBudget, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, 15*time.Second })
	c.Create("acme", East)
	c.Must(East, Put("acme", "a", Scrambled("a"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	holder := c.Nodes[East][slices.IndexFunc(c.Nodes[East], HasShard)]
	old := holder.Synced()
	c.Kill(East)
	for _, n := range c.Nodes[West] {
		if HasShard(n) {
			c.Spoil(n, "a")
		}
	}
	c.SpoilLogs("a", West)
	c.RestartWith(East, nil)
	c.Eventually("East has a stand-in", func() bool { return c.HasAlarm(East, "came with a re-seed") })
	holder.Kill()
	c.Run(time.Minute)
	holder.Disk = old
	clear(holder.Watermark[:])
	c.ReturnUnasked(holder)
	c.AwaitRecordInBothRegions("a")
}

func TestTheOutboxOfAReturningDiskThatHasLostItsManifestsReachesTheLedger(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = disks[0]
	c.SpoilShardZero(n, func(name string, data []byte) {
		if strings.HasPrefix(name, "MANIFEST") {
			clear(data)
		}
	})
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}

func TestAReturningDiskThatHasLostItsIndexKeepsItsFiles(t *testing.T) {
	for name, damage := range map[string]func(*Cluster, *Node){
		"both manifests and the footers": func(c *Cluster, n *Node) {
			c.SpoilFooters(n, 0)
			c.SpoilShardZero(n, func(name string, data []byte) {
				if strings.HasPrefix(name, "MANIFEST") {
					clear(data)
				}
			})
		},
		"a page": func(c *Cluster, n *Node) { c.SpoilText(n, "acme") },
	} {
		t.Run(name, func(t *testing.T) {
			const alarm = "has kept the files of a replica with a damaged index in "
			c, disks := ReseededWithoutItsDisks(t)
			n := c.Nodes[East][0]
			n.Kill()
			n.Disk = disks[0]
			damage(c, n)
			c.PutBack(n, disks[0])
			c.Run(time.Minute)
			c.Converge()
			names, _ := n.Disk.List(UnfiledFolder)
			Equal(c, "the folders that are kept", len(names), 1)
			dir := path.Join(UnfiledFolder, names[0])
			Equal(c, "that an alarm names it", c.HasAlarm(East, alarm+dir), true)

			n.Kill()
			c.StartNode(East, n, n.Disk)
			c.Run(15 * time.Second)
			Equal(c, "that the alarm outlasts a restart", c.HasAlarm(East, alarm+dir), true)
			names, _ = n.Disk.List(dir)
			Equal(c, "that the files have the write", slices.ContainsFunc(names, func(name string) bool {
				data, _ := durable.ReadFile(n.Disk, path.Join(dir, name))
				return bytes.Contains(data, []byte(Scrambled("x")))
			}), true)

			Equal(c, "the error in taking them away", n.Disk.RemoveAll(dir), nil)
			c.Run(5 * time.Second)
			Equal(c, "that the alarm goes on", c.HasAlarm(East, alarm), false)
		})
	}
}

// The pages with the keys of the write's entry and of its record are both destroyed. Their values are intact, and nothing says where they lie.
func TestAWriteThatDestroyedPagesOfAReturningDiskHideReachesTheLedger(t *testing.T) {
	c := Stocked(t)
	c.Must(East, Put("acme", "small", `"the only page"`, ""))
	c.Checkpoint()
	disks := c.LoseInACut(func() {
		c.Must(East, Put("acme", "x", Scrambled("x"), ""))
		c.PushOutOfTheRaftLog()
	})
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = disks[0]
	c.SpoilText(n, "the only page")
	c.SpoilPagesOfEastsLog(n)
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}

// Only the absence of its record tells of the delete.
func TestADeleteThatBothRegionsHaveLostReachesTheLedger(t *testing.T) {
	c := Stocked(t)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "a", "", ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	current := c.Disks(East)[0]
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.PutBack(c.Nodes[East][0], current)
	c.Run(time.Minute)
	filed := slices.ContainsFunc(WholeLedger(c, West), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "a" })
	Equal(c, "that the delete is in force or filed", filed || c.Do(West, Get("acme", "a", "")).GetError().GetCode() == pb.Code_CODE_NOT_FOUND, true)
}

// A takeover sets a stranded quota again.
func TestAQuotaOnAReturningDiskIsSetAgain(t *testing.T) {
	InEachWay(t, func(t *testing.T) {
		c := Stocked(t)
		disks := c.LoseInACut(func() { c.Must(East, SetQuota("acme", new(uint64(1<<30)))) })
		c.PutBack(c.Nodes[East][0], disks[0])
		c.Run(time.Minute)
		Equal(c, "the quota", c.Tenant(West, "acme").GetMaxBytes(), 1<<30)
	})
}

// The others elect a leader and write, which shows that the old leader's last entry was never committed. Only then do they list a possible loss.
// restartOver has East lose power just as its leader has taken a request that no follower has. The others go on without
// it. Every node then sees just what it would if a follower had had the request, and were back on an old disk.
func restartOver(c *Cluster, request *pb.Request) {
	leader, others := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.Peer) != (to == leader.Peer) }
	leader.Core.Submit("test", []*pb.Request{request}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	c.Kill(East)
	c.Heal()
	for _, n := range others {
		c.PutBack(n, n.Disk)
	}
	c.Run(5 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Run(20 * time.Second)
	c.PutBack(leader, leader.Disk)
	c.Run(30 * time.Second)
}

// TestAWriteThatOnlyALossyRestartOverruledIsFiled is the run that this one cannot be told from.
func TestAWriteThatWasNeverCommittedIsNotFiledAfterALossyRestart(t *testing.T) {
	knownissue.Stands(t, 21, "the ledger of east is never:open")
	c := OneShard(t)
	restartOver(c, Put("acme", "never", Scrambled("never"), ""))
	c.WantLedger("")
}

// A survivor acknowledges a quota by itself, so West cannot tell either.
func TestAQuotaThatWasNeverCommittedIsNotMadeAfterALossyRestart(t *testing.T) {
	knownissue.Stands(t, 21, "the quota in east is 1073741824")
	c := OneShard(t)
	c.Kill(West)
	c.Run(15 * time.Second)
	restartOver(c, SetQuota("acme", new(uint64(1<<30))))
	c.BringBack(West)
	c.Run(30 * time.Second)
	c.WantQuota("acme", 0)
}

func TestAWriteThatAnElectionOverruledIsNotFiled(t *testing.T) {
	c := OneShard(t)
	leader, others := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.Peer) != (to == leader.Peer) }
	leader.Core.Submit("test", []*pb.Request{Put("acme", "never", Scrambled("never"), "")}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.Kill()
	c.Heal()
	c.Run(5 * time.Second)
	c.Must(East, Put("acme", "b", "1", ""))
	c.Kill(East)
	for _, n := range others {
		c.PutBack(n, n.Disk)
	}
	c.Run(5 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Run(20 * time.Second)
	c.PutBack(leader, leader.Disk)
	c.Run(30 * time.Second)
	c.WantLedger("")
}

// The old leader's write was acknowledged, and the follower that had it is on an older disk. The others' new term then proves nothing.
func TestAWriteThatOnlyALossyRestartOverruledIsFiled(t *testing.T) {
	c := OneShard(t)
	c.Cut()
	leader, _ := c.LeaderOf(East, "acme")
	old := c.Disks(East)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Kill(East)
	c.Heal()
	for i, n := range c.Nodes[East] {
		if n != leader {
			c.PutBack(n, old[i])
		}
	}
	c.Run(5 * time.Second)
	c.Must(East, Vouch("disks"))
	c.Run(20 * time.Second)
	c.Must(East, Put("acme", "b", "1", ""))
	c.PutBack(leader, leader.Disk)
	c.Run(30 * time.Second)
	c.WantLedger("x:open")
}

// All the writes had crossed the link, so none is filed, though each is dated a day before the last.
func TestWritesAfterALostEntryAreFoundInTheOutboxWhateverTheCalendars(t *testing.T) {
	c := OneShard(t)
	for _, key := range []string{"lost", "b", "c", "d"} {
		for _, n := range c.Nodes[East] {
			n.Machine.WallError -= 24 * time.Hour
		}
		c.Must(East, Put("acme", key, Scrambled(key), ""))
	}
	c.Converge()
	c.LoseEntry(East, "lost")
	c.Run(30 * time.Second)
	c.WantLedger("")
}

// The entry is destroyed on two replicas, so the salvage makes the write up from its record. The third then returns with all of it.
func TestAWriteThatIsFiledIncompleteAndWholeIsReplayedOnce(t *testing.T) {
	c := NewClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, 15*time.Second })
	c.Create("acme", East)
	c.Cut()
	key := Scrambled("key")[1:121] // so long that the entry does not lie in the index
	commit := Put("acme", "x", Scrambled("x"), "")
	commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: key})
	c.Must(East, commit)
	c.PushOutOfTheRaftLog()
	placed := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return !HasShard(n) })
	holder := placed[0]
	holder.Kill()
	for _, n := range placed[1:] {
		blank := func(data []byte) { copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key)))) }
		c.SpoilShardZero(n, func(_ string, data []byte) { blank(data) })
		names, _ := n.Disk.List(LogFolder)
		for _, name := range names {
			_ = n.Disk.Spoil(LogFolder+name, blank)
		}
	}
	c.Run(90 * time.Second)
	c.Isolate(East)
	c.AwaitOwner("acme", West)
	c.Heal()
	c.Run(2 * time.Minute)
	c.StartNode(East, holder, holder.Disk)
	c.Run(time.Minute)
	c.Converge()
	Equal(c, "the open items", c.Status(West).StrandedOpen, Fillers+2)
	before := c.Tenant(West, "acme").Seq
	for _, item := range c.Ledger(West) {
		if item.Ops[0].Key == "x" {
			c.Must(West, Force(item.Id))
		}
	}
	Equal(c, "the times that it was made", c.Tenant(West, "acme").Seq-before, 1)
}

// Two pairs of disks are each vouched for, and go on by themselves. The node that has the loser's write returns once it has been replaced.
func TestTheLossOfARivalThatHasMovedAwayIsListed(t *testing.T) {
	c := NewClusterOf(t, 4, ManualFailover, func(c *core.Config) { c.Shards, c.ReplaceAfter = 1, time.Minute })
	c.Create("acme", East)
	c.Converge()
	placed := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return !HasShard(n) })
	rival, shared, winner := placed[0], placed[1], placed[2]
	spare := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool { return !HasShard(n) })]
	goOnWith := func(n *Node, sharedDisk, spareDisk *memfs.FS) {
		c.PutBack(n, n.Disk)
		c.PutBack(shared, sharedDisk)
		c.PutBack(spare, spareDisk)
		c.Must(East, Vouch("disks"))
		c.Run(15 * time.Second)
	}
	c.Kill(East)
	oldShared, oldSpare := shared.Synced(), spare.Synced()
	goOnWith(winner, shared.Disk, spare.Disk)
	c.Converge()
	listed := c.Status(East).LossesOpen
	c.Kill(East)
	newShared, newSpare := shared.Synced(), spare.Synced()

	c.Cut()
	goOnWith(rival, oldShared, oldSpare)
	c.Must(East, Vouch("region"))
	c.Run(15 * time.Second)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Kill(East)
	c.Heal()

	goOnWith(winner, newShared, newSpare)
	c.Run(3 * time.Minute)
	Equal(c, "that a loss is listed as the rival is retired", c.Status(East).LossesOpen > listed, true)
	c.Must(East, ClearLosses(c.Losses(East)...))
	c.PutBack(rival, rival.Disk)
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
	Equal(c, "that the write awaits a decision", c.Status(East).StrandedOpen > 0, true)
	Equal(c, "that the rival's node still has a replica", HasShard(rival), false)
	c.Run(time.Minute)
	Equal(c, "the losses that are listed again", c.Status(East).LossesOpen, 0)
	c.Must(East, Put("acme", "y", "1", ""))
}
