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

// boundAfterDrops returns the low bound of a page that is being rewritten. A bound is the start of a key that the page
// once had. If all keys with some prefix are dropped, it must not go on telling how one of them went on.
func (c *checkpoint) boundAfterDrops(low []byte, base, delta block) []byte {
	if len(c.dropped) == 0 {
		return low
	}
	dropped := c.dropped[0]
	tellsMore := dropped.Contains(low) && len(low) > len(dropped.Start) && bytes.HasPrefix(low, dropped.Start)
	if !tellsMore {
		return low
	}
	c.keys.seek(base, delta, nil)
	hasKeys := c.keys.skipDeleted()
	if !hasKeys || bytes.HasPrefix(c.keys.at.key, low) {
		return low
	}
	first := c.keys.at.key
	return bytes.Clone(first[:engine.CommonPrefix(low, first)+1])
}
