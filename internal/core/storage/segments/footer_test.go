package segments

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

func (s *subject) spoilManifests(disk *memfs.FS) {
	for _, path := range s.space.manifestPaths() {
		s.must(disk.Spoil(path, func(data []byte) { clear(data) }))
	}
}

// Whole pages are dropped on the way, some by a change that writes nothing else. Their old footers must not bring them back.
func TestTheSegmentsAloneGiveExactlyWhatTheManifestsHeld(t *testing.T) {
	for seed := range uint64(5) {
		disk := memfs.NewCrashable()
		s := newSubject(t, seed, disk)
		for range 60 {
			switch first := s.IntN(1000); s.IntN(4) {
			case 0:
				s.save(Edit{Dropped: []engine.Range{{Start: []byte(record(first)), End: []byte(record(first + 300))}}})
			case 1:
				s.compact()
			default:
				s.churn(1+s.IntN(400), 1000)
			}
			if s.space.current.Load().empty() {
				continue
			}
			manifest := s.space.current.Load().encode()
			disk = disk.CrashClone(memfs.Crash{}) // which brings back the segments that the last change deleted
			s.spoilManifests(disk)
			if s = s.reopened(disk); !bytes.Equal(s.space.current.Load().encode(), manifest) {
				t.Fatal("the segments gave another version")
			}
			s.holds(s.space, s.model)
			s.audit()
		}
	}
}

func TestTheSegmentsAloneGiveNoVersionThatLeavesOneOfThemOut(t *testing.T) {
	for name, story := range map[string]func(*subject, *memfs.FS){
		"the last root is damaged": func(s *subject, disk *memfs.FS) {
			s.save(Edit{Pairs: map[string][]byte{record(500): s.value(100)}})
			for _, path := range s.space.segmentPaths(s.space.lastSegment.Load(), true) {
				s.must(disk.Spoil(path, func(data []byte) { data[len(data)-footerEndBytes-1] ^= 1 }))
			}
		},
		"a snapshot was about to replace the keys": func(s *subject, _ *memfs.FS) {
			b := s.space.NewBuilder()
			b.Set([]byte(record(1)), s.value(100))
			s.must(b.Finish())
		},
	} {
		t.Run(name, func(t *testing.T) {
			disk := memfs.New()
			s := newSubject(t, 1, disk)
			s.churn(100, 100)
			story(s, disk)
			s.spoilManifests(disk)
			before, _ := disk.List(s.store.dir)
			if _, err := s.reopened(disk).space.Get([]byte(record(1)), nil); !errors.Is(err, engine.ErrDamaged) {
				t.Fatalf("a space of which nothing is known was read with the error %v", err)
			}
			if after, _ := disk.List(s.store.dir); !slices.Equal(slices.Sorted(slices.Values(before)), slices.Sorted(slices.Values(after))) {
				t.Fatalf("the files %q became %q", before, after)
			}
		})
	}
}

// A segment of values has no footer, so its last bytes are a caller's.
func TestAValueIsNeverTakenForAFooter(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	s.churn(100, 100)
	forged := append(s.value(s.store.tuning.largeBytes), 100) // the length of a root that is not there
	forged = binary.LittleEndian.AppendUint32(forged, 1)
	forged = binary.LittleEndian.AppendUint32(forged, s.space.footerChecksum(s.space.lastSegment.Load()+1, forged[len(forged)-5:]))
	s.save(Edit{Pairs: map[string][]byte{record(500): forged}})
	s.spoilManifests(disk)
	s = s.reopened(disk)
	s.holds(s.space, s.model)
}

// The power fails while a change syncs its last segment. The footer has reached the disk, and the blocks have not.
func TestAChangeThatWasTornDoesNotCostTheSegmentsThatItWouldHaveEmptied(t *testing.T) {
	disk := memfs.NewCrashable()
	s := newSubject(t, 1, disk)
	s.save(Edit{Pairs: map[string][]byte{record(1): s.value(100)}})
	s.save(Edit{Pairs: map[string][]byte{record(1): s.value(100)}})
	disk = disk.CrashClone(memfs.Crash{})
	for _, path := range s.space.segmentPaths(s.space.lastSegment.Load(), true) {
		s.must(disk.Spoil(path, func(data []byte) { clear(data[:100]) }))
	}
	s.spoilManifests(disk)
	s.reopened(disk)
	if _, err := disk.Stat(s.space.segmentPath(1)); err != nil {
		t.Fatalf("the only whole version was deleted: %v", err)
	}
}
