package replica

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/folder"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/vfs"
)

func TestAFolderIsRefusedToAllButItsOwner(t *testing.T) {
	c := running(t, 1, 1)
	a := c.node("a")
	refused := func(name string, site machine.Site, cluster, want string) {
		t.Helper()
		config := c.config(a)
		config.Cluster = cluster
		if _, err := Open(c.Start(name, machine.Peer{Site: site, Address: "elsewhere"}, 0), config); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error with %q", err, want)
		}
	}
	refused("a", machine.East, "test", "another process")
	c.kill(a)
	const owner = `belongs to node "a" in east of cluster "test"`
	refused("b", machine.East, "test", owner)
	refused("a", machine.West, "test", owner)
	refused("a", machine.East, "other", owner)
	text := a.file(t, "/data/IDENTITY")
	copy(text[bytes.IndexByte(text, ':')+1:], "99")
	refused("a", machine.East, "test", "has format 99")
}

// Commands in a log of format 15 would not all apply as they did when they were acknowledged.
func TestAFolderOfAnEarlierFormatIsRefusedAndLeftAsItIs(t *testing.T) {
	c := running(t, 1, 1)
	a := c.node("a")
	c.kill(a)
	text := a.file(t, "/data/IDENTITY")
	copy(text[bytes.IndexByte(text, ':')+1:], "15")
	contents := func() (all []byte) {
		for _, path := range append(a.files(t, "copies/log", ""), "/data/IDENTITY", "/data/"+folder.DiskNameFile) {
			all = append(append(all, path...), a.file(t, path)...)
		}
		return all
	}
	before := contents()
	_, err := Open(c.Start("a", machine.Peer{Site: machine.East, Address: "elsewhere"}, 0), c.config(a))
	if err == nil || !strings.Contains(err.Error(), "has format 15, which is too old") {
		t.Errorf("got %v, want the folder refused as too old", err)
	}
	if !bytes.Equal(contents(), before) {
		t.Error("the folder was changed")
	}
}

// file returns a file's bytes, to be changed in place.
func (n *node) file(t *testing.T, path string) []byte {
	data, err := n.disk.UnsafeGetFileDataBuffer(path)
	if err != nil {
		t.Fatal(err)
	}
	return data
}

// files lists the paths in a folder of the node's whose names contain part. It leaves out a file that
// a crash left empty, which has nothing to damage.
func (n *node) files(t *testing.T, dir, part string) (paths []string) {
	names, err := n.disk.List("/data/" + dir)
	slices.Sort(names)
	for _, name := range names {
		path := "/data/" + dir + "/" + name
		if strings.Contains(name, part) && len(n.file(t, path)) > 0 {
			paths = append(paths, path)
		}
	}
	if len(paths) == 0 {
		t.Fatalf("no %s in %s: %v", part, dir, err)
	}
	return paths
}

func TestDamageIsHealedFromOtherReplicas(t *testing.T) {
	for _, kind := range [][2]string{{folder.Store, ".seg"}, {folder.Store, "MANIFEST-"}, {folder.Log, ".log"}} {
		t.Run(kind[1], func(t *testing.T) {
			for seed := range uint64(12) {
				c := newCluster(t, seed, 3, 3)
				c.start(c.nodes...)
				c.write(60)
				b := c.node("b")
				c.kill(b)
				paths := b.files(t, kind[0], kind[1])
				data := b.file(t, paths[c.Rand.IntN(len(paths))])
				data[c.Rand.IntN(len(data))] ^= 0x10
				c.start(b)
				c.write(1)
				c.settle()
			}
		})
	}
}

func TestADamagedManifestIsReportedOnce(t *testing.T) {
	c := running(t, 3, 1)
	var said bytes.Buffer
	c.Logs = slog.NewTextHandler(&said, nil)
	b := c.node("b")
	for _, damaged := range []bool{false, true, false} {
		c.write(60)
		b.lists[0].group.checkpointer.seal()
		if err := b.lists[0].group.keys.Save(); err != nil {
			t.Fatal(err)
		}
		c.kill(b)
		if data := b.file(t, slices.Max(b.files(t, folder.Store, "MANIFEST-"))); damaged {
			data[len(data)-1] ^= 0x10
		}
		said.Reset()
		c.start(b)
		c.settle()
		if strings.Contains(said.String(), "is damaged") != damaged {
			t.Fatalf("damaged: %v, but the nodes said:\n%s", damaged, &said)
		}
	}
}

