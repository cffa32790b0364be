package storage

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/vfs"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// Every key of these tests starts with "ke".
var (
	id         = engine.SpaceOf([]byte("ke"))
	everything = id.Span()
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func openSpace(t testing.TB, fs vfs.FS) *Space {
	must(t, durable.MakeFolder(fs, "/data"))
	e, err := segments.Open(engine.Config{FS: fs, Dir: "/data", MemoryBytes: 1 << 20, UnsavedBytes: 64 << 10, Log: slog.New(slog.DiscardHandler)})
	must(t, err)
	t.Cleanup(func() { must(t, e.Close()) })
	return NewStore(e, 1<<19, 1).Space(id)
}

// unpacker is a Reader that takes the way of clients' reads. To unpack a value is to put a mark before it, which the
// reader takes off again. One in sixteen cannot be unpacked.
type unpacker struct {
	Unpacking
	space    *Space
	unpacked int
}

const unpackedMark = "unpacked:"

func (u *unpacker) Unpack(to, stored []byte, mostBytes int) []byte {
	if len(unpackedMark)+len(stored) > mostBytes || stored[len(stored)-1] == 'f' {
		return nil
	}
	u.unpacked++
	return append(append(to, unpackedMark...), stored...)
}

// lookUp takes so many steps of a lookup.
func lookUp(s *Space, key []byte, steps int) *Lookup {
	l := &Lookup{}
	l.Begin(s, key)
	l.WantEntry()
	l.WantBeneath()
	for step := range steps {
		l.Step(step)
	}
	return l
}

func (u *unpacker) Get(key []byte) ([]byte, error) {
	l := lookUp(u.space, key, rand.IntN(LookupSteps+1))
	value, err := u.Finish(&Live{Space: u.space}, l, u)
	return bytes.Clone(bytes.TrimPrefix(value, []byte(unpackedMark))), err
}

func (u *unpacker) Scan(start, end []byte, visit visitor) error {
	return u.scan(Span{Start: start, End: end, Expected: 5}, visit)
}

func (u *unpacker) ScanBackward(start, end []byte, visit visitor) error {
	return u.scan(Span{Start: start, End: end, Backward: true}, visit)
}

func (u *unpacker) scan(span Span, visit visitor) error {
	return u.Unpacking.Scan(&Live{Space: u.space}, span, u, func(key, value []byte) bool {
		return visit(key, bytes.TrimPrefix(value, []byte(unpackedMark)))
	})
}

// eitherWay returns the space, or else a reader of it that unpacks.
func eitherWay(s *Space) Reader {
	if rand.IntN(2) == 0 {
		return s
	}
	return &unpacker{space: s}
}

// model is what a reader should see.
type model map[string]string

func (m model) check(t *testing.T, who string, r Reader, start, end []byte) {
	t.Helper()
	if s, ok := r.(*Space); ok {
		m.check(t, who+" who unpacks", &unpacker{space: s}, start, end)
	}
	value, err := r.Get(start)
	if want, has := m[string(start)]; err != nil || has != (value != nil) || want != string(value) {
		t.Fatalf("%s got %q as %.20q (%v), want %.20q (%v)", who, start, value, err, want, has)
	}
	want := slices.DeleteFunc(slices.Sorted(maps.Keys(m)), func(key string) bool { return key < string(start) || key >= string(end) })
	var got []string
	must(t, r.Scan(start, end, func(key, value []byte) bool {
		got = append(got, string(key))
		return m[string(key)] == string(value)
	}))
	if !slices.Equal(got, want) {
		t.Fatalf("%s scanned %q to %q as %q, want %q", who, start, end, got, want)
	}
	got = nil
	must(t, r.ScanBackward(start, end, func(key, value []byte) bool {
		got = append(got, string(key))
		return m[string(key)] == string(value)
	}))
	slices.Reverse(want)
	if !slices.Equal(got, want) {
		t.Fatalf("%s scanned %q to %q backward as %q, want %q", who, start, end, got, want)
	}
}

// trial does random things to a space and to models of it.
type trial struct {
	*testing.T
	*rand.Rand
	fs       *memfs.FS
	space    *Space
	snapshot *Snapshot

	written, committed, sealed, saved, snapped model
}

func (r *trial) key() []byte { return fmt.Appendf(nil, "key%c%d", 'a'+r.IntN(3), r.IntN(30)) }

// value is now and then empty, or larger than a chunk.
func (r *trial) value() string {
	size := []int{0, 1, 1, 1, 1, 1, 5, 50, 500, 20_000}[r.IntN(10)]
	if r.IntN(300) == 0 {
		size = 1 << 17
	}
	return strings.Repeat(fmt.Sprintf("%08x", r.Uint32()), size)
}

func (r *trial) write() {
	b := r.space.Batch()
	for range r.IntN(8) {
		switch key, end := r.key(), r.key(); r.IntN(12) {
		case 0:
			b.DeleteRange(key, end)
			maps.DeleteFunc(r.written, func(k, _ string) bool { return k >= string(key) && k < string(end) })
		case 1, 2:
			b.Delete(key)
			delete(r.written, string(key))
		default:
			r.written[string(key)] = r.value()
			b.Set(key, []byte(r.written[string(key)]))
		}
	}
	r.written.check(r.T, "the batch", b, r.key(), r.key())
	r.committed.check(r.T, "a reader during a batch", r.space, r.key(), r.key())
	b.Commit()
	r.committed = maps.Clone(r.written)
}

// writeMany leaves more keys out of order than a scan will look through.
func (r *trial) writeMany() {
	b := r.space.Batch()
	for i := range 2 * mostFresh {
		key := fmt.Sprint("keyb", r.IntN(3*mostFresh))
		r.written[key] = fmt.Sprint(i)
		b.Set([]byte(key), []byte(r.written[key]))
	}
	r.write()
}

func (r *trial) replace() {
	var with *segments.Builder
	if r.written = (model{}); r.IntN(2) == 0 {
		key, value := r.key(), r.value()
		with, r.written[string(key)] = r.space.NewBuilder(), value
		with.Set(key, []byte(value))
		must(r, with.Finish())
	}
	must(r, r.space.Replace(with))
	r.committed, r.sealed, r.saved = maps.Clone(r.written), maps.Clone(r.written), maps.Clone(r.written)
	r.snap() // an older one would lose what was saved
}

func (r *trial) snap() {
	r.snapshot.Close()
	r.snapshot, r.snapped = r.space.Snapshot(), r.committed
}

func (r *trial) step() {
	switch n := r.IntN(100); {
	case n < 8:
		r.writeMany()
	case n < 16:
		r.space.Seal()
		r.sealed = r.committed
	case n < 22:
		must(r, r.space.Save())
		r.saved = r.sealed
	case n < 26:
		r.snap()
	case n < 27:
		r.replace()
	case n == 98:
		r.space.Rewind()
		r.written, r.committed = maps.Clone(r.sealed), r.sealed
	case n == 99:
		r.space.DropUnsaved()
		r.written, r.committed, r.sealed = maps.Clone(r.saved), r.saved, r.saved
	case n < 28:
		r.saved.check(r.T, "a reader after a crash", openSpace(r, r.fs.CrashClone(memfs.Crash{})), everything.Start, everything.End)
	default:
		r.write()
	}
	r.committed.check(r.T, "a reader", r.space, r.key(), r.key())
	r.snapped.check(r.T, "a snapshot", r.snapshot, r.key(), r.key())
}

func TestASpaceIsAnOrderedMap(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), fs: memfs.NewCrashable(), written: model{}}
			r.sealed, r.saved = model{}, model{}
			r.space = openSpace(t, r.fs)
			r.snapshot = r.space.Snapshot()
			defer func() { r.snapshot.Close() }()
			for range 500 {
				r.step()
			}
			r.space.Seal()
			must(t, r.space.Save())
			if left := r.space.store.Unsaved(); left != 0 {
				t.Fatalf("%d bytes count as unsaved after all was saved", left)
			}
		})
	}
}

