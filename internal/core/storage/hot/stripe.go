package hot

import (
	"bytes"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// The slots and the staged entries each take one part in so many of a stripe.
const (
	slotShare   = 20
	stagedShare = 8
)

// The rings.
const (
	noted = iota
	staged
	protected
	rings
)

// hash is that of a key. Separate bits of it choose its stripe, its bucket and its tag.
type hash uint64

func (h hash) stripe(of int) int { return int(uint16(h>>16)) * of >> 16 }
func (h hash) bucket(of int) int { return int(h>>32) * of >> 32 }
func (h hash) tag() slot         { return max(1, slot(h)%tags) }

// slot is zero, or else an entry's position, above its ring, above whether it has an unpacked form, above how many
// lines of the processor's cache a hit reads of it, above its tag. Positions have room for half a petabyte.
// A slot outlasts its entry, and then says only that the key was read not long ago.
type slot uint64

const (
	tags        = 1 << 12
	lineSizes   = 1 << 4
	unpackedBit = tags * lineSizes
	ringUnit    = 2 * unpackedBit
	ringSizes   = 1 << 2
)

// newSlot takes the value that the entry has. A hit reads its stored form only if it has no other.
func newSlot(position uint64, ring int, h hash, key Key, v Value) slot {
	s, wanted := h.tag(), v.Stored
	if v.Unpacked != nil {
		s, wanted = s|unpackedBit, v.Unpacked
	}
	lines := min((headerBytes+len(key.Bytes)+len(wanted)+cpucache.LineBytes-1)/cpucache.LineBytes, lineSizes-1)
	return (slot(position/alignment)*ringSizes+slot(ring))*ringUnit + slot(lines)*tags + s
}

func (s slot) tag() slot        { return s % tags }
func (s slot) wantedBytes() int { return int(s/tags%lineSizes) * cpucache.LineBytes }
func (s slot) ring() int        { return int(s / ringUnit % ringSizes) }
func (s slot) position() uint64 { return uint64(s/ringUnit/ringSizes) * alignment }

// cell holds a slot. It changes only under its stripe's lock, and a hint reads it without that.
type cell struct{ held atomic.Uint64 }

func (c *cell) slot() slot { return slot(c.held.Load()) }
func (c *cell) set(s slot) { c.held.Store(uint64(s)) }

// bucket fills one line of the processor's cache. No two of its slots have the same tag, so no key has two entries.
type bucket [8]cell

const bucketBytes = cpucache.LineBytes

// stripe is a table for some of the keys.
type stripe struct {
	mu      sync.Mutex
	buckets []bucket // the slice never changes
	rings   [rings]ring
}

func (s *stripe) allocate(bytes int) {
	slotBytes, stagedBytes := bytes/slotShare, bytes/stagedShare
	s.buckets = make([]bucket, slotBytes/bucketBytes+1)
	s.rings[staged].allocate(stagedBytes)
	s.rings[noted].size = s.rings[staged].size
	s.rings[protected].allocate(bytes - slotBytes - stagedBytes)
}

func (s *stripe) bucketOf(h hash) *bucket { return &s.buckets[h.bucket(len(s.buckets))] }

// tagged returns the cell that has a hash's tag, if any, with its slot, and its entry if that is whole.
func (s *stripe) tagged(h hash) (*cell, slot, entry) {
	b, tag := s.bucketOf(h), h.tag()
	for i := range b {
		if found := b[i].slot(); found.tag() == tag {
			return &b[i], found, s.rings[found.ring()].at(found.position())
		}
	}
	return nil, 0, nil
}

// want needs no lock, since it reads no entry.
func (s *stripe) want(h hash) Form {
	_, found, e := s.tagged(h)
	if e == nil {
		return None
	}
	cpucache.Want(&e[0], found.wantedBytes())
	if found&unpackedBit == 0 {
		return Stored
	}
	return Unpacked
}

// find is tagged, and also returns the value if the entry is of that key.
func (s *stripe) find(h hash, key Key) (*cell, entry, Value) {
	at, _, e := s.tagged(h)
	if e == nil {
		return at, nil, Value{}
	}
	return at, e, e.value(key)
}

// use returns a key's value, which lasts until the next change, or an empty one.
func (s *stripe) use(h hash, key Key) Value {
	at, found, e := s.tagged(h)
	if e == nil {
		return Value{}
	}
	value := e.value(key)
	if value.Stored != nil && s.rings[found.ring()].nearEnd(found.position()) {
		at.set(newSlot(s.rings[protected].appendCopy(e), protected, h, key, value))
		_, _, value = s.find(h, key)
	}
	return value
}

// put appends an entry to a ring, and points a slot at it.
func (s *stripe) put(at *cell, ring int, h hash, key Key, v Value) {
	at.set(newSlot(s.rings[ring].append(key, v), ring, h, key, v))
}

// overwrite gives a key that has an entry another value. A busy record is written and unpacked again and again, and
// would otherwise fill the ring with its old forms.
func (s *stripe) overwrite(at *cell, e entry, h hash, key Key, v Value) {
	was := at.slot()
	if headerBytes+len(key.Bytes)+v.bytes() > e.room() {
		s.put(at, was.ring(), h, key, v)
		return
	}
	e.write(key, v)
	at.set(newSlot(was.position(), was.ring(), h, key, v))
}

func (s *stripe) add(ringIfCold int, h hash, key Key, v Value) {
	switch at, e, held := s.find(h, key); {
	case held.Stored != nil && held.Unpacked == nil && v.Unpacked != nil:
		s.overwrite(at, e, h, key, v)
	case held.Stored != nil:
	case at != nil:
		s.put(at, protected, h, key, v)
	case v.Unpacked != nil && s.rings[protected].fresh(): // It displaces nothing, and a node that has started warms sooner.
		s.put(s.leastUseful(h), protected, h, key, v)
	default:
		s.put(s.leastUseful(h), ringIfCold, h, key, v)
	}
}

func (s *stripe) addUnpacked(h hash, key Key, v Value) {
	if at, e, held := s.find(h, key); held.Unpacked == nil && bytes.Equal(held.Stored, v.Stored) {
		s.overwrite(at, e, h, key, v)
	}
}

// leastUseful returns the slot that a new key should take.
func (s *stripe) leastUseful(h hash) *cell {
	b := s.bucketOf(h)
	oldest, greatestAge := 0, 0.0
	for i := range b {
		taken := b[i].slot()
		age := s.rings[taken.ring()].age(taken.position())
		if taken == 0 || taken.ring() == protected && age > 1 {
			return &b[i]
		}
		if taken.ring() != protected {
			age++
		}
		if age > greatestAge {
			oldest, greatestAge = i, age
		}
	}
	return &b[oldest]
}

func (s *stripe) refresh(h hash, key Key, stored []byte) {
	switch at, e, held := s.find(h, key); {
	case held.Stored == nil:
	case len(stored) == 0:
		at.set(0)
	default:
		s.overwrite(at, e, h, key, Value{Stored: stored})
	}
}
