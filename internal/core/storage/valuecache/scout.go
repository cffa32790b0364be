package valuecache

import "tidewell.dev/homeport/internal/core/storage/cpucache"

// usualEntryBytes is how much of an entry is scouted. Its length is in the entry itself.
const usualEntryBytes = 256

// Scout goes ahead of one lookup (package cpucache).
type Scout struct {
	stripe *stripe
	hash   hash
}

// Scout begins with a key's bucket.
func (c *Cache) Scout(key []byte, lines *cpucache.Lines) Scout {
	s, h := c.lock(Key{Bytes: key})
	defer s.mu.Unlock()
	cpucache.Want(lines, s.bucketOf(h))
	return Scout{s, h}
}

// Entry goes on to the key's entry, and reports whether there seems to be one.
func (sc Scout) Entry(lines *cpucache.Lines) bool {
	s := sc.stripe
	s.mu.Lock()
	defer s.mu.Unlock()
	at := s.slotOf(sc.hash)
	if at == nil {
		return false
	}
	entry := s.rings[at.ring()].whole(at.position())
	cpucache.WantAll(lines, entry[:min(len(entry), usualEntryBytes)])
	return entry != nil
}
