package core_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func hasReplicaOf(n *node, shard uint32) bool {
	return slices.ContainsFunc(n.core.Vitals().Replicas, func(r replica.ReplicaReport) bool { return r.ID == replica.GroupID(shard) })
}

// A record is written in a cut, and damaged on two replicas. The third has the only sound copy, is down, and is replaced.
// A replica that has moved away must stay while its leader has damage. That holds even if it has also missed a power loss
// of its cell, and its shard was so quiet that its Raft log had no entry left.
func TestAReplacedNodeThatMissedAPowerLossAsksBeforeItDeletesItsKeys(t *testing.T) {
	for _, powerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("powerLoss=", powerLoss), func(t *testing.T) {
			c := newClusterOf(t, 4, func(c *core.Config) { c.Shards, c.ReplaceAfter = 2, 15*time.Second })
			c.create("acme", east)
			quiet, busy := c.tenant(east, "acme").Shard, ""
			for i := 0; busy == ""; i++ {
				if c.create(fmt.Sprint("shop-", i), east); c.tenant(east, fmt.Sprint("shop-", i)).Shard != quiet {
					busy = fmt.Sprint("shop-", i)
				}
			}
			c.cut()
			c.must(east, put("acme", "x", scrambled("x"), ""))
			c.checkpoint()
			for i := range 100 { // The other shard's writes trim the log that both share.
				c.must(east, put(busy, "filler", noise(i, 8000), ""))
			}
			holder := c.nodes[east][slices.IndexFunc(c.nodes[east], func(n *node) bool {
				return hasReplicaOf(n, 0) && hasReplicaOf(n, 1) && n != c.leader(east, replica.GroupID(quiet))
			})]
			others := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return n == holder })
			holder.kill()
			for _, n := range others {
				if hasReplicaOf(n, quiet) {
					c.spoil(n, "x")
					c.spoilIn(n, logFolder, "x", func([]byte) bool { return true })
				}
			}
			c.Run(40 * time.Second)
			if powerLoss {
				for _, n := range others {
					n.kill()
				}
				for _, n := range others {
					c.startNode(east, n, n.disk)
				}
			}
			c.Run(15 * time.Second)
			equal(c, "that East knows of the damage", c.hasAlarm(east, `record "x"`), true)

			c.startNode(east, holder, holder.disk)
			c.Run(30 * time.Second)
			c.heal()
			c.Run(5 * time.Minute)
			for _, region := range []pb.Region{east, west} {
				filed := slices.ContainsFunc(c.ledger(region), func(w *pb.StrandedWrite) bool {
					return len(w.Ops) > 0 && string(w.Ops[0].Value) == scrambled("x")
				})
				if r := c.do(region, get("acme", "x", "")); string(r.GetGet().GetValue()) != scrambled("x") && !filed {
					t.Errorf("the acknowledged write is not in the ledger of %s, which answers %v", region.Name(), r)
				}
			}
		})
	}
}

// East has grown from three founders to six nodes. The founders lose their disks, and for 20 s cannot reach the other three,
// which have a shard on undamaged disks.
func TestTheUnsentWritesOfAShardThatWipedFoundersFoundAgainReachTheLedger(t *testing.T) {
	for name, apart := range map[string]bool{"out of reach": true, "control: within reach": false} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 6, manualFailover, func(c *core.Config) { c.Shards = 4 })
			tenant, later := c.tenantApartFromTheDirectory(east)
			all := c.nodes[east]
			equal(c, "the shard's first node", later[0].name, all[3].name)
			c.create(tenant, east)
			c.cut()
			c.must(east, put(tenant, "x", scrambled("x"), ""))

			isLater := func(p machine.Peer) bool { return p == later[0].peer || p == later[1].peer || p == later[2].peer }
			cut := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || apart && isLater(from) != isLater(to) }
			c.nodes[east] = all[:3] // so that their settings name only themselves as founders
			for _, n := range all[:3] {
				n.kill()
				c.startNode(east, n, memfs.NewCrashable())
			}
			c.nodes[east] = all
			c.Run(20 * time.Second)
			c.heal()
			c.Run(2 * time.Minute)
			c.wantInForceOrFiled(east, tenant, "x")
		})
	}
}

