package budgets

import (
	"fmt"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	pb "tidewell.dev/homeport/proto/homeportv1"
	. "tidewell.dev/homeport/test/stories"
)

// diskBound says how many bytes a node's files may take, of a disk's total. leastFree follows what they leave.
type diskBound struct {
	bytes, total, leastFree int64
	logs                    strings.Builder
}

func (b *diskBound) checkpointWaited() bool {
	return strings.Contains(b.logs.String(), "a checkpoint waits for room")
}

// boundDisk restarts a node on a disk whose room follows what it writes.
func boundDisk(c *Cluster, n *Node, bound *diskBound) {
	n.Fault = func(op errorfs.Op) error {
		free := bound.bytes - BytesUnder(n, c.Config.Dir)
		bound.leastFree = min(bound.leastFree, free)
		n.Disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(max(free, 0)), TotalBytes: uint64(bound.total)})
		if free < 0 && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}
	n.Crash()
	c.Logs = slog.NewTextHandler(&bound.logs, nil)
	c.StartNode(East, n, n.Disk)
}

// smallDisk gives a follower of the only shard a disk of that size.
func smallDisk(t *testing.T, total int64) (c *Cluster, follower *Node, capacity *diskBound) {
	c = NewCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 1, 64<<20, time.Second
	})
	c.Create("acme", East)
	_, followers := c.LeaderOf(East, "acme")
	capacity = &diskBound{bytes: total, total: total}
	boundDisk(c, followers[0], capacity)
	c.Run(3 * time.Second)
	return c, followers[0], capacity
}

// On a real process a checkpoint may run at any moment of a compaction, and ends the process if it finds no room.
func TestACompactionLeavesTheRoomThatACheckpointNeeds(t *testing.T) {
	const documentBytes, unsavedWrites, freeBytes = 100_000, 12, 3_600_000
	c, follower, capacity := smallDisk(t, 256<<20)
	for i := range 100 {
		c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(documentBytes), ""))
	}
	for i := 0; i < 100; i += 5 {
		c.Must(East, Put("acme", fmt.Sprint(i), "1", ""))
	}
	c.Run(130 * time.Second)
	c.Cut()
	document := c.Noise(documentBytes)
	for i := range unsavedWrites {
		c.Must(East, Put("acme", fmt.Sprint("new-", i), document, ""))
	}
	c.Run(2 * time.Second)

	// The disk fills, so the garbage is no longer tolerated.
	used := BytesUnder(follower, c.Config.Dir)
	capacity.total, capacity.bytes, capacity.leastFree = 48<<20, used+freeBytes, freeBytes
	c.Run(5 * time.Second)
	if unsaved := int64(2 * unsavedWrites * len(document)); capacity.leastFree < unsaved {
		t.Fatalf("a compaction left %d bytes free, while %d waited for a checkpoint", capacity.leastFree, unsaved)
	}
	c.Run(2 * time.Minute)
	Equal(c, "the follower's failure", follower.Machine.Failure, nil)
	Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	Equal(c, "that the garbage was reclaimed in the end", BytesUnder(follower, c.Config.Dir) < used+freeBytes-1<<20, true)
}

// The snapshot of one shard fits on the disk, but not beside what the other has yet to save.
func TestASnapshotLeavesTheRoomThatACheckpointNeeds(t *testing.T) {
	const documentBytes, freeBytes = 100_000, 3_000_000
	c, follower, other := followerThatNeedsASnapshot(t, documentBytes)
	c.DropFrom(East, func(topic machine.Topic, body []byte) bool {
		return topic == machine.TopicSnapshot && len(body) > documentBytes/2
	})
	capacity := &diskBound{bytes: 1 << 30, total: 8 << 20}
	boundDisk(c, follower, capacity)
	c.Run(10 * time.Second)
	for i := range 3 {
		c.Must(East, Put(other, fmt.Sprint(i), c.Noise(documentBytes), ""))
	}
	c.Run(2 * time.Second)
	capacity.bytes = BytesUnder(follower, c.Config.Dir) + freeBytes
	c.Run(2 * time.Second)
	c.Heal()
	c.Run(2 * time.Minute)
	Equal(c, "the follower's failure", follower.Machine.Failure, nil)
	Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	capacity.bytes += freeBytes
	c.Eventually("the follower is ready", follower.Core.Ready)
}

