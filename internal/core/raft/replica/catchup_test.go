package replica

import (
	"bytes"
	"fmt"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// sizedDisk reports its files against a size. It refuses nothing, so a test must check what is used.
type sizedDisk struct {
	vfs.FS
	files *memfs.FS // beneath any faults
	bytes uint64
}

func (n *node) sized(fs vfs.FS) vfs.FS {
	if n.diskBytes == 0 {
		return fs
	}
	return sizedDisk{fs, n.disk, n.diskBytes}
}

func (d sizedDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	used := min(bytesUnder(d.files, "/data"), d.bytes)
	return vfs.DiskUsage{AvailBytes: d.bytes - used, TotalBytes: d.bytes, UsedBytes: used}, nil
}

func bytesUnder(fs vfs.FS, path string) (total uint64) {
	if info, err := fs.Stat(path); err == nil && !info.IsDir() {
		return uint64(info.Size())
	}
	names, _ := fs.List(path)
	for _, name := range names {
		total += bytesUnder(fs, filepath.Join(path, name))
	}
	return total
}

// load proposes five values every 10 ms for a time, and calls each after that.
func (c *cluster) load(lasts time.Duration, each func()) {
	for end := c.Now() + lasts; c.Now() < end; c.Run(10 * time.Millisecond) {
		for range 5 {
			if l := c.leader(0); l != nil {
				_ = l.propose()
			}
		}
		each()
	}
}

// loaded returns a cluster whose group holds about 3 MB, and what its nodes log. The disk's size is that of c.
func loaded(t *testing.T, diskBytes uint64) (_ *cluster, said *bytes.Buffer) {
	t.Parallel()
	c, said := newCluster(t, 1, 3, 1), &bytes.Buffer{}
	c.memory, c.node("c").diskBytes, c.Logs = 1<<20, diskBytes, slog.NewTextHandler(said, nil)
	c.start(c.nodes...)
	c.load(50*time.Second, func() {})
	c.settle()
	return c, said
}

// away is like loaded, but c is down and has missed more than the log keeps.
func away(t *testing.T, diskBytes uint64) (_ *cluster, said *bytes.Buffer) {
	c, said := loaded(t, diskBytes)
	c.kill(c.node("c"))
	c.Run(time.Minute)
	c.load(6*time.Second, func() {})
	return c, said
}

// delaySnapshots makes each step of a transfer take longer, and nothing else.
func (c *cluster) delaySnapshots(by time.Duration) {
	usual, extra := c.Delay, time.Duration(0)
	c.Sent = func(_ machine.Sender, _ machine.Peer, topic machine.Topic, _ []byte) {
		if extra = 0; topic == machine.TopicSnapshot {
			extra = by
		}
	}
	c.Delay = func(from, to machine.Peer) time.Duration { return usual(from, to) + extra }
}

func (c *cluster) behindBy(name string) int { return len(c.history[0]) - c.node(name).lists[0].length }

func TestOneSnapshotIsEnoughUnderLoad(t *testing.T) {
	c, said := away(t, 0)
	c.delaySnapshots(25 * time.Millisecond)
	c.start(c.node("c"))
	a, longest := c.node("a"), uint64(0)
	logBytes := func() uint64 { return bytesUnder(a.disk, "/data/"+folder.Log) }
	usual, stored := logBytes(), a.host.StoredBytes(0)
	c.load(60*time.Second, func() { longest = max(longest, logBytes()) })

	if installed := strings.Count(said.String(), "installed a snapshot"); installed != 1 || c.behindBy("c") > 100 {
		t.Fatalf("after %d snapshots it is %d values behind", installed, c.behindBy("c"))
	}
	if longest > usual+stored || logBytes() > 2*usual {
		t.Fatalf("the log grew from %d bytes to %d, for a snapshot of %d, and has %d now", usual, longest, stored, logBytes())
	}
}

func TestANodeThatOnlyRestartsNeedsNoSnapshot(t *testing.T) {
	c, said := loaded(t, 0)
	for _, name := range []string{"c", "a"} { // a follower, and the leader
		c.kill(c.node(name))
		c.load(10*time.Second, func() {})
		c.start(c.node(name))
		c.load(2*time.Second, func() {})
		c.settle()
	}
	if strings.Contains(said.String(), "installed a snapshot") {
		t.Fatal(said)
	}
}

func TestAFollowerThatTakesNothingHoldsOnlySoMuchLog(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	c.drop(func(to string, topic machine.Topic, _ []byte) bool {
		return to == "c" && topic != machine.TopicHeartbeat
	})
	c.load(20*time.Second, func() {
		if slots := len(a.lists[0].group.log.slots); slots > 500 {
			t.Fatalf("with %d bytes of memory, the leader keeps track of %d entries", c.memory, slots)
		}
	})
}

func TestASnapshotWhoseLastReplyIsLostIsNotSentAgain(t *testing.T) {
	c, said := away(t, 0)
	installed := func() int { return strings.Count(said.String(), "installed a snapshot") }
	c.start(c.node("c"))
	lost := false
	c.drop(func(to string, topic machine.Topic, _ []byte) bool {
		first := !lost && to == "a" && topic == machine.TopicSnapshot && installed() == 1
		lost = lost || first
		return first
	})
	c.load(40*time.Second, func() {})
	if !lost || installed() != 1 || c.behindBy("c") > 100 {
		t.Fatalf("after %d snapshots it is %d values behind", installed(), c.behindBy("c"))
	}
}

const smallDiskBytes = 5 << 20

func TestAReplicaThatTakesOverHalfTheDiskIsReplaced(t *testing.T) {
	c, _ := away(t, smallDiskBytes)
	n := c.node("c")
	if used := bytesUnder(n.disk, "/data/"+folder.Store); used < smallDiskBytes/2 {
		t.Fatalf("the replica takes only %d bytes", used)
	}
	c.start(n)
	c.await("it to catch up", time.Minute, func() bool {
		if used := bytesUnder(n.disk, "/data"); used > smallDiskBytes {
			t.Fatalf("its disk would have to hold %d bytes", used)
		}
		return n.lists[0] != nil && c.behindBy("c") == 0
	})
	c.settle()
}

func TestAReplicaIsNotGivenUpForRoomUnlessTwoOthersAreWhole(t *testing.T) {
	t.Parallel()
	for name, spoil := range map[string]func(*cluster){
		"the third is down": func(c *cluster) { c.kill(c.node("b")) },
		"the sender never gets to the end": func(c *cluster) {
			c.drop(func(_ string, topic machine.Topic, body []byte) bool {
				return topic == machine.TopicSnapshot && transferIn(body).GetChunk().GetLast()
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, _ := away(t, smallDiskBytes)
			n := c.node("c")
			c.start(n)
			c.await("it to compare logs", time.Second, func() bool { return n.lists[0].group.verifier.compared })
			old := n.lists[0]
			spoil(c)
			c.Run(time.Minute)
			if used := bytesUnder(n.disk, "/data"); n.lists[0] != old || used > smallDiskBytes {
				t.Fatalf("the old replica is gone, or the disk overflowed: it has %d bytes", used)
			}
		})
	}
}

func transferIn(body []byte) *replicapb.Transfer {
	t := &replicapb.Transfer{}
	_ = t.UnmarshalVT(body)
	return t
}

// missedByC returns a cluster in which c is down, and has missed so many bytes of the logs of eight groups.
func missedByC(t *testing.T, bytes int) *cluster {
	t.Parallel()
	const groups, valueBytes = 8, 32 << 10
	c := newCluster(t, 1, 3, groups)
	c.memory = 1 << 30
	c.start(c.nodes...)
	for id := range GroupID(groups) {
		c.place(id, "a", "b", "c")
	}
	c.settle()
	c.killProcess(c.node("c")) // so that it can prove its disk current, and go on with only one other voter
	for i := range bytes / valueBytes {
		l, value := c.leader(GroupID(i%groups)), fmt.Sprint(i, strings.Repeat(".", valueBytes))
		l.proposed[value] = l.group.Propose([]byte(value)) == nil
		c.Run(5 * time.Millisecond)
	}
	c.Run(time.Second)
	return c
}

// returnOfC starts c and lets it catch up. It returns how many bytes of Raft it was sent in the busiest 20 ms.
func (c *cluster) returnOfC() (most int) {
	sent := map[time.Duration]int{}
	c.Sent = func(_ machine.Sender, to machine.Peer, topic machine.Topic, body []byte) {
		if period := c.Now() / (20 * time.Millisecond); to.Address == "c" && topic == machine.TopicRaft {
			sent[period] += len(body)
			most = max(most, sent[period])
		}
	}
	c.start(c.node("c"))
	c.await("c to catch up", 10*time.Second, func() bool {
		for id, history := range c.history {
			if l := c.node("c").lists[GroupID(id)]; l == nil || l.length < len(history) {
				return false
			}
		}
		return true
	})
	return most
}

func TestAReturningFollowerIsSentWhatItMissedLittleByLittle(t *testing.T) {
	if most := missedByC(t, 16<<20).returnOfC(); most > 1<<20 {
		t.Fatalf("it was sent %d bytes in 20 ms", most)
	}
}

func TestAFollowerThatWritesWaitForIsSentWhatItMissedAtOnce(t *testing.T) {
	c := missedByC(t, 16<<20)
	c.kill(c.node("b"))
	if most := c.returnOfC(); most <= 2<<20 {
		t.Fatalf("it was sent only %d bytes in 20 ms", most)
	}
}

// The log does not grow while writes wait, so nothing else would hurry the snapshot. See bug 2060.
func TestAFollowerThatWritesWaitForIsSentItsSnapshotAtOnce(t *testing.T) {
	c, said := loaded(t, 0)
	c.killProcess(c.node("c"))
	c.Run(time.Minute)
	c.load(6*time.Second, func() {})
	c.start(c.node("c"))
	c.await("it to compare logs", time.Second, func() bool { return c.node("c").lists[0].group.verifier.compared })
	c.kill(c.node("b"))
	c.delaySnapshots(25 * time.Millisecond)
	c.await("its snapshot", 20*time.Second, func() bool { return strings.Contains(said.String(), "installed a snapshot") })
}

func TestABacklogIsTheCommittedEntriesThatAreNotApplied(t *testing.T) {
	c := running(t, 3, 1)
	c.write(20)
	log := c.node("b").lists[0].group.log
	if log.recentBytes != dataBytes(log.recent) {
		t.Fatalf("it counts %d bytes in memory, and has %d", log.recentBytes, dataBytes(log.recent))
	}
	log = &raftLog{head: &replicapb.Head{BaseIndex: 10, Commit: 14}, slots: make([]wal.Slot, 5)}
	for _, bytes := range []int{1, 2, 4, 8, 16} { // entries 11 to 15
		log.remember([]*raftpb.Entry{{Data: make([]byte, bytes)}})
	}
	for applied, backlog := range map[uint64]int{10: 15, 12: 12, 13: 8} {
		if log.backlogOver(applied, backlog) || !log.backlogOver(applied, backlog-1) {
			t.Errorf("after entry %d the backlog is not %d bytes", applied, backlog)
		}
	}
}
