package core_test

import (
	"fmt"
	"log/slog"
	"path"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// bytesUnder returns what the files in a folder of the node's disk take.
func (n *node) bytesUnder(dir string) (bytes int64) {
	names, _ := n.disk.List(dir)
	for _, name := range names {
		if info, err := n.disk.Stat(path.Join(dir, name)); err == nil && info.IsDir() {
			bytes += n.bytesUnder(path.Join(dir, name))
		} else if err == nil {
			bytes += info.Size()
		}
	}
	return bytes
}

// diskBound says how many bytes a node's files may take, of a disk's total. leastFree follows what they leave.
type diskBound struct {
	bytes, total, leastFree int64
	logs                    strings.Builder
}

func (b *diskBound) checkpointWaited() bool {
	return strings.Contains(b.logs.String(), "a checkpoint waits for room")
}

// boundDisk restarts a node on a disk whose room follows what it writes.
func (c *cluster) boundDisk(n *node, bound *diskBound) {
	n.fault = func(op errorfs.Op) error {
		free := bound.bytes - n.bytesUnder(c.config.Dir)
		bound.leastFree = min(bound.leastFree, free)
		n.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(max(free, 0)), TotalBytes: uint64(bound.total)})
		if free < 0 && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	n.crash()
	c.Logs = slog.NewTextHandler(&bound.logs, nil)
	c.startNode(east, n, n.disk)
}

// smallDisk gives a follower of the only shard a disk of that size.
func smallDisk(t *testing.T, total int64) (c *cluster, follower *node, capacity *diskBound) {
	c = newCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 1, 64<<20, time.Second
	})
	c.create("acme", east)
	_, followers := c.leaderOf(east, "acme")
	capacity = &diskBound{bytes: total, total: total}
	c.boundDisk(followers[0], capacity)
	c.Run(3 * time.Second)
	return c, followers[0], capacity
}

// On a real process a checkpoint may run at any moment of a compaction, and ends the process if it finds no room.
func TestACompactionLeavesTheRoomThatACheckpointNeeds(t *testing.T) {
	const documentBytes, unsavedWrites, freeBytes = 100_000, 12, 3_600_000
	c, follower, capacity := smallDisk(t, 256<<20)
	for i := range 100 {
		c.must(east, put("acme", fmt.Sprint(i), c.noise(documentBytes), ""))
	}
	for i := 0; i < 100; i += 5 {
		c.must(east, put("acme", fmt.Sprint(i), "1", ""))
	}
	c.Run(130 * time.Second)
	c.cut()
	document := c.noise(documentBytes)
	for i := range unsavedWrites {
		c.must(east, put("acme", fmt.Sprint("new-", i), document, ""))
	}
	c.Run(2 * time.Second)

	// The disk fills, so the garbage is no longer tolerated.
	used := follower.bytesUnder(c.config.Dir)
	capacity.total, capacity.bytes, capacity.leastFree = 48<<20, used+freeBytes, freeBytes
	c.Run(5 * time.Second)
	if unsaved := int64(2 * unsavedWrites * len(document)); capacity.leastFree < unsaved {
		t.Fatalf("a compaction left %d bytes free, while %d waited for a checkpoint", capacity.leastFree, unsaved)
	}
	c.Run(2 * time.Minute)
	equal(c, "the follower's failure", follower.machine.Failure, nil)
	equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	equal(c, "that the garbage was reclaimed in the end", follower.bytesUnder(c.config.Dir) < used+freeBytes-1<<20, true)
}

// The snapshot of one shard fits on the disk, but not beside what the other has yet to save.
func TestASnapshotLeavesTheRoomThatACheckpointNeeds(t *testing.T) {
	const documentBytes, freeBytes = 100_000, 3_000_000
	c, follower, other := followerThatNeedsASnapshot(t, documentBytes)
	c.dropFrom(east, func(topic machine.Topic, body []byte) bool {
		return topic == machine.TopicSnapshot && len(body) > documentBytes/2
	})
	capacity := &diskBound{bytes: 1 << 30, total: 8 << 20}
	c.boundDisk(follower, capacity)
	c.Run(10 * time.Second)
	for i := range 3 {
		c.must(east, put(other, fmt.Sprint(i), c.noise(documentBytes), ""))
	}
	c.Run(2 * time.Second)
	capacity.bytes = follower.bytesUnder(c.config.Dir) + freeBytes
	c.Run(2 * time.Second)
	c.heal()
	c.Run(2 * time.Minute)
	equal(c, "the follower's failure", follower.machine.Failure, nil)
	equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	capacity.bytes += freeBytes
	c.eventually("the follower is ready", follower.core.Ready)
}

