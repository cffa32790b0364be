package damage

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
	. "tidewell.dev/homeport/test/stories"
)

// Record "x" is damaged in East's three stores, and only the Raft logs have it whole. Every node meets damage in its other shard.
func TestDamageInOneShardHasTheOthersScrubbedBeforeTheLogIsReused(t *testing.T) {
	c := NewCluster(t)
	other := "b"
	for pb.ShardOf(other, 2) == pb.ShardOf("acme", 2) {
		other += "b"
	}
	c.Create("acme", East)
	c.Create(other, East)
	for _, key := range Stock {
		c.Must(East, Put(other, key, Scrambled(key), ""))
	}
	c.Cut()
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.Checkpoint()
	c.RestartInTurn(East) // so that no node has the write in memory
	c.Run(10 * time.Second)
	c.SpoilStores("x", East)
	for i, n := range c.Nodes[East] {
		c.Spoil(n, Stock[i])
		c.DoAt(n, Get(other, Stock[i], ""))
	}
	c.Run(30 * time.Second) // by when that damage is repaired, and no longer holds the log
	c.PutFiller(East, 100)
	c.Heal()
	c.Run(3 * time.Minute)
	c.ReadsEverywhere(East, "x", Scrambled("x"))
}

// Two nodes acknowledge a write while the third is down. One of the two loses its disk. The other reboots, and its disk
// refuses to read the end of its log: during that start alone, or for long after the shard has gone on.
func TestAWriteThatAStartCouldNotReadIsRescuedWhenTheDiskRecovers(t *testing.T) {
	t.Parallel()
	for _, lasts := range []time.Duration{0, 3 * time.Minute} {
		t.Run(lasts.String(), func(t *testing.T) {
			c := OneShard(t)
			c.Cut()
			holder, others := c.LeaderOf(East, "acme")
			others[0].Kill()
			c.Eventually("a write", func() bool { return c.DoAt(holder, Put("acme", "x", Scrambled("x"), "")).GetError() == nil })
			c.Kill(East)
			mend := refuseLogFrom(holder, Scrambled("x"))
			others[1].Disk = memfs.NewCrashable()
			c.StartRegion(East)
			if c.Heal(); lasts > 0 {
				c.Run(lasts)
				c.PutFiller(East, 100)
			}
			mend()
			c.Converge()
			c.Run(time.Minute)
			Equal(c, "that the ledger has the write", slices.ContainsFunc(c.Ledger(East), func(item *pb.StrandedWrite) bool { return item.Ops[0].Key == "x" }), true)
		})
	}
}

// As above, but the disk refuses every read of the log, so the start finds no record of the shard at all. A young shard has no checkpoint either.
func TestAWriteIsRescuedFromALogOfWhichAStartCouldReadNothing(t *testing.T) {
	t.Parallel()
	for _, age := range []string{"young", "saved"} {
		t.Run(age, func(t *testing.T) {
			c := OneShard(t)
			if age == "saved" {
				c.PutFiller(East, 100)
				c.Checkpoint()
			}
			c.Cut()
			holder, others := c.LeaderOf(East, "acme")
			others[0].Kill()
			c.Eventually("a write", func() bool { return c.DoAt(holder, Put("acme", "x", Scrambled("x"), "")).GetError() == nil })
			c.Kill(East)
			refuses := true
			holder.Fault = func(op errorfs.Op) error {
				if refuses && op.Kind == errorfs.OpFileReadAt && strings.HasPrefix(op.Path, LogFolder) && strings.HasSuffix(op.Path, ".log") {
					return syscall.EIO
				}
				return nil
			}
			others[1].Disk = memfs.NewCrashable()
			c.StartRegion(East)
			c.Heal()
			refuses = false
			c.Converge()
			c.Run(time.Minute)
			c.WantInForceOrFiled(West, "acme", "x")
			Equal(c, "the items of the ledger", len(c.Ledger(West)), 1)
		})
	}
}

// refuseLogFrom has the disk fail to read a file of the log, from the sector that has a text to the end, from the node's next start.
func refuseLogFrom(n *Node, text string) (mend func()) {
	names, _ := n.Disk.List(LogFolder)
	var path string
	var from int64
	for _, name := range names {
		data, _ := n.Disk.UnsafeGetFileDataBuffer(LogFolder + name)
		if at := bytes.Index(data, []byte(text)); at >= 0 {
			path, from = LogFolder+name, int64(at&^4095)
		}
	}
	var previous errorfs.OpKind
	n.Fault = func(op errorfs.Op) (err error) {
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
	c := NewCluster(t, func(c *core.Config) { c.Shards, c.LogRetention = 1, time.Second })
	c.Create("acme", East)
	for i := range 40 {
		c.Must(East, Put("acme", fmt.Sprint("old-", i), Noise(i, 8000), ""))
	}
	c.Checkpoint()
	leader, follower := c.Nodes[East][0], c.Nodes[East][2]
	follower.Crash()
	c.Run(70 * time.Second) // The log is no longer kept for it.
	c.Must(East, Put("acme", "x", Scrambled("x"), ""))
	c.PutFiller(East, 100)
	c.Checkpoint()
	c.Checkpoint()
	c.Spoil(leader, "x")

	const total, keptFree = 64 << 20, 2 << 20
	follower.Disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: keptFree})
	c.StartNode(East, follower, follower.Disk)
	c.Run(20 * time.Second)
	follower.Disk.SetDiskUsage(vfs.DiskUsage{TotalBytes: total, AvailBytes: total / 2})
	c.Eventually("the follower is ready", follower.Core.Ready)
	c.ReadsEverywhere(East, "x", Scrambled("x"))
}
