package storage

import (
	"bytes"
	"fmt"
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/hot"
	"tidewell.dev/homeport/internal/core/storage/segments"
	"tidewell.dev/homeport/internal/selfcheck"
	"tidewell.dev/homeport/internal/system/cpucache"
)

// All spaces share one table of hot values (package hot). Whatever it has of a key is that key's committed value.
// Three rules keep it so, and each is followed under the space's lock:
//
//   - A commit writes each of its keys through to the table, and leaves it with no unpacked form.
//   - The table cannot find the keys of a range. So whatever else changes a space ends the era of each section that it
//     touches, and the entries of an era that has ended are never found again.
//   - A reader takes the space's revision before it reads a value, and adds the value only if its key has not changed since.
//
// Only a reader that holds the lock adds an unpacked form, and a client that finds any other takes the lock before it
// answers. So nobody sees one key of a batch as it is after the commit, and then another as it was before.

// sectionSlots is how many sections of a space are told apart. Any others share their fate.
const sectionSlots = 256

// cachedKeys is a space's part in the table.
type cachedKeys struct {
	// eras has zero for a section of which the table has nothing, so that most keys that are written cost no lookup.
	eras     [sectionSlots]atomic.Uint32
	revision atomic.Uint64
	// replacing is set while the engine may have other keys than the memtables go with.
	replacing atomic.Bool

	// What the batch under way has changed.
	setKeys []setKey
	dropped []engine.Range
}

// setKey has the key's place among the eras, so that most keys need not be looked at again.
type setKey struct {
	ref     ref
	section uint8
}

// revision names a state of a space's committed keys. It is the last committed value of the open memtable, below a
// count of all the changes that cannot be told from that. No state has revision zero.
type revision uint64

func (r revision) last() ref     { return ref(r) }
func (r revision) count() uint32 { return uint32(r >> 32) }

func (s *Space) revision() revision { return revision(s.cached.revision.Load()) }

// revise follows each change of the committed keys, and each new memtable. The lock is held.
func (s *Space) revise(onlyKeysWereSet bool) {
	count := s.revision().count()
	if !onlyKeysWereSet {
		count = max(count+1, 1)
	}
	s.cached.revision.Store(uint64(count)<<32 | uint64(s.open().committed.last))
}

// unchangedLocked reports whether a key still has the committed value that it had at a revision. It may deny that
// wrongly.
func (s *Space) unchangedLocked(key []byte, since revision) bool {
	now := s.revision()
	return now == since || now.count() == since.count() && s.open().lastCommitted(key) <= since.last()
}

