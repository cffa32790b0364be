package storage

import (
	"bytes"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// Reader is a Space, a Batch or a Snapshot.
type Reader interface {
	// Get returns a key's value, which may be kept but not changed, or nil.
	Get(key []byte) ([]byte, error)
	// Scan visits the keys from start up to end, as they are at one moment, until visit returns
	// false. It must copy what it keeps.
	Scan(start, end []byte, visit func(key, value []byte) bool) error
	// ScanBackward is Scan from the greatest of those keys to the least. Damage always ends it.
	ScanBackward(start, end []byte, visit func(key, value []byte) bool) error
}

// Space is one replica's part of a store. It has one writer, and is read from any goroutine.
type Space struct {
	store *Store
	saved *segments.Space

	// mu is held only for work in memory, never while the engine is called.
	mu        sync.Mutex
	memtables []*memtable // oldest first; all but the last are sealed
	// saving is held while the saved keys are changed.
	saving sync.Mutex

	cached cachedKeys
}

// Store returns the store that the space is in.
func (s *Space) Store() *Store { return s.store }

func (s *Space) open() *memtable { return s.memtables[len(s.memtables)-1] }

// progress says which of a memtable's extents a reader goes by.
type progress func(*memtable) *extent

func committed(l *memtable) *extent { return &l.committed }
func written(l *memtable) *extent   { return &l.written }

// Get implements Reader, as do the scans.
func (s *Space) Get(key []byte) ([]byte, error) { return s.get(committed, key) }

func (s *Space) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scan(committed, forward, start, end, visit)
}

func (s *Space) ScanBackward(start, end []byte, visit func(key, value []byte) bool) error {
	return s.scan(committed, backward, start, end, visit)
}

// get may find beneath the memtables a value that was set after it looked at those. That is no less true.
func (s *Space) get(at progress, key []byte) ([]byte, error) {
	since := s.revision()
	if value, decided := s.getUnsaved(at, key); decided {
		return value, nil
	}
	value, cached, err := s.appendSaved(nil, key)
	if !cached {
		s.offer(key, hot.Value{Stored: value}, since)
	}
	return value, err
}

// appendSaved appends the value of a key that the memtables do not decide. It returns nil if the key is missing.
func (s *Space) appendSaved(to, key []byte) (value []byte, cached bool, err error) {
	if value := s.appendCached(to, key, storedForm); value != nil {
		return value, true, nil
	}
	value, err = s.saved.Get(key, to)
	return value, false, err
}

// getUnsaved returns a key's value if the memtables decide it.
func (s *Space) getUnsaved(at progress, key []byte) (value []byte, decided bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.getUnsavedLocked(at, key)
}

func (s *Space) getUnsavedLocked(at progress, key []byte) (value []byte, decided bool) {
	for _, l := range slices.Backward(s.memtables) {
		if value, decided := l.get(key, at(l)); decided {
			return value, true
		}
	}
	return nil, false
}

func orEmpty(value []byte) []byte {
	if value == nil {
		return []byte{}
	}
	return value
}

// Batch is the writer's side of a space. Until Commit, it alone reads what it has written.
type Batch struct{ space *Space }

// Batch begins one. If it is not committed, the space must not be written again before Replace.
func (s *Space) Batch() Batch { return Batch{s} }

// Get implements Reader, as do the scans.
func (b Batch) Get(key []byte) ([]byte, error) { return b.space.get(written, key) }

func (b Batch) Scan(start, end []byte, visit func(key, value []byte) bool) error {
	return b.space.scan(written, forward, start, end, visit)
}

func (b Batch) ScanBackward(start, end []byte, visit func(key, value []byte) bool) error {
	return b.space.scan(written, backward, start, end, visit)
}

// Set copies the key and the value.
func (b Batch) Set(key, value []byte) { b.set(key, orEmpty(value)) }

// Delete removes a key, if it is there.
func (b Batch) Delete(key []byte) { b.set(key, nil) }

func (b Batch) set(key, value []byte) {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	k := b.space.open().set(key, value)
	b.space.cached.setKeys = append(b.space.cached.setKeys, setKey{k, uint8(engine.SectionOf(key))})
}

// DeleteRange removes the keys from start up to end.
func (b Batch) DeleteRange(start, end []byte) {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	if bytes.Compare(start, end) < 0 {
		b.space.cached.dropped = append(b.space.cached.dropped, b.space.open().deleteRange(start, end))
	}
}

// Cool tells the next checkpoint which of its values will probably not be read, so that they displace no others from
// the kernel's cache. It changes no key.
func (b Batch) Cool(cold ...engine.Range) {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	b.space.open().cold = cold
}

// Size returns about how many bytes of memory the batch's changes take.
func (b Batch) Size() int {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	l := b.space.open()
	return l.written.size - l.committed.size
}

// Commit shows the batch to all readers.
func (b Batch) Commit() {
	b.space.mu.Lock()
	defer b.space.mu.Unlock()
	l := b.space.open()
	b.space.store.unsaved.Add(int64(l.written.size - l.committed.size))
	b.space.store.extra.Add(int64(l.written.extra - l.committed.extra))
	l.committed = l.written
	b.space.writeThrough()
}

// GetOrSize returns a value that is in a memtable or in the index, or else the size of its content.
func (b Batch) GetOrSize(key []byte) (value []byte, contentBytes int) {
	if value, decided := b.space.getUnsaved(written, key); decided {
		return value, 0
	}
	return b.space.saved.GetOrSize(key)
}
