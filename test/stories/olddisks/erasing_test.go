package olddisks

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
	. "tidewell.dev/homeport/test/stories"
)

// A record is written in a cut, and damaged on two replicas. The third has the only sound copy, is down, and is replaced.
// A replica that has moved away must stay while its leader has damage. That holds even if it has also missed a power loss
// of its cell, and its shard was so quiet that its Raft log had no entry left.
func TestAReplacedNodeThatMissedAPowerLossAsksBeforeItDeletesItsKeys(t *testing.T) {
	for _, powerLoss := range []bool{false, true} {
		t.Run(fmt.Sprint("powerLoss=", powerLoss), func(t *testing.T) {
			c := NewClusterOf(t, 4, func(c *core.Config) { c.Shards, c.ReplaceAfter = 2, 15*time.Second })
			c.Create("acme", East)
			quiet, busy := c.Tenant(East, "acme").Shard, ""
			for i := 0; busy == ""; i++ {
				if c.Create(fmt.Sprint("shop-", i), East); c.Tenant(East, fmt.Sprint("shop-", i)).Shard != quiet {
					busy = fmt.Sprint("shop-", i)
				}
			}
			c.Cut()
			c.Must(East, Put("acme", "x", Scrambled("x"), ""))
			c.Checkpoint()
			for i := range 100 { // The other shard's writes trim the log that both share.
				c.Must(East, Put(busy, "filler", Noise(i, 8000), ""))
			}
			holder := c.Nodes[East][slices.IndexFunc(c.Nodes[East], func(n *Node) bool {
				return HasReplicaOf(n, 0) && HasReplicaOf(n, 1) && n != c.Leader(East, replica.GroupID(quiet))
			})]
			others := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return n == holder })
			holder.Kill()
			for _, n := range others {
				if HasReplicaOf(n, quiet) {
					c.Spoil(n, "x")
					c.SpoilIn(n, LogFolder, "x", func([]byte) bool { return true })
				}
			}
			c.Run(40 * time.Second)
			if powerLoss {
				for _, n := range others {
					n.Kill()
				}
				for _, n := range others {
					c.StartNode(East, n, n.Disk)
				}
			}
			c.Run(15 * time.Second)
			Equal(c, "that East knows of the damage", c.HasAlarm(East, `record "x"`), true)

			c.StartNode(East, holder, holder.Disk)
			c.Run(30 * time.Second)
			c.Heal()
			c.Run(5 * time.Minute)
			for _, region := range []pb.Region{East, West} {
				filed := slices.ContainsFunc(c.Ledger(region), func(w *pb.StrandedWrite) bool {
					return len(w.Ops) > 0 && string(w.Ops[0].Value) == Scrambled("x")
				})
				if r := c.Do(region, Get("acme", "x", "")); string(r.GetGet().GetValue()) != Scrambled("x") && !filed {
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
			c := NewClusterOf(t, 6, ManualFailover, func(c *core.Config) { c.Shards = 4 })
			tenant, later := c.TenantApartFromTheDirectory(East)
			all := c.Nodes[East]
			Equal(c, "the shard's first node", later[0].Name, all[3].Name)
			c.Create(tenant, East)
			c.Cut()
			c.Must(East, Put(tenant, "x", Scrambled("x"), ""))

			isLater := func(p machine.Peer) bool { return p == later[0].Peer || p == later[1].Peer || p == later[2].Peer }
			cut := c.Blocked
			c.Blocked = func(from, to machine.Peer) bool { return cut(from, to) || apart && isLater(from) != isLater(to) }
			c.Nodes[East] = all[:3] // so that their settings name only themselves as founders
			for _, n := range all[:3] {
				n.Kill()
				c.StartNode(East, n, memfs.NewCrashable())
			}
			c.Nodes[East] = all
			c.Run(20 * time.Second)
			c.Heal()
			c.Run(2 * time.Minute)
			c.WantInForceOrFiled(East, tenant, "x")
		})
	}
}

