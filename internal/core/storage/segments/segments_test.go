package segments

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// subject is one space and a map of what it should hold.
type subject struct {
	*testing.T
	*rand.Rand
	store *Store
	space *Space
	model map[string][]byte
}

var spaceID = engine.SpaceOf([]byte("ke"))

func newSubject(t *testing.T, seed uint64, fs vfs.FS) *subject {
	s := &subject{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), model: map[string][]byte{}}
	e, err := openSmall(t, fs)
	s.must(err)
	s.store = e
	s.space = s.store.Space(spaceID)
	t.Cleanup(func() { s.must(e.Close()) })
	return s
}

// reopened returns what a start would find on a disk, which should be what this subject holds.
func (s *subject) reopened(fs vfs.FS) *subject {
	other := newSubject(s.T, 0, fs)
	other.model = s.model
	return other
}

func (s *subject) must(err error) {
	if s.Helper(); err != nil {
		s.Fatal(err)
	}
}

func record(n int) string { return fmt.Sprintf("kesr%05d%s", n, strings.Repeat("-", n%7*n%3*40)) }

func (s *subject) value(size int) []byte { return bytes.Repeat([]byte{byte(s.Uint32())}, size) }

func (s *subject) save(edit Edit) {
	s.Helper()
	s.must(s.space.Save(edit.Changes()))
	for _, r := range edit.Dropped {
		maps.DeleteFunc(s.model, func(key string, _ []byte) bool { return r.Contains([]byte(key)) })
	}
	for key, value := range edit.Pairs {
		if s.model[key] = value; value == nil {
			delete(s.model, key)
		}
	}
}

// churn changes so many of the first records, and now and then drops a range of them.
func (s *subject) churn(changes, records int) {
	edit := Edit{Pairs: map[string][]byte{}}
	for range changes {
		key := record(s.IntN(records))
		if edit.Pairs[key] = s.value([]int{0, MostInlineBytes, MostInlineBytes + 1, 300, 300}[s.IntN(5)]); s.IntN(6) == 0 {
			edit.Pairs[key] = nil
		}
	}
	if from := s.IntN(records); s.IntN(12) == 0 {
		edit.Dropped = []engine.Range{{Start: []byte(record(from)), End: []byte(record(from + 1 + s.IntN(records/8)))}}
	}
	s.save(edit)
}

func (s *subject) compact() (steps int) {
	for more := s.store.Stats().CompactionDue; more; steps++ {
		var err error
		more, err = s.store.Compact()
		if s.must(err); steps > 1000 {
			s.Fatal("compaction does not end")
		}
	}
	return steps
}

// holds reads all the keys in both directions and one by one.
func (s *subject) holds(from Reader, model map[string][]byte) {
	s.Helper()
	it, err := from.Iterate(spaceID.Span())
	s.must(err)
	defer it.Close()
	var forward, backward []string
	for found := it.First(); found; found = it.Next() {
		scanned, err := it.Value()
		got, getErr := from.Get(it.Key(), nil)
		if s.must(errors.Join(err, getErr)); got == nil || !bytes.Equal(got, scanned) || !bytes.Equal(got, model[string(it.Key())]) {
			s.Fatalf("%q has the wrong value", it.Key())
		}
		forward = append(forward, string(it.Key()))
	}
	for found := it.Last(); found; found = it.Prev() {
		backward = append(backward, string(it.Key()))
	}
	slices.Reverse(backward)
	if s.must(it.Error()); !slices.Equal(forward, slices.Sorted(maps.Keys(model))) || !slices.Equal(forward, backward) {
		s.Fatalf("there are %d keys forward and %d backward, and not the %d expected", len(forward), len(backward), len(model))
	}
}

