package segments

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// countingReads returns a disk that adds to a count whenever a segment is read.
func countingReads(disk *memfs.FS, reads *int) vfs.FS {
	return disk.Faulty(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			*reads++
		}
		return nil
	})
}

// fill gives so many records new values, which are not inline.
func (s *subject) fill(records int) {
	edit := Edit{Pairs: map[string][]byte{}}
	for n := range records {
		edit.Pairs[record(n)] = s.value(300)
	}
	s.save(edit)
}

// getOften reads the first records often enough for them to be cached.
func (s *subject) getOften(from Reader, model map[string][]byte, records int) {
	s.Helper()
	for n := range 3 * records {
		key := record(n % records)
		got, err := from.Get([]byte(key), nil)
		if err != nil || !bytes.Equal(got, model[key]) {
			s.Fatalf("%q is %.4x and not %.4x (%v)", key, got, model[key], err)
		}
	}
}

func TestHotValuesStayInMemoryThroughCheckpointsAndCompaction(t *testing.T) {
	const hot = 20
	var reads int
	s := newSubject(t, 1, countingReads(memfs.New(), &reads))
	s.fill(500)
	s.getOften(s.space, s.model, hot)
	s.fill(hot / 2)
	for number := range s.space.current.Load().segments {
		s.space.damage.suspect(number)
	}
	s.compact()
	reads = 0
	s.getOften(s.space, s.model, hot)
	if reads > 0 || s.space.current.Load().has(1) {
		t.Fatalf("files were read %d times, or nothing was moved", reads)
	}
}

// A view from before the change goes on reading, and must neither see the new values nor bring the old ones back.
func TestNoChangeLeavesAnOldValueInTheCache(t *testing.T) {
	const hot = 20
	drop := func(r engine.Range) func(*subject) {
		return func(s *subject) { s.save(Edit{Dropped: []engine.Range{r}}) }
	}
	for name, change := range map[string]func(*subject){
		"overwritten": func(s *subject) { s.fill(hot) },
		"deleted, emptied or grown": func(s *subject) {
			s.save(Edit{Pairs: map[string][]byte{record(1): nil, record(2): {}, record(3): s.value(1 << 17)}})
		},
		"a range is dropped":   drop(engine.Range{Start: []byte(record(3)), End: []byte(record(9))}),
		"all keys are dropped": drop(spaceID.Span()),
		"replaced": func(s *subject) {
			s.must(s.space.Replace(nil))
			clear(s.model)
		},
		"replaced, and damage was met while the replacement was built": func(s *subject) {
			builder := s.space.NewBuilder()
			s.space.ForgetCached()
			s.getOften(s.space, s.model, hot)
			s.must(builder.Finish())
			s.must(s.space.Replace(builder))
			clear(s.model)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSubject(t, 1, memfs.New())
			s.fill(hot)
			s.getOften(s.space, s.model, hot/2)
			view, then := s.space.View(), maps.Clone(s.model)
			defer view.Close()
			change(s)
			s.getOften(view, then, hot)
			s.getOften(s.space, s.model, hot)
			s.holds(view, then)
		})
	}
}

// Each change gives all keys its number, or drops them. Meanwhile they are read, prefetched, compacted and forgotten.
func TestACachedReadNeverGoesBack(t *testing.T) {
	const keys, changes = 8, 300
	s := newSubject(t, 1, &coldDisk{FS: memfs.New()})
	var done atomic.Uint64
	get := func() {
		least := done.Load()
		got, err := s.space.Get([]byte(record(rand.IntN(keys))), nil)
		if err != nil || got != nil && binary.BigEndian.Uint64(got) < least {
			t.Errorf("after change %d a key held %.8x (%v)", least, got, err)
		}
	}
	prefetch := func() {
		p := s.store.NewPrefetch()
		p.AddRange(s.space, spaceID.Span(), keys, false)
		p.Run()
	}
	compact := func() { _, _ = s.store.Compact() }
	var others sync.WaitGroup
	defer others.Wait()
	for _, work := range []func(){get, get, prefetch, compact} {
		others.Go(func() {
			for ; done.Load() < changes && !t.Failed(); runtime.Gosched() {
				work()
			}
		})
	}
	for change := uint64(1); change <= changes; change++ {
		next := model{}
		for n := range keys {
			next[record(n)] = append(binary.BigEndian.AppendUint64(nil, change), s.value(100)...)
		}
		s.changeAnyWay(next)
		done.Store(change)
	}
}

func (s *subject) changeAnyWay(to model) {
	switch s.IntN(3) {
	case 0:
		s.save(Edit{Pairs: to})
	case 1:
		s.save(Edit{Dropped: []engine.Range{spaceID.Span()}})
	default:
		b, err := build(s.space, to)
		s.must(err)
		s.space.ForgetCached()
		s.must(s.space.Replace(b))
	}
}

func TestTheCacheDoesNotHideDamageFromItsChecks(t *testing.T) {
	disk, key := memfs.New(), record(0)
	s := newSubject(t, 1, disk)
	s.save(Edit{Pairs: map[string][]byte{key: s.value(100), "kez": s.value(9000)}})
	s.getOften(s.space, s.model, 1)
	s.must(disk.Spoil(s.space.segmentPath(1), func(data []byte) { data[50] ^= 1 }))
	s.store.CheckSomeHits()
	for range 2 * checksAtATime {
		if _, err := s.space.Get([]byte(key), nil); engine.DamagedValue(err) == nil {
			t.Fatalf("the read ended with %v", err)
		}
	}
}
