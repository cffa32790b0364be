package replica

import (
	"errors"
	"math"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestANodeOnItsReserveLeadsOnlyIfNoOtherCan(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	setFree := func(n *node, bytes uint64) {
		n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 8 << 30})
	}
	restartFull := func(nodes ...*node) {
		c.kill(nodes...)
		for _, n := range nodes {
			setFree(n, 10<<10)
		}
		c.start(nodes...)
		c.Run(10 * time.Second)
	}
	expect := func(held, leads bool) {
		t.Helper()
		_, missing := a.disk.Stat("/data/" + folder.ReserveFile)
		if p := a.host.Pressure(); (missing == nil) != held || p.OnReserve == held || (c.leader(0).node == a) != leads {
			t.Fatalf("want held %v and leads %v, got %v, %+v\n%s", held, leads, missing, p, c)
		}
		c.write(1)
	}

	setFree(a, 1<<30)
	c.Run(2 * time.Second)
	setFree(a, 0)
	c.Run(10 * time.Second)
	expect(true, false) // it keeps the reserve, or whatever is filling the disk would take that too
	restartFull(a)
	expect(false, false)
	restartFull(c.node("b"), c.node("c"))
	expect(false, true)
	setFree(a, 1<<30)
	c.Run(2 * time.Second)
	expect(true, true)
}

// The only replica is started with room for one write more each time, and then with room for all.
// A start's own writes vary too much for the room to run out in each of a checkpoint's, so those are also counted alone.
func TestAFullDiskLosesNothing(t *testing.T) {
	t.Run("from the start", func(t *testing.T) { runOutOfRoom(t, shortage{}, "syncing the log") })
	t.Run("from a checkpoint", func(t *testing.T) { runOutOfRoom(t, shortage{atCheckpoint: true}, errCheckpointWaited.Error()) })
	t.Run("until the checkpoint is tried again", func(t *testing.T) {
		runOutOfRoom(t, shortage{atCheckpoint: true, ends: true}, errCheckpointWaited.Error())
	})
}

type shortage struct{ atCheckpoint, ends bool }

var errCheckpointWaited = errors.New("a checkpoint waited for room")

func runOutOfRoom(t *testing.T, short shortage, mustFailIn string) {
	c := running(t, 1, 1)
	a, stopped, reached := c.node("a"), 0, false
	c.write(200) // so that the log no longer has what the store does
	// How many writes a start makes depends on the compaction that is due, so the tries go on until one has had enough.
	const leastTries, mostTries = 20, 100
	tries := 0
	for ; tries < leastTries || tries == stopped && tries < mostTries; tries++ {
		writes := int64(tries)
		c.kill(a)
		if err := c.startWithRoomFor(a, writes, short); err != nil {
			stopped, reached = stopped+1, reached || strings.Contains(err.Error(), mustFailIn)
			if !errors.Is(err, errCheckpointWaited) && (!errors.Is(err, syscall.ENOSPC) || !strings.Contains(err.Error(), "make room")) {
				t.Fatalf("with room for %d writes it said: %v", writes, err)
			}
		}
		c.start(a)
		c.settle()
	}
	if !reached || stopped == tries {
		t.Fatalf("%d of %d starts ran out of room (any in %s: %v), so not every write has failed in turn", stopped, tries, mustFailIn, reached)
	}
}

// startWithRoomFor runs a node as far as a checkpoint, kills it, and returns why it or the checkpoint had stopped by then, if either had.
func (c *cluster) startWithRoomFor(n *node, writes int64, short shortage) (err error) {
	var used atomic.Int64
	if short.atCheckpoint {
		used.Store(math.MinInt64)
	}
	config := c.config(n)
	config.FS = n.disk.Faulty(func(op errorfs.Op) error {
		grows := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt
		if grows && used.Add(1) > writes {
			return syscall.ENOSPC
		}
		return nil
	})
	m := c.Start(n.name, machine.Peer{Site: machine.East, Address: n.name}, 0)
	var host *Host
	n.lists = map[GroupID]*list{}
	m.Post(func() { host, err = Open(m, config) })
	c.Run(time.Second)
	if host != nil {
		if short.atCheckpoint {
			used.Store(0)
		}
		m.Post(func() { host.save(host.sorted[0]) })
		c.Run(time.Second)
		if held := host.sorted[0].holder.held; held != nil {
			c.t.Fatalf("with room for %d writes it took its disk for damaged: %v", writes, held)
		}
		if cp := &host.sorted[0].checkpointer; cp.awaitsRoom() && m.Failure == nil {
			if err = errCheckpointWaited; short.ends {
				used.Store(math.MinInt64)
				if c.Run(7 * time.Second); cp.awaitsRoom() || cp.saved != cp.sealed.applied.Index || m.Failure != nil {
					c.t.Fatalf("after room for %d writes, and then for all, it saved up to %d of %d: %v", writes, cp.saved, cp.sealed.applied.Index, m.Failure)
				}
			}
		}
	}
	m.Kill()
	n.disk = n.disk.CrashClone(memfs.Crash{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
	if host != nil {
		_ = host.Close() // only to release the folder
	}
	return errors.Join(err, m.Failure)
}

// All three are too full for writes, and have room enough to follow. Only the one that restarts cannot take its reserve again.
func TestOfNodesThatAreAsFullOneThatHasItsReserveLeads(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	reserve := a.host.reserve.Wanted
	setFree := func(bytes uint64) {
		for _, n := range c.nodes {
			n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: bytes, TotalBytes: 64 * reserve})
		}
	}
	setFree(32 * reserve)
	c.Run(2 * time.Second)
	c.kill(a)
	setFree(reserve * 3 / 2)
	c.start(a)
	c.Run(time.Minute)
	if !a.host.Pressure().OnReserve || c.leader(0).node == a {
		t.Fatalf("a has %+v, and should be on its reserve and follow\n%s", a.host.Pressure(), c)
	}
}
