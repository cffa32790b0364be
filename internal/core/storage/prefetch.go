package storage

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage/engine"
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
		p.Add(s.saved, key)
	}
}

// PrefetchRange adds what a scan will need for so many keys.
func (s *Space) PrefetchRange(p *Prefetch, start, end []byte, keys int, backward bool) {
	if bytes.Compare(start, end) < 0 {
		p.AddRange(s.saved, engine.Range{Start: start, End: end}, keys, backward)
	}
}