func TestADamagedEntryIsNotSpread(t *testing.T) {
	c := running(t, 3, 1)
	a := c.node("a")
	c.isolate(c.node("c"))
	c.write(3)
	c.Run(time.Second)
	at := a.lists[0].group.log.slots[len(a.lists[0].group.log.slots)-2].At
	a.file(t, a.host.logs.Path(at.Segment))[at.Offset+at.Size-1] ^= 1
	c.heal()
	c.settle()
	if a.lists[0].group.log.unreadable == 0 {
		t.Fatal("the damage went unnoticed")
	}
}

func TestAFailedSyncStopsTheNode(t *testing.T) {
	c := running(t, 1, 1)
	a := c.node("a")
	failure := errors.New("the disk is on fire")
	a.logSyncError = failure
	before := c.acknowledged[0]
	if err := a.lists[0].propose(); err != nil {
		t.Fatal(err)
	}
	c.Run(time.Second)
	if !errors.Is(a.m.Failure, failure) || c.acknowledged[0] != before {
		t.Fatalf("the failure is %v, and %d more writes were acknowledged", a.m.Failure, c.acknowledged[0]-before)
	}
	a.m.Failure = nil
}

func TestDiskFullComesEarlyAndGoes(t *testing.T) {
	c := running(t, 1, 1)
	a := c.node("a")
	for _, step := range []struct {
		freeMiB uint64
		full    bool
	}{{600, false}, {500, true}, {600, true}, {700, false}} {
		a.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: step.freeMiB << 20, TotalBytes: 8 << 30})
		c.Run(2 * time.Second)
		if p := a.host.Pressure(); p.DiskFull != step.full {
			t.Fatalf("with %d MiB free: %+v", step.freeMiB, p)
		}
		c.write(1)
	}
}

func TestAStuckGroupDoesNotHoldTheLogBack(t *testing.T) {
	c := running(t, 5, 2)
	c.place(1, "b", "e", "d")
	c.settle()
	b, stuck := c.node("b"), c.leader(1)
	c.isolate(c.node("d"))
	c.isolate(c.node("e"))
	if err := stuck.propose(); err != nil {
		t.Fatal(err)
	}
	c.Run(15 * time.Second)
	last := stuck.group.log.last()

	c.placements = c.placements[:1]
	c.write(500)
	c.Run(time.Second)
	if n := len(b.files(t, folder.Log, ".log")); n > 2*wal.KeptSegments+wal.SpareSegments {
		t.Fatalf("the log has %d segments", n)
	}
	c.kill(b)
	c.start(b)
	if got := b.lists[1].group.log.last(); got != last {
		t.Fatalf("the stuck group's log ends at %v, want %v", got, last)
	}
}

func TestGroupsThatSetWritesAsideTogetherShareTheRoom(t *testing.T) {
	c := running(t, 1, 2)
	a := c.node("a")
	a.disk.SetDiskUsage(vfs.DiskUsage{AvailBytes: 8 << 20, TotalBytes: 16 << 20})
	c.Run(2 * time.Second)
	write := make([]byte, a.host.Room().Deletes*2/3)
	for i, want := range []error{nil, errNoRoom} {
		err := a.host.sorted[i].SetAsideIfRoom("test", func(yield func([]byte)) error { yield(write); return nil })
		if !errors.Is(err, want) {
			t.Fatalf("group %d: got %v, want %v", i, err, want)
		}
	}
}

// The backlog alone has more segments than a log may, so no cut can bring their number down.
func TestALargeBacklogIsNotCarriedForwardAgainAndAgain(t *testing.T) {
	c := running(t, 3, 1)
	stuck := c.leader(0)
	n, logs := stuck.node, stuck.node.host.logs
	c.isolate(n)
	for start := logs.AppendedBytes(); logs.AppendedBytes()-start < 2*wal.MostSegments*int64(logs.SegmentBytes); c.Run(100 * time.Microsecond) {
		if err := stuck.propose(); err != nil {
			t.Fatal(err)
		}
	}
	c.Run(5 * time.Second)
	last, before := stuck.group.log.last(), logs.AppendedBytes()
	c.Run(5 * time.Second)
	if written := logs.AppendedBytes() - before; written > int64(logs.SegmentBytes) {
		t.Fatalf("a node with nothing to do wrote %d bytes to its log", written)
	}

	c.turnOverLog(n) // the backlog is carried once that frees enough
	c.Run(time.Second)
	c.kill(n)
	c.start(n)
	if got := n.lists[0].group.log.last(); got != last {
		t.Fatalf("the stuck group's log ends at %v, want %v", got, last)
	}
	c.heal()
	c.settle()
	c.write(100)
	c.Run(time.Second)
	if left := segmentCount(n.host.logs); left > wal.MostSegments {
		t.Fatalf("with the backlog gone, the log has %d segments", left)
	}
}

func segmentCount(s *wal.Log) int { return int(s.LastSegment()-s.FirstSegment()) + 1 }