// Two replicas return on old disks and are vouched for by mistake. The third then returns with every write on a sound disk.
func TestTheOutboxOfAReplicaThatAVouchLeftOutReachesTheLedger(t *testing.T) {
	c := newCluster(t, manualFailover, func(c *core.Config) { c.Shards = 1 })
	c.create("acme", east)
	c.cut()
	away, old := c.leader(east, 0), c.disks(east)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.kill(east)
	for i, n := range c.nodes[east] {
		if n != away {
			c.startNode(east, n, old[i])
		}
	}
	c.heal()
	c.must(east, vouch("disks"))
	c.Run(40 * time.Second)
	c.startNode(east, away, away.disk)
	c.Run(2 * time.Minute)
	c.converge()
	c.wantInForceOrFiled(east, "acme", "x")
}

// The delete's entry is destroyed in East's three outboxes. Its command is intact in all three Raft logs.
func TestTheCommandOfADeleteWhoseEntryIsLostReachesTheLedger(t *testing.T) {
	c := stocked(t)
	key := c.loseADelete()
	c.kill(east)
	c.awaitOwner("acme", west)
	c.start(east)
	c.healsItself()
	c.wantLedger(key + ":open") // and none of the writes before it
}

// A leader stops with a write that no follower has, and its disk alone is damaged.
// No loss is listed, so nothing that the others lack was acknowledged, and the ledger must stay empty.
func TestARuinedDiskFilesNothingIfItsGroupHasLostNothing(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 96<<10 })
	c.create("acme", east)
	c.restartWith(east, c.disks(east)) // so that the group has a lineage
	c.converge()
	c.must(east, clearLosses(c.losses(east)...))
	for i := range 8 {
		c.must(east, put("acme", "a", c.noise(100+i), ""))
	}
	leader, _ := c.leaderOf(east, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.peer) != (to == leader.peer) }
	leader.core.Submit("test", []*pb.Request{put("acme", "never", scrambled("never"), "")}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.kill()
	c.heal()
	c.Run(5 * time.Second)
	c.putFiller(east, 30)
	c.checkpoint()

	c.spoilShardZero(leader, func(_ string, data []byte) { clear(data) })
	names, _ := leader.disk.List(logFolder)
	for _, name := range names {
		_ = leader.disk.Spoil(logFolder+name, func(data []byte) {
			if strings.HasSuffix(name, ".log") && !bytes.Contains(data, []byte("never")) {
				clear(data)
			}
		})
	}
	c.startNode(east, leader, leader.disk)
	c.Run(20 * time.Second)
	equal(c, "the open losses", c.status(east).LossesOpen, 0)
	equal(c, "the items of the ledger", len(c.ledger(east)), 0)
}

// The write had crossed the link, so it comes back from West. An operator who forced its item would undo any later write.
func TestARegionThatWasVouchedForFilesNoWriteThatTheOtherHas(t *testing.T) {
	c := oneShard(t)
	c.must(east, put("acme", "lost", scrambled("lost"), ""))
	token := c.must(east, put("acme", "crossed", "1", "")).GetCommit().Token
	c.converge()
	c.cut()
	c.loseEntry(east, "lost")
	c.Run(15 * time.Second)
	c.must(east, vouch("region"))
	c.Run(15 * time.Second)
	c.heal()
	c.converge()
	c.Run(10 * time.Second)
	c.must(east, get("acme", "crossed", token))
	equal(c, "the open items of the ledger", c.status(east).StrandedOpen, 0)
}

// wantInForceOrFiled demands that of an acknowledged put of scrambled(key).
func (c *cluster) wantInForceOrFiled(region pb.Region, tenant, key string) {
	c.Helper()
	isIt := func(item *pb.StrandedWrite) bool {
		return len(item.Ops) > 0 && string(item.Ops[0].Value) == scrambled(key)
	}
	if read := c.do(region, get(tenant, key, "")); string(read.GetGet().GetValue()) != scrambled(key) && !slices.ContainsFunc(wholeLedger(c, region), isIt) {
		c.Fatalf("the acknowledged write is neither in force (%v) nor in the ledger of %s", read.GetError().GetCode(), region.Name())
	}
}

