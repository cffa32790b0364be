package segments

import (
	"sync"
	"sync/atomic"
	"unsafe"
)

// handle stands for a block on disk, and has its bytes while they are in the cache. Versions share it.
type handle struct {
	at location
	// first points at the bytes themselves. A pointer to a slice would cost each read another miss of the processor's
	// cache.
	first    atomic.Pointer[byte]
	guide    atomic.Pointer[guide]
	searches atomic.Int32 // since it was admitted, while it has no guide
	used     atomic.Bool
	slot     int32 // in the cache's ring, under its lock
}

// resident returns the block if it is in memory. The handle may be nil.
func (h *handle) resident() block {
	if h != nil {
		if first := h.first.Load(); first != nil {
			return unsafe.Slice(first, h.at.size)
		}
	}
	return nil
}

func (h *handle) touch() {
	if !h.used.Load() {
		h.used.Store(true)
	}
}

// cache keeps a node's blocks within their share of memory, by the CLOCK algorithm. A reader that finds
// its block takes no lock, and keeps the bytes alive by itself if they are evicted meanwhile.
type cache struct {
	mu   sync.Mutex
	room int64 // in bytes
	ring []*handle
	hand int
}

// charge allows for the allocator, which rounds a size up by as much as an eighth.
func (h *handle) charge() int64 { return int64(h.at.size + h.at.size/8 + 16) }

// admit keeps a block, whose bytes must never change again.
func (c *cache) admit(h *handle, b block) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.first.Load() != nil {
		return
	}
	c.room -= h.charge()
	c.makeRoom()
	h.slot, c.ring = int32(len(c.ring)), append(c.ring, h)
	h.searches.Store(0)
	h.first.Store(&b[0])
}

// addGuide keeps a guide for as long as its block.
func (c *cache) addGuide(h *handle, g *guide) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.resident() != nil && h.guide.Load() == nil {
		h.guide.Store(g)
		c.room -= g.bytes()
		c.makeRoom()
	}
}

func (c *cache) makeRoom() {
	for ; c.room < 0 && len(c.ring) > 0; c.hand++ {
		c.hand %= len(c.ring)
		if victim := c.ring[c.hand]; !victim.used.Swap(false) {
			c.evict(victim)
		}
	}
}

// forget evicts a block that the newest version no longer has. The handle may be nil.
func (c *cache) forget(h *handle) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if h.resident() != nil {
		c.evict(h)
	}
}

func (c *cache) evict(h *handle) {
	end := len(c.ring) - 1
	c.ring[h.slot], c.ring[end].slot = c.ring[end], h.slot
	c.ring[end] = nil
	c.ring = c.ring[:end]
	c.room += h.charge() + h.guide.Swap(nil).bytes()
	h.first.Store(nil)
}