// audit counts each segment's live bytes afresh, and checks that the folder has nothing else.
func (s *subject) audit() {
	s.Helper()
	s.holds(s.space, s.model)
	v, live := s.space.current.Load(), map[uint64]int64{}
	for _, p := range v.pages {
		var blocks [2]block
		for i, h := range []*handle{p.base, p.delta} {
			if h != nil {
				live[h.at.segment] += int64(h.at.size)
				blocks[i], _ = v.fetch(h)
			}
		}
		var keys overlay
		for keys.seek(blocks[0], blocks[1], nil); keys.skipDeleted(); keys.next() {
			if p := keys.at.payload; p.located() {
				live[p.location().segment] += int64(p.location().size + p.labelBytes())
			}
		}
	}
	if !maps.EqualFunc(live, v.segments, func(counted int64, s segment) bool { return counted == s.live }) {
		s.Fatalf("the live bytes are %v, but the manifest says %v", live, v.segments)
	}
	files := 2 * min(len(live), 1)
	for number, seg := range v.segments {
		files += len(s.space.segmentPaths(number, seg.mirrored))
	}
	if names, _ := s.store.fs.List(s.store.dir); len(names) != files {
		s.Fatalf("%d segments are live, but the files are %v", len(live), names)
	}
}

// Checkpoints come between the steps of sweeps, and views outlive the segments that they read.
func TestChurnAndCompactionKeepEveryKeyAndCountEveryByte(t *testing.T) {
	for seed := range uint64(6) {
		s := newSubject(t, seed, memfs.New())
		interrupted := 0
		for range 8 {
			view, then := s.space.View(), maps.Clone(s.model)
			for range 15 {
				s.churn([]int{3, 60, 900}[s.IntN(3)], 4000)
				_, err := s.store.Compact()
				if s.must(err); s.space.sweep != nil {
					interrupted++
				}
			}
			s.holds(view, then)
			view.Close()
			s.audit()
		}
		s.compact()
		if v := s.space.current.Load(); interrupted == 0 || len(v.pages) < 20 || v.need(s.store.conditions()) >= 1 || len(s.space.deleted) > 0 {
			t.Fatalf("%d sweeps were interrupted; %d pages; %d of %d bytes live; %d deleted files open", interrupted, len(v.pages), v.live, v.size, len(s.space.deleted))
		}
	}
}

func TestAPowerLossDuringACompactionLosesNothing(t *testing.T) {
	var images []*memfs.FS
	var watching bool
	disk, luck := memfs.NewCrashable(), rand.New(rand.NewPCG(1, 1))
	s := newSubject(t, 1, disk.Faulty(func(op errorfs.Op) error {
		if watching && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			images = append(images, disk.CrashClone(memfs.Crash{UnsyncedDataPercent: 50 * luck.IntN(3), RNG: luck}))
		}
		return nil
	}))
	for range 8 {
		s.churn(400, 800)
	}
	watching = true
	if s.compact() < 2 {
		t.Fatal("there was nothing to compact")
	}
	for _, image := range images {
		s.reopened(image).audit()
	}
}

// Each write in turn finds the disk full. The space must go on as it was, in this process and in the next.
func TestACompactionThatFailsLosesNothing(t *testing.T) {
	for failing, failed := 1, true; failed; failing++ {
		disk, countdown := memfs.New(), -1
		s := newSubject(t, 1, disk.Faulty(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				if countdown--; countdown == 0 {
					return syscall.ENOSPC
				}
			}
			return nil
		}))
		for range 8 {
			s.churn(200, 400)
		}
		countdown = failing
		_, err := s.store.Compact()
		if failed, countdown = err != nil, -1; errors.Is(err, engine.ErrDamaged) || failing == 1 && !failed {
			t.Fatalf("with write %d refused: %v", failing, err)
		}
		s.holds(s.space, s.model)
		s.reopened(disk).audit()
	}
}

func TestCompactionDoesNotGiveDamageANewChecksum(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	s.save(Edit{Pairs: map[string][]byte{"kesra": s.value(100), "kesrb": s.value(20_000)}})
	s.save(Edit{Pairs: map[string][]byte{"kesrb": nil}})
	data, err := disk.UnsafeGetFileDataBuffer(s.space.segmentPath(1))
	s.must(err)
	data[50] ^= 1
	s.compact()
	if _, err := s.space.Get([]byte("kesra"), nil); !errors.Is(err, engine.ErrDamaged) || len(s.space.Damage()) != 1 {
		t.Fatalf("after the compaction, a read ended with %v", err)
	}
}

