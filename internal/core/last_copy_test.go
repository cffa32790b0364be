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
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Record "x" is damaged in East's three stores, and only the Raft logs have it whole. Every node meets damage in its other shard.
func TestDamageInOneShardHasTheOthersScrubbedBeforeTheLogIsReused(t *testing.T) {
	c := newCluster(t)
	other := "b"
	for pb.ShardOf(other, 2) == pb.ShardOf("acme", 2) {
		other += "b"
	}
	c.create("acme", east)
	c.create(other, east)
	for _, key := range stock {
		c.must(east, put(other, key, scrambled(key), ""))
	}
	c.cut()
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.checkpoint()
	c.restartInTurn(east) // so that no node has the write in memory
	c.Run(10 * time.Second)
	c.spoilStores("x", east)
	for i, n := range c.nodes[east] {
		c.spoil(n, stock[i])
		c.doAt(n, get(other, stock[i], ""))
	}
	c.Run(30 * time.Second) // by when that damage is repaired, and no longer holds the log
	c.putFiller(east, 100)
	c.heal()
	c.Run(3 * time.Minute)
	c.readsEverywhere(east, "x", scrambled("x"))
}

// Two nodes acknowledge a write while the third is down. One of the two loses its disk. The other reboots, and its disk
// refuses to read the end of its log: during that start alone, or for long after the shard has gone on.
func TestAWriteThatAStartCouldNotReadIsRescuedWhenTheDiskRecovers(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{0, 3 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			c := oneShard(t)
			c.cut()
			holder, others := c.leaderOf(east, "acme")
			others[0].kill()
			c.eventually("a write", func() bool { return c.doAt(holder, put("acme", "x", scrambled("x"), "")).GetError() == nil })
			c.kill(east)
			mend := holder.refuseLogFrom(scrambled("x"))
			others[1].disk = memfs.NewCrashable()
			c.start(east)
			if c.heal(); lasts > 0 {
				c.Run(lasts)
				c.putFiller(east, 100)
			}
			mend()
			c.converge()
			c.Run(time.Minute)
			equal(c, "that the ledger has the write", slices.ContainsFunc(c.ledger(east), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "x" }), true)
		})
	}
}

// As above, but the disk refuses every read of the log, so the start finds no record of the shard at all. A young shard has no checkpoint either.
func TestAWriteIsRescuedFromALogOfWhichAStartCouldReadNothing(t *testing.T) {
	t.Parallel()
	for _, age := range []string{"young", "saved"} {
		t.Run(age, func(t *testing.T) {
			c := oneShard(t)
			if age == "saved" {
				c.putFiller(east, 100)
				c.checkpoint()
			}
			c.cut()
			holder, others := c.leaderOf(east, "acme")
			others[0].kill()
			c.eventually("a write", func() bool { return c.doAt(holder, put("acme", "x", scrambled("x"), "")).GetError() == nil })
			c.kill(east)
			refuses := true
			holder.fault = func(op errorfs.Op) error {
				if refuses && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, logFolder) && strings.HasSuffix(op.Path, ".log") {
					return syscall.EIO
				}
				return nil
			}
			others[1].disk = memfs.NewCrashable()
			c.start(east)
			c.heal()
			refuses = false
			c.converge()
			c.Run(time.Minute)
			c.wantInForceOrFiled(west, "acme", "x")
			equal(c, "the items of the ledger", len(c.ledger(west)), 1)
		})
	}
}

// refuseLogFrom has the disk fail to read a file of the log, from the sector that has a text to the end, from the node's next start.
func (n *node) refuseLogFrom(text string) (mend func()) {
	names, _ := n.disk.List(logFolder)
	var path string
	var from int64
	for _, name := range names {
		data, _ := n.disk.UnsafeGetFileDataBuffer(logFolder + name)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			path, from = logFolder+name, int64(at&^4095)
		}
	}
	var previous errorfs.OpKind
	n.fault = func(op errorfs.Op) (err error) {
		if op.Path != path {
			return nil
		}
		if wholeFile := previous == errorfs.OpFileStat; op.Kind == errorfs.OpFileReadAt && (wholeFile || op.Offset >= from) {
			err = syscall.EIO
		}
		previous = op.Kind
		return err
	}
	return func() { path = "" }
}

// A follower has no room for a snapshot beside its old replica, so it rehearses one. A record that it has missed is damaged at the leader.
func TestASnapshotIsRehearsedThoughItsSenderHasADamagedValue(t *testing.T) {
	c := newCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.create("acme", east)
	for i := range 40 {
		c.must(east, put("acme", fmt.Sprint("old-", i), noise(i, 8000), ""))
	}
	c.checkpoint()
	leader, follower := c.nodes[east][0], c.nodes[east][2]
	follower.crash()
	c.Run(70 * time.Second) // The log is no longer kept for it.
	c.must(east, put("acme", "x", scrambled("x"), ""))
	c.putFiller(east, 100)
	c.checkpoint()
	c.checkpoint()
	c.spoil(leader, "x")

	const total, keptFree = 64 << 20, 2 << 20
	follower.disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: keptFree})
	c.startNode(east, follower, follower.disk)
	c.Run(20 * time.Second)
	follower.disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: total / 2})
	c.eventually("the follower is ready", follower.core.Ready)
	c.readsEverywhere(east, "x", scrambled("x"))
}
