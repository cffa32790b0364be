package hot

import (
	"sync"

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

// slot is zero, or else an entry's position, above its ring, above how many lines of the processor's cache a hit reads
// of it, above its tag. Positions have room for a petabyte.
// A slot outlasts its entry, and then says only that the key was read not long ago.
type slot uint64

const (
	tags      = 1 << 12
	lineSizes = 1 << 4
	ringSizes = 1 << 2
)

func newSlot(position uint64, ring, wantedBytes int, h hash) slot {
	lines := min((wantedBytes+cpucache.LineBytes-1)/cpucache.LineBytes, lineSizes-1)
	return ((slot(position/alignment)*ringSizes+slot(ring))*lineSizes+slot(lines))*tags + h.tag()
}

func (s slot) tag() slot        { return s % tags }
func (s slot) wantedBytes() int { return int(s/tags%lineSizes) * cpucache.LineBytes }
func (s slot) ring() int        { return int(s / tags / lineSizes % ringSizes) }
func (s slot) position() uint64 { return uint64(s/tags/lineSizes/ringSizes) * alignment }

// bucket fills one line of the processor's cache. No two of its slots have the same tag, so no key has two entries.
type bucket [8]slot

const bucketBytes = cpucache.LineBytes

// stripe is a table for some of the keys.
type stripe struct {
	mu      sync.Mutex
	buckets []bucket // the slice never changes, and is read without the lock
	rings   [rings]ring
}

func (s *stripe) allocate(bytes int) {
	slotBytes, stagedBytes := bytes/slotShare, bytes/stagedShare
	s.buckets = make([]bucket, slotBytes/bucketBytes+1)
	s.rings[staged] = newRing(stagedBytes)
	s.rings[noted] = ring{size: s.rings[staged].size}
	s.rings[protected] = newRing(bytes - slotBytes - stagedBytes)
}

func (s *stripe) bucketOf(h hash) *bucket { return &s.buckets[h.bucket(len(s.buckets))] }

// tagged returns the slot that has a hash's tag, if any, and its entry if that is whole.
func (s *stripe) tagged(h hash) (*slot, entry) {
	b, tag := s.bucketOf(h), h.tag()
	for i := range b {
		if found := b[i]; found.tag() == tag {
			return &b[i], s.rings[found.ring()].at(found.position())
		}
	}
	return nil, nil
}

func (s *stripe) want(h hash) (found bool) {
	at, e := s.tagged(h)
	if e != nil {
		cpucache.Want(&e[0], at.wantedBytes())
	}
	return e != nil
}

// find is tagged, and also returns the value if the entry is of that key.
func (s *stripe) find(h hash, key Key) (*slot, entry, Value) {
	at, e := s.tagged(h)
	if e == nil {
		return at, nil, Value{}
	}
	return at, e, e.value(key)
}

// use returns a key's value, which lasts until the next change, or an empty one.
func (s *stripe) use(h hash, key Key) Value {
	at, e, value := s.find(h, key)
	if value.Stored != nil && s.rings[at.ring()].nearEnd(at.position()) {
		*at = newSlot(s.rings[protected].appendCopy(e), protected, at.wantedBytes(), h)
		_, _, value = s.find(h, key)
	}
	return value
}

// wantedBytes is how much of its entry a hit reads. One that wants the stored form of an unpacked value is rare.
func wantedBytes(key Key, v Value) int {
	if v.Unpacked != nil {
		return headerBytes + len(key.Bytes) + len(v.Unpacked)
	}
	return headerBytes + len(key.Bytes) + len(v.Stored)
}

// put appends an entry to a ring, and points a slot at it.
func (s *stripe) put(at *slot, ring int, h hash, key Key, v Value) {
	*at = newSlot(s.rings[ring].append(key, v), ring, wantedBytes(key, v), h)
}

// overwrite gives a key that has an entry another value. A busy record is written and unpacked again and again, and
// would otherwise fill the ring with its old forms.
func (s *stripe) overwrite(at *slot, e entry, h hash, key Key, v Value) {
	if headerBytes+len(key.Bytes)+v.bytes() > e.room() {
		s.put(at, at.ring(), h, key, v)
		return
	}
	e.write(key, v)
	*at = newSlot(at.position(), at.ring(), wantedBytes(key, v), h)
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

// leastUseful returns the slot that a new key should take.
func (s *stripe) leastUseful(h hash) *slot {
	b := s.bucketOf(h)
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

func (s *stripe) refresh(h hash, key Key, stored []byte) {
	switch at, e, held := s.find(h, key); {
	case held.Stored == nil:
	case len(stored) == 0:
		*at = 0
	default:
		s.overwrite(at, e, h, key, Value{Stored: stored})
	}
}
