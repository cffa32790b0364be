package pagecache

import (
	"sync"
	"time"

	"tidewell.dev/homeport/internal/system/osfs"
)

// Reads that go around the kernel's cache never fill it. So while memory is free, a file in which reads keep missing is
// read whole in the background, one at a time.

const (
	// missesToWarm cost about as much CPU as warming does. Some hosts drop every page that is idle for a while, and
	// there nearly every file has a miss now and then.
	missesToWarm = 100
	// The warmer reads at most a stride in each pause, and rests longer if the disk is slower than that.
	warmStrideBytes = 256 << 10
	warmPause       = 2 * time.Millisecond
	// rewarmAfter keeps it from fighting whatever else empties the cache.
	rewarmAfter = time.Minute
	// After it has found memory short, it does not look again for so long.
	shortMemoryPause = time.Second
)

// warmer fills the kernel's cache.
type warmer struct {
	ample func() bool
	// busy is held while a file is being warmed. It guards idleUntil, and each file's warmedAt.
	busy      sync.Mutex
	idleUntil time.Time
}

// noteMiss does not block.
func (w *warmer) noteMiss(f *file) {
	misses := f.misses.Add(1)
	if misses < missesToWarm {
		return
	}
	free := w.busy.TryLock()
	if !free {
		return
	}
	now := time.Now()
	switch {
	case now.Before(w.idleUntil) || now.Sub(f.warmedAt) < rewarmAfter:
	case !w.ample():
		w.idleUntil = now.Add(shortMemoryPause)
	default:
		f.warmedAt = now
		f.misses.Store(0)
		go w.warm(f.File.(osfs.File).Name())
		return
	}
	w.busy.Unlock()
}

// warm opens the file again, since its reader may close it meanwhile. Any failure ends it.
func (w *warmer) warm(path string) {
	defer w.busy.Unlock()
	f, err := osfs.FS{}.OpenForRandomReads(path)
	if err != nil {
		return
	}
	defer f.Close()
	var last [1]byte
	for offset := int64(0); err == nil; offset += warmStrideBytes {
		_ = f.Prefetch(offset, warmStrideBytes)
		time.Sleep(warmPause)
		began := time.Now()
		_, err = f.ReadAt(last[:], offset+warmStrideBytes-1)
		time.Sleep(time.Since(began))
	}
}
