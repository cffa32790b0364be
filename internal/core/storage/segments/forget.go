package segments

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// The engine keeps no values in memory. These are for package storage, which does.

// ForgetCached has each value read from the files again. Once there is damage, what a replica can read
// must be what it would still have after a restart. It does not block.
func (s *Space) ForgetCached() { s.forgettings.Add(1) }

// Forgettings counts the calls of ForgetCached. Whoever keeps a value must drop it when the count rises.
func (s *Space) Forgettings() uint32 { return s.forgettings.Load() }

// Latest reports whether no change has followed the view. It does not block.
func (v View) Latest() bool { return v.space.current.Load() == v.version }

// Contradicts reports whether the part of the index that is in memory shows a key not to have a value. It is for
// self-checks, so it reads no file and leaves no trace.
func (s *Space) Contradicts(key, value []byte) bool {
	v := s.current.Load()
	page := &v.pages[v.pageOf(key)]
	for _, h := range [...]*handle{page.delta, page.base} {
		if h == nil {
			continue
		}
		b := h.resident()
		if b == nil {
			return false
		}
		switch p, found := b.find(key); {
		case !found:
		case p.located():
			return p.location().checksum() != engine.ChecksumOf(value)
		default:
			return p.deleted() || !bytes.Equal(p.value(), value)
		}
	}
	return v.unreadable == nil
}
