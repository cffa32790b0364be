package keyspace

import (
	"bytes"
	"encoding/binary"
	"sync"

	"github.com/zeebo/xxh3"
)

const (
	stripes = 64
	ways    = 4
	// An item is its realm (8), the lengths of its key (2) and value (2), the key and the value.
	cachedHeader     = 12
	largestItem      = 8 << 10
	typicalItemBytes = 160
)

// cache holds a node's most read values. A hit costs two or three misses of the processor's cache, where
// the engine's own lookup costs dozens. It holds no pointers for the collector to follow.
//
// It is exact, not merely recent; see cached.go.
type cache struct{ stripes [stripes]stripe }

// realm keeps apart what was cached for different spaces, and for one space at different times. To
// change realm is to forget everything.
type realm uint64

// stripe is a ring of items, in which the newest overwrites the oldest, and an index into it.
type stripe struct {
	mu   sync.Mutex
	ring []byte
	// head counts every byte that the ring has had. An item starts at what it then was.
	head uint64
	// A slot is 16 bits of an item's hash above 48 of its start, plus one. Zero is empty.
	index [][ways]uint64
}

// newCache returns a cache of about this size.
func newCache(size int64) *cache {
	c := &cache{}
	for i := range c.stripes {
		ring := max(size/stripes, 1<<10)
		c.stripes[i] = stripe{ring: make([]byte, ring), index: make([][ways]uint64, ring/typicalItemBytes/ways)}
	}
	return c
}

// spot is where one key is, or would be. Its stripe is locked until close.
type spot struct {
	*stripe
	realm realm
	key   []byte
	tag   uint64
	slots *[ways]uint64
}

func (c *cache) open(in realm, key []byte) spot {
	h := xxh3.HashSeed(key, uint64(in))
	s := &c.stripes[h%stripes]
	s.mu.Lock()
	return spot{s, in, key, h >> 48 << 48, &s.index[uint32(h/stripes)%uint32(len(s.index))]}
}

func (s spot) close() { s.mu.Unlock() }

func (s spot) filling() bool { return s.head < uint64(len(s.ring)) }

func startOf(slot uint64) uint64 { return slot<<16>>16 - 1 }

// find returns the key's slot, and its value in the ring; or nil.
func (s spot) find() (slot *uint64, value []byte) {
	for i, held := range s.slots {
		if held == 0 || held>>48<<48 != s.tag || s.head-startOf(held) > uint64(len(s.ring)) {
			continue
		}
		item := s.ring[startOf(held)%uint64(len(s.ring)):]
		keyEnd := cachedHeader + int(binary.LittleEndian.Uint16(item[8:]))
		if realm(binary.LittleEndian.Uint64(item)) == s.realm && bytes.Equal(item[cachedHeader:keyEnd], s.key) {
			return &s.slots[i], item[keyEnd:][:binary.LittleEndian.Uint16(item[10:])]
		}
	}
	return nil, nil
}

// get returns a copy of the value, or nil. What is read late in its life is written anew, and so stays.
func (s spot) get() []byte {
	slot, value := s.find()
	value = bytes.Clone(value)
	if slot != nil && s.head-startOf(*slot) > uint64(len(s.ring))*3/4 {
		s.put(value)
	}
	return value
}

func (s spot) remove() (held bool) {
	slot, _ := s.find()
	if slot != nil {
		*slot = 0
	}
	return slot != nil
}

func (s spot) put(value []byte) {
	s.remove()
	size, ring := uint64(cachedHeader+len(s.key)+len(value)), uint64(len(s.ring))
	if size > min(largestItem, ring/4) {
		return
	}
	if left := ring - s.head%ring; left < size {
		s.head += left // an item never wraps
	}
	item := binary.LittleEndian.AppendUint64(s.ring[s.head%ring:][:0], uint64(s.realm))
	item = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(item, uint16(len(s.key))), uint16(len(value)))
	_ = append(append(item, s.key...), value...)

	oldest := &s.slots[0]
	for i, held := range s.slots {
		if held<<16 < *oldest<<16 {
			oldest = &s.slots[i]
		}
	}
	*oldest = s.tag | (s.head + 1)
	s.head += size
}
