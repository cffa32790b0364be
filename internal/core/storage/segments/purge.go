package segments

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/durable"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Compaction never copies a dead byte. So once every segment that a space has now is gone, no file has anything that
// was deleted from it before now.

// Purge has compaction empty all the segments that there are. A restart forgets that. It does not block.
func (s *Space) Purge() { s.purgedThrough.Store(s.lastSegment.Load()) }

func (s *Space) purges(segment uint64) bool { return segment <= s.purgedThrough.Load() }

// Purged reports whether their files are gone for good.
func (s *Space) Purged() (bool, error) {
	names, err := s.store.fs.List(s.store.dir)
	if err != nil || slices.ContainsFunc(s.segmentsAmong(names), s.purges) {
		return false, err
	}
	err = durable.SyncFolder(s.store.fs, s.store.dir)
	return err == nil, err
}

// boundFor returns the low bound of a page that is being written, given its old one and its first key. A bound is the
// start of a key that the page once had, and must not go on telling of one that has been deleted.
func boundFor(low, first []byte) []byte {
	if bytes.HasPrefix(first, low) {
		return low
	}
	return bytes.Clone(first[:engine.CommonPrefix(low, first)+1])
}
