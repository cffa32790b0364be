package segments

import (
	"bytes"
	"slices"
)

// A block can only be decoded forward, from the start of a run. So an iterator that goes backward decodes a run's worth
// of keys at a time, and hands them out from the last. Each key is decoded about once, as it is going forward.

// stretch is the keys of a page from low on that an iterator has yet to pass, going backward.
type stretch struct {
	low     []byte
	keys    []byte // side by side
	entries []stretchEntry
}

type stretchEntry struct {
	keyStart int
	payload  payload
}

// extend replaces the stretch by the one that ends where it began. It reports false if the page has no entry before
// that.
func (s *stretch) extend(keys *overlay, base, delta block) bool {
	low := slices.MaxFunc([][]byte{base.runBefore(s.low), delta.runBefore(s.low)}, bytes.Compare)
	if low == nil {
		return false
	}
	s.keys = s.keys[:0]
	for keys.seek(base, delta, low); keys.at != nil && bytes.Compare(keys.at.key, s.low) < 0; keys.next() {
		if !keys.at.payload.deleted() {
			s.entries = append(s.entries, stretchEntry{len(s.keys), keys.at.payload})
			s.keys = append(s.keys, keys.at.key...)
		}
	}
	s.low = append(s.low[:0], low...)
	return true
}

// runBefore returns the first key of the last run that starts before a bound, or nil.
func (b block) runBefore(bound []byte) []byte {
	entries, _ := b.fromRun(bound, false)
	if len(entries) == 0 {
		return nil
	}
	_, first, _, _ := decodeEntry(entries)
	if bytes.Compare(first, bound) >= 0 {
		return nil
	}
	return first
}

// Last moves to the last key of the range.
func (it *Iterator) Last() bool { return it.SeekLT(it.within.End) }

// SeekLT moves to the last key that is less than this one.
func (it *Iterator) SeekLT(bound []byte) bool {
	s := &it.stretch
	s.low = append(s.low[:0], slices.MinFunc([][]byte{bound, it.within.End}, bytes.Compare)...)
	s.entries = s.entries[:0]
	it.backward = true
	page := it.version.pageOf(s.low)
	if page > 0 && bytes.Equal(it.version.pages[page].low, s.low) {
		page--
	}
	return it.open(page) && it.Prev()
}

// Prev moves to the key before.
func (it *Iterator) Prev() bool {
	if !it.backward {
		return it.SeekLT(it.key)
	}
	s := &it.stretch
	for len(s.entries) == 0 {
		if bytes.Compare(s.low, it.within.Start) <= 0 {
			return false
		}
		extended := s.extend(&it.keys, it.base, it.delta)
		if !extended && !it.openPrevious() {
			return false
		}
	}
	last := s.entries[len(s.entries)-1]
	it.key, it.payload = s.keys[last.keyStart:], last.payload
	s.keys, s.entries = s.keys[:last.keyStart], s.entries[:len(s.entries)-1]
	return bytes.Compare(it.key, it.within.Start) >= 0
}

// openPrevious turns to the page before, if the range reaches into it.
func (it *Iterator) openPrevious() bool {
	return bytes.Compare(it.version.pages[it.page].low, it.within.Start) > 0 && it.open(it.page-1)
}
