package engine

import (
	"bytes"
	"encoding/binary"
)

// SpaceID names a space. Every key of the space starts with it, in two bytes, and the byte after those is not 0xff.
type SpaceID uint16

// SpaceOf returns the space that a key belongs to.
func SpaceOf(key []byte) SpaceID { return SpaceID(binary.BigEndian.Uint16(key)) }

// Span returns the range of all the space's keys.
func (id SpaceID) Span() Range {
	return Range{Start: []byte{byte(id >> 8), byte(id), 0}, End: []byte{byte(id >> 8), byte(id), 0xff}}
}

// Range is the keys from Start up to End, and without End.
type Range struct{ Start, End []byte }

// Contains reports whether a key lies in the range.
func (r Range) Contains(key []byte) bool {
	return bytes.Compare(r.Start, key) <= 0 && bytes.Compare(key, r.End) < 0
}

// Overlaps reports whether some key lies in both ranges.
func (r Range) Overlaps(other Range) bool {
	return bytes.Compare(r.Start, other.End) < 0 && bytes.Compare(other.Start, r.End) < 0
}

// Copy returns a value as Reader.Get does: in the buffer if it fits, and never as nil.
func Copy(buffer, value []byte) []byte {
	if buffer == nil {
		buffer = []byte{}
	}
	return append(buffer[:0], value...)
}
