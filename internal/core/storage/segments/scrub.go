package segments

import (
	"hash/crc32"
	"maps"
	"slices"
)

// After a start, every segment is read once and checked against a checksum of the whole file. A machine that has
// been down is the likeliest to have hurt its files, and damage that waited for a reader might wait until the other
// replicas are gone too. One that fails is swept (damage.go).
//
// Damage seldom comes alone. So whenever a read fails in a segment that was thought sound, all spaces are checked once
// more.

// scrubBytes is read in one call of Compact, and so in about a second.
const scrubBytes = 32 << 20

// scrubEvery gives the scrub one step in so many while compaction is behind, since the Raft log grows until it ends.
const scrubEvery = 8

// Scrub has the space's segments checked again in the background, unless that is under way. It does not block.
func (s *Space) Scrub() { s.unchecked.CompareAndSwap(0, s.lastSegment.Load()) }

// Unchecked reports whether the space may have damage that a scrub or a sweep is yet to list. A caller who wants to
// know that the space is sound must ask this first, and then Damage. It does not block.
func (s *Space) Unchecked() bool {
	// Each of these is cleared only after the next has been set.
	return s.store.newDamage.Load() || s.unchecked.Load() > 0 || len(s.damage.suspects(s.current.Load(), false)) > 0
}

// ReadBack checks the segments that have been written since it last did, or since the start. If one fails, the space
// is Unchecked from then on. A sound segment needs no mirror, so those are not read.
func (s *Space) ReadBack() {
	v, rest := s.pin(), s.store.NewJob().Rest
	defer v.Close()
	for _, number := range slices.Sorted(maps.Keys(v.segments)) {
		if number <= s.readBackThrough.Load() {
			continue
		}
		if seg := v.segments[number]; !seg.matches(seg.file, rest) {
			s.noteFailure(number)
		}
		s.readBackThrough.Store(number)
	}
}

// noteFailure has a segment swept in which a read has failed, and the whole store scrubbed if that is news.
func (s *Space) noteFailure(segment uint64) {
	if s.damage.suspect(segment) {
		s.ForgetCached()
		s.store.newDamage.Store(true)
	}
}

// scrub checks some segments, and reports whether any has failed.
func (st *Store) scrub() (failed bool) {
	budget, spaces := int64(scrubBytes), st.allSpaces()
	// A scrub that is under way ends first, or one that kept meeting damage would never get to the oldest segments.
	if st.newDamage.Load() && !slices.ContainsFunc(spaces, func(s *Space) bool { return s.unchecked.Load() > 0 }) {
		for _, s := range spaces {
			s.Scrub()
		}
		st.newDamage.Store(false)
	}
	for _, s := range spaces {
		failed = s.scrub(&budget) || failed
	}
	return failed
}

// scrub checks the space's next segments until the budget is spent.
func (s *Space) scrub(budget *int64) (failed bool) {
	v, rest := s.pin(), s.store.NewJob().Rest
	defer v.Close()
	for *budget > 0 && s.unchecked.Load() > 0 {
		number := v.newestUpTo(s.unchecked.Load())
		if number == 0 {
			s.unchecked.Store(0)
			break
		}
		seg := v.segments[number]
		*budget -= seg.size
		if !seg.matches(seg.file, rest) || seg.mirrored && !seg.matches(s.mirrorOf(number), rest) {
			s.noteFailure(number)
			failed = true
		}
		s.unchecked.Store(number - 1)
	}
	return failed
}

// newestUpTo returns the version's highest segment that is no higher than a number, or zero.
func (v *version) newestUpTo(most uint64) (newest uint64) {
	for number := range v.segments {
		if number <= most {
			newest = max(newest, number)
		}
	}
	return newest
}

// matches reports whether a file can be read, and holds what was written to the segment.
func (s segment) matches(f file, rest func()) bool {
	buffer := strides.Get().(*[strideBytes]byte)
	defer strides.Put(buffer)
	var sum uint32
	for offset := int64(0); offset < s.size; offset += strideBytes {
		stride := buffer[:min(strideBytes, s.size-offset)]
		if n, _ := f.ReadAt(stride, offset); n < len(stride) {
			return false
		}
		sum = crc32.Update(sum, castagnoli, stride)
		rest()
	}
	return sum == s.sum
}
