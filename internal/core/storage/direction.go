package storage

import (
	"bytes"

	"tidewell.dev/homeport/internal/core/storage/engine"
	"tidewell.dev/homeport/internal/core/storage/segments"
)

// direction is the way that a scan goes through its keys.
type direction int

const (
	forward  direction = 1
	backward direction = -1
)

// before reports whether a scan meets one key before another.
func (d direction) before(a, b []byte) bool { return bytes.Compare(a, b)*int(d) < 0 }

// cut returns the key of a sorted list that a scan meets first, and the others.
func (d direction) cut(sorted []ref) (ref, []ref) {
	if d == forward {
		return sorted[0], sorted[1:]
	}
	return sorted[len(sorted)-1], sorted[:len(sorted)-1]
}

func (d direction) first(saved *segments.Iterator) bool {
	if d == forward {
		return saved.First()
	}
	return saved.Last()
}

func (d direction) next(saved *segments.Iterator) bool {
	if d == forward {
		return saved.Next()
	}
	return saved.Prev()
}

// skip moves to the nearest key on the far side of a range.
func (d direction) skip(saved *segments.Iterator, r *engine.Range) bool {
	if d == forward {
		return saved.SeekGE(r.End)
	}
	return saved.SeekLT(r.Start)
}