// followerThatNeedsASnapshot returns a node that is down, and lacks twenty documents of one shard. The other tenant is of another shard.
func followerThatNeedsASnapshot(t *testing.T, documentBytes int) (*cluster, *node, string) {
	c := newCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 2, 16<<20, time.Second
	})
	other := "bolt"
	for i := 0; pb.ShardOf(other, 2) == pb.ShardOf("acme", 2); i++ {
		other = fmt.Sprint("bolt", i)
	}
	c.create("acme", east)
	c.create(other, east)
	follower := c.nodes[east][2]
	follower.crash()
	c.Run(70 * time.Second) // The log is no longer kept for it.
	for i := range 150 {
		c.must(east, put("acme", fmt.Sprint(i%20), c.noise(documentBytes), ""))
	}
	c.Run(130 * time.Second)
	return c, follower, other
}

// The snapshot fitted when it was offered. While it is on its way, the follower accepts another shard's writes.
func TestASnapshotOnItsWayLeavesTheRoomOfWritesThatCameSince(t *testing.T) {
	const documentBytes, freeBytes = 100_000, 4_000_000
	c, follower, other := followerThatNeedsASnapshot(t, documentBytes)
	usual, isChunk, slow := c.Delay, false, true
	capacity := &diskBound{bytes: follower.bytesUnder(c.config.Dir) + freeBytes, total: 8 << 20}
	chunks := 0
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, body []byte) {
		if isChunk = topic == machine.TopicSnapshot && len(body) > documentBytes/2; isChunk {
			chunks++
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration {
		if isChunk && slow {
			return 4 * time.Second
		}
		return usual(from, to)
	}
	c.boundDisk(follower, capacity)
	c.eventually("a snapshot is on its way", func() bool { return chunks > 0 })
	for i := range 9 {
		c.must(east, put(other, fmt.Sprint(i), c.noise(documentBytes), ""))
		c.Run(200 * time.Millisecond)
	}
	slow = false
	c.Run(2 * time.Minute)
	equal(c, "the follower's failure", follower.machine.Failure, nil)
	equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	equal(c, "that the disk was overdrawn", capacity.leastFree < 0, false)
	capacity.bytes += 2 * freeBytes
	c.eventually("the follower is ready", follower.core.Ready)
}

// Each of these deletes is a few bytes in the log, and leaves megabytes to save for its undo.
func TestAFollowerWithLittleRoomOutlivesDeletesOfLargeRecords(t *testing.T) {
	const records = 16
	c, follower, capacity := smallDisk(t, 256<<20)
	for i := range records {
		c.must(east, put("acme", fmt.Sprint(i), c.noise(700_000), ""))
	}
	c.Run(130 * time.Second)
	c.cut()
	capacity.bytes = follower.bytesUnder(c.config.Dir) + 3<<20
	c.Run(3 * time.Second)
	for i := 0; i < records; i += 4 {
		deletes := put("acme", fmt.Sprint(i), "", "")
		for j := i + 1; j < i+4; j++ {
			deletes.GetCommit().Ops = append(deletes.GetCommit().Ops, &pb.Op{Key: fmt.Sprint(j)})
		}
		c.doAt(c.leader(east, 0), deletes)
	}
	c.Run(3 * time.Minute)
	equal(c, "the follower's failure", follower.machine.Failure, nil)
	equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), true)
	equal(c, "an alarm that names the follower", c.hasAlarm(east, follower.name), true)
	c.must(east, put("acme", "meanwhile", "1", ""))

	// With room it saves what waited, and is one of a majority again.
	capacity.bytes = capacity.total
	c.eventually("the checkpoint", func() bool { return !c.hasAlarm(east, follower.name) })
	c.restartNode(east, follower)
	c.Run(10 * time.Second)
	c.leader(east, 0).crash()
	c.eventually("a write without the leader", func() bool { return c.doAt(follower, put("acme", "afterwards", "1", "")).GetError() == nil })
	for i := range records {
		equal(c, "a deleted record", c.doAt(follower, get("acme", fmt.Sprint(i), "")).GetError().GetCode(), pb.Code_CODE_NOT_FOUND)
	}
}

