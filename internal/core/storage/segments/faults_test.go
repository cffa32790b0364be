package segments

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// A delta names the keys that it deletes, and is copied until its base is rewritten. That may take a day, and the last copy lasts another.
func TestADeletedKeyLeavesTheDiskWithinTwoDays(t *testing.T) {
	disk, now := memfs.New(), time.Unix(1_800_000_000, 0)
	s := newSubject(t, 1, disk)
	s.store.wall = func() time.Time { return now }
	s.churn(1000, 1000)
	s.save(Edit{Pairs: map[string][]byte{record(500) + "secret": []byte("1")}})
	s.save(Edit{Pairs: map[string][]byte{record(500) + "secret": nil}})
	for hour := range 48 {
		if now = now.Add(time.Hour); hour == 16 {
			s.save(Edit{Pairs: map[string][]byte{record(500) + "t": s.value(3000)}})
		}
		s.compact()
		if held := s.diskHolds(disk, "secret"); hour == 24 && !held || hour == 47 && held {
			t.Fatalf("after %d hours the disk has the key: %v", hour+1, held)
		}
	}
}

func TestAFewDeletesFreeRoomOnAFullDisk(t *testing.T) {
	for name, disk := range map[string]vfs.DiskUsage{
		"large": {TotalBytes: 100 << 30, AvailBytes: 1 << 30},
		"small": {TotalBytes: 400 << 20, AvailBytes: 4 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			fs := memfs.New()
			s := newSubject(t, 1, fs)
			puts, deletes := Edit{Pairs: map[string][]byte{}}, Edit{Pairs: map[string][]byte{}}
			for i := range 1000 {
				if puts.Pairs[record(i)] = s.value(1000); i%25 == 0 {
					deletes.Pairs[record(i)] = nil
				}
			}
			s.save(puts)
			before := s.space.current.Load().size
			fs.SetDiskUsage(disk)
			s.save(deletes)
			s.compact()
			if freed := before - s.space.current.Load().size; freed < 30_000 {
				t.Fatalf("deleting 40,000 bytes freed %d", freed)
			}
		})
	}
}

// What a sweep writes to such a disk fails the next scrub, and is swept in its turn.
func TestCompactionRestsOnADiskThatTakesWritesAndRefusesReads(t *testing.T) {
	for _, suffix := range []string{".seg", ".mirror", ""} {
		t.Run("files ending in "+suffix, func(t *testing.T) {
			refusing := false
			s := newSubject(t, 1, memfs.New().Faulty(func(op errorfs.Op) error {
				if refusing && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, suffix) {
					return syscall.EIO
				}
				return nil
			}))
			s.churn(1000, 1000)
			s.audit()
			refusing = true
			s.space.Scrub()
			for range 5 {
				if steps := s.compact(); steps > 20 {
					t.Fatalf("compaction rested only after %d steps", steps)
				}
			}
			refusing = false
			for range 5 {
				s.compact()
			}
			if s.holds(s.space, s.model); s.space.Unchecked() {
				t.Fatal("the disk has recovered, and the space is still unchecked")
			}
		})
	}
}