func TestASweepThatMovesFewValuesLeavesMostBases(t *testing.T) {
	s := newSubject(t, 1, memfs.New())
	const keys, apart = 20_000, 50
	value := make([]byte, 200)
	s.must(s.space.Save(everyNth(0, keys, 1, value)))
	s.must(s.space.Save(everyNth(0, keys, apart, value)))
	before := s.space.current.Load()
	moved, err := before.find([]byte("kesr00000000"))
	s.must(err)
	victim := moved.location().segment

	s.space.sweep = &sweep{victims: map[uint64]bool{victim: true}}
	for s.space.sweep != nil {
		s.must(s.space.compact(s.store.conditions()))
	}
	after, kept := s.space.current.Load(), 0
	for _, p := range after.pages {
		if p.base == before.pages[before.pageOf(p.low)].base {
			kept++
		}
	}
	if after.has(victim) || kept < len(before.pages)*9/10 {
		t.Errorf("%d of %d bases were kept; the victim is still there: %t", kept, len(before.pages), after.has(victim))
	}
}

func TestALogIsNeverCopied(t *testing.T) {
	s := newSubject(t, 1, memfs.New())
	const runs, runBytes, kept = 40, 1000, 10
	entry := func(n int) string { return fmt.Sprintf("kesl%08d", n) }
	for save := range 100 {
		edit := Edit{Pairs: map[string][]byte{record(save): s.value(300)}}
		for n := range runs {
			edit.Pairs[entry(save*runs+n)] = s.value(runBytes)
		}
		if save > kept {
			edit.Dropped = []engine.Range{{Start: []byte(entry(0)), End: []byte(entry((save - kept) * runs))}}
		}
		s.save(edit)
	}
	s.audit()
	if v := s.space.current.Load(); v.size > (kept+1)*runs*runBytes*3/2 {
		t.Fatalf("without a compaction, %d bytes are on disk for %d that are live", v.size, v.live)
	}
}

func TestAnIndexLargerThanMemoryStaysWithinItsShare(t *testing.T) {
	const share = 8 << 10
	s := newSubject(t, 1, memfs.New())
	s.store.cache.room = share
	for range 10 {
		s.churn(1000, 4000)
		s.audit()
	}
	held := 0
	for _, p := range s.space.current.Load().pages {
		held += len(p.base.resident()) + len(p.delta.resident())
	}
	if held == 0 || held > share {
		t.Fatalf("%d bytes of the index are in memory", held)
	}
}

func TestAnyOneFileOfTheIndexMayBeMissing(t *testing.T) {
	for _, missing := range []string{"27493-1.seg", "27493-1.seg.mirror", "MANIFEST-27493", "MANIFEST-27493.mirror"} {
		disk := memfs.New()
		s := newSubject(t, 1, disk)
		s.churn(10, 100)
		s.must(disk.Remove(filepath.Join(s.store.dir, missing)))
		s = s.reopened(disk)
		s.compact()
		s.audit() // which also finds the index in two files again
	}
}

// A value is mirrored if it shares a segment with blocks of the index. Other replicas need all that is left of it in either file.
func TestWhatIsZeroedInASegmentIsTakenFromItsDamagedMirror(t *testing.T) {
	const size, flipped = 3 * sectorBytes, sectorBytes + 100
	for name, c := range map[string]struct {
		damageMirror func([]byte)
		whole        bool
	}{
		"another sector is zeroed": {func(data []byte) { clear(data[2*sectorBytes : 3*sectorBytes]) }, true},
		"the same sector is hit":   {func(data []byte) { data[flipped] ^= 1 }, false},
	} {
		t.Run(name, func(t *testing.T) {
			disk, key, value := memfs.New(), record(1), bytes.Repeat([]byte{7}, size)
			s := newSubject(t, 1, disk)
			s.save(Edit{Pairs: map[string][]byte{key: value}})
			s.must(disk.Spoil(s.space.segmentPath(1), func(data []byte) { clear(data[:2*sectorBytes]) }))
			s.must(disk.Spoil(s.space.segmentPath(1)+".mirror", c.damageMirror))

			got, err := s.reopened(disk).space.Get([]byte(key), nil)
			want := bytes.Clone(value)
			if d := engine.DamagedValue(err); d != nil && !c.whole {
				got, want[flipped] = d.Remains, want[flipped]^1
			}
			if !bytes.Equal(got, want) {
				t.Fatalf("bytes that are intact in one of the files were not returned (%v)", err)
			}
		})
	}
}

