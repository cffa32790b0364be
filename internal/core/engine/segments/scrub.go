package segments

import (
	"errors"
	"hash/crc32"
	"io"
)

// After a start, every segment is read once and checked against a checksum of the whole file. A machine that has
// been down is the likeliest to have hurt its files, and damage that waited for a reader might wait until the other
// replicas are gone too. One that fails is swept. If only dead bytes were hurt, that heals it, and otherwise the
// sweep meets the damage and the replica is erased.

// scrubBytes is read in one call of Compact, and so in about a second.
const scrubBytes = 32 << 20

// scrub checks some segments, and reports whether it has begun a sweep.
func (st *Store) scrub() (sweeping bool) {
	budget := int64(scrubBytes)
	for _, s := range st.allSpaces() {
		if victims := s.scrub(&budget); len(victims) > 0 {
			s.changing.Lock()
			s.sweep, sweeping = &sweep{victims: victims}, true
			s.changing.Unlock()
		}
	}
	return sweeping
}

// scrub checks the space's next segments until the budget is spent, and returns those that fail.
func (s *space) scrub(budget *int64) map[uint64]bool {
	v, rest, failed := s.pin(), s.store.newJob(), map[uint64]bool{}
	defer v.Close()
	for *budget > 0 && s.unchecked.Load() > 0 {
		number := v.newestUpTo(s.unchecked.Load())
		if s.unchecked.Store(max(number, 1) - 1); number == 0 {
			break
		}
		seg := v.segments[number]
		*budget -= seg.size
		if sum, err := seg.sumFile(rest); err != nil && !errors.Is(err, io.EOF) {
			s.store.log.Error("a file of the store cannot be read", "file", s.segmentPath(number), "error", err)
		} else if err != nil || sum != seg.sum {
			s.store.log.Error("a file of the store is damaged; moving what is live out of it", "file", s.segmentPath(number))
			failed[number] = true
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

func (s segment) sumFile(rest func()) (sum uint32, err error) {
	buffer := strides.Get().(*[strideBytes]byte)
	defer strides.Put(buffer)
	for offset := int64(0); offset < s.size; offset += strideBytes {
		stride := buffer[:min(strideBytes, s.size-offset)]
		if n, err := s.file.ReadAt(stride, offset); n < len(stride) {
			return 0, err
		}
		sum = crc32.Update(sum, castagnoli, stride)
		rest()
	}
	return sum, nil
}
