package segments

import (
	"encoding/binary"

	"github.com/zeebo/xxh3"
)

// guide is a hash table that says in which run of a block a key would be. A binary search misses the processor's cache
// at every step, and this misses once. It is in memory only, and is made for a block that is being searched often.
//
// A slot is zero, or else a tag from the key's hash above the number of its run.
type guide struct{ slots []uint16 }

const (
	// guidedRuns is the most that a block with a guide may have.
	guidedRuns = 1 << 7
	// A guide is made once the block has been searched once for so many runs. By then it would have paid for itself.
	runsPerSearch = 4
)

// keyHash is seeded with a secret, so that nobody can choose keys that collide.
type keyHash uint64

func (st *Store) hash(key []byte) keyHash { return keyHash(xxh3.HashSeed(key, st.secret)) }

func (h keyHash) tag() uint16 { return max(uint16(h)&^(guidedRuns-1), guidedRuns) }

// place returns the first of a key's slots, which go on to the next empty one.
func (g *guide) place(h keyHash) int { return int(h>>32) * len(g.slots) >> 32 }

func (g *guide) after(place int) int {
	if place+1 == len(g.slots) {
		return 0
	}
	return place + 1
}

// bytes takes a guide that may be nil.
func (g *guide) bytes() int64 {
	if g == nil {
		return 0
	}
	return int64(2 * len(g.slots))
}

func (st *Store) newGuide(b block) *guide {
	g := &guide{make([]uint16, b.runs()*runLength*4/3)}
	var c cursor
	_, c.rest = b.offsets()
	c.next()
	for entry := 0; c.valid; entry++ {
		h := st.hash(c.key)
		place := g.place(h)
		for g.slots[place] != 0 {
			place = g.after(place)
		}
		g.slots[place] = h.tag() | uint16(entry/runLength) // Only a block's last run is short.
		c.next()
	}
	return g
}

func (g *guide) find(b block, key []byte, h keyHash) (p payload, found bool) {
	for place := g.place(h); g.slots[place] != 0 && !found; place = g.after(place) {
		if run := g.slots[place] ^ h.tag(); run < guidedRuns {
			p, found = findInRun(b.run(int(run)), key)
		}
	}
	return p, found
}

// likelyRun returns the first run that a key may be in.
func (g *guide) likelyRun(h keyHash) (_ int, found bool) {
	for place := g.place(h); g.slots[place] != 0; place = g.after(place) {
		if run := g.slots[place] ^ h.tag(); run < guidedRuns {
			return int(run), true
		}
	}
	return 0, false
}

// run returns the entries of one.
func (b block) run(number int) []byte {
	table, entries := b.offsets()
	table = table[4*number:]
	if len(table) > 4 {
		entries = entries[:binary.LittleEndian.Uint32(table[4:])]
	}
	return entries[binary.LittleEndian.Uint32(table):]
}

// search returns a key's payload in the block of a handle, which may be nil.
func (st *Store) search(h *handle, b block, key []byte) (_ payload, found bool) {
	if h == nil {
		return nil, false
	}
	if g := h.guide.Load(); g != nil {
		return g.find(b, key, st.hash(key))
	}
	runs, searches := b.runs(), int(h.searches.Add(1))
	if runs <= guidedRuns && searches == runs/runsPerSearch+2 {
		st.cache.addGuide(h, st.newGuide(b))
	}
	return b.find(key)
}
