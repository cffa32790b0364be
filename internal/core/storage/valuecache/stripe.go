package valuecache

import "sync"

const (
	// The slots and the staged entries each take one part in so many of a stripe.
	slotShare   = 12
	stagedShare = 8
	// An entry that is read at this age is copied to the protected ring.
	renewalAge = 0.5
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

// slot is zero, or else an entry's position, above its ring, above its tag. Positions have room for two petabytes.
// A slot outlasts its entry, and then says only that the key was read not long ago.
type slot uint64

const tags = 1 << 11

func (s slot) tag() slot        { return s % tags }
func (s slot) ring() int        { return int(s / tags % rings) }
func (s slot) position() uint64 { return uint64(s / tags / rings) }

// bucket fills one line of the processor's cache. No two of its slots have the same tag, so no key has two entries.
type bucket [8]slot

const bucketBytes = 64

// stripe is a cache for some of the keys.
type stripe struct {
	mu      sync.Mutex
	bytes   int
	buckets []bucket // nil until the first entry
	rings   [rings]ring
}

// find returns the slot that has a key's tag, if any, and the value if the slot's entry is whole and of that key.
func (s *stripe) find(h hash, key Key) (*slot, []byte) {
	if s.buckets == nil {
		return nil, nil
	}
	b := &s.buckets[h.bucket(len(s.buckets))]
	for i, found := range b {
		if found.tag() == h.tag() {
			return &b[i], s.rings[found.ring()].value(found.position(), key)
		}
	}
	return nil, nil
}

// put appends an entry to a ring, and points a slot at it.
func (s *stripe) put(at *slot, ring int, h hash, key Key, value []byte) {
	position := s.rings[ring].append(key, value)
	*at = (slot(position)*rings+slot(ring))*tags + h.tag()
}

// use returns a key's value, which lasts until the next change, or nil.
func (s *stripe) use(h hash, key Key) []byte {
	at, value := s.find(h, key)
	if value != nil && s.rings[at.ring()].age(at.position()) > renewalAge {
		s.put(at, protected, h, key, value)
		_, value = s.find(h, key)
	}
	return value
}

func (s *stripe) add(ringIfCold int, h hash, key Key, value []byte) {
	if s.buckets == nil {
		s.allocate()
	}
	at, held := s.find(h, key)
	switch {
	case held != nil:
	case at != nil:
		s.put(at, protected, h, key, value)
	default:
		s.put(s.leastUseful(h), ringIfCold, h, key, value)
	}
}

func (s *stripe) allocate() {
	slotBytes, stagedBytes := s.bytes/slotShare, s.bytes/stagedShare
	protectedBytes := s.bytes - slotBytes - stagedBytes
	s.buckets = make([]bucket, slotBytes/bucketBytes+1)
	s.rings[noted] = ring{size: uint64(stagedBytes)}
	s.rings[staged] = newRing(stagedBytes)
	s.rings[protected] = newRing(protectedBytes)
}

// leastUseful returns the slot that a new key should take.
func (s *stripe) leastUseful(h hash) *slot {
	b := &s.buckets[h.bucket(len(s.buckets))]
	oldest, greatestAge := 0, 0.0
	for i, taken := range b {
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

func (s *stripe) refresh(h hash, key Key, value []byte) {
	at, held := s.find(h, key)
	switch {
	case held == nil:
	case len(value) == 0:
		*at = 0
	default:
		s.put(at, at.ring(), h, key, value)
	}
}
