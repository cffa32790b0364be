package wal

import (
	"errors"
	"log/slog"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

// A start has recovered the later records of a torn write, and may have acknowledged them.
func TestLaterDamageToTheRestOfATornWriteIsNoTear(t *testing.T) {
	fs := memfs.New()
	restart := func(write func(*Log)) *Log {
		s, _, err := Open(fs, "/", 1<<20, func() uint64 { return 1 }, slog.New(slog.DiscardHandler))
		if err != nil {
			t.Fatal(err)
		}
		write(s)
		sync, _ := s.Seal()
		if err := errors.Join(sync(), s.Close()); err != nil {
			t.Fatal(err)
		}
		return s
	}
	var records []Location
	s := restart(func(s *Log) {
		for i := range uint64(4) {
			records = append(records, s.WriteEntry(0, &raftpb.Entry{Index: new(i + 1), Term: new(uint64(1))}, 1))
		}
	})
	spoil := func(at Location) {
		if err := fs.Spoil(s.Path(at.Segment), func(data []byte) { data[at.Offset] ^= 1 }); err != nil {
			t.Fatal(err)
		}
	}
	spoil(records[1])
	for range 2 {
		if s := restart(func(*Log) {}); s.AtOpen.Damaged || len(s.AtOpen.Tears) != 1 {
			t.Fatal("the gap was to pass for a tear")
		}
	}
	spoil(records[3])
	if !restart(func(*Log) {}).AtOpen.Damaged {
		t.Fatal("the damage passed for the tear")
	}
}
