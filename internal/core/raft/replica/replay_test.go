package replica

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// appendAtAStart opens the log and appends entries of a term to group 1, from the first index to the last. Each fills a sector.
func appendAtAStart(t *testing.T, fs vfs.FS, term, first, last uint64) (*wal.Log, *raftLog) {
	t.Helper()
	s, logs, err := openLogStore(fs, "/", 1<<20, rand.Uint64, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	l := logs[1]
	if l == nil {
		l = newRaftLog(1, s)
	}
	for index := first; index <= last; index++ {
		l.append([]*raftpb.Entry{{Index: &index, Term: &term, Data: make([]byte, wal.SectorBytes)}})
		l.saveHead()
	}
	syncTestLog(t, s)
	return s, l
}

func restartTestLog(t *testing.T, fs vfs.FS) (*wal.Log, *raftLog) {
	t.Helper()
	return appendAtAStart(t, fs, 0, 1, 0)
}

// failing fails one kind of operation on the first segment.
func failing(fs *memfs.FS, kind errorfs.OpKind, err error) vfs.FS {
	return fs.Faulty(func(op errorfs.Op) error {
		if op.Kind == kind && strings.HasSuffix(op.Path, "0000000001.log") {
			return err
		}
		return nil
	})
}

func TestALogOfOneSegmentOutlivesItsFirstRecord(t *testing.T) {
	fs := memfs.New()
	s, _ := appendAtAStart(t, fs, 1, 1, 5)
	data, _ := fs.UnsafeGetFileDataBuffer(s.Path(1))
	data[3] ^= 1
	s, l := restartTestLog(t, fs)
	if s.AtOpen.LastGap != 1 || furthest(l) != 5 {
		t.Fatalf("the last gap is in segment %d, and the last entry is %d", s.AtOpen.LastGap, furthest(l))
	}
}

// furthest returns the index of the last entry of a log or its fragments.
func furthest(l *raftLog) uint64 {
	if l.hasGap() {
		return l.fragments[len(l.fragments)-1].LastIndex()
	}
	return l.last().index
}

func TestAnEndThatCannotBeReadIsAGap(t *testing.T) {
	fs := memfs.New()
	appendAtAStart(t, fs, 1, 1, 5)
	if s, _ := restartTestLog(t, failing(fs, errorfs.OpFileReadAt, syscall.EIO)); s.AtOpen.LastGap != 1 {
		t.Fatal("the read errors passed for the end of the log")
	}
}

// offered counts the entries that a log would send to a replica that lacks those before entry 5 of term 1.
func offered(l *raftLog) int {
	var reply replicapb.GapReply
	for _, found := range l.keptEntries(fillGaps...) {
		supply(&reply, leadingUpTo(found, &replicapb.GapRequest{Term: 1, Index: 5, TermBefore: 1}))
	}
	return len(reply.Entries)
}

func TestEntriesThatCanBeReadAgainAreOfferedToOthersOnly(t *testing.T) {
	fs := memfs.New()
	s, l := appendAtAStart(t, fs, 1, 1, 5)
	data, _ := fs.UnsafeGetFileDataBuffer(s.Path(1))
	end := data[l.slot(3).At.Offset:]
	sound := string(end)
	clear(end)
	restartTestLog(t, fs)
	copy(end, sound)
	if _, l := restartTestLog(t, fs); offered(l) != 2 || l.last() != (position{1, 2}) {
		t.Fatalf("the log ends at %v, and offers %d entries", l.last(), offered(l))
	}

	appendAtAStart(t, fs, 2, 3, 3)
	if _, l := restartTestLog(t, fs); offered(l) != 0 || l.last() != (position{2, 3}) {
		t.Fatalf("after another append the log ends at %v, and offers %d entries", l.last(), offered(l))
	}
}

// A gap is deleted in the end. So a segment of which nothing was read must not become one: it may hold the only sound copy of an entry.
func TestASegmentThatTheDiskFailsIsAGapOnlyIfItWasRead(t *testing.T) {
	for name, kind := range map[string]errorfs.OpKind{"open": errorfs.OpOpen, "stat": errorfs.OpFileStat, "sync": errorfs.OpFileSyncData} {
		t.Run(name, func(t *testing.T) {
			fs := memfs.New()
			appendAtAStart(t, fs, 1, 1, 2)
			appendAtAStart(t, fs, 1, 3, 4)
			for _, refusal := range []error{syscall.EACCES, syscall.EMFILE} {
				_, _, err := openLogStore(failing(fs, kind, refusal), "/", 1<<20, rand.Uint64, slog.New(slog.DiscardHandler))
				if !errors.Is(err, refusal) || !strings.Contains(err.Error(), "start the node again") {
					t.Errorf("for %q the start said: %v", refusal, err)
				}
			}

			if kind != errorfs.OpFileSyncData {
				if _, _, err := openLogStore(failing(fs, kind, syscall.EIO), "/", 1<<20, rand.Uint64, slog.New(slog.DiscardHandler)); !errors.Is(err, syscall.EIO) {
					t.Fatalf("the start went on without the segment: %v", err)
				}
				if s, l := restartTestLog(t, fs); s.AtOpen.LastGap != 0 || l.last().index != 4 {
					t.Fatalf("once the disk has recovered, the last gap is in segment %d and the log ends at %v", s.AtOpen.LastGap, l.last())
				}
				return
			}
			s, l := restartTestLog(t, failing(fs, kind, syscall.EIO))
			if s.AtOpen.LastGap != 1 || furthest(l) != 4 {
				t.Fatalf("the last gap is in segment %d, and the last entry is %d", s.AtOpen.LastGap, furthest(l))
			}
			s.Retire(1)
			syncTestLog(t, s)
			if _, err := fs.Stat(s.Path(1)); err == nil {
				t.Fatal("the segment was kept for use again")
			}
		})
	}
}

func TestASegmentThatReadsAsZerosAtOneStartIsNotDeleted(t *testing.T) {
	fs := memfs.New()
	appendAtAStart(t, fs, 1, 1, 2)
	s, _ := appendAtAStart(t, fs, 1, 3, 5)
	data, _ := fs.UnsafeGetFileDataBuffer(s.Path(2))
	sound := string(data)
	clear(data)
	if s, _ := restartTestLog(t, fs); s.AtOpen.End.Segment != 1 {
		t.Fatalf("the log would pass for current up to %v", s.AtOpen.End)
	}
	copy(data, sound)
	if s, l := restartTestLog(t, fs); offered(l) != 2 || l.last() != (position{1, 2}) || s.AtOpen.LastGap != 0 {
		t.Fatalf("the log ends at %v, offers %d entries, and has a gap in segment %d", l.last(), offered(l), s.AtOpen.LastGap)
	}
}

func TestASegmentThatCannotBeDeletedCostsOnlyItsRoom(t *testing.T) {
	fs := memfs.New()
	for index := range uint64(8) {
		appendAtAStart(t, fs, 1, index+1, index+1)
	}
	s, l := restartTestLog(t, failing(fs, errorfs.OpRemove, syscall.EIO))
	l.truncateThrough(7)
	l.saveHead()
	s.Retire(7)
	syncTestLog(t, s)
	if s, l := restartTestLog(t, fs); s.AtOpen.LastGap != 0 || l.last().index != 8 {
		t.Fatalf("the last gap is in segment %d, and the log ends at %v", s.AtOpen.LastGap, l.last())
	}
	if _, err := fs.Stat(s.Path(1)); err == nil {
		t.Fatal("the next start did not delete it")
	}
}

func TestALogsLineageOutlivesAnyOneSector(t *testing.T) {
	for sector := range 4 {
		fs := memfs.New()
		s, l := appendAtAStart(t, fs, 1, 1, 1)
		l.saveHeadWith(&replicapb.Applied{Lineage: []uint64{7}})
		syncTestLog(t, s)
		data, _ := fs.UnsafeGetFileDataBuffer(s.Path(1))
		clear(data[sector*wal.SectorBytes:][:wal.SectorBytes])
		if _, l := restartTestLog(t, fs); wal.LastRestartID(l.state.GetLineage()) != 7 {
			t.Fatalf("without sector %d, the lineage is %v", sector, l.state.GetLineage())
		}
	}
}

func syncTestLog(t *testing.T, s *wal.Log) {
	t.Helper()
	work, done := s.Seal()
	if err := work(); err != nil {
		t.Fatal(err)
	}
	done()
}

// FuzzAlignment opens logs of any entries and heads, in any order, and makes each fit an empty state.
func FuzzAlignment(f *testing.F) {
	const entry, head, clearing, erasure = 0, 1, 2, 3
	f.Add([]byte{6, entry, 1, 1, 1, 0, 0, 4, head, 1, 8, 1, 2, clearing, 1, 2, erasure, 1})
	f.Add([]byte{6, entry, 1, 1, 1, 0, 0, 4, head, 1, 8, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		fs, quiet := memfs.New(), slog.New(slog.DiscardHandler)
		s, _, err := openLogStore(fs, "/", 64, rand.Uint64, quiet)
		if err != nil {
			t.Fatal(err)
		}
		for d := (codec.Decoder{Rest: data}); len(d.Rest) > 0; {
			body := codec.Decoder{Rest: d.Bytes()}
			kind, id := body.Number(), wal.GroupID(body.Number())
			switch kind {
			case entry:
				s.WriteEntry(id, wal.DecodeEntry(&body, body.Number()), body.Number())
			case head:
				h := &replicapb.Head{}
				_ = h.UnmarshalVT(body.Rest) // as much of it as makes sense
				s.WriteHead(id, h)
			case clearing:
				s.Clear(id)
			case erasure:
				s.Erase(id)
			}
		}
		syncTestLog(t, s)
		_, logs, err := openLogStore(fs, "/", 64, rand.Uint64, quiet)
		if err != nil {
			t.Fatal(err)
		}
		for _, l := range logs {
			l.alignWith(&replicapb.Applied{})
			l.load(&replicapb.Applied{}, l.readAtStart(0))
		}
	})
}

func openTestLog(t *testing.T, fs vfs.FS) (*wal.Log, map[GroupID]*raftLog) {
	t.Helper()
	s, logs, err := openLogStore(fs, "/", 1<<10, rand.Uint64, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s, logs
}