// Two replicas return on old disks and are vouched for by mistake. The third then returns with every write on a sound disk.
func TestTheOutboxOfAReplicaThatAVouchLeftOutReachesTheLedger(t *testing.T) {
	c := NewCluster(t, ManualFailover, func(c *core.Config) { c.Shards = 1 })
	c.Create("acme", East)
	c.Cut()
	away, old := c.Leader(East, 0), c.Disks(East)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.Kill(East)
	for i, n := range c.Nodes[East] {
		if n != away {
			c.StartNode(East, n, old[i])
		}
	}
	c.Heal()
	c.Must(East, Vouch("disks"))
	c.Run(40 * time.Second)
	c.StartNode(East, away, away.Disk)
	c.Run(2 * time.Minute)
	c.Converge()
	c.WantInForceOrFiled(East, "acme", "x")
}

// The delete's entry is destroyed in East's three outboxes. Its command is intact in all three Raft logs.
func TestTheCommandOfADeleteWhoseEntryIsLostReachesTheLedger(t *testing.T) {
	c := Stocked(t)
	key := c.LoseADelete()
	c.Kill(East)
	c.AwaitOwner("acme", West)
	c.StartRegion(East)
	c.HealsItself()
	c.WantLedger(key + ":open") // and none of the writes before it
}

// A leader stops with a write that no follower has, and its disk alone is damaged.
// No loss is listed, so nothing that the others lack was acknowledged, and the ledger must stay empty.
func TestARuinedDiskFilesNothingIfItsGroupHasLostNothing(t *testing.T) {
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes = 1, 96<<10 })
	c.Create("acme", East)
	c.RestartWith(East, c.Disks(East)) // so that the group has a lineage
	c.Converge()
	c.Must(East, ClearLosses(c.Losses(East)...))
	for i := range 8 {
		c.Must(East, Put("acme", "a", c.Noise(100+i), ""))
	}
	leader, _ := c.LeaderOf(East, "acme")
	c.Blocked = func(from, to machine.Peer) bool { return (from == leader.Peer) != (to == leader.Peer) }
	leader.Core.Submit("test", []*pb.Request{Put("acme", "never", Scrambled("never"), "")}, func(*pb.Response) {})
	c.Run(100 * time.Millisecond)
	leader.Kill()
	c.Heal()
	c.Run(5 * time.Second)
	c.PutFiller(East, 30)
	c.Checkpoint()

	c.SpoilShardZero(leader, func(_ string, data []byte) { clear(data) })
	names, _ := leader.Disk.List(LogFolder)
	for _, name := range names {
		_ = leader.Disk.Spoil(LogFolder+name, func(data []byte) {
			if strings.HasSuffix(name, ".log") && !bytes.Contains(data, []byte("never")) {
				clear(data)
			}
		})
	}
	c.StartNode(East, leader, leader.Disk)
	c.Run(20 * time.Second)
	Equal(c, "the open losses", c.Status(East).LossesOpen, 0)
	Equal(c, "the items of the ledger", len(c.Ledger(East)), 0)
}

// The write had crossed the link, so it comes back from West. An operator who forced its item would undo any later write.
func TestARegionThatWasVouchedForFilesNoWriteThatTheOtherHas(t *testing.T) {
	c := OneShard(t)
	c.Must(East, Put("acme", "lost", Scrambled("lost"), ""))
	token := c.Must(East, Put("acme", "crossed", "1", "")).GetCommit().Token
	c.Converge()
	c.Cut()
	c.LoseEntry(East, "lost")
	c.Run(15 * time.Second)
	c.Must(East, Vouch("region"))
	c.Run(15 * time.Second)
	c.Heal()
	c.Converge()
	c.Run(10 * time.Second)
	c.Must(East, Get("acme", "crossed", token))
	Equal(c, "the open items of the ledger", c.Status(East).StrandedOpen, 0)
}

