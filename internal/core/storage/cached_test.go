package storage

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// coldDisk has nothing in the kernel's cache while it is missing. It counts its reads, and how often it is waited for.
type coldDisk struct {
	vfs.FS
	missing      bool
	cached       func() bool // if set, says whether the kernel has what is asked for after all
	reads, waits int
}

func (d *coldDisk) Gatherer() vfs.Gatherer { return d }
func (d *coldDisk) Missing() bool          { return d.missing }
func (*coldDisk) Able() bool               { return true }

func (d *coldDisk) ReadCached(r *vfs.Read) {
	if d.cached != nil && d.cached() {
		n, _ := r.File.ReadAt(r.Data, r.Offset)
		r.Done = n == len(r.Data)
	}
}

func (d *coldDisk) ReadAll(reads []vfs.Read, _ bool) {
	d.waits++
	for i, r := range reads {
		n, _ := r.File.ReadAt(r.Data, r.Offset)
		reads[i].Done = n == len(r.Data)
	}
}

// shop is a space of records that are too large to lie in the index, and a model of it.
type shop struct {
	*testing.T
	files  *memfs.FS
	disk   *coldDisk
	space  *Space
	model  model
	writes int
}

func record(n int) []byte { return fmt.Appendf(nil, "keyr%05d", n) }

// newShop has so many records in its files, and none in memory.
func newShop(t *testing.T, records int) *shop {
	s := &shop{T: t, files: memfs.New(), disk: &coldDisk{}, model: model{}}
	s.disk.FS = s.files.Faulty(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt {
			s.disk.reads++
		}
		return nil
	})
	s.space = openSpace(t, s.disk)
	s.write(records)
	s.save()
	return s
}

// write gives the first so many records new values.
func (s *shop) write(records int) {
	b := s.space.Batch()
	for n := range records {
		s.writes++
		s.model[string(record(n))] = strings.Repeat(fmt.Sprintf("%06d", s.writes), 50)
		b.Set(record(n), []byte(s.model[string(record(n))]))
	}
	b.Commit()
}

func (s *shop) drop(r engine.Range) {
	b := s.space.Batch()
	b.DeleteRange(r.Start, r.End)
	b.Commit()
	maps.DeleteFunc(s.model, func(key, _ string) bool { return r.Contains([]byte(key)) })
}

func (s *shop) save() {
	s.space.Seal()
	must(s, s.space.Save())
}

// readOften reads the first records in every way, and often enough for them to be kept in memory.
func (s *shop) readOften(from Reader, want model, records int) {
	s.Helper()
	for n := range 3 * records {
		want.check(s.T, "a reader", from, record(n%records), record(min(n%records+3, records)))
	}
}

// spoil damages a record's value in the files.
func (s *shop) spoil(n int) {
	names, err := s.files.List("/data")
	must(s, err)
	for _, name := range names {
		must(s, s.files.Spoil("/data/"+name, func(data []byte) {
			if at := bytes.Index(data, []byte(s.model[string(record(n))])); at >= 0 {
				data[at] ^= 1
			}
		}))
	}
}

func (s *shop) meetsDamage(n int) {
	s.Helper()
	for _, from := range []Reader{&unpacker{space: s.space}, s.space} {
		_, err := from.Get(record(n))
		scanErr := from.Scan(record(n), record(n+1), func(_, _ []byte) bool { return true })
		if !errors.Is(err, engine.ErrDamaged) || !errors.Is(scanErr, engine.ErrDamaged) {
			s.Fatalf("the read of record %d ended with %v, and a scan of it with %v", n, err, scanErr)
		}
	}
}

func TestHotRecordsStayInMemoryThroughWritesAndCheckpoints(t *testing.T) {
	const hot = 20
	s := newShop(t, 500)
	s.readOften(s.space, s.model, hot)
	s.write(hot / 2)
	s.save()
	s.disk.reads = 0
	s.readOften(s.space, s.model, hot)
	if s.disk.reads > 0 {
		t.Fatalf("files were read %d times", s.disk.reads)
	}
}