const unfiledFolder = "data/copies/unfiled"

// reseededWithoutItsDisks has East acknowledge writes in a cut, and then start on empty folders. It returns East's real disks.
func reseededWithoutItsDisks(t *testing.T) (*cluster, []*memfs.FS) {
	c := stocked(t)
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.must(east, put("acme", "a", "", ""))
	c.pushOutOfTheRaftLog()
	c.must(east, put("acme", "y", scrambled("y"), "")) // It is in no checkpoint.
	disks := c.disks(east)
	c.restartWith(east, nil)
	c.heal()
	c.awaitOwner("acme", west)
	c.converge()
	return c, disks
}

func (c *cluster) putBack(n *node, disk *memfs.FS) {
	n.kill()
	clear(n.watermark[:])
	c.startNode(east, n, disk)
}

// wantUnsentWritesFiled demands each write of reseededWithoutItsDisks once and in order, and no other.
func (c *cluster) wantUnsentWritesFiled() {
	c.Helper()
	c.Run(time.Minute)
	c.converge()
	for _, region := range []pb.Region{east, west} {
		items := c.ledger(region)
		equal(c, "the open items", c.status(region).StrandedOpen, fillers+3)
		equal(c, "the first two", items[0].Ops[0].Key+items[1].Ops[0].Key, "xa")
		equal(c, "that some may be in force", slices.ContainsFunc(items, (*pb.StrandedWrite).GetMayBeInForce), false)
	}
	for _, n := range c.nodes[east] {
		names, _ := n.disk.List(unfiledFolder)
		equal(c, "the files that are left", len(names), 0)
	}
}

func TestDisksThatArePutBackOneAtATimeGiveTheLedgerTheirOutboxes(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	for i, n := range c.nodes[east] {
		c.putBack(n, disks[i])
		c.eventually("it is ready", n.core.Ready)
		c.Run(3 * time.Second)
	}
	c.wantUnsentWritesFiled()
}

// A new leader cannot know, in a cut, what the other region has.
func TestWritesThatWereSetAsideOutlastAPowerLoss(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	c.cut()
	c.restartInTurn(east)
	c.putBack(c.nodes[east][0], disks[0])
	c.Run(20 * time.Second)
	equal(c, "that an alarm says so", c.hasAlarm(east, "east-0 may have the only copy of writes to shard 0"), true)
	equal(c, "that the ledger is called complete", c.status(east).StrandedComplete, false)
	c.restartWith(east, c.disks(east))
	c.heal()
	c.wantUnsentWritesFiled()
}

func TestAReplicaThatCannotSetItsWritesAsideKeepsItsKeys(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	n, full := c.nodes[east][0], true
	n.fault = func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, unfiledFolder) {
			return syscall.ENOSPC
		}
		return nil
	}
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	equal(c, "that an alarm says so", c.hasAlarm(east, "its disk keeps it from handing them to the ledger"), true)
	full = false
	c.wantUnsentWritesFiled()
}

// The old disk has the writes in its Raft log. Both regions have them in force, and have trimmed their entries.
func TestAnOldDiskFilesNoWriteThatIsInForce(t *testing.T) {
	for name, wait := range map[string]func(*cluster){"before a checkpoint": func(*cluster) {}, "after one": (*cluster).checkpoint} {
		t.Run(name, func(t *testing.T) {
			c := newCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second })
			c.create("acme", east)
			write := func(state string) {
				for i := range 20 {
					c.must(east, put("acme", fmt.Sprint("order-", i), state, ""))
				}
				c.Run(5 * time.Second)
			}
			write(`"drafted"`)
			wait(c)
			write(`"placed"`)
			old := c.disks(east)[0]
			write(`"paid"`)
			c.restartWith(east, nil)
			c.awaitOwner("acme", west)
			c.converge()
			write(`"shipped"`)
			c.putBack(c.nodes[east][0], old)
			c.Run(30 * time.Second)
			c.wantLedger("")
		})
	}
}