// A snapshot is read from one view for minutes, and meeting damage is what has a segment swept and deleted.
func TestAViewKeepsTheMirrorsOfSegmentsThatAreDeleted(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	s.churn(10, 100)
	s.must(disk.Spoil(s.space.segmentPath(1), func(data []byte) { clear(data) }))
	s = s.reopened(disk)
	view := s.space.View()
	defer view.Close()
	if s.compact(); s.space.current.Load().has(1) {
		t.Fatal("the damaged segment was not swept")
	}
	s.holds(view, s.model)
}

func TestUnreadableFilesCostOnlyTheirOwnSpaceAndOnlyWhileTheyLast(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	s.churn(100, 100)
	key := []byte("\x00\x07a")
	s.must(s.store.Space(7).Save(Edit{Pairs: map[string][]byte{string(key): {1}}}.Changes()))
	failing := s.reopened(disk.Faulty(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && (strings.Contains(op.Path, "MANIFEST-7") || strings.Contains(op.Path, "/7-")) {
			return syscall.EIO
		}
		return nil
	}))
	failing.holds(failing.space, s.model)
	if _, err := failing.store.Space(7).Get(key, nil); !errors.Is(err, engine.ErrDamaged) {
		t.Fatalf("a space of which nothing is known was read with the error %v", err)
	}
	if value, err := s.reopened(disk).store.Space(7).Get(key, nil); len(value) != 1 {
		t.Fatalf("once the disk had recovered, it held %v (%v)", value, err)
	}
}

// The disk has lost the write of one manifest, which is therefore whole but old.
func TestAnOldManifestGivesWayToItsCurrentCopy(t *testing.T) {
	for i := range 2 {
		disk := memfs.New()
		s := newSubject(t, 1, disk)
		s.churn(100, 100)
		path := s.space.manifestPaths()[i]
		old, err := durable.ReadFile(disk, path)
		s.must(err)
		s.churn(100, 100)
		s.must(durable.WriteFile(disk, path, old))
		again := s.reopened(disk)
		again.holds(again.space, s.model)
	}
}

// A bug would be the same on every replica, and to have each mended from the others could only do harm.
func TestAWrongCountOfLiveBytesIsNoDamage(t *testing.T) {
	for _, wrongBy := range []int64{-50, 50} {
		s := newSubject(t, 1, memfs.New())
		s.save(Edit{Pairs: map[string][]byte{"kesra": s.value(100), "kesrb": s.value(20_000)}})
		s.save(Edit{Pairs: map[string][]byte{"kesrb": nil}})
		segments := s.space.current.Load().segments
		first := segments[1]
		first.live += wrongBy
		segments[1] = first
		for more := true; more; {
			var err error
			if more, err = s.store.Compact(); errors.Is(err, engine.ErrDamaged) || len(s.space.Damage()) > 0 {
				t.Fatalf("with a count that is wrong by %d, a compaction reported damage: %v", wrongBy, err)
			}
			more = more && err == nil
		}
		s.holds(s.space, s.model)
	}
}

func (s *subject) diskHolds(disk *memfs.FS, text string) bool {
	names, err := disk.List(s.store.dir)
	s.must(err)
	return slices.ContainsFunc(names, func(name string) bool {
		data, _ := disk.UnsafeGetFileDataBuffer(filepath.Join(s.store.dir, name))
		return bytes.Contains(data, []byte(text))
	})
}

func TestWhatWasDeletedLeavesTheDiskWithinADay(t *testing.T) {
	disk, now := memfs.New(), time.Unix(1_800_000_000, 0)
	s := newSubject(t, 1, disk)
	s.store.wall = func() time.Time { return now }
	s.churn(1000, 1000)
	inline, located := record(500)+"secret", record(700)+"!"
	s.save(Edit{Pairs: map[string][]byte{inline: []byte("secret"), located: bytes.Repeat([]byte("secret"), 20), "kez": s.value(9000)}})
	s.save(Edit{Pairs: map[string][]byte{inline: nil, located: nil}})
	if s.compact(); !s.diskHolds(disk, "secret") {
		t.Fatal("so little garbage was compacted at once")
	}
	now = now.Add(24 * time.Hour)
	if s.compact(); s.diskHolds(disk, "secret") {
		t.Fatal("it is still on the disk")
	}
	s.audit()
}

