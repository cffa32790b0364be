package segments

import (
	"log/slog"
	"testing"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/system/osfs"
)

// BenchmarkColdCheckpoint saves a thousandth of a million keys, evenly spread, while no cache has the index.
func BenchmarkColdCheckpoint(b *testing.B) {
	e, err := Open(engine.Config{FS: osfs.FS{}, Dir: b.TempDir(), MemoryBytes: 64 << 20, UnsavedBytes: 8 << 20, Log: slog.Default()})
	if err != nil {
		b.Fatal(err)
	}
	defer e.Close()
	s := e.Space(spaceID)
	save := func(first, step int) {
		if err := s.Save(everyNth(first, 1_000_000, step, make([]byte, 100))); err != nil {
			b.Fatal(err)
		}
	}
	save(0, 1)
	for i := 0; b.Loop(); i++ {
		b.StopTimer()
		for _, seg := range s.current.Load().segments {
			_ = unix.Fadvise(int(seg.file.(osfs.File).Fd()), 0, 0, unix.FADV_DONTNEED)
		}
		b.StartTimer()
		save(i, 1000)
	}
}
