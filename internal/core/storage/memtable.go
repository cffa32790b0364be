package storage

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// indexBytes is about what the index and the order take for a key.
const indexBytes = 20

// memtable is the changes between two checkpoints. Its space's lock guards it until it is sealed.
type memtable struct {
	// keys has each key once, linked to its newest value. A value is linked to the one before it,
	// and is nil for a deletion.
	keys   arena
	values arena
	index  index // of the keys
	seed   uint64

	orders  []*order   // by section; replaced, never changed
	sorting sync.Mutex // is taken before the space's lock

	closed    atomic.Bool // it is no longer the open memtable
	uncounted bool        // in the store's unsaved bytes

	written, committed extent
	cold               []engine.Range // see Batch.Cool
}

// extent is how far a memtable had come at some moment.
type extent struct {
	last ref // value
	// dropped is what has been deleted by range from all that lies beneath the memtable.
	dropped ranges
	size    int
	// extra is about how many bytes more than that it will take on the disk.
	extra int
}

// hash is the same in all of a store's memtables.
func (l *memtable) hash(key []byte) uint32 { return uint32(xxh3.HashSeed(key, l.seed)) }

// find returns a key's ref or zero, and its hash.
func (l *memtable) find(key []byte) (k ref, hash uint32) {
	hash = l.hash(key)
	for s := range l.index.probe(hash) {
		k = s.ref
		if k == 0 || s.hash == hash && bytes.Equal(l.keys.bytes(k), key) {
			break
		}
	}
	return k, hash
}

// get returns a key's value at an extent, unless the memtable leaves that to what lies beneath it.
func (l *memtable) get(key []byte, at *extent) (value []byte, decided bool) {
	k, _ := l.find(key)
	return l.getFound(k, key, at)
}

// getFound is get for one who knows the key's ref, or that it has none.
func (l *memtable) getFound(k ref, key []byte, at *extent) (value []byte, decided bool) {
	if k != 0 {
		for v := l.keys.link(k); v != 0; v = l.values.link(v) {
			if v <= at.last {
				return l.values.bytes(v), true
			}
		}
	}
	return nil, at.dropped.around(key) != nil
}

// lastCommitted returns the ref of a key's committed value, or zero.
func (l *memtable) lastCommitted(key []byte) (v ref) {
	if k, _ := l.find(key); k != 0 {
		v = l.keys.link(k)
	}
	for v > l.committed.last {
		v = l.values.link(v)
	}
	return v
}

// set deletes the key if the value is nil. It returns the key's ref.
func (l *memtable) set(key, value []byte) ref {
	k, hash := l.find(key)
	if k == 0 {
		k = l.keys.add(0, key)
		l.index.add(slot{hash, k})
		l.addToOrder(k, key)
		l.written.size += indexBytes + itemHeader + len(key)
		l.written.extra += max(0, segments.MostSavedBytes(len(key), len(value))-indexBytes-2*itemHeader-len(key)-len(value))
	}
	l.supersede(k, value)
	return k
}

func (l *memtable) supersede(k ref, value []byte) {
	l.written.last = l.values.add(l.keys.link(k), value)
	l.written.size += itemHeader + len(value)
	l.keys.relink(k, l.written.last)
}

// deleteRange deletes the memtable's own keys one by one, so that ranges need no order among the values.
// It returns a copy of the range.
func (l *memtable) deleteRange(start, end []byte) engine.Range {
	orders, _ := l.ordersOf(engine.SectionOf(start), engine.SectionOf(end))
	for _, o := range orders {
		for c := o.within(&l.keys, forward, engine.Range{Start: start, End: end}); c.key() != nil; {
			l.supersede(c.take(), nil)
		}
	}
	r := engine.Range{Start: bytes.Clone(start), End: bytes.Clone(end)}
	l.written.dropped = l.written.dropped.with(r.Start, r.End)
	l.written.size += len(start) + len(end)
	return r
}
