package wal

import (
	"bytes"
	"errors"
	"log/slog"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

const testSegmentBytes = 1 << 10

func mustOpen(t *testing.T, fs vfs.FS) (*Log, []Group) {
	t.Helper()
	s, logs, err := Open(fs, "/", testSegmentBytes, rand.Uint64, slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return s, logs
}

func mustSync(t *testing.T, s *Log) {
	t.Helper()
	work, done := s.Seal()
	if err := work(); err != nil {
		t.Fatal(err)
	}
	done()
}

// recycle writes a payload into segment 1, and has segment 3 begin in the same file, with an entry of
// group 1 that is padded by so many bytes. All that it returns is synced.
func recycle(t *testing.T, fs vfs.FS, payload []byte, padding int) *Log {
	s, _ := mustOpen(t, fs)
	write := func(index uint64, data []byte) {
		s.WriteEntry(1, &raftpb.Entry{Index: &index, Term: new(uint64(1)), Data: data}, 0)
		mustSync(t, s)
	}
	write(1, payload)
	write(2, make([]byte, testSegmentBytes))
	s.Retire(1)
	mustSync(t, s)
	write(3, make([]byte, padding))
	return s
}

// The tenant runs the same code at home, to learn the bytes of a record in segment 3. It fills a
// document with them, and hopes that the log will end where one of them begins.
func TestAPayloadInARecycledSegmentCannotPassForARecord(t *testing.T) {
	const forgedGroup = 9
	rehearsal := recycle(t, memfs.New(), make([]byte, testSegmentBytes), 0)
	rehearsal.writeEmptyRecord(recordClear, forgedGroup)
	forged := rehearsal.waiting[0].data

	for padding := range 4 * len(forged) {
		fs := memfs.New()
		recycle(t, fs, bytes.Repeat(forged, testSegmentBytes/len(forged)+1), padding)
		if _, logs := mustOpen(t, fs); len(logs) != 1 || logs[0].ID != 1 {
			t.Fatalf("with %d bytes of padding, the log was read as %v", padding, logs)
		}
	}
}

func TestDamageToAnyByteOfARecordIsToldFromATornEnd(t *testing.T) {
	for offset := uint32(0); ; offset++ {
		fs := memfs.New()
		s, _ := mustOpen(t, fs)
		damaged := s.WriteEntry(1, &raftpb.Entry{Index: new(uint64(1)), Term: new(uint64(1)), Data: []byte("first")}, 0)
		s.WriteEntry(1, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Data: []byte("second")}, 0)
		if mustSync(t, s); offset == damaged.Size {
			return
		}
		data, _ := fs.UnsafeGetFileDataBuffer(s.Path(damaged.Segment))
		data[damaged.Offset+offset] ^= 0x10
		var said bytes.Buffer
		_, _, err := Open(fs, "/", testSegmentBytes, rand.Uint64, slog.New(slog.NewTextHandler(&said, nil)))
		if err != nil || !bytes.Contains(said.Bytes(), []byte("is damaged")) {
			t.Fatalf("with byte %d damaged, the log said %q (%v)", offset, &said, err)
		}
	}
}

// FuzzReplay gives each record a good checksum, so as to reach what lies behind it.
func FuzzReplay(f *testing.F) {
	f.Add([]byte{6, recordEntry, 1, 1, 1, 0, 0, 4, recordHead, 1, 8, 1, 2, recordClear, 1, 2, recordErase, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		fs, quiet := memfs.New(), slog.New(slog.DiscardHandler)
		s, _, err := Open(fs, "/", 64, rand.Uint64, quiet)
		if err != nil {
			t.Fatal(err)
		}
		for d := (codec.Decoder{Rest: data}); len(d.Rest) > 0; {
			body := codec.Decoder{Rest: d.Bytes()}
			s.record(body.Number(), GroupID(body.Number()), func(b []byte) []byte { return append(b, body.Rest...) })
		}
		write, _ := s.Seal()
		if err := write(); err != nil {
			t.Fatal(err)
		}
		_, _, err = Open(fs, "/", 64, rand.Uint64, quiet)
		if err != nil && !errors.Is(err, errSenseless) {
			t.Fatal(err)
		}
	})
}
