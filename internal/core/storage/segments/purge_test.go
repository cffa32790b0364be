package segments

import (
	"bytes"
	"fmt"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// The prefix fills many pages, and shares its first and last with its neighbours. Those two may or may not be merged.
func TestAPurgeLeavesNoTraceOfADroppedPrefix(t *testing.T) {
	for neighbours := 1000; neighbours < 1400; neighbours += 50 {
		purgeAmong(t, neighbours)
	}
}

func purgeAmong(t *testing.T, neighbours int) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	pairs := map[string][]byte{"kesrz": s.value(900_000)}
	for n := range neighbours {
		pairs[fmt.Sprint("kesra", n)] = s.value(8)
		pairs[fmt.Sprint("kesrz", n)] = s.value(8)
	}
	for n := range 2000 {
		pairs[fmt.Sprintf("kesrm/secret%05d", n)] = bytes.Repeat([]byte("secret"), 1+n%2*20)
	}
	s.save(Edit{Pairs: pairs})
	s.save(Edit{Dropped: []engine.Range{{Start: []byte("kesrm/"), End: []byte("kesrm0")}}})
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