// wantUnsentWritesFiled demands each write of reseededWithoutItsDisks once and in order, and no other.
func wantUnsentWritesFiled(c *Cluster) {
	c.Helper()
	c.Run(time.Minute)
	c.Converge()
	for _, region := range []pb.Region{East, West} {
		items := c.Ledger(region)
		Equal(c, "the open items", c.Status(region).StrandedOpen, Fillers+3)
		Equal(c, "the first two", items[0].Ops[0].Key+items[1].Ops[0].Key, "xa")
		Equal(c, "that some may be in force", slices.ContainsFunc(items, (*pb.StrandedWrite).GetMayBeInForce), false)
	}
	for _, n := range c.Nodes[East] {
		names, _ := n.Disk.List(UnfiledFolder)
		Equal(c, "the files that are left", len(names), 0)
	}
}

func TestDisksThatArePutBackOneAtATimeGiveTheLedgerTheirOutboxes(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	for i, n := range c.Nodes[East] {
		c.PutBack(n, disks[i])
		c.Eventually("it is ready", n.Core.Ready)
		c.Run(3 * time.Second)
	}
	wantUnsentWritesFiled(c)
}

// A new leader cannot know, in a cut, what the other region has.
func TestWritesThatWereSetAsideOutlastAPowerLoss(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	c.Cut()
	c.RestartInTurn(East)
	c.PutBack(c.Nodes[East][0], disks[0])
	c.Run(20 * time.Second)
	Equal(c, "that an alarm says so", c.HasAlarm(East, "east-0 may have the only copy of writes to shard 0"), true)
	Equal(c, "that the ledger is called complete", c.Status(East).StrandedComplete, false)
	c.Must(East, Vouch("region")) // The replica gives way only under a directory that is in force.
	c.Eventually("the writes are set aside", func() bool {
		names, _ := c.Nodes[East][0].Disk.List(UnfiledFolder)
		return len(names) > 0 && c.Nodes[East][0].Core.Ready()
	})
	c.RestartWith(East, c.Disks(East))
	c.Heal()
	wantUnsentWritesFiled(c)
}

func TestAReplicaThatCannotSetItsWritesAsideKeepsItsKeys(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	n, full := c.Nodes[East][0], true
	n.Fault = func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWrite && strings.HasPrefix(op.Path, UnfiledFolder) {
			return syscall.ENOSPC
		}
		return nil
	}
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	Equal(c, "that an alarm says so", c.HasAlarm(East, "its disk keeps it from handing them to the ledger"), true)
	full = false
	wantUnsentWritesFiled(c)
}

// The old disk has the writes in its Raft log. Both regions have them in force, and have trimmed their entries.
func TestAnOldDiskFilesNoWriteThatIsInForce(t *testing.T) {
	for name, wait := range map[string]func(*Cluster){"before a checkpoint": func(*Cluster) {}, "after one": (*Cluster).Checkpoint} {
		t.Run(name, func(t *testing.T) {
			c := NewCluster(t, func(c *core.Config) { c.Shards, c.MemoryBytes, c.LogRetention = 1, 64<<20, time.Second })
			c.Create("acme", East)
			write := func(state string) {
				for i := range 20 {
					c.Must(East, Put("acme", fmt.Sprint("order-", i), state, ""))
				}
				c.Run(5 * time.Second)
			}
			write(`"drafted"`)
			wait(c)
			write(`"placed"`)
			old := c.Disks(East)[0]
			write(`"paid"`)
			c.RestartWith(East, nil)
			c.AwaitOwner("acme", West)
			c.Converge()
			write(`"shipped"`)
			c.PutBack(c.Nodes[East][0], old)
			c.Run(30 * time.Second)
			c.WantLedger("")
		})
	}
}

