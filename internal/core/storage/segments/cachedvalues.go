package segments

import (
	"iter"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/valuecache"
)

// Values that were read from files are kept by key, so that compaction does not disturb them. Of each space, the cache
// agrees with one version at most: the one that is caching. A commit takes that from the old version, refreshes the
// keys that it changed, and only then gives it to the new one. No version gets it twice. So if a version is caching
// both before and after a lookup, the value is that version's.
//
// The cache cannot find the keys of a range. A change that drops one gives all the sections in it a new era.

// sectionSlots is how many sections of a space are told apart. Any others share their fate.
const sectionSlots = 256

func sectionSlot(key []byte) uint8 { return uint8(engine.SectionOf(key)) }

// beginEra makes a version that is not yet current miss all that was cached of a range.
func (v *version) beginEra(of engine.Range) {
	era, first := v.space.lastEra.Add(1), engine.SectionOf(of.Start)
	for i := range min(engine.SectionOf(of.End)-first, sectionSlots-1) + 1 {
		v.eras[uint8(first+i)] = era
	}
}

// cacheKey keeps the two counts apart. Versions whose eras differ must never share a key, however often the space
// forgets.
func (v *version) cacheKey(key []byte) valuecache.Key {
	return valuecache.Key{Bytes: key, Era: uint64(v.space.forgettings.Load())<<32 | uint64(v.eras[sectionSlot(key)])}
}

// ForgetCached has each value read from the files again. Once there is damage, what a replica can read
// must be what it would still have after a restart. It does not block.
func (s *Space) ForgetCached() { s.forgettings.Add(1) }

// mayHaveCached costs less than a lookup.
func (v *version) mayHaveCached(key []byte) bool {
	return v.caching.Load() && v.space.cachedSections[sectionSlot(key)].Load()
}

// appendCached appends a key's value to a buffer, or returns nil. The version need not be pinned.
func (v *version) appendCached(to, key []byte) []byte {
	if !v.mayHaveCached(key) {
		return nil
	}
	to = v.space.store.values.Append(to, v.cacheKey(key))
	if to == nil || !v.caching.Load() {
		return nil
	}
	checked := v.space.store.takeCheck()
	if checked {
		return nil
	}
	return to
}

// checksAtATime cost about a millisecond in all.
const checksAtATime = 256

// CheckSomeHits sends the next reads that the cache could answer to the files. Called once a second, it keeps the
// cache from hiding damage to the values that matter most, while other replicas can still mend them. It does not
// block.
func (st *Store) CheckSomeHits() { st.checks.Store(checksAtATime) }

// takeCheck spares a disk that readers are waiting for. Most hits are then of values that have just been read from it.
func (st *Store) takeCheck() bool {
	return st.checks.Load() > 0 && !st.readsDisk() && st.checks.Add(-1) >= 0
}

// keepCached reports whether a read of a key that is made soon will probably find it in the cache.
func (v *version) keepCached(key []byte) bool {
	return v.mayHaveCached(key) && v.space.store.values.Keep(v.cacheKey(key))
}

// cacheValue offers the cache what the version has for a key. stageValue does so for a read that is yet to come.
func (v *version) cacheValue(key, value []byte) {
	v.space.noteCached(key)
	v.space.store.values.Add(v.cacheKey(key), value, &v.caching)
}

func (v *version) stageValue(key, value []byte) {
	v.space.noteCached(key)
	v.space.store.values.Stage(v.cacheKey(key), value, &v.caching)
}

func (s *Space) noteCached(key []byte) {
	cached := &s.cachedSections[sectionSlot(key)]
	if !cached.Load() {
		cached.Store(true)
	}
}

// inheritCache makes the cache agree with a version, given the one before and the pairs that were set, if any.
func (v *version) inheritCache(old *version, pairs iter.Seq2[[]byte, []byte], job *engine.Job) {
	old.caching.Store(false)
	if pairs != nil {
		v.refreshCached(pairs, job)
	}
	v.caching.Store(true)
}

func (v *version) refreshCached(pairs iter.Seq2[[]byte, []byte], job *engine.Job) {
	for key, value := range pairs {
		if v.space.cachedSections[sectionSlot(key)].Load() {
			v.space.store.values.Refresh(v.cacheKey(key), value)
		}
		job.Step()
	}
}
