// Package hot keeps the values that are read most, by key, in a fixed amount of memory. An entry has a value as it is
// stored, and perhaps also unpacked, so that a hit needs no dictionary and no decoding. Package storage keeps it true.
//
// The kernel's cache keeps a page for each hot record, loses it whenever the record is moved, and is reached through a
// search of the index and a system call. A hit here is two misses of the processor's cache, which a batch can overlap
// (Hint).
//
// Entries are appended to rings (ring.go), and the oldest are overwritten, so nothing is ever evicted or allocated.
// As in the 2Q algorithm, a key enters the protected ring only when it is wanted a second time, so what is read once
// displaces nothing that is hot. The first time, it is only noted in the buckets that find the entries (stripe.go).
// An entry that is read while near its end is appended again. Values that are fetched ahead of their reads are staged
// in a small ring of their own.
//
// The usual libraries keep pointers for the garbage collector to follow, or start goroutines, which the core may not.
//
// # Invariants
//
//   - A key has at most one entry, and a lookup compares the whole key and its era.
//   - An entry's bytes are read and written only under its stripe's lock.
package hot

import (
	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/system/cpucache"
)

const (
	// stripeBytes is about how much one lock guards.
	stripeBytes = 16 << 20
	// mostEntryBytes lets an entry's lengths fit in two bytes each.
	mostEntryBytes = 1<<16 - alignment
)

// Key names an entry. To give a set of keys a new era is to drop all their entries at once.
type Key struct {
	Bytes []byte
	Era   uint64
}

// Value is what an entry holds. Stored is never empty. Unpacked is nil if the entry has no such form.
type Value struct{ Stored, Unpacked []byte }

// Table is safe from any goroutine.
type Table struct {
	seed       uint64
	entryBytes int // at most
	stripes    []stripe
}

// New returns a table that takes most of its memory as it fills. The seed is secret, so that nobody can choose keys
// that collide.
func New(bytes int64, seed uint64) *Table {
	t := &Table{seed: seed, stripes: make([]stripe, bytes/stripeBytes+1)}
	each := int(bytes) / len(t.stripes)
	for i := range t.stripes {
		t.stripes[i].allocate(each)
	}
	t.entryBytes = min(t.stripes[0].rings[staged].chunkBytes(), mostEntryBytes)
	return t
}

// MostValueBytes is how large a value may be, in all its forms, to be kept under a key of so many bytes.
func (t *Table) MostValueBytes(keyBytes int) int { return t.entryBytes - headerBytes - keyBytes }

// Form is the best that the table has of a value.
type Form uint8

// The forms, from the worst to the best.
const (
	None Form = iota
	Stored
	Unpacked
)

// Hint is where a key's entry would be. Those of its methods that ask the processor for what a lookup will need take
// no lock, and do not wait. The zero value asks for nothing.
type Hint struct {
	stripe *stripe
	hash   hash
}

func (t *Table) locate(key []byte) (*stripe, hash) {
	h := hash(xxh3.HashSeed(key, t.seed))
	return &t.stripes[h.stripe(len(t.stripes))], h
}

// WantBucket is the first step toward a lookup.
func (t *Table) WantBucket(key []byte) Hint {
	s, h := t.locate(key)
	cpucache.Want(s.bucketOf(h), 1)
	return Hint{s, h}
}

// WantForm is the second step, once the bucket has had time to come. It returns the form that there seems to be.
func (h Hint) WantForm() Form {
	if h.stripe == nil {
		return None
	}
	return h.stripe.want(h.hash)
}

// WantEntry is WantForm for a reader to whom either form will do.
func (h Hint) WantEntry() bool { return h.WantForm() != None }

// AppendBest is the last step. It appends the best form of the key's value to a buffer, or returns nil.
func (h Hint) AppendBest(to []byte, key Key) ([]byte, Form) {
	h.stripe.mu.Lock()
	defer h.stripe.mu.Unlock()
	switch value := h.stripe.use(h.hash, key); {
	case value.Unpacked != nil:
		return append(to, value.Unpacked...), Unpacked
	case value.Stored != nil:
		return append(to, value.Stored...), Stored
	}
	return nil, None
}

// lock returns the stripe of a key, which the caller must unlock.
func (t *Table) lock(key Key) (*stripe, hash) {
	s, h := t.locate(key.Bytes)
	s.mu.Lock()
	return s, h
}

// AppendStored appends a key's value to a buffer. It returns nil if the table lacks the key.
func (t *Table) AppendStored(to []byte, key Key) []byte {
	s, h := t.lock(key)
	defer s.mu.Unlock()
	if stored := s.use(h, key).Stored; stored != nil {
		return append(to, stored...)
	}
	return nil
}

// Keep reports whether the table has a key. If so, it will for a while longer.
func (t *Table) Keep(key Key) bool {
	s, h := t.lock(key)
	defer s.mu.Unlock()
	return s.use(h, key).Stored != nil
}

// Add offers a value that has been read. The caller must know that it is still the key's.
func (t *Table) Add(key Key, value Value) { t.add(noted, key, value) }

// Stage is Add for a value that is about to be read, and so must be kept for a while even if it is cold.
func (t *Table) Stage(key Key, value Value) { t.add(staged, key, value) }

func (t *Table) add(ringIfCold int, key Key, value Value) {
	most := t.MostValueBytes(len(key.Bytes))
	if value.bytes() > most {
		value.Unpacked = nil
	}
	if len(value.Stored) == 0 || len(value.Stored) > most {
		return
	}
	s, h := t.lock(key)
	defer s.mu.Unlock()
	s.add(ringIfCold, h, key, value)
}

// AddUnpacked gives a key's entry an unpacked form, if it still has the stored one that this was made of.
func (t *Table) AddUnpacked(at Hint, key Key, value Value) {
	if len(value.Stored) == 0 || value.Unpacked == nil || value.bytes() > t.MostValueBytes(len(key.Bytes)) {
		return
	}
	at.stripe.mu.Lock()
	defer at.stripe.mu.Unlock()
	at.stripe.addUnpacked(at.hash, key, value)
}

// Refresh replaces a key's value, if the table has the key, and leaves it no unpacked form. An empty value removes it.
func (t *Table) Refresh(key Key, stored []byte) {
	if len(stored) > t.MostValueBytes(len(key.Bytes)) {
		stored = nil
	}
	s, h := t.lock(key)
	defer s.mu.Unlock()
	s.refresh(h, key, stored)
}