// Only the checkpoint says that this disk is full, so no measurement can say that it no longer is.
func TestADiskThatCannotBeMeasuredIsNotFullOnceItsCheckpointIsSaved(t *testing.T) {
	c := newCluster(t)
	c.create("acme", east)
	n, full := c.nodes[east][2], false
	n.fault = func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "copies/store") {
			return syscall.ENOSPC
		}
		return nil
	}
	c.restartNode(east, n)
	c.Run(5 * time.Second)
	full = true
	c.must(east, put("acme", "a", "1", ""))
	c.eventually("the alarm", func() bool { return c.hasAlarm(east, "full") })
	full = false
	c.eventually("the end of the alarm", func() bool { return !c.hasAlarm(east, "full") })
}

// Some of the writes replace a record, whose old document is then saved too.
func TestAFollowerWhoseDiskFillsByWritesStaysUp(t *testing.T) {
	const diskBytes, documentBytes = 12 << 20, 300_000
	c := newCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 1, 16<<20, time.Second
	})
	c.create("acme", east)
	leader, followers := c.leaderOf(east, "acme")
	capacity := &diskBound{bytes: diskBytes, total: diskBytes}
	c.boundDisk(followers[1], capacity)
	c.Run(3 * time.Second)
	for _, n := range c.nodes[east] {
		n.machine.Slowness = 10 * time.Millisecond
	}
	for i := range diskBytes / documentBytes {
		key := i
		if i%3 == 0 {
			key = c.Rand.IntN(i + 1)
		}
		c.doAt(leader, put("acme", fmt.Sprint(key), c.noise(documentBytes), ""))
	}
	c.Run(10 * time.Second)
	equal(c, "the follower's failure", followers[1].machine.Failure, nil)
	equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
}

// What small writes add to the index is larger than they are.
func TestAFollowerWhoseDiskFillsBySmallWritesStaysUp(t *testing.T) {
	const diskBytes, documentBytes, perCommit = 12 << 20, 100, 100
	c, follower, _ := smallDisk(t, diskBytes)
	c.cut()
	for i := range diskBytes / documentBytes / perCommit / 2 {
		commit := put("acme", fmt.Sprint(c.Rand.Uint64()), c.noise(documentBytes), "")
		for range perCommit - 1 {
			commit.GetCommit().Ops = append(commit.GetCommit().Ops, put("acme", fmt.Sprint(c.Rand.Uint64()), c.noise(documentBytes), "").GetCommit().Ops...)
		}
		if c.doAt(c.leader(east, 0), commit); i%50 == 0 {
			c.Run(time.Second)
		}
	}
	c.Run(130 * time.Second)
	equal(c, "the follower's failure", follower.machine.Failure, nil)
}

// A tiny record lies in a page, with its label, and every page is written twice. So it takes many times its bytes in the log.
func TestAFollowerWhoseDiskFillsWithTinyRecordsStaysUp(t *testing.T) {
	for name, keyBytes := range map[string]int{"short keys": 14, "long keys": 256} {
		t.Run(name, func(t *testing.T) {
			const diskBytes, perCommit = 6 << 20, 100
			c, follower, capacity := smallDisk(t, diskBytes)
			leader, _ := c.leaderOf(east, "acme")
			for i := 0; i < diskBytes/(keyBytes+10)/3; i += perCommit {
				commit := put("acme", "a", "1", "")
				for j := range perCommit - 1 {
					commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: fmt.Sprintf("%-*d", keyBytes, i+j), Value: []byte("1")})
				}
				if r := c.doAt(leader, commit); r.GetError() != nil {
					t.Fatal(r.GetError())
				}
			}
			c.checkpoint()
			equal(c, "the follower's failure", follower.machine.Failure, nil)
			equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
		})
	}
}