func TestAHotRecordIsUnpackedOnceForEachWrite(t *testing.T) {
	const hot = 20
	s := newShop(t, 500)
	reader := &unpacker{space: s.space}
	s.readOften(reader, s.model, hot)
	s.write(hot / 2)
	s.readOften(reader, s.model, hot)
	s.save()
	s.readOften(reader, s.model, hot)
	if reader.unpacked != hot+hot/2 {
		t.Fatalf("records were unpacked %d times", reader.unpacked)
	}
}

// overtaken is an Unpacker during whose work the space changes.
type overtaken struct {
	unpacker
	change func()
}

func (o *overtaken) Unpack(to, stored []byte, mostBytes int) []byte {
	o.change()
	return o.unpacker.Unpack(to, stored, mostBytes)
}

func TestAReadThatIsOvertakenBringsNothingBack(t *testing.T) {
	for name, change := range map[string]func(*shop){
		"by a commit":     func(s *shop) { s.write(1) },
		"by a checkpoint": func(s *shop) { s.write(1); s.save(); s.space.Batch().Commit() },
		"by a drop":       func(s *shop) { s.drop(everything) },
		"by a rewind":     func(s *shop) { s.space.Rewind(); s.model = newShop(s.T, 5).model },
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, 5)
			s.write(1)
			_, err := new(Unpacking).Get(&Live{Space: s.space}, record(0), &overtaken{change: func() { change(s) }})
			must(t, err)
			s.readOften(s.space, s.model, 5)
		})
	}
}

// No memtable has the key, so none has a value to say that it was dropped.
func TestAReadOfASavedKeyThatADropOvertakesBringsNothingBack(t *testing.T) {
	s := newShop(t, 5)
	_, err := new(Unpacking).Get(&Live{Space: s.space}, record(0), &overtaken{change: func() { s.drop(everything) }})
	must(t, err)
	s.readOften(s.space, s.model, 5)
}

func TestAScanShowsNoValueThatWasCachedSinceItBegan(t *testing.T) {
	const records = 20
	for _, unpacks := range []bool{false, true} {
		s := newShop(t, records)
		var from Reader = s.space
		if unpacks {
			from = &unpacker{space: s.space}
		}
		then := maps.Clone(s.model)
		must(t, from.Scan(record(0), record(records), func(key, value []byte) bool {
			if string(value) != then[string(key)] {
				t.Fatalf("%s is shown as %.6s, and was %.6s", key, value, then[string(key)])
			}
			s.write(records)
			s.readOften(s.space, s.model, records)
			return true
		}))
	}
}

func TestAScanMeetsNoDamageBeyondWhereItStops(t *testing.T) {
	s := newShop(t, 100)
	s.spoil(2)
	from := &unpacker{space: s.space}
	must(t, from.Scan(record(0), record(100), func(key, _ []byte) bool { return bytes.Equal(key, record(0)) }))
}

// A snapshot from before the change goes on reading, and must neither see the new values nor bring the old ones back.
func TestNoChangeLeavesAnOldValueInMemory(t *testing.T) {
	const hot = 20
	for name, change := range map[string]func(*shop){
		"overwritten": func(s *shop) { s.write(hot) },
		"deleted, emptied or grown": func(s *shop) {
			b, large := s.space.Batch(), strings.Repeat("large", 1<<15)
			b.Delete(record(1))
			b.Set(record(2), nil)
			b.Set(record(3), []byte(large))
			b.Commit()
			delete(s.model, string(record(1)))
			s.model[string(record(2))], s.model[string(record(3))] = "", large
		},
		"a range is dropped":   func(s *shop) { s.drop(engine.Range{Start: record(3), End: record(9)}) },
		"all keys are dropped": func(s *shop) { s.drop(everything) },
		"rewound":              func(s *shop) { s.writeAndUndo(hot, s.space.Rewind) },
		"the unsaved are lost": func(s *shop) { s.writeAndUndo(hot, s.space.DropUnsaved) },
		"replaced": func(s *shop) {
			must(s, s.space.Replace(nil))
			clear(s.model)
		},
		"the space is opened again": func(s *shop) {
			s.writeAndUndo(hot, func() { s.space = s.space.store.Space(id) })
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShop(t, hot)
			s.readOften(s.space, s.model, hot/2)
			snapshot, then := s.space.Snapshot(), maps.Clone(s.model)
			defer snapshot.Close()
			change(s)
			for range 2 {
				s.readOften(s.space, s.model, hot)
				s.readOften(snapshot, then, hot)
				s.readOften(s.space, s.model, hot)
				s.save()
			}
		})
	}
}

