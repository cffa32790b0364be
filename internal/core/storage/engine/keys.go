package engine

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// SpaceID names a space. Every key of the space starts with it, in two bytes, and the byte after those is not 0xff.
type SpaceID uint16

// SpaceOf returns the space that a key belongs to.
func SpaceOf(key []byte) SpaceID { return SpaceID(binary.BigEndian.Uint16(key)) }

// Span returns the range of all the space's keys.
func (id SpaceID) Span() Range {
	return Range{Start: []byte{byte(id >> 8), byte(id), 0}, End: []byte{byte(id >> 8), byte(id), 0xff}}
}

// Section stands for the keys that start with the same SectionBytes: one table of one replica.
type Section uint32

// SectionBytes is how much of a key names its section.
const SectionBytes = 4

// SectionOf returns a key's section. That of a greater key is never less.
func SectionOf(key []byte) Section { return Section(Head(key)) }

// Head returns the first four of some bytes as a number, with zeros for any that are missing.
func Head(b []byte) uint32 {
	if len(b) >= 4 {
		return binary.BigEndian.Uint32(b)
	}
	var padded [4]byte
	copy(padded[:], b)
	return binary.BigEndian.Uint32(padded[:])
}

// CommonPrefix returns how many bytes two keys start with alike.
func CommonPrefix(a, b []byte) (n int) {
	for n+8 <= len(a) && n+8 <= len(b) {
		differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:])
		if differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
		n += 8
	}
	for n < len(a) && n < len(b) && a[n] == b[n] {
		n++
	}
	return n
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

// Append is Go's append, but never returns nil, which would stand for a missing key.
func Append(to, value []byte) []byte {
	if to == nil {
		to = []byte{}
	}
	return append(to, value...)
}
