package storage

import (
	"tidewell.dev/homeport/internal/core/storage/cpucache"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// How much of an item is scouted. Its length is in the item itself.
const usualKeyBytes, usualValueBytes = 65, 256

// Scout goes ahead of one Get (package cpucache). It passes over sealed memtables, which do not last long.
type Scout struct {
	space *Space
	open  *memtable
	hash  uint32
	key   ref
	saved segments.Scout
	next  func(*Scout, *cpucache.Lines)
}

// Begin takes the first step. The key must not change until the last.
func (sc *Scout) Begin(s *Space, key []byte, lines *cpucache.Lines) {
	sc.space, sc.next = s, (*Scout).toKey
	sc.saved.Begin(s.saved, key, lines)
	s.mu.Lock()
	defer s.mu.Unlock()
	sc.open = s.open()
	sc.hash = sc.open.hash(key)
	cpucache.Want(lines, &sc.open.index.slots[sc.open.index.place(sc.hash)])
}

// Step takes the next, if there is one.
func (sc *Scout) Step(lines *cpucache.Lines) {
	if sc.next != nil {
		sc.next(sc, lines)
	}
}

func (sc *Scout) toKey(lines *cpucache.Lines) {
	sc.space.mu.Lock()
	for s := range sc.open.index.probe(sc.hash) {
		sc.key = s.ref
		if s.ref == 0 || s.hash == sc.hash {
			break
		}
	}
	sc.open.keys.want(sc.key, usualKeyBytes, lines)
	sc.space.mu.Unlock()

	sc.next = (*Scout).toValue
	if sc.key == 0 {
		sc.next = (*Scout).throughSaved
		sc.saved.Step(lines)
	}
}

func (sc *Scout) toValue(lines *cpucache.Lines) {
	sc.space.mu.Lock()
	defer sc.space.mu.Unlock()
	sc.open.values.want(sc.open.keys.link(sc.key), usualValueBytes, lines)
	sc.next = nil
}

func (sc *Scout) throughSaved(lines *cpucache.Lines) { sc.saved.Step(lines) }

// want takes a ref that may be zero.
func (a *arena) want(r ref, bytes int, lines *cpucache.Lines) {
	if r != 0 {
		item := a.item(r)
		cpucache.WantAll(lines, item[:min(len(item), bytes)])
	}
}
