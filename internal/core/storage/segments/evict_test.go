package segments

import (
	"path/filepath"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// evictingDisk lists the files that are evicted.
type evictingDisk struct {
	vfs.FS
	evicted []string
}

type evictingFile struct {
	vfs.File
	evict func()
}

func (f evictingFile) Evict() { f.evict() }

func (d *evictingDisk) Create(name string) (vfs.File, error) {
	file, err := d.FS.Create(name)
	return evictingFile{file, func() { d.evicted = append(d.evicted, filepath.Base(name)) }}, err
}

func TestOnlyMirrorsAndColdSegmentsLeaveTheKernelsCache(t *testing.T) {
	disk := &evictingDisk{FS: memfs.New()}
	s := newSubject(t, 1, disk)
	large := s.value(s.store.tuning.largeBytes)
	changes := Edit{Pairs: map[string][]byte{"kesl1": large, "kesm1": large, "kesm2": large, "kesr1": large}}.Changes()
	changes.Cold = []engine.Range{{Start: []byte("kesl"), End: []byte("kesm2")}}
	s.must(s.space.Save(changes))
	if want := []string{"27493-1.seg", "27493-4.seg.mirror"}; !slices.Equal(disk.evicted, want) {
		t.Fatalf("%q were evicted, want %q", disk.evicted, want)
	}
}

// Otherwise the few values would keep the whole segment on the disk after the log was trimmed, until a sweep moved them.
func TestALargeCheckpointsLogSharesNoSegmentWithTheFewValuesBeforeIt(t *testing.T) {
	s := newSubject(t, 1, memfs.New())
	log, logBytes := engine.Range{Start: []byte("kesl"), End: []byte("kesm")}, bulkyShares*s.store.tuning.largeBytes
	changes := Edit{Pairs: map[string][]byte{"kesD1": s.value(100), "kesl1": s.value(logBytes)}}.Changes()
	changes.Cold = []engine.Range{log}
	s.must(s.space.Save(changes))
	s.save(Edit{Dropped: []engine.Range{log}})
	if size := s.space.current.Load().size; size >= int64(logBytes) {
		t.Fatalf("%d bytes are left on the disk", size)
	}
}
