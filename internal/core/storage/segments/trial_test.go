package segments

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs"
)

var spaceIDs = []engine.SpaceID{0, 7, 0xfffe}

// trial does random things to an engine and to a model of each space.
type trial struct {
	*testing.T
	*rand.Rand
	engine *Store
	models map[engine.SpaceID]model
}

func newTrial(t *testing.T, seed uint64, fs vfs.FS) *trial {
	r := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), models: map[engine.SpaceID]model{}}
	r.engine = r.mustOpen(fs)
	t.Cleanup(r.close)
	return r
}

func (r *trial) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *trial) mustOpen(fs vfs.FS) *Store {
	r.Helper()
	e, err := openSmall(r, fs)
	r.must(err)
	return e
}

func (r *trial) close() {
	if e := r.engine; e != nil {
		r.engine = nil
		r.must(e.Close())
	}
}

func (r *trial) space() engine.SpaceID { return spaceIDs[r.IntN(len(spaceIDs))] }

// key is in one of a few tables. Some keys are long, and some are the beginnings of others.
func (r *trial) key(id engine.SpaceID) []byte {
	n := r.IntN(400)
	key := fmt.Appendf(id.Span().Start[:2], "s%c%d", "klr"[r.IntN(3)], n)
	if n%16 == 0 {
		key = append(key, strings.Repeat("long", 80)...)
	}
	return key
}

func (r *trial) keys(id engine.SpaceID) engine.Range {
	a, b := r.key(id), r.key(id)
	if bytes.Compare(a, b) > 0 {
		a, b = b, a
	}
	return engine.Range{Start: a, End: append(b, 0)}
}

// value is now and then empty, or larger than any page.
func (r *trial) value() []byte {
	words := []int{0, 1, 3, 25, 25, 25, 25, 200}[r.IntN(8)]
	if r.IntN(500) == 0 {
		words = 20_000
	}
	return bytes.Repeat(fmt.Appendf(nil, "%08x", r.Uint32()), words)
}

func (r *trial) edit(id engine.SpaceID) Edit {
	e := Edit{Pairs: map[string][]byte{string(r.key(id)): r.value()}}
	for range r.IntN([]int{3, 30, 600}[r.IntN(3)]) {
		if key := string(r.key(id)); r.IntN(5) == 0 {
			e.Pairs[key] = nil
		} else {
			e.Pairs[key] = r.value()
		}
	}
	for r.IntN(4) == 0 {
		next := r.keys(id)
		if n := len(e.Dropped); n == 0 || bytes.Compare(e.Dropped[n-1].End, next.Start) < 0 {
			e.Dropped = append(e.Dropped, next)
		}
	}
	return e
}

// change picks a Save or a Replace, and returns what the space will hold once that is done.
func (r *trial) change(id engine.SpaceID) (next model, replaces bool, do func() error) {
	space, edit := r.engine.Space(id), r.edit(id)
	switch r.IntN(20) {
	case 0:
		return model{}, true, func() error { return space.Replace(nil) }
	case 1, 2:
		next = model{}.after(edit)
		return next, true, func() error { return replace(space, next) }
	}
	return r.models[id].after(edit), false, func() error { return space.Save(edit.Changes()) }
}

func build(space *Space, m model) (*Builder, error) {
	b := space.NewBuilder()
	for i, key := range slices.Sorted(maps.Keys(m)) {
		if b.Set([]byte(key), m[key]); i%100 == 0 && b.Pause() != nil {
			break
		}
	}
	return b, b.Finish()
}

func replace(space *Space, m model) error {
	b, err := build(space, m)
	if err == nil {
		err = space.Replace(b)
	}
	if err != nil {
		_ = b.Discard() // the first error is the one that counts
	}
	return err
}

// grow makes so many changes that must succeed.
func (r *trial) grow(changes int) {
	for range changes {
		id := r.space()
		next, _, do := r.change(id)
		r.must(do())
		r.models[id] = next
	}
}

// probe gets some keys, and wanders through a range in both directions.
func (r *trial) probe(from Reader, id engine.SpaceID, m model) (err error) {
	for range 10 {
		if err := m.checkGet(from, r.key(id)); err != nil {
			return err
		}
	}
	within := r.keys(id)
	it, err := from.Iterate(within)
	if err != nil {
		return err
	}
	keys, at := m.keysIn(within), -1
	for moves := 0; moves < 60 && err == nil; moves++ {
		var found bool
		found, at = r.move(it, id, keys, at)
		err = m.checkAt(it, found, keys, at)
	}
	return errors.Join(err, it.Close())
}

// move moves an iterator that should be at keys[at], and returns where it should be then.
func (r *trial) move(it *Iterator, id engine.SpaceID, keys []string, at int) (found bool, _ int) {
	if 0 <= at && at < len(keys) && r.IntN(10) > 0 {
		if r.IntN(2) == 0 {
			return it.Next(), at + 1
		}
		return it.Prev(), at - 1
	}
	target := r.key(id)
	place, _ := slices.BinarySearch(keys, string(target))
	switch r.IntN(4) {
	case 0:
		return it.First(), 0
	case 1:
		return it.Last(), len(keys) - 1
	case 2:
		return it.SeekGE(target), place
	}
	return it.SeekLT(target), place - 1
}

// holds checks that every space of an engine is as its model, or else that one space is as given.
func (r *trial) holds(e *Store, changing engine.SpaceID, orElse model) {
	r.Helper()
	listed, err := e.Spaces()
	r.must(err)
	for _, id := range spaceIDs {
		got, err := read(e.Space(id), id.Span())
		r.must(err)
		if !got.equal(r.models[id]) && (id != changing || orElse == nil || !got.equal(orElse)) {
			r.Fatalf("space %d has %d keys that are not the %d expected", id, len(got), len(r.models[id]))
		}
		if len(got) > 0 && !slices.Contains(listed, id) {
			r.Fatalf("space %d has keys, but the spaces are %v", id, listed)
		}
		r.must(r.probe(e.Space(id), id, got))
	}
}
