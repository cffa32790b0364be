package storage

import (
	"bytes"
	"slices"
)

// sortedAtOnce is how many new keys are worth sorting. A scan goes through all that are not yet
// sorted, which takes a few microseconds; to sort so many takes about a millisecond.
const sortedAtOnce = 2048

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
	for _, k := range fresh {
		// Its place is probably near, and each key that is looked at is a miss of the processor's cache.
		near := len(o.sorted)/len(fresh) + 1
		for near < len(rest) && o.compare(rest[near], k) < 0 {
			near *= 2
		}
		before, _ := o.split(rest[:min(near, len(rest))], o.keys.bytes(k))
		all, rest = append(append(all, before...), k), rest[len(before):]
	}
	return append(all, rest...)
}

// within returns a cursor over the keys from start up to end.
func (o *order) within(way direction, start, end []byte) *cursor {
	c := &cursor{keys: o.keys, way: way}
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
	way         direction
	next, other []ref
}

func (c *cursor) settle() {
	if len(c.next) == 0 || len(c.other) > 0 && c.way.before(c.keyOf(c.other), c.key()) {
		c.next, c.other = c.other, c.next
	}
}

// key returns the next key, or nil after the last.
func (c *cursor) key() []byte { return c.keyOf(c.next) }

func (c *cursor) keyOf(list []ref) []byte {
	if len(list) == 0 {
		return nil
	}
	k, _ := c.way.cut(list)
	return c.keys.bytes(k)
}

func (c *cursor) take() (k ref) {
	k, c.next = c.way.cut(c.next)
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