// Without its store the old disk cannot tell the places of its Raft log's writes.
func TestAnItemSaysThatItMayBeInForceIfNothingTells(t *testing.T) {
	c := stocked(t)
	old := c.disks(east)[0]
	c.must(east, put("acme", "a", "1", ""))
	c.checkpoint()
	c.restartWith(east, nil)
	c.awaitOwner("acme", west)
	c.converge()
	n := c.nodes[east][0]
	n.kill()
	n.disk = old
	c.spoilShardZero(n, func(_ string, data []byte) { clear(data) })
	c.putBack(n, old)
	c.Run(30 * time.Second)
	items := c.ledger(west)
	equal(c, "that some are filed", len(items) > 0, true)
	equal(c, "that one is not marked", slices.ContainsFunc(items, func(item *pb.StrandedWrite) bool { return !item.MayBeInForce }), false)
}

// Both regions have trimmed the entries of some writes, and then lose them. One disk still has their records.
func TestRecordsThatBothRegionsHaveLostReachTheLedger(t *testing.T) {
	c := stocked(t)
	oldEast, oldWest := c.disks(east), c.disks(west)
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.pushOutOfTheRaftLog()
	c.checkpoint()
	current := c.disks(east)[0]
	c.kill(east)
	c.restartWith(west, oldWest)
	c.restartWith(east, oldEast)
	c.converge()
	c.putBack(c.nodes[east][0], current)
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}

// A stranded write is damaged on two replicas. The third has it whole, is down for long enough to be replaced, and returns.
func TestAStrandedWriteThatOnlyAReplacedNodeHasReachesTheLedger(t *testing.T) {
	for name, replaceAfter := range map[string]time.Duration{"before the takeover": 15 * time.Second, "during the re-seed": 150 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := newClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, replaceAfter })
			c.create("acme", east)
			c.cut()
			c.must(east, put("acme", "x", scrambled("x"), ""))
			c.pushOutOfTheRaftLog()
			placed := slices.DeleteFunc(slices.Clone(c.nodes[east]), func(n *node) bool { return !hasShard(n) })
			holder := placed[0]
			holder.kill()
			for _, n := range placed[1:] {
				c.spoil(n, "x")
			}
			c.Run(90 * time.Second)
			c.isolate(east)
			c.awaitOwner("acme", west)
			c.heal()
			c.Run(2 * time.Minute)
			c.startNode(east, holder, holder.disk)
			c.Run(time.Minute)
			c.converge()
			equal(c, "the open items", c.status(west).StrandedOpen, fillers+1)
			equal(c, "the first of them", string(c.ledger(west)[0].Ops[0].Value), scrambled("x"))
		})
	}
}

func TestTheCommandOfALostEntryReachesTheLedgerFromAnyOneRaftLog(t *testing.T) {
	for holder := range 3 {
		t.Run(fmt.Sprint(holder), func(t *testing.T) {
			c := stocked(t)
			key := c.loseADelete()
			c.kill(east)
			for _, n := range slices.Delete(slices.Clone(c.nodes[east]), holder, holder+1) {
				names, _ := n.disk.List(logFolder)
				for _, name := range names {
					_ = n.disk.Spoil(logFolder+name, func(data []byte) { copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key)))) })
				}
			}
			c.awaitOwner("acme", west)
			c.start(east)
			c.healsItself()
			c.wantLedger(key + ":open")
		})
	}
}

func TestTheRecordOfAWriteWhoseEntryIsDamagedOnAReturningDiskReachesTheLedger(t *testing.T) {
	c, disks := reseededWithoutItsDisks(t)
	n := c.nodes[east][0]
	n.kill()
	n.disk = disks[0]
	c.spoilText(n, "x\x12z"+scrambled("x")) // as an operation of an entry
	c.putBack(n, disks[0])
	c.Run(time.Minute)
	c.wantInForceOrFiled(west, "acme", "x")
}
