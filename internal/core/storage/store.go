package storage

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Store is what a node's spaces share. Its methods are safe from any goroutine.
type Store struct {
	engine *segments.Store
	seed   uint64

	// These are for cached.go.
	hot     *hot.Table
	lastEra atomic.Uint32
	checks  atomic.Int32

	unsaved, saved, extra, savedExtra atomic.Int64
}

// NewStore takes an open engine that nothing else writes, and the memory for hot values. The seed is random, so that
// nobody can choose keys whose hashes collide.
func NewStore(e *segments.Store, hotBytes int64, seed uint64) *Store {
	return &Store{engine: e, seed: seed, hot: hot.New(hotBytes, seed)}
}

// Space returns a space, of which no other with this ID may be in use.
func (s *Store) Space(id engine.SpaceID) *Space {
	space := &Space{store: s, saved: s.engine.Space(id), memtables: []*memtable{s.newMemtable(0)}}
	space.revise(false)
	return space
}

func (s *Store) newMemtable(keys int) *memtable {
	return &memtable{index: newIndex(keys), seed: s.seed}
}

// Engine returns what lies beneath the memtables.
func (s *Store) Engine() *segments.Store { return s.engine }

// Unsaved returns about how many bytes of memory all the spaces' memtables take.
func (s *Store) Unsaved() int { return int(s.unsaved.Load()) }

// Saved returns how many bytes have left Unsaved since the start.
func (s *Store) Saved() int64 { return s.saved.Load() }

// Extra returns about how many bytes more than their memory all changes since the start take on the disk, and how many
// of those are saved. A small value takes several times its memory there.
func (s *Store) Extra() (all, saved int64) {
	saved = s.savedExtra.Load()
	return s.extra.Load(), saved
}