// followerThatNeedsASnapshot returns a node that is down, and lacks twenty documents of one shard. The other tenant is of another shard.
func followerThatNeedsASnapshot(t *testing.T, documentBytes int) (*Cluster, *Node, string) {
	c := NewCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 2, 16<<20, time.Second
	})
	other := "bolt"
	for i := 0; pb.ShardOf(other, 2) == pb.ShardOf("acme", 2); i++ {
		other = fmt.Sprint("bolt", i)
	}
	c.Create("acme", East)
	c.Create(other, East)
	follower := c.Nodes[East][2]
	follower.Crash()
	c.Run(70 * time.Second) // The log is no longer kept for it.
	for i := range 150 {
		c.Must(East, Put("acme", fmt.Sprint(i%20), c.Noise(documentBytes), ""))
	}
	c.Run(130 * time.Second)
	return c, follower, other
}

// The snapshot fitted when it was offered. While it is on its way, the follower accepts another shard's writes.
// Whether the rest of it would overdraw the disk depends on when checkpoints fall, so there are two sizes.
func TestASnapshotOnItsWayLeavesTheRoomOfWritesThatCameSince(t *testing.T) {
	for _, freeBytes := range []int64{3_000_000, 4_000_000} {
		t.Run(fmt.Sprint(freeBytes), func(t *testing.T) { writeBesideASnapshot(t, freeBytes) })
	}
}

func writeBesideASnapshot(t *testing.T, freeBytes int64) {
	const documentBytes = 100_000
	c, follower, other := followerThatNeedsASnapshot(t, documentBytes)
	usual, isChunk, slow := c.Delay, false, true
	capacity := &diskBound{bytes: BytesUnder(follower, c.Config.Dir) + freeBytes, total: 8 << 20}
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
	boundDisk(c, follower, capacity)
	c.Eventually("a snapshot is on its way", func() bool { return chunks > 0 })
	for i := range 9 {
		c.Must(East, Put(other, fmt.Sprint(i), c.Noise(documentBytes), ""))
		c.Run(200 * time.Millisecond)
	}
	slow = false
	c.Run(2 * time.Minute)
	Equal(c, "the follower's failure", follower.Machine.Failure, nil)
	Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
	Equal(c, "that the disk was overdrawn", capacity.leastFree < 0, false)
	capacity.bytes += 2 * freeBytes
	c.Eventually("the follower is ready", follower.Core.Ready)
}

// Each of these deletes is a few bytes in the log, and leaves megabytes to save for its undo.
func TestAFollowerWithLittleRoomOutlivesDeletesOfLargeRecords(t *testing.T) {
	const records = 16
	c, follower, capacity := smallDisk(t, 256<<20)
	for i := range records {
		c.Must(East, Put("acme", fmt.Sprint(i), c.Noise(700_000), ""))
	}
	c.Run(130 * time.Second)
	c.Cut()
	capacity.bytes = BytesUnder(follower, c.Config.Dir) + 3<<20
	c.Run(3 * time.Second)
	for i := 0; i < records; i += 4 {
		deletes := Put("acme", fmt.Sprint(i), "", "")
		for j := i + 1; j < i+4; j++ {
			deletes.GetCommit().Ops = append(deletes.GetCommit().Ops, &pb.Op{Key: fmt.Sprint(j)})
		}
		c.DoAt(c.Leader(East, 0), deletes)
	}
	c.Run(3 * time.Minute)
	Equal(c, "the follower's failure", follower.Machine.Failure, nil)
	Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), true)
	Equal(c, "an alarm that names the follower", c.HasAlarm(East, follower.Name), true)
	c.Must(East, Put("acme", "meanwhile", "1", ""))

	// With room it saves what waited, and is one of a majority again.
	capacity.bytes = capacity.total
	c.Eventually("the checkpoint", func() bool { return !c.HasAlarm(East, follower.Name) })
	c.RestartNode(East, follower)
	c.Run(10 * time.Second)
	c.Leader(East, 0).Crash()
	c.Eventually("a write without the leader", func() bool { return c.DoAt(follower, Put("acme", "afterwards", "1", "")).GetError() == nil })
	for i := range records {
		Equal(c, "a deleted record", c.DoAt(follower, Get("acme", fmt.Sprint(i), "")).GetError().GetCode(), pb.Code_CODE_NOT_FOUND)
	}
}