func TestAStartFindsDamageThatNobodyReads(t *testing.T) {
	for offset, live := range map[int]bool{50: true, 150: false} {
		disk := memfs.New()
		s := newSubject(t, 1, disk)
		s.save(Edit{Pairs: map[string][]byte{"kesra": s.value(100), "kesrb": s.value(100), "kesrc": s.value(9000)}})
		s.save(Edit{Pairs: map[string][]byte{"kesrb": nil}})
		data, err := disk.UnsafeGetFileDataBuffer(s.space.segmentPath(1))
		s.must(err)
		data[offset] ^= 1
		s = s.reopened(disk)
		for more := s.store.Stats().CompactionDue; more && err == nil; {
			more, err = s.store.Compact()
		}
		_, missing := disk.Stat(s.space.segmentPath(1))
		if reported := len(s.space.Damage()) > 0; reported != live || (missing == nil) != live {
			t.Fatalf("with live bytes damaged (%v), it was reported: %v; the file: %v", live, reported, missing)
		}
		if !live {
			s.audit()
		}
	}
}

// everyNth returns changes that give some keys one value, or delete them if that is nil.
func everyNth(first, end, step int, value []byte) engine.Changes {
	return engine.Changes{Bytes: (end - first) / step * len(value), Pairs: func(yield func(key, value []byte) bool) {
		for n := first; n < end && yield(fmt.Appendf(nil, "kesr%08d", n), value); n += step {
		}
	}}
}

func TestPagesWhoseKeysAreAllDeletedLeaveTheIndex(t *testing.T) {
	for _, value := range [][]byte{[]byte("an inline value"), make([]byte, 200)} {
		s := newSubject(t, 1, memfs.New())
		const keys = 20_000
		s.must(s.space.Save(everyNth(0, keys, 1, value)))
		pages := len(s.space.current.Load().pages)
		s.must(s.space.Save(everyNth(0, keys, 1, nil)))
		if v := s.space.current.Load(); pages < 2 || len(v.pages) > 1 || v.live > 0 {
			t.Errorf("of %d pages, %d are left, and %d bytes count as live", pages, len(v.pages), v.live)
		}
	}
}

// A queue loses its keys a few at a time, and no checkpoint deletes much of any page.
func TestAListOpensNoPagesThatWereEmptiedLittleByLittle(t *testing.T) {
	const keys, checkpoints = 5000, 50
	s := newSubject(t, 1, memfs.New())
	s.must(s.space.Save(everyNth(0, keys+1, 1, make([]byte, 200))))
	for first := range checkpoints {
		s.must(s.space.Save(everyNth(first, keys, checkpoints, nil)))
	}
	list, err := s.space.Iterate(engine.Range{Start: []byte("kesr"), End: []byte("kess")})
	s.must(err)
	defer list.Close()
	if found := list.First(); !found || list.opened > 1 {
		t.Errorf("it opened %d pages, and found the last key: %v", list.opened, found)
	}
}

func TestAScrubFindsDamageThatCameAfterTheStart(t *testing.T) {
	disk := memfs.New()
	s := newSubject(t, 1, disk)
	s.save(Edit{Pairs: map[string][]byte{"kesra": s.value(100), "kesrc": s.value(9000)}})
	data, err := disk.UnsafeGetFileDataBuffer(s.space.segmentPath(1))
	s.must(err)
	data[50] ^= 1
	for _, asked := range []bool{false, true} {
		if asked {
			s.space.Scrub()
		}
		for more := s.store.Stats().CompactionDue; more; {
			more, err = s.store.Compact()
			s.must(err)
		}
		if reported := len(s.space.Damage()) > 0; reported != asked {
			t.Fatalf("with a scrub (%v), the damage was reported: %v", asked, reported)
		}
	}
}
