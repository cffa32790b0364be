package keyspace

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// finger is an iterator that a space keeps from one read to the next. Pebble's own Get opens a table
// at each level, and finds its index, its filter and its range deletions, mostly to learn that the key
// is not there. A finger has the small, recent tables open already, and only asks their filters.
//
// It shows Pebble as it was when it was made, which is good until Pebble is given more.
type finger struct {
	*pebble.Iterator
	space   *Space
	edition uint64
}

// fingers holds those of a store that are not in use, one for each space at most.
type fingers struct {
	mu      sync.Mutex
	idle    map[*Space]*finger
	edition uint64
}

// finger returns one that shows all that was saved before the call. It must be closed.
func (s *Space) finger() (*finger, error) {
	all := &s.store.fingers
	all.mu.Lock()
	f, edition := all.idle[s], all.edition
	delete(all.idle, s)
	all.mu.Unlock()
	if f != nil {
		return f, nil
	}
	it, err := iterate(s.store.db, s.span.Start, s.span.End)
	return &finger{it, s, edition}, err
}

// Close keeps the finger for the next read, if it is still good.
func (f *finger) Close() error {
	all := &f.space.store.fingers
	all.mu.Lock()
	keep := f.edition == all.edition && all.idle[f.space] == nil && f.Error() == nil
	if keep {
		all.idle[f.space] = f
	}
	all.mu.Unlock()
	if keep {
		return nil
	}
	return f.Iterator.Close()
}

// Release closes the fingers, which also keep on the disk the tables that compactions have since
// replaced. It is due now and then for that reason, and before the database is closed.
func (s *Store) Release() {
	all := &s.fingers
	all.mu.Lock()
	stale := all.idle
	all.idle, all.edition = map[*Space]*finger{}, all.edition+1
	all.mu.Unlock()
	for _, f := range stale {
		_ = f.Iterator.Close() // none is kept after an error
	}
}

// getSaved returns a key's value in Pebble, or nil.
func (s *Space) getSaved(key []byte) ([]byte, error) {
	f, err := s.finger()
	if err != nil {
		return nil, err
	}
	f.SetBounds(s.span.Start, s.span.End)
	return seek(f.Iterator, key), f.Close()
}

// seek returns a key's value, or nil. An error is the iterator's to report, when it is closed.
func seek(in *pebble.Iterator, key []byte) []byte {
	if !in.SeekPrefixGE(key) {
		return nil
	}
	value, _ := in.ValueAndErr()
	return orEmpty(bytes.Clone(value))
}