func (s *Space) unchanged(key []byte, since revision) bool {
	if s.revision() == since {
		return true
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.unchangedLocked(key, since)
}

func (s *Space) eraOf(key []byte) *atomic.Uint32 { return &s.cached.eras[uint8(engine.SectionOf(key))] }

// hotKey reports false if the table has nothing of the key's section.
func (s *Space) hotKey(key []byte) (_ hot.Key, mayHave bool) {
	era := s.eraOf(key).Load()
	return hot.Key{Bytes: key, Era: uint64(s.saved.Forgettings())<<32 | uint64(era)}, era != 0
}

// writeThrough follows a commit. The lock is held.
func (s *Space) writeThrough() {
	c := &s.cached
	s.revise(len(c.dropped) == 0)
	for _, r := range c.dropped {
		s.endEras(r)
	}
	c.setKeys = slices.DeleteFunc(c.setKeys, func(k setKey) bool { return c.eras[k.section].Load() == 0 })
	for some := range slices.Chunk(c.setKeys, longestRun) {
		s.refresh(some)
	}
	c.endBatch()
}

// refresh takes each step for all the keys before the next, so that their misses of the processor's cache overlap.
func (s *Space) refresh(keys []setKey) {
	l := s.open()
	var hints [longestRun]Hint
	for _, k := range keys {
		l.keys.want(k.ref, cpucache.LineBytes)
	}
	for i, k := range keys {
		hints[i] = s.WantBucket(l.keys.bytes(k.ref))
	}
	for i, k := range keys {
		if hints[i].WantEntry() {
			l.values.want(l.keys.link(k.ref), usualValueBytes)
		}
	}
	for _, k := range keys {
		if key, mayHave := s.hotKey(l.keys.bytes(k.ref)); mayHave {
			s.store.hot.Refresh(key, l.values.bytes(l.keys.link(k.ref)))
		}
	}
}

func (c *cachedKeys) endBatch() {
	const mostKept = 4 << 10
	c.setKeys, c.dropped = c.setKeys[:0], nil
	if cap(c.setKeys) > mostKept {
		c.setKeys = nil
	}
}

func (s *Space) endEras(of engine.Range) {
	first := engine.SectionOf(of.Start)
	for i := range min(engine.SectionOf(of.End)-first, sectionSlots-1) + 1 {
		s.cached.eras[uint8(first+i)].Store(0)
	}
}

// forgetCached drops all that the table has of the space, and whatever readers are about to add. The lock is held.
func (s *Space) forgetCached() {
	s.revise(false)
	for i := range s.cached.eras {
		s.cached.eras[i].Store(0)
	}
}

// offer gives the table a value that a key had at a revision, or later.
func (s *Space) offer(key []byte, value hot.Value, since revision) {
	if value.Unpacked == nil && len(value.Stored) <= segments.MostInlineBytes {
		return // The index has it.
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unchangedLocked(key, since) && !s.saved.Damaged(key) {
		s.store.hot.Add(s.keyToAdd(key), value)
	}
}

// keyToAdd begins an era for the key's section if that has none. The lock is held.
func (s *Space) keyToAdd(key []byte) hot.Key {
	for era := s.eraOf(key); era.Load() == 0; {
		era.Store(s.store.lastEra.Add(1))
	}
	added, _ := s.hotKey(key)
	return added
}

// appendCached appends a key's committed value to a buffer, as it is stored, or returns nil if the table lacks it.
func (s *Space) appendCached(to, key []byte) []byte {
	k, mayHave := s.hotKey(key)
	if !mayHave {
		return nil
	}
	if to = s.store.hot.AppendStored(to, k); to == nil || !s.mayUseHit(key) {
		return nil
	}
	return to
}

// mayUseHit reports false if the key is to be read from the files, however long that takes.
func (s *Space) mayUseHit(key []byte) bool {
	if selfcheck.On() {
		s.checkCached(key)
	}
	return !s.store.takeCheck()
}

// appendCachedAt is appendCached for the value that a key had at a revision.
func (s *Space) appendCachedAt(to, key []byte, at revision) []byte {
	to = s.appendCached(to, key)
	if to == nil || !s.unchanged(key, at) {
		return nil
	}
	return to
}

// addUnpacked follows each hit of a client that found only the stored form, whether or not it could be unpacked.
func (s *Space) addUnpacked(key hot.Key, at Hint, value hot.Value) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.store.hot.AddUnpacked(at, key, value)
}

// checkCached compares the table with the memtables and the index. It reads no file, so it meets no damage.
func (s *Space) checkCached(key []byte) {
	since := s.revision()
	want, decided := s.getUnsaved(committed, key)
	k, _ := s.hotKey(key)
	cached := s.store.hot.AppendStored(nil, k)
	wrong := decided && !bytes.Equal(cached, want) || !decided && s.saved.Contradicts(key, cached)
	if cached != nil && wrong && !s.cached.replacing.Load() && s.unchanged(key, since) {
		panic(fmt.Sprintf("storage: the table of hot values has %.100q for %q, which the store does not", cached, key))
	}
}

// checksAtATime cost about a millisecond in all.
const checksAtATime = 256

// CheckSomeHits sends the next reads that the table could answer to the files. Called once a second, it keeps the
// table from hiding damage to the values that matter most, while other replicas can still mend them. It does not
// block.
func (s *Store) CheckSomeHits() { s.checks.Store(checksAtATime) }

// takeCheck spares a disk that readers are waiting for. Most hits are then of values that have just been read from it.
func (s *Store) takeCheck() bool {
	return s.checks.Load() > 0 && !s.engine.ReadsDisk() && s.checks.Add(-1) >= 0
}
