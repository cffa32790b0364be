// Package valuecache keeps the values that are read most, by key, in a fixed amount of memory.
//
// The kernel's cache keeps a page for each hot record, loses it whenever the record is moved, and is reached through a
// search of the index and a system call. A hit here is two misses of the processor's cache.
//
// Entries are appended to rings (ring.go), and the oldest are overwritten, so nothing is ever evicted or allocated.
// As in the 2Q algorithm, a key enters the protected ring only when it is wanted a second time, so what is read once
// displaces nothing that is hot. The first time, it is only noted in the table that finds the entries (stripe.go).
// An entry that is read while near its end is appended again. Values that are fetched ahead of their reads are staged
// in a small ring of their own.
//
// The usual libraries keep pointers for the garbage collector to follow, or start goroutines, which the core may not.
package valuecache

import (
	"sync/atomic"

	"github.com/zeebo/xxh3"
)

const (
	// stripeBytes is about how much one lock guards.
	stripeBytes = 4 << 20
	// mostEntryBytes is about where copying a value comes to cost more than finding it in the store.
	mostEntryBytes = 16 << 10
)

// Key names an entry. To give a set of keys a new era is to drop all their entries at once.
type Key struct {
	Bytes []byte
	Era   uint64
}

// Cache is safe from any goroutine. Its values are never empty.
type Cache struct {
	seed       uint64
	entryBytes int // at most
	stripes    []stripe
}

// New returns a cache that takes its memory as it fills. The seed is secret, so that nobody can choose keys that
// collide.
func New(bytes int64, seed uint64) *Cache {
	c := &Cache{seed: seed, stripes: make([]stripe, bytes/stripeBytes+1)}
	each := int(bytes) / len(c.stripes)
	c.entryBytes = min(each/stagedShare/4, mostEntryBytes)
	for i := range c.stripes {
		c.stripes[i].bytes = each
	}
	return c
}

// Takes reports whether a key and a value of these sizes are small enough to be kept.
func (c *Cache) Takes(keyBytes, valueBytes int) bool {
	return headerBytes+keyBytes+valueBytes <= c.entryBytes
}

// lock returns the stripe of a key, which the caller must unlock.
func (c *Cache) lock(key Key) (*stripe, hash) {
	h := hash(xxh3.HashSeed(key.Bytes, c.seed))
	s := &c.stripes[h.stripe(len(c.stripes))]
	s.mu.Lock()
	return s, h
}

// Append appends a key's value to a buffer. It returns nil if the cache lacks the key.
func (c *Cache) Append(to []byte, key Key) []byte {
	s, h := c.lock(key)
	defer s.mu.Unlock()
	value := s.use(h, key)
	if value == nil {
		return nil
	}
	return append(to, value...)
}

// Keep reports whether the cache has a key. If so, it will for a while longer.
func (c *Cache) Keep(key Key) bool {
	s, h := c.lock(key)
	defer s.mu.Unlock()
	return s.use(h, key) != nil
}

// Add offers a value that has been read, which is taken only while it is current. Whoever changes a value clears that
// flag, and then calls Refresh. So either that finds the old value here, or the old value is never added.
func (c *Cache) Add(key Key, value []byte, current *atomic.Bool) { c.add(noted, key, value, current) }

// Stage is Add for a value that is about to be read, and so must be kept for a while even if it is cold.
func (c *Cache) Stage(key Key, value []byte, current *atomic.Bool) {
	c.add(staged, key, value, current)
}

func (c *Cache) add(ringIfCold int, key Key, value []byte, current *atomic.Bool) {
	if !c.Takes(len(key.Bytes), len(value)) {
		return
	}
	s, h := c.lock(key)
	defer s.mu.Unlock()
	if current.Load() {
		s.add(ringIfCold, h, key, value)
	}
}

// Refresh replaces a key's value, if the cache has the key. An empty value removes it.
func (c *Cache) Refresh(key Key, value []byte) {
	if !c.Takes(len(key.Bytes), len(value)) {
		value = nil
	}
	s, h := c.lock(key)
	defer s.mu.Unlock()
	s.refresh(h, key, value)
}