func (s *shop) writeAndUndo(records int, undo func()) {
	saved := maps.Clone(s.model)
	s.write(records)
	s.readOften(s.space, s.model, records)
	undo()
	s.model = saved
}

func TestMemoryDoesNotHideDamageFromItsChecks(t *testing.T) {
	s := newShop(t, 100)
	s.readOften(s.space, s.model, 2)
	s.spoil(0)
	s.space.store.CheckSomeHits()
	for range 1000 {
		s.meetsDamage(0)
	}
}

// The second value lies in a segment that is already known to have failed.
func TestMemoryDoesNotHideFurtherDamageFromItsChecks(t *testing.T) {
	s := newShop(t, 100)
	s.spoil(90)
	s.meetsDamage(90)
	s.readOften(s.space, s.model, 2)
	s.spoil(0)
	s.space.store.CheckSomeHits()
	for range 1000 {
		s.meetsDamage(0)
	}
}

func TestOnceDamageIsMetMemoryHidesNoOther(t *testing.T) {
	s := newShop(t, 100)
	s.readOften(s.space, s.model, 2)
	s.spoil(0)
	s.spoil(90)
	s.meetsDamage(90)
	s.meetsDamage(0)
}

// beginPrefetch asks for the first so many records.
func (s *shop) beginPrefetch(records int) *Prefetch {
	s.disk.missing = true
	p := s.space.store.NewPrefetch()
	for n := range records {
		s.space.PrefetchKey(p, record(n))
	}
	if reads, _ := p.Begin(); reads == 0 {
		s.Fatal("there is nothing to read")
	}
	return p
}

func TestReadsThatWerePrefetchedDoNotTouchTheDisk(t *testing.T) {
	const records, each = 2000, 100
	s := newShop(t, records)
	s.write(records / 10)
	s.save()
	s.disk.missing = true
	s.space = openSpace(t, s.disk)
	for first := 0; first < records; first += each {
		p := s.space.store.NewPrefetch()
		for n := range 10 {
			s.space.PrefetchKey(p, record(first+3*n))
		}
		s.space.PrefetchRange(p, record(first+50), record(first+70), 20, first/each%2 == 0)
		s.disk.waits = 0
		p.Run()
		s.disk.reads = 0
		for n := range 10 {
			s.model.check(t, "a reader", s.space, record(first+3*n), record(first+3*n))
		}
		s.model.check(t, "a reader", s.space, record(first+50), record(first+70))
		if s.disk.reads > 0 || s.disk.waits > 2 {
			t.Fatalf("after %d waits for the disk, it was read %d times more", s.disk.waits, s.disk.reads)
		}
	}
}

func TestAPrefetchThatIsOvertakenBringsNothingBack(t *testing.T) {
	for _, saved := range []bool{false, true} {
		s := newShop(t, 20)
		p := s.beginPrefetch(20)
		s.write(20)
		if saved {
			s.save()
		}
		p.Finish()
		s.save()
		s.readOften(s.space, s.model, 20)
	}
}

func TestAPrefetchLeavesDamageForTheReadToMeet(t *testing.T) {
	s := newShop(t, 100)
	s.spoil(0)
	s.beginPrefetch(1).Finish()
	s.meetsDamage(0)
}