// Only the checkpoint says that this disk is full, so no measurement can say that it no longer is.
func TestADiskThatCannotBeMeasuredIsNotFullOnceItsCheckpointIsSaved(t *testing.T) {
	c := NewCluster(t)
	c.Create("acme", East)
	n, full := c.Nodes[East][2], false
	n.Fault = func(op errorfs.Op) error {
		if full && op.Kind == errorfs.OpFileWrite && strings.Contains(op.Path, "copies/store") {
			return syscall.ENOSPC
		}
		return nil
	}
	c.RestartNode(East, n)
	c.Run(5 * time.Second)
	full = true
	c.Must(East, Put("acme", "a", "1", ""))
	c.Eventually("the alarm", func() bool { return c.HasAlarm(East, "full") })
	full = false
	c.Eventually("the end of the alarm", func() bool { return !c.HasAlarm(East, "full") })
}

// Some of the writes replace a record, whose old document is then saved too.
func TestAFollowerWhoseDiskFillsByWritesStaysUp(t *testing.T) {
	const diskBytes, documentBytes = 12 << 20, 300_000
	c := NewCluster(t, func(config *core.Config) {
		config.Shards, config.MemoryBytes, config.LogRetention = 1, 16<<20, time.Second
	})
	c.Create("acme", East)
	leader, followers := c.LeaderOf(East, "acme")
	capacity := &diskBound{bytes: diskBytes, total: diskBytes}
	boundDisk(c, followers[1], capacity)
	c.Run(3 * time.Second)
	for _, n := range c.Nodes[East] {
		n.Machine.Slowness = 10 * time.Millisecond
	}
	for i := range diskBytes / documentBytes {
		key := i
		if i%3 == 0 {
			key = c.Rand.IntN(i + 1)
		}
		c.DoAt(leader, Put("acme", fmt.Sprint(key), c.Noise(documentBytes), ""))
	}
	c.Run(10 * time.Second)
	Equal(c, "the follower's failure", followers[1].Machine.Failure, nil)
	Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
}

// What small writes add to the index is larger than they are.
func TestAFollowerWhoseDiskFillsBySmallWritesStaysUp(t *testing.T) {
	const diskBytes, documentBytes, perCommit = 12 << 20, 100, 100
	c, follower, _ := smallDisk(t, diskBytes)
	c.Cut()
	for i := range diskBytes / documentBytes / perCommit / 2 {
		commit := Put("acme", fmt.Sprint(c.Rand.Uint64()), c.Noise(documentBytes), "")
		for range perCommit - 1 {
			commit.GetCommit().Ops = append(commit.GetCommit().Ops, Put("acme", fmt.Sprint(c.Rand.Uint64()), c.Noise(documentBytes), "").GetCommit().Ops...)
		}
		if c.DoAt(c.Leader(East, 0), commit); i%50 == 0 {
			c.Run(time.Second)
		}
	}
	c.Run(130 * time.Second)
	Equal(c, "the follower's failure", follower.Machine.Failure, nil)
}

// A tiny record lies in a page, with its label, and every page is written twice. So it takes many times its bytes in the log.
func TestAFollowerWhoseDiskFillsWithTinyRecordsStaysUp(t *testing.T) {
	for name, keyBytes := range map[string]int{"short keys": 14, "long keys": 256} {
		t.Run(name, func(t *testing.T) {
			const diskBytes, perCommit = 6 << 20, 100
			c, follower, capacity := smallDisk(t, diskBytes)
			leader, _ := c.LeaderOf(East, "acme")
			for i := 0; i < diskBytes/(keyBytes+10)/3; i += perCommit {
				commit := Put("acme", "a", "1", "")
				for j := range perCommit - 1 {
					commit.GetCommit().Ops = append(commit.GetCommit().Ops, &pb.Op{Key: fmt.Sprintf("%-*d", keyBytes, i+j), Value: []byte("1")})
				}
				if r := c.DoAt(leader, commit); r.GetError() != nil {
					t.Fatal(r.GetError())
				}
			}
			c.Checkpoint()
			Equal(c, "the follower's failure", follower.Machine.Failure, nil)
			Equal(c, "that a checkpoint waited for room", capacity.checkpointWaited(), false)
		})
	}
}
