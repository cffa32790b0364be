package pace

import (
	"bytes"
	"errors"
	"io"
	"math"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func unpaced(fs vfs.FS) *FS { return New(fs, func() int { return math.MaxInt }) }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func TestWhatWasSyncedSurvivesAndIsReadBack(t *testing.T) {
	for name, sync := range map[string]func(vfs.File) error{"Sync": vfs.File.Sync, "SyncData": vfs.File.SyncData} {
		random, disk := rand.New(rand.NewPCG(1, 1)), vfs.NewCrashableMem()
		file := must(unpaced(disk).Create("1.sst", "compaction"))
		var want []byte
		for range 50 {
			block := make([]byte, 1+random.IntN(1<<random.IntN(18)))
			for i := range block {
				block[i] = byte(random.Uint32())
			}
			want = append(want, block...)
			must(file.Write(block))
		}
		if err := errors.Join(sync(file), must(disk.OpenDir("")).Sync()); err != nil {
			t.Fatal(err)
		}

		left := must(unpaced(disk.CrashClone(vfs.CrashCloneCfg{})).Open("1.sst", vfs.SequentialReadsOption))
		for offset := 0; offset < len(want); {
			got := make([]byte, 1+random.IntN(1<<random.IntN(18)))
			n, err := left.ReadAt(got, int64(offset))
			if short := n < len(got); !bytes.Equal(got[:n], want[offset:min(offset+len(got), len(want))]) || short != errors.Is(err, io.EOF) {
				t.Fatalf("after %s, a read of %d bytes at %d gave %d others (%v)", name, len(got), offset, n, err)
			}
			offset = max(0, offset+n-random.IntN(2000)*min(1, len(want)-offset-n))
		}
		if err := errors.Join(file.Close(), left.Close()); err != nil {
			t.Fatal(err)
		}
	}
}

// BenchmarkCopyATable moves blocks as a compaction does, between files in the kernel's cache.
func BenchmarkCopyATable(b *testing.B) {
	const blocks = 2000
	block := make([]byte, 4000)
	for name, fs := range map[string]vfs.FS{"by blocks": vfs.Default, "by strides": unpaced(vfs.Default)} {
		b.Run(name, func(b *testing.B) {
			from, to := filepath.Join(b.TempDir(), "1.sst"), filepath.Join(b.TempDir(), "2.sst")
			in := must(vfs.Default.Create(from, "compaction"))
			must(in.Write(make([]byte, blocks*len(block))))
			defer in.Close()
			b.SetBytes(int64(blocks * len(block)))
			for b.Loop() {
				in, out := must(fs.Open(from, vfs.SequentialReadsOption)), must(fs.Create(to, "compaction"))
				for i := range blocks {
					must(in.ReadAt(block, int64(i*len(block))))
					must(out.Write(block))
				}
				if err := errors.Join(in.Close(), out.Close()); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
