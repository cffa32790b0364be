package segments

import "hash/crc32"

// After a start, every segment is read once and checked against a checksum of the whole file. A machine that has
// been down is the likeliest to have hurt its files, and damage that waited for a reader might wait until the other
// replicas are gone too. One that fails is swept (damage.go).

// scrubBytes is read in one call of Compact, and so in about a second.
const scrubBytes = 32 << 20

// Scrub has the space's segments checked again in the background, unless that is under way. It does not block.
func (s *Space) Scrub() { s.unchecked.CompareAndSwap(0, s.lastSegment.Load()) }

// scrub checks some segments, and reports whether any has failed.
func (st *Store) scrub() (failed bool) {
	budget := int64(scrubBytes)
	for _, s := range st.allSpaces() {
		failed = s.scrub(&budget) || failed
	}
	return failed
}

// scrub checks the space's next segments until the budget is spent.
func (s *Space) scrub(budget *int64) (failed bool) {
	v, rest := s.pin(), s.store.newJob()
	defer v.Close()
	for *budget > 0 && s.unchecked.Load() > 0 {
		number := v.newestUpTo(s.unchecked.Load())
		if s.unchecked.Store(max(number, 1) - 1); number == 0 {
			break
		}
		seg := v.segments[number]
		*budget -= seg.size
		if !seg.matches(seg.file, rest) || seg.mirrored && !seg.matches(s.mirrorOf(number), rest) {
			s.damage.suspect(number)
			failed = true
		}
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
