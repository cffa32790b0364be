package segments

import (
	"errors"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// coldDisk has nothing cached, and counts how often it is waited for.
type coldDisk struct {
	vfs.FS
	reads, waits int
}

func (d *coldDisk) Gatherer() vfs.Gatherer { return d }
func (*coldDisk) Missing() bool            { return true }
func (*coldDisk) ReadCached(*vfs.Read)     {}

func (d *coldDisk) ReadAll(reads []vfs.Read, _ bool) {
	d.waits++
	for i, r := range reads {
		n, _ := r.File.ReadAt(r.Data, r.Offset)
		reads[i].Done = n == len(r.Data)
	}
}

// coldSubject has so many records, and none of them in memory.
func coldSubject(t *testing.T, records int) (*subject, *coldDisk) {
	files := memfs.New()
	s, disk := newSubject(t, 1, files), &coldDisk{}
	disk.FS = countingReads(files, &disk.reads)
	s.fill(records)
	s.churn(records/10, records)
	return s.reopened(disk), disk
}

// beginPrefetch asks for the first so many records.
func (s *subject) beginPrefetch(records int) *Prefetch {
	p := s.store.NewPrefetch()
	for n := range records {
		p.Add(s.space, []byte(record(n)))
	}
	if reads, _ := p.Begin(); reads == 0 {
		s.Fatal("there is nothing to read")
	}
	return p
}

func TestReadsThatWerePrefetchedDoNotTouchTheDisk(t *testing.T) {
	const records, each = 2000, 100
	s, disk := coldSubject(t, records)
	for first := 0; first < records; first += each {
		listed := engine.Range{Start: []byte(record(first + 50)), End: []byte(record(first + 70))}
		p := s.store.NewPrefetch()
		for n := range 10 {
			p.Add(s.space, []byte(record(first+3*n)))
		}
		p.AddRange(s.space, listed, 20, first/each%2 == 0)
		disk.waits = 0
		if reads, _ := p.Begin(); reads > 0 {
			p.Finish()
		}
		disk.reads = 0
		for n := range 10 {
			s.must(model(s.model).checkGet(s.space, []byte(record(first+3*n))))
		}
		_, err := read(s.space, listed)
		if err != nil || disk.reads > 0 || disk.waits > 2 {
			t.Fatalf("after %d waits for the disk, it was read %d times more (%v)", disk.waits, disk.reads, err)
		}
	}
	s.holds(s.space, s.model)
	if readers := s.space.current.Load().readers.Load(); readers != 0 {
		t.Fatalf("the version is left with %d readers", readers)
	}
}

func TestAPrefetchThatACheckpointOvertakesBringsNothingBack(t *testing.T) {
	s, _ := coldSubject(t, 20)
	p := s.beginPrefetch(20)
	s.fill(20)
	p.Finish()
	s.getOften(s.space, s.model, 20)
}

func TestAPrefetchLeavesDamageForTheReadToMeet(t *testing.T) {
	files := memfs.New()
	s := newSubject(t, 1, &coldDisk{FS: files})
	key := record(0)
	s.save(Edit{Pairs: map[string][]byte{key: s.value(100), "kez": s.value(9000)}})
	s.must(files.Spoil(s.space.segmentPath(1), func(data []byte) { data[50] ^= 1 }))
	s.beginPrefetch(1).Finish()
	if _, err := s.space.Get([]byte(key), nil); !errors.Is(err, engine.ErrDamaged) {
		t.Fatalf("the read ended with %v", err)
	}
}
