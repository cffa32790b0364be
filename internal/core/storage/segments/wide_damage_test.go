package segments

import (
	"bytes"
	"slices"
	"testing"

	"tidewell.dev/homeport/internal/vfs/memfs"
)

func TestWideDamageIsListedOnlyAsFastAsItIsDealtWith(t *testing.T) {
	const values = 2 * mostAwaitingRepair
	value := bytes.Repeat([]byte("v"), MostInlineBytes+1)
	for _, repaired := range []bool{true, false} {
		disk := memfs.New()
		s := newSubject(t, 1, disk)
		s.must(s.space.Save(everyNth(0, values, 1, value)))
		for number := range s.space.current.Load().segments {
			for _, path := range []string{s.space.segmentPath(number), s.space.segmentPath(number) + ".mirror"} {
				// Not every segment has a mirror.
				_ = disk.Spoil(path, func(data []byte) { copy(data, bytes.ReplaceAll(data, value, bytes.ToUpper(value))) })
			}
		}
		s.space.Scrub()
		dealtWith := 0
		for range 10 {
			s.compact()
			if waiting := s.space.awaitingRepair(); waiting > mostAwaitingRepair*5/4 {
				t.Fatalf("%d values are listed, and wait for repair", waiting)
			}
			damage := s.space.Damage()
			if repaired {
				s.must(s.space.Repair(damage, slices.Repeat([][]byte{value}, len(damage))))
				dealtWith += len(damage)
			} else {
				s.space.SetLost(len(damage))
				dealtWith = len(damage)
			}
		}
		if dealtWith != values {
			t.Errorf("%d of %d damaged values were found", dealtWith, values)
		}
	}
}
