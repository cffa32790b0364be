package segments

import (
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

const dataDir, smallMemoryBytes = "data", 1 << 20

// openSmall opens a store as a node would, with very little memory.
func openSmall(t testing.TB, fs vfs.FS) (*Store, error) { return openWith(t, fs, smallMemoryBytes) }

func openWith(t testing.TB, fs vfs.FS, memoryBytes int64) (*Store, error) {
	c, err := prepare(t, fs, dataDir)
	if err != nil {
		return nil, err
	}
	c.MemoryBytes, c.UnsavedBytes = memoryBytes, 64<<10
	return Open(c)
}

func prepare(t testing.TB, fs vfs.FS, dir string) (engine.Config, error) {
	c := engine.Config{
		FS: fs, Dir: filepath.Join(dir, "store"),
		Log: slog.New(slog.DiscardHandler),
	}
	err := fs.MkdirAll(c.Dir, 0o700)
	for _, name := range []string{dir, filepath.Dir(dir)} {
		folder, openErr := fs.OpenDir(name)
		if openErr != nil {
			return c, openErr
		}
		err = errors.Join(err, folder.Sync(), folder.Close())
	}
	return c, err
}

// TestConformance holds the store to what its methods promise, on a disk in memory.
func TestConformance(t *testing.T) {
	for _, test := range []struct {
		name  string
		seeds uint64
		run   func(*testing.T, uint64)
	}{
		{"ASpaceIsAnOrderedMap", 4, orderedMap},
		{"APowerLossLeavesEachChangeWholeOrAbsent", 3, powerLoss},
		{"DamageNeverGivesAWrongAnswer", 40, damage},
		{"ReadersSeeEachSaveWhole", 1, concurrentReaders},
	} {
		for seed := range test.seeds {
			t.Run(fmt.Sprint(test.name, "/", seed), func(t *testing.T) { test.run(t, seed) })
		}
	}
}

func orderedMap(t *testing.T, seed uint64) {
	fs := memfs.New()
	r := newTrial(t, seed, fs)
	for range 8 {
		viewed := r.space()
		view, then := r.engine.Space(viewed).View(), r.models[viewed]
		for valid := true; valid && r.IntN(20) > 0; {
			id := r.space()
			next, replaces, do := r.change(id)
			r.must(do())
			r.models[id] = next
			r.must(r.probe(r.engine.Space(id), id, next))
			if valid = !replaces || id != viewed; valid {
				r.must(r.probe(view, viewed, then))
			}
		}
		view.Close()
		unwanted, err := build(r.engine.Space(viewed), model{}.after(r.edit(viewed)))
		r.must(errors.Join(err, unwanted.Discard()))
		r.close()
		r.engine = r.mustOpen(fs)
		r.holds(r.engine, 0, nil)
	}
}

// powerLoss copies the disk before many of the operations that change it, keeping some of what is not yet synced.
func powerLoss(t *testing.T, seed uint64) {
	var mu sync.Mutex
	var images []*memfs.FS
	disk, luck := memfs.NewCrashable(), rand.New(rand.NewPCG(seed, 1))
	r := newTrial(t, seed, disk.Faulty(func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && (op.Kind != errorfs.OpFileWrite && op.Kind != errorfs.OpFileWriteAt || luck.IntN(16) == 0) {
			images = append(images, disk.CrashClone(memfs.Crash{UnsyncedDataPercent: 50 * luck.IntN(3), RNG: luck}))
		}
		return nil
	}))
	for range 12 {
		id := r.space()
		next, _, do := r.change(id)
		mu.Lock()
		images = nil
		mu.Unlock()
		r.must(do())
		mu.Lock()
		during := images
		mu.Unlock()
		for _, image := range during {
			r.recovers(image, id, next)
		}
		r.models[id] = next
		r.recovers(disk.CrashClone(memfs.Crash{}), 0, nil)
	}
}

func (r *trial) recovers(image vfs.FS, changing engine.SpaceID, orElse model) {
	r.Helper()
	e := r.mustOpen(image)
	defer e.Close()
	r.holds(e, changing, orElse)
}

// damage flips a bit. Once the values that it costs are supplied, every space must hold just what it did.
func damage(t *testing.T, seed uint64) {
	disk := memfs.New()
	r := newTrial(t, seed, disk)
	r.grow(10)
	r.close()
	r.flipABit(disk)
	r.engine = r.mustOpen(disk)
	for _, id := range spaceIDs {
		if err := r.readEveryWay(id); err != nil {
			r.heal(id, err, false)
			r.must(r.readEveryWay(id))
		}
	}
}

func (r *trial) flipABit(disk *memfs.FS) {
	names, err := disk.List(dataDir + "/store")
	r.must(err)
	slices.Sort(names)
	for {
		if data, err := disk.UnsafeGetFileDataBuffer(dataDir + "/store/" + names[r.IntN(len(names))]); err == nil && len(data) > 0 {
			data[r.IntN(len(data))] ^= 1 << r.IntN(8)
			return
		}
	}
}

// concurrentReaders has each Save move a log on by one entry, and set two other keys to its number.
func concurrentReaders(t *testing.T, seed uint64) {
	const saves, entries = 150, 40
	space := newTrial(t, seed, memfs.New()).engine.Space(engine.SpaceOf([]byte("ke")))
	entry := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte("kelog"), n) }
	var saved atomic.Uint64
	var readers sync.WaitGroup
	defer readers.Wait()
	defer saved.Store(saves)
	for range 3 {
		readers.Go(func() {
			for least := saved.Load(); least < saves && !t.Failed(); least = saved.Load() {
				m, err := read(space, engine.SpaceOf([]byte("ke")).Span())
				if newest := string(m["kea"]); least >= entries && (err != nil || len(m) != entries+2 ||
					newest != string(m["kez"]) || m[newest] == nil || newest < string(entry(least))) {
					t.Errorf("after save %d a reader saw %d keys, up to %q (%v)", least, len(m), newest, err)
				}
				runtime.Gosched()
			}
		})
	}
	for n := uint64(1); n <= saves; n++ {
		edit := Edit{Pairs: map[string][]byte{"kea": entry(n), string(entry(n)): make([]byte, 500), "kez": entry(n)}}
		if n > entries {
			edit.Dropped = []engine.Range{{Start: entry(0), End: entry(n - entries + 1)}}
		}
		if err := space.Save(edit.Changes()); err != nil {
			t.Fatal(err)
		}
		saved.Store(n)
	}
}