// The keys have few letters, one of them zero, so many are the beginnings of others.
func TestSortingAgreesWithComparing(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for count := 0; count < 20_000; count += 1 + count/2 {
		var keys arena
		var items []ref
		for range count {
			key := make([]byte, random.IntN(24))
			for i := range key {
				key[i] = "\x00\x00\x00\x00\x00\x01\xff"[random.IntN(7)]
			}
			items = append(items, keys.add(0, key))
		}
		sorted := keys.sort(items, &engine.Job{})
		if !slices.IsSortedFunc(sorted, keys.compare) || !slices.Equal(slices.Sorted(slices.Values(sorted)), items) {
			t.Fatalf("%d keys were sorted wrongly", count)
		}
	}
}

func TestKeysWhoseHashesCollideAreKeptApart(t *testing.T) {
	l, places := new(Store).newMemtable(0), map[uint32]string{}
	for i := 0; ; i++ {
		key := fmt.Append(nil, i)
		_, place := l.find(key)
		if other, taken := places[place]; taken {
			l.set([]byte(other), []byte("first"))
			l.set(key, []byte("second"))
			first, _ := l.get([]byte(other), &l.written)
			second, _ := l.get(key, &l.written)
			if string(first) != "first" || string(second) != "second" {
				t.Fatalf("they hold %q and %q", first, second)
			}
			return
		}
		places[place] = string(key)
	}
}

