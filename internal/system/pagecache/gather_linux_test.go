package pagecache

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/system/osfs"
	"tidewell.dev/homeport/internal/vfs"
)

// There are more reads than slots, some larger than a slot, and some at the file's end, which is not a block's.
func TestGatheredReadsGetTheirOwnBytesOrPassTheEnd(t *testing.T) {
	contents, path := make([]byte, 1<<20+77), filepath.Join(t.TempDir(), "file")
	_, _ = rand.NewChaCha8([32]byte{}).Read(contents)
	fs := New(osfs.FS{}, never)
	if err := durable.WriteFile(fs, path, contents); err != nil {
		t.Fatal(err)
	}
	opened, err := fs.OpenForRandomReads(path)
	if err != nil {
		t.Fatal(err)
	}
	defer opened.Close()
	_ = unix.Fadvise(int(opened.(*file).fd), 0, 0, unix.FADV_DONTNEED) // A file system in memory ignores it.

	var readers sync.WaitGroup
	defer readers.Wait()
	for _, count := range []int{1, 2, 50, 300, 300} {
		readers.Go(func() {
			random, reads := rand.New(rand.NewPCG(uint64(count), 0)), make([]vfs.Read, count)
			for i := range reads {
				offset := len(contents) - random.IntN(len(contents)>>random.IntN(12))
				data := make([]byte, 1+random.IntN(2*slotBytes>>random.IntN(8)))
				reads[i] = vfs.Read{File: opened, Offset: int64(offset), Data: data, Keep: i%50 == 49}
				if i%2 == 0 {
					fs.Gatherer().ReadCached(&reads[i])
				}
			}
			fs.Gatherer().ReadAll(reads, count == 50)
			for _, r := range reads {
				rest := contents[r.Offset:]
				if r.Done != (len(r.Data) <= len(rest)) || r.Done && !bytes.HasPrefix(rest, r.Data) {
					t.Errorf("the %d bytes at %d are wrong (done: %v)", len(r.Data), r.Offset, r.Done)
				}
			}
		})
	}
}

func TestMissesBringTheirWholeFileIntoTheCacheOnlyIfMemoryIsFree(t *testing.T) {
	const size = 3 * warmStrideBytes
	for _, ample := range []bool{false, true} {
		fs, path := New(osfs.FS{}, func() bool { return ample }), filepath.Join(t.TempDir(), "file")
		if err := durable.WriteFile(fs, path, make([]byte, size)); err != nil {
			t.Fatal(err)
		}
		opened, err := fs.OpenForRandomReads(path)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { opened.Close() })
		f := opened.(*file)
		f.File.(vfs.Evicter).Evict()
		if !f.knownUncached(0, 1) || !f.knownUncached(size-1, 1) {
			t.Skip("this kernel or file system does not show what it has cached")
		}
		for misses := range missesToWarm {
			if !f.warmedAt.IsZero() || misses == 1 && fs.Gatherer().Missing() {
				t.Fatalf("%d misses were taken for many", misses)
			}
			fs.Gatherer().ReadCached(&vfs.Read{File: f, Data: make([]byte, 1)})
		}
		if !fs.Gatherer().Missing() {
			t.Error("every read missed, and reads do not count as missing")
		}
		f.fs.warmer.busy.Lock()
		if cached := !f.knownUncached(size-1, 1); cached != ample {
			t.Errorf("with memory free (%v), the file's end is cached: %v", ample, cached)
		}
	}
}
