package storage

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// ranges are in order, and none touches the next. They are replaced, never changed. A log that is
// trimmed again and again makes one, so there are few.
type ranges []engine.Range

// around returns the range that has a key, or nil.
func (rs ranges) around(key []byte) *engine.Range {
	for i := range rs {
		if bytes.Compare(key, rs[i].Start) < 0 {
			break
		}
		if bytes.Compare(key, rs[i].End) < 0 {
			return &rs[i]
		}
	}
	return nil
}

func (rs ranges) with(start, end []byte) ranges {
	var before, after ranges
	for _, r := range rs {
		switch {
		case bytes.Compare(r.End, start) < 0:
			before = append(before, r)
		case bytes.Compare(end, r.Start) < 0:
			after = append(after, r)
		default:
			start = slices.MinFunc([][]byte{start, r.Start}, bytes.Compare)
			end = slices.MaxFunc([][]byte{end, r.End}, bytes.Compare)
		}
	}
	return slices.Concat(before, ranges{{Start: start, End: end}}, after)
}
