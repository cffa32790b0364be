package segments

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// The prefix fills many pages, and shares its first and last with its neighbours. Those two may or may not be merged.
func TestAPurgeLeavesNoTraceOfADroppedPrefix(t *testing.T) {
	for neighbours := 1000; neighbours < 1400; neighbours += 50 {
		purgeAmong(t, neighbours, Edit{Dropped: []engine.Range{{Start: []byte("kesrm/"), End: []byte("kesrm0")}}})
	}
}

func TestAPurgeLeavesNoTraceOfKeysThatWereDeletedOneByOne(t *testing.T) {
	deletes := Edit{Pairs: map[string][]byte{}}
	for n := range secretKeys {
		deletes.Pairs[secretKey(n)] = nil
	}
	for neighbours := 1000; neighbours < 1400; neighbours += 50 {
		purgeAmong(t, neighbours, deletes)
	}
}

const secretKeys = 2000

func secretKey(n int) string { return fmt.Sprintf("kesrm/secret%05d", n) }

func purgeAmong(t *testing.T, neighbours int, deletion Edit) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	pairs := map[string][]byte{"kesrz": s.value(900_000)}
	for n := range neighbours {
		pairs[fmt.Sprint("kesra", n)] = s.value(8)
		pairs[fmt.Sprint("kesrz", n)] = s.value(8)
	}
	for n := range secretKeys {
		pairs[secretKey(n)] = bytes.Repeat([]byte("secret"), 1+n%2*20)
	}
	s.save(Edit{Pairs: pairs})
	s.save(deletion)
	s.space.Purge()
	early, err := s.space.Purged()
	s.must(err)
	if early {
		t.Fatal("it is purged before any compaction")
	}
	s.compact()
	purged, err := s.space.Purged()
	s.must(err)
	if held := s.diskHolds(disk, "secret"); held || !purged {
		t.Fatalf("it is purged: %v, and the disk holds it: %v", purged, held)
	}
	s.audit()
	s.reopened(disk).audit()
}

func TestALostValueKeepsNothingDeletedOnTheDisk(t *testing.T) {
	for name, empty := range map[string]func(*subject){
		"in a purge":  func(s *subject) { s.space.Purge() },
		"after a day": func(s *subject) { s.store.wall = func() time.Time { return time.Time{}.Add(25 * time.Hour) } },
	} {
		t.Run(name, func(t *testing.T) {
			disk, lost := memfs.New(), bytes.Repeat([]byte("lost"), 100)
			s := newSubject(t, 1, disk)
			s.save(Edit{Pairs: map[string][]byte{"kesra": lost, "kesrb": bytes.Repeat([]byte("secret"), 100)}})
			s.save(Edit{Pairs: map[string][]byte{"kesrb": nil}})
			for _, path := range s.space.pathsOnDisk() {
				_ = disk.Spoil(path, func(data []byte) { // A segment may have no mirror.
					copy(data, bytes.Replace(data, []byte("lost"), []byte("LOST"), 1))
				})
			}
			empty(s)
			s.compact()
			if !s.diskHolds(disk, "secret") {
				t.Fatal("the segment is gone before the value was sought, though the disk may only be failing for a while")
			}
			s.space.SetLost(1)
			s.compact()
			if s.diskHolds(disk, "secret") {
				t.Fatal("the disk holds what was deleted")
			}
			_, err := s.space.Get([]byte("kesra"), nil)
			if d := engine.DamagedValue(err); d == nil || !bytes.HasPrefix(d.Remains, []byte("LOSTlost")) {
				t.Fatalf("the value's remains are gone: %v", err)
			}
			s.must(s.space.Repair(s.space.Damage(), [][]byte{lost}))
			s.compact()
			s.audit()
		})
	}
}

// Bug 1804. The page's base has only inline values. A drop merges its delta into that, with a value that lies elsewhere.
func TestAValueThatIsOverwrittenBesideADropIsReleased(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	pairs := map[string][]byte{}
	for n := range 20 {
		pairs[fmt.Sprint("kesra", n)] = s.value(8)
	}
	s.save(Edit{Pairs: pairs})
	s.save(Edit{Pairs: map[string][]byte{"kesrb": bytes.Repeat([]byte("secret"), 100)}})
	s.save(Edit{
		Pairs:   map[string][]byte{"kesrb": s.value(8)},
		Dropped: []engine.Range{{Start: []byte("kesra0"), End: []byte("kesra1")}},
	})
	s.space.Purge()
	s.compact()
	if purged, err := s.space.Purged(); s.diskHolds(disk, "secret") || !purged {
		t.Fatalf("its segment stays: %v", err)
	}
}
