package storage

import (
	"bytes"
	"slices"
	"sort"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// ranges are in order, and none touches the next. They are replaced, never changed. A log that is trimmed
// again and again makes one, so there are usually few. But every read asks, so many must not make that slow.
type ranges []engine.Range

// around returns the range that has a key, or nil.
func (rs ranges) around(key []byte) *engine.Range {
	i := sort.Search(len(rs), func(i int) bool { return bytes.Compare(key, rs[i].End) < 0 })
	if i < len(rs) && bytes.Compare(rs[i].Start, key) <= 0 {
		return &rs[i]
	}
	return nil
}

func (rs ranges) with(start, end []byte) ranges {
	// The new range swallows those from first up to last.
	first := sort.Search(len(rs), func(i int) bool { return bytes.Compare(start, rs[i].End) <= 0 })
	last := sort.Search(len(rs), func(i int) bool { return bytes.Compare(end, rs[i].Start) < 0 })
	if first < last {
		start = slices.MinFunc([][]byte{start, rs[first].Start}, bytes.Compare)
		end = slices.MaxFunc([][]byte{end, rs[last-1].End}, bytes.Compare)
	}
	return slices.Concat(rs[:first], ranges{{Start: start, End: end}}, rs[last:])
}
