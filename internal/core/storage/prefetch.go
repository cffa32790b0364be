package storage

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Prefetch brings what some reads will need from the disk, all at once.
type Prefetch = segments.Prefetch

// NewPrefetch returns nil while reads are not waiting for the disk. It does not block.
func (s *Store) NewPrefetch() *Prefetch { return s.engine.NewPrefetch() }

// PrefetchKey adds what a Get will need.
func (s *Space) PrefetchKey(p *Prefetch, key []byte) {
	_, decided := s.getUnsaved(committed, key)
	if !decided {
		p.Add(s.saved, stage{s}, key)
	}
}

// PrefetchRange adds what a scan will need for so many keys.
func (s *Space) PrefetchRange(p *Prefetch, start, end []byte, keys int, backward bool) {
	if bytes.Compare(start, end) < 0 {
		p.AddRange(s.saved, stage{s}, engine.Range{Start: start, End: end}, keys, backward)
	}
}

// stage is the table of hot values as a [segments.Stage].
type stage struct{ space *Space }

func (st stage) Takes(keyBytes, valueBytes int) bool {
	return valueBytes <= st.space.store.hot.MostValueBytes(keyBytes)
}

func (st stage) Keep(key []byte) bool {
	k, mayHave := st.space.hotKey(key)
	return mayHave && st.space.store.hot.Keep(k)
}

// Put takes only a committed value. A memtable is dropped under the lock, and after the engine has it. So a key that
// has changed since the view is in a memtable, or else the view is no longer the latest.
func (st stage) Put(key, value []byte, from segments.View) {
	s := st.space
	s.mu.Lock()
	defer s.mu.Unlock()
	_, decided := s.getUnsavedLocked(committed, key)
	if !decided && from.Latest() && !s.saved.Damaged(key) {
		s.store.hot.Stage(s.keyToAdd(key), hot.Value{Stored: value})
	}
}
