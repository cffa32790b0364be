package storage

import (
	"errors"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// Unsealed returns about how many bytes of memory the changes since the last Seal take.
func (s *Space) Unsealed() int {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.open().committed.size
}

// Unsaved is like Unsealed, for all the changes that the engine does not have yet.
func (s *Space) Unsaved() (bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.memtables {
		bytes += l.committed.size
	}
	return bytes
}

// Seal makes a checkpoint of what is committed, for Save. It is the writer's to call, between batches.
func (s *Space) Seal() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow(s.open().index.used)
}

// follow closes the open memtable, and opens another with room for so many keys.
func (s *Space) follow(keys int) {
	s.open().closed.Store(true)
	s.memtables = append(s.memtables, s.store.newMemtable(keys))
	s.cached.endBatch()
	s.revise(false)
}

// Save returns once all that was sealed before the call is durable. It blocks.
func (s *Space) Save() error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.mu.Lock()
	sealed := slices.Clone(s.memtables[:len(s.memtables)-1])
	s.mu.Unlock()

	for _, l := range sealed {
		if err := s.saved.Save(l.changes(s.sortedKeys(l))); err != nil {
			if errors.Is(err, engine.ErrDamaged) {
				s.stopCounting()
			}
			return err
		}
		s.mu.Lock()
		s.saved.ForgetDamage(func(key []byte) bool {
			_, overwritten := l.get(key, &l.committed)
			return overwritten
		})
		s.dropOldest()
		s.mu.Unlock()
	}
	return nil
}

// sortedKeys returns all the keys of a sealed memtable.
func (s *Space) sortedKeys(l *memtable) []ref {
	all, job := make([]ref, 0, l.index.used), s.store.engine.NewJob()
	for _, o := range l.orders {
		now, keys := s.copyOrder(l, o)
		all = append(all, now.all(&keys, job)...)
	}
	return all
}

// stopCounting takes the sealed memtables out of the store's count of what is unsaved. They may have to wait long for
// a repair, and other spaces must not be held up for that.
func (s *Space) stopCounting() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, l := range s.memtables[:len(s.memtables)-1] {
		s.uncount(l)
	}
}

func (s *Space) uncount(l *memtable) {
	if !l.uncounted {
		l.uncounted = true
		s.store.unsaved.Add(-int64(l.committed.size))
		s.store.saved.Add(int64(l.committed.size))
		s.store.savedExtra.Add(int64(l.committed.extra))
	}
}

func (s *Space) dropOldest() {
	s.uncount(s.memtables[0])
	s.memtables = slices.Delete(s.memtables, 0, 1)
}

// mostWantedBytes is where the processor will have begun to read ahead in a value by itself.
const mostWantedBytes = 1 << 10

// changes describes a sealed memtable.
func (l *memtable) changes(keys []ref) engine.Changes {
	pairs := func(yield func(key, value []byte) bool) {
		// To find a pair is to miss the processor's cache three times in a row. So each is asked for in three steps, a
		// few pairs apart.
		const apart = 6
		for i, k := range keys {
			if i+3*apart < len(keys) {
				l.keys.want(keys[i+3*apart], cpucache.LineBytes/2)
				l.values.want(l.keys.link(keys[i+2*apart]), 0)
				value := l.values.bytes(l.keys.link(keys[i+apart]))
				cpucache.WantSlice(value[:min(len(value), mostWantedBytes)])
			}
			if !yield(l.keys.bytes(k), l.values.bytes(l.keys.link(k))) {
				return
			}
		}
	}
	unasked := keys
	touches := func(r engine.Range) bool {
		unasked = unasked[l.keys.searchNear(unasked, r.Start, 1):]
		return len(unasked) > 0 && r.Contains(l.keys.bytes(unasked[0]))
	}
	return engine.Changes{
		Dropped: l.committed.dropped, Pairs: pairs, Touches: touches, Bytes: l.committed.size, Cold: l.cold,
	}
}

// NewBuilder begins contents for Replace.
func (s *Space) NewBuilder() *segments.Builder { return s.saved.NewBuilder() }

// Replace swaps the space's keys for those of a finished builder, or for none, atomically and durably.
// It blocks. Nothing may write meanwhile, and what is read meanwhile may be a mixture.
func (s *Space) Replace(with *segments.Builder) error {
	s.saving.Lock()
	defer s.saving.Unlock()
	s.cached.replacing.Store(true)
	defer s.cached.replacing.Store(false)
	if err := s.saved.Replace(with); err != nil {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.forgetCached() // The keys may have been swapped all the same.
		return err
	}
	s.DropUnsaved()
	return nil
}

// DropUnsaved forgets all that the engine does not have, sealed or not, as a crash would. Nothing may write or Save
// meanwhile.
func (s *Space) DropUnsaved() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.follow(0)
	for len(s.memtables) > 1 {
		s.dropOldest()
	}
	s.forgetCached()
}