// Each batch moves a log of eight entries on by one, and sets "ken" to the newest. So a scan can tell a mixture of moments.
func TestAScanSeesOneMomentWhileMemtablesAreSaved(t *testing.T) {
	s := openSpace(t, memfs.New())
	entry := func(n uint64) []byte { return binary.BigEndian.AppendUint64([]byte("kelog"), n) }
	var reached atomic.Uint64
	read := func() {
		least, seen := reached.Load(), [][]byte{}
		err := eitherWay(s).Scan(everything.Start, everything.End, func(_, value []byte) bool {
			seen = append(seen, bytes.Clone(value))
			return true
		})
		if least > 8 && (err != nil || len(seen) != 9 || !bytes.Equal(seen[7], seen[8]) || bytes.Compare(seen[8], entry(least)) < 0) {
			t.Errorf("after batch %d a scan saw %q (%v)", least, seen, err)
		}
	}
	const batches = 1000
	var others sync.WaitGroup
	for _, work := range []func(){read, read, read, func() { _ = s.Save() }} {
		others.Go(func() {
			for reached.Load() < batches && !t.Failed() {
				work()
				runtime.Gosched()
			}
		})
	}
	for n := uint64(1); n <= batches; n++ {
		b := s.Batch()
		b.Set(entry(n+8), entry(n))
		b.DeleteRange(entry(0), entry(n+1))
		b.Set([]byte("ken"), entry(n))
		b.Commit()
		reached.Store(n)
		if read(); n%10 == 0 {
			s.Seal()
		}
	}
	others.Wait()
}

// Each batch writes some keys, or now and then drops them all.
func TestAGetNeverGoesBackWhileMemtablesAreSaved(t *testing.T) {
	const keys, batches, dropEvery = 400, 2000, 500
	s := openSpace(t, memfs.New())
	key := func(k int) []byte { return fmt.Append(nil, "kem", k) }
	value := func(n uint64, k int) []byte {
		return append(binary.BigEndian.AppendUint64(nil, n), bytes.Repeat(key(k), 40)...)
	}

	var written [keys]atomic.Uint64 // by which batch, at least
	var begun atomic.Uint64
	read := func() {
		k := rand.IntN(keys)
		least := written[k].Load()
		got, err := eitherWay(s).Get(key(k))
		if dropped := begun.Load() / dropEvery * dropEvery; err != nil || got == nil && least > dropped {
			t.Errorf("key %d of batch %d is gone (%v)", k, least, err)
		} else if got != nil && (binary.BigEndian.Uint64(got) < least || !bytes.Equal(got[8:], value(0, k)[8:])) {
			t.Errorf("after batch %d, key %d held %.20q", least, k, got)
		}
	}
	var others sync.WaitGroup
	for _, work := range []func(){read, read, read, func() { _ = s.Save() }} {
		others.Go(func() {
			for begun.Load() <= batches && !t.Failed() {
				work()
				runtime.Gosched()
			}
		})
	}
	for n := begun.Add(1); n <= batches; n = begun.Add(1) {
		b, changed := s.Batch(), rand.Perm(keys)
		if n%dropEvery == 0 {
			b.DeleteRange([]byte("kem"), []byte("ken"))
		} else {
			changed = changed[:4]
			for _, k := range changed {
				b.Set(key(k), value(n, k))
			}
		}
		b.Commit()
		for _, k := range changed {
			written[k].Store(n)
			read()
		}
		if n%20 == 0 {
			s.Seal()
			must(t, s.Save())
		}
	}
	others.Wait()
}