// Without its store the old disk cannot tell the places of its Raft log's writes.
func TestAnItemSaysThatItMayBeInForceIfNothingTells(t *testing.T) {
	c := Stocked(t)
	old := c.Disks(East)[0]
	c.Must(East, Put("acme", "a", "1", ""))
	c.Checkpoint()
	c.RestartWith(East, nil)
	c.AwaitOwner("acme", West)
	c.Converge()
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = old
	c.SpoilShardZero(n, func(_ string, data []byte) { clear(data) })
	c.PutBack(n, old)
	c.Run(30 * time.Second)
	items := c.Ledger(West)
	Equal(c, "that some are filed", len(items) > 0, true)
	Equal(c, "that one is not marked", slices.ContainsFunc(items, func(item *pb.StrandedWrite) bool { return !item.MayBeInForce }), false)
}

// Both regions have trimmed the entries of some writes, and then lose them. One disk still has their records.
func TestRecordsThatBothRegionsHaveLostReachTheLedger(t *testing.T) {
	c := Stocked(t)
	oldEast, oldWest := c.Disks(East), c.Disks(West)
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PushOutOfTheRaftLog()
	c.Checkpoint()
	current := c.Disks(East)[0]
	c.Kill(East)
	c.RestartWith(West, oldWest)
	c.RestartWith(East, oldEast)
	c.Converge()
	c.PutBack(c.Nodes[East][0], current)
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}

// A stranded write is damaged on two replicas. The third has it whole, is down for long enough to be replaced, and returns.
func TestAStrandedWriteThatOnlyAReplacedNodeHasReachesTheLedger(t *testing.T) {
	for name, replaceAfter := range map[string]time.Duration{"before the takeover": 15 * time.Second, "during the re-seed": 150 * time.Second} {
		t.Run(name, func(t *testing.T) {
			c := NewClusterOf(t, 4, func(c *core.Config) { c.Shards, c.LogRetention, c.ReplaceAfter = 1, time.Second, replaceAfter })
			c.Create("acme", East)
			c.Cut()
			c.Must(East, Put("acme", "x", Scrambled("x"), ""))
			c.PushOutOfTheRaftLog()
			placed := slices.DeleteFunc(slices.Clone(c.Nodes[East]), func(n *Node) bool { return !HasShard(n) })
			holder := placed[0]
			holder.Kill()
			for _, n := range placed[1:] {
				c.Spoil(n, "x")
			}
			c.Run(90 * time.Second)
			c.Isolate(East)
			c.AwaitOwner("acme", West)
			c.Heal()
			c.Run(2 * time.Minute)
			c.StartNode(East, holder, holder.Disk)
			c.Run(time.Minute)
			c.Converge()
			Equal(c, "the open items", c.Status(West).StrandedOpen, Fillers+1)
			Equal(c, "the first of them", string(c.Ledger(West)[0].Ops[0].Value), Scrambled("x"))
		})
	}
}

func TestTheCommandOfALostEntryReachesTheLedgerFromAnyOneRaftLog(t *testing.T) {
	for holder := range 3 {
		t.Run(fmt.Sprint(holder), func(t *testing.T) {
			c := Stocked(t)
			key := c.LoseADelete()
			c.Kill(East)
			for _, n := range slices.Delete(slices.Clone(c.Nodes[East]), holder, holder+1) {
				names, _ := n.Disk.List(LogFolder)
				for _, name := range names {
					_ = n.Disk.Spoil(LogFolder+name, func(data []byte) { copy(data, bytes.ReplaceAll(data, []byte(key), make([]byte, len(key)))) })
				}
			}
			c.AwaitOwner("acme", West)
			c.StartRegion(East)
			c.HealsItself()
			c.WantLedger(key + ":open")
		})
	}
}

func TestTheRecordOfAWriteWhoseEntryIsDamagedOnAReturningDiskReachesTheLedger(t *testing.T) {
	c, disks := ReseededWithoutItsDisks(t)
	n := c.Nodes[East][0]
	n.Kill()
	n.Disk = disks[0]
	c.SpoilText(n, "x\x12z"+Scrambled("x")) // as an operation of an entry
	c.PutBack(n, disks[0])
	c.Run(time.Minute)
	c.WantInForceOrFiled(West, "acme", "x")
}
