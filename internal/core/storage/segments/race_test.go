package segments

import (
	"errors"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/vfs/memfs"
)

// race has readers hold views while one goroutine saves and another compacts, with too little memory for the index.
func race(t *testing.T, seed uint64) {
	const id, saves = engine.SpaceID(7), 60
	r := newTrial(t, seed, memfs.New())
	r.close()
	var err error
	r.engine, err = openWith(t, newCountingDisk(), smallMemoryBytes/100)
	r.must(err)
	edits, models := make([]Edit, saves), []model{{}}
	for i := range edits {
		edits[i] = r.edit(id)
		models = append(models, models[i].after(edits[i]))
	}
	var saved atomic.Int64
	var others sync.WaitGroup
	defer others.Wait()
	defer saved.Store(saves)
	meanwhile := func(work func() error) {
		others.Go(func() {
			for ; saved.Load() < saves && !t.Failed(); runtime.Gosched() {
				if err := work(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	meanwhile(func() error { _, err := r.engine.Compact(); r.engine.Stats(); return err })
	for i := range uint64(3) {
		reader := &trial{T: t, Rand: rand.New(rand.NewPCG(seed, i))}
		meanwhile(func() error { return reader.holdView(r.engine.Space(id), id, models, &saved) })
	}
	for _, edit := range edits {
		r.must(r.engine.Space(id).Save(edit.Changes()))
		saved.Add(1)
	}
}

// holdView checks that a view is of a moment during the call, and stays so for a few more saves.
func (r *trial) holdView(space *Space, id engine.SpaceID, models []model, saved *atomic.Int64) error {
	least, view, most := saved.Load(), space.View(), min(saved.Load()+1, int64(len(models)-1))
	defer view.Close()
	got, err := read(view, id.Span())
	if err == nil && !slices.ContainsFunc(models[least:most+1], got.equal) {
		return errors.New("a view is of no moment at which it could have been taken")
	}
	for until := min(most+r.Int64N(4), int64(len(models)-1)); err == nil && saved.Load() < until; runtime.Gosched() {
		err = r.probe(view, id, got)
	}
	return err
}
