package storage

import (
	"bytes"
	"slices"
)

// sortedAtOnce is how many new keys are worth sorting. A scan goes through all that are not yet
// sorted, which takes a few microseconds; to sort so many takes about a millisecond.
const sortedAtOnce = 2048

// searchedAtOnce is how many keys look for their places together.
const searchedAtOnce = 32

// order is a memtable's keys. A copy of it can be used without a lock.
type order struct {
	keys   arena
	sorted []ref // replaced, never changed
	fresh  []ref // the rest, as they came
}

func (o *order) compare(a, b ref) int { return bytes.Compare(o.keys.bytes(a), o.keys.bytes(b)) }

// split returns the sorted keys that come before a key, and the others.
func (o *order) split(sorted []ref, key []byte) (before, rest []ref) {
	i, _ := slices.BinarySearchFunc(sorted, key, func(k ref, key []byte) int { return bytes.Compare(o.keys.bytes(k), key) })
	return sorted[:i], sorted[i:]
}

// all returns the sorted keys with the fresh ones among them.
func (o *order) all() []ref {
	fresh := slices.Clone(o.fresh)
	slices.SortFunc(fresh, o.compare)
	all, rest := make([]ref, 0, len(o.sorted)+len(fresh)), o.sorted
	for some := range slices.Chunk(fresh, searchedAtOnce) {
		taken := 0
		places := o.places(rest, some, searchedAtOnce*(len(o.sorted)/len(fresh)+1))
		for i, k := range some {
			all, taken = append(append(all, rest[taken:places[i]]...), k), places[i]
		}
		rest = rest[taken:]
	}
	return append(all, rest...)
}

// places returns how many of the sorted keys come before each of some others, which are in order too, and probably
// belong among the first so many.
//
// Each key that a binary search looks at is a miss of the processor's cache, and decides which is next. So all the searches take
// each step together, and fetch their keys in a loop that does nothing else, where the misses overlap.
func (o *order) places(sorted, some []ref, near int) (places [searchedAtOnce]int) {
	for near < len(sorted) && o.compare(sorted[near], some[len(some)-1]) < 0 {
		near *= 2
	}
	var middles [searchedAtOnce][]byte
	for size := min(near, len(sorted)); size > 0; size /= 2 {
		// Each place is at most size further on.
		half := (size + 1) / 2
		for i := range some {
			middles[i] = o.keys.bytes(sorted[places[i]+half-1])
		}
		for i, k := range some {
			if bytes.Compare(middles[i], o.keys.bytes(k)) < 0 {
				places[i] += half
			}
		}
	}
	return places
}

// within returns a cursor over the keys from start up to end.
func (o *order) within(start, end []byte) *cursor {
	c := &cursor{keys: o.keys}
	_, rest := o.split(o.sorted, start)
	c.next, _ = o.split(rest, end)
	for _, k := range o.fresh {
		if key := o.keys.bytes(k); bytes.Compare(key, start) >= 0 && bytes.Compare(key, end) < 0 {
			c.other = append(c.other, k)
		}
	}
	slices.SortFunc(c.other, o.compare)
	c.settle()
	return c
}

// cursor goes through two sorted lists of keys as one.
type cursor struct {
	keys        arena
	next, other []ref
}

func (c *cursor) settle() {
	if len(c.next) == 0 || len(c.other) > 0 && bytes.Compare(c.keys.bytes(c.other[0]), c.key()) < 0 {
		c.next, c.other = c.other, c.next
	}
}

// key returns the next key, or nil after the last.
func (c *cursor) key() []byte {
	if len(c.next) == 0 {
		return nil
	}
	return c.keys.bytes(c.next[0])
}

func (c *cursor) take() (k ref) {
	k, c.next = c.next[0], c.next[1:]
	c.settle()
	return k
}

// Unsorted reports whether it is time to Sort.
func (s *Space) Unsorted() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return len(s.open().fresh) >= sortedAtOnce
}

// Sort puts the newest keys in order, so that no scan and no Save has much of that to do. It blocks.
func (s *Space) Sort() {
	s.mu.Lock()
	l := s.open()
	was := l.order
	s.mu.Unlock()

	sorted := was.all()

	s.mu.Lock()
	defer s.mu.Unlock()
	if news := len(sorted) - len(l.sorted); news > 0 {
		l.sorted, l.fresh = sorted, l.fresh[news:]
	}
}
