package storage

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// Keys are put in order only for whoever needs that, and each section apart. A log's keys arrive in order. Nobody scans
// idempotency records, or the records of a replica that serves no lists, so those are sorted once, by their checkpoint.

// mostFresh is how many keys a scan will look through one by one. If a section has more out of order, it sorts them.
const mostFresh = 48

// order is a memtable's keys of one section. A copy of it can be used without a lock.
type order struct {
	section engine.Section
	sorted  []ref // added to or replaced, never changed
	fresh   []ref // the rest, as they came
}

// ordersOf returns the orders of the sections from one to another, and the place of the first among all.
func (l *memtable) ordersOf(first, last engine.Section) (_ []*order, place int) {
	for place < len(l.orders) && l.orders[place].section < first {
		place++
	}
	end := place
	for end < len(l.orders) && l.orders[end].section <= last {
		end++
	}
	return l.orders[place:end], place
}

// addToOrder takes a key that is new to the memtable.
func (l *memtable) addToOrder(k ref, key []byte) {
	section := engine.SectionOf(key)
	found, place := l.ordersOf(section, section)
	if len(found) == 0 {
		l.orders = slices.Insert(slices.Clip(l.orders), place, &order{section: section, sorted: []ref{k}})
		return
	}
	o := found[0]
	if len(o.fresh) == 0 && bytes.Compare(l.keys.bytes(o.sorted[len(o.sorted)-1]), key) < 0 {
		o.sorted = append(o.sorted, k)
	} else {
		o.fresh = append(o.fresh, k)
	}
}

// all returns the sorted keys with the fresh ones among them.
func (o order) all(keys *arena, job *engine.Job) []ref {
	few, rest := keys.sort(o.fresh, job), o.sorted
	if len(few) > len(rest) {
		few, rest = rest, few
	}
	all, apart := make([]ref, 0, len(few)+len(rest)), len(rest)/max(len(few), 1)+1
	for _, k := range few {
		before := keys.searchNear(rest, keys.bytes(k), apart)
		all = append(append(all, rest[:before]...), k)
		rest = rest[before:]
		job.Step()
	}
	return append(all, rest...)
}

// within returns a cursor over the keys of a range.
func (o order) within(keys *arena, way direction, r engine.Range) cursor {
	rest := o.sorted[keys.search(o.sorted, r.Start):]
	c := cursor{keys: *keys, way: way, next: rest[:keys.searchNear(rest, r.End, 1)]}
	for _, k := range o.fresh {
		keys.want(k, len(r.Start))
	}
	for _, k := range o.fresh {
		if r.Contains(keys.bytes(k)) {
			c.other = append(c.other, k)
		}
	}
	slices.SortFunc(c.other, keys.compare)
	c.settle()
	return c
}

// appendCursors adds a cursor for each section in which a memtable now has keys of a range.
func (s *Space) appendCursors(to []cursor, l *memtable, way direction, r engine.Range) []cursor {
	s.mu.Lock()
	orders, _ := l.ordersOf(engine.SectionOf(r.Start), engine.SectionOf(r.End))
	s.mu.Unlock()
	for _, o := range orders {
		now, keys := s.copyOrder(l, o)
		if len(now.fresh) > mostFresh {
			now, keys = s.sort(l, o)
		}
		c := now.within(&keys, way, r)
		c.of = l
		if c.key() != nil {
			to = append(to, c)
		}
	}
	return to
}

func (s *Space) copyOrder(l *memtable, o *order) (order, arena) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return *o, l.keys
}

// sort is copyOrder for an order that should have few fresh keys. The writer goes on meanwhile.
func (s *Space) sort(l *memtable, o *order) (order, arena) {
	l.sorting.Lock()
	defer l.sorting.Unlock()
	was, keys := s.copyOrder(l, o)
	if len(was.fresh) <= mostFresh {
		return was, keys
	}
	sorted := was.all(&keys, &engine.Job{})

	s.mu.Lock()
	defer s.mu.Unlock()
	o.sorted, o.fresh = sorted, o.fresh[len(was.fresh):]
	return order{sorted: sorted}, keys
}
