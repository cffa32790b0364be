package replica

import (
	"bytes"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

const testSegmentBytes = 1 << 10

func openTestLog(t *testing.T, fs vfs.FS) (*logStore, map[GroupID]*raftLog) {
	t.Helper()
	s, logs, err := openLogStore(fs, "/", testSegmentBytes, rand.Uint64, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s, logs
}

func syncTestLog(t *testing.T, s *logStore) {
	t.Helper()
	work, done := s.seal()
	if err := work(); err != nil {
		t.Fatal(err)
	}
	done()
}

// recycle writes a payload into segment 1, and has segment 3 begin in the same file, with an entry of
// group 1 that is padded by so many bytes. All that it returns is synced.
func recycle(t *testing.T, fs vfs.FS, payload []byte, padding int) *logStore {
	s, _ := openTestLog(t, fs)
	write := func(index uint64, data []byte) {
		s.writeEntry(1, &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}, 0)
		syncTestLog(t, s)
	}
	write(1, payload)
	write(2, make([]byte, testSegmentBytes))
	s.retire(1)
	syncTestLog(t, s)
	write(3, make([]byte, padding))
	return s
}

// The tenant runs the same code at home, to learn the bytes of a record in segment 3. It fills a
// document with them, and hopes that the log will end where one of them begins.
func TestAPayloadInARecycledSegmentCannotPassForARecord(t *testing.T) {
	const forgedGroup = 9
	rehearsal := recycle(t, memfs.New(), make([]byte, testSegmentBytes), 0)
	rehearsal.writeMark(recordClear, forgedGroup)
	forged := rehearsal.waiting[0].data

	for padding := range 4 * len(forged) {
		fs := memfs.New()
		recycle(t, fs, bytes.Repeat(forged, testSegmentBytes/len(forged)+1), padding)
		if _, logs := openTestLog(t, fs); logs[forgedGroup] != nil || logs[1] == nil {
			t.Fatalf("with %d bytes of padding, the log was read as %v", padding, logs)
		}
	}
}

func TestDamageToAnyByteOfARecordIsToldFromATornEnd(t *testing.T) {
	for offset := uint32(0); ; offset++ {
		fs := memfs.New()
		s, _ := openTestLog(t, fs)
		damaged := s.writeEntry(1, &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1)), Data: []byte("first")}, 0)
		s.writeEntry(1, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("second")}, 0)
		if syncTestLog(t, s); offset == damaged.size {
			return
		}
		data, _ := fs.UnsafeGetFileDataBuffer(s.path(damaged.segment))
		data[damaged.offset+offset] ^= 0x10
		var said bytes.Buffer
		_, _, err := openLogStore(fs, "/", testSegmentBytes, rand.Uint64, slog.New(slog.NewTextHandler(&said, nil)))
		if err != nil || !bytes.Contains(said.Bytes(), []byte("is damaged")) {
			t.Fatalf("with byte %d damaged, the log said %q (%v)", offset, &said, err)
		}
	}
}
