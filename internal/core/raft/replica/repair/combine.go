package repair

import (
	"bytes"
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// One value may hold many records: a run of a log does. Three replicas that are each damaged in a different record may
// then all fail the same checksum, though every byte is right on two of them. So a replica that cannot supply a value
// sends what is left of it, and the asker combines the pieces. The checksum says whether that is the value.

// hasChecksum returns the test that Combine needs for a stored value.
func hasChecksum(sum engine.Checksum) func([]byte) bool {
	return func(value []byte) bool { return engine.ChecksumOf(value) == sum }
}

// Combine returns the sound value that some damaged copies of one length make together, or nil.
func Combine(copies [][]byte, sound func([]byte) bool) []byte {
	for i, a := range copies {
		for j, b := range copies[:i] {
			if value := splice(a, b, sound); value != nil {
				return value
			}
			for _, c := range copies[:j] {
				value := make([]byte, len(a))
				for k := range value {
					value[k] = a[k]&b[k] | b[k]&c[k] | c[k]&a[k]
				}
				if sound(value) {
					return value
				}
			}
		}
	}
	return nil
}

// startBytes is enough for any value's header.
const startBytes = 64

// blank reports whether remains are all zeros, as a snapshot leaves them for a value that its sender could not read.
// They are no evidence: two such copies would outvote the one real one, and make one damaged disk pass for three.
func blank(remains []byte) bool { return len(bytes.TrimLeft(remains, "\x00")) == 0 }

// agreedStart returns the longest start, up to startBytes, that two damaged copies have in common.
func agreedStart(copies [][]byte) (start []byte) {
	for i, a := range copies {
		for _, b := range copies[:i] {
			n := 0
			for n < min(len(a), startBytes) && a[n] == b[n] {
				n++
			}
			if n > len(start) {
				start = slices.Clone(a[:n])
			}
		}
	}
	return start
}

// mostSplices bounds the tries at 64, each of which has one chance in four billion of passing the checksum by accident.
const mostSplices = 6

// splice cuts two copies of a value into stretches, at the widest gaps between the bytes in which they differ, and
// tries every way of taking each stretch from one or the other.
func splice(a, b []byte, sound func([]byte) bool) []byte {
	type cut struct{ at, gap int }
	var cuts []cut
	for i, last := 0, -len(a); i < len(a); i++ {
		if a[i] != b[i] {
			cuts, last = append(cuts, cut{i, i - last}), i
		}
	}
	slices.SortStableFunc(cuts, func(x, y cut) int { return cmp.Compare(y.gap, x.gap) })
	cuts = cuts[:min(len(cuts), mostSplices)]
	slices.SortFunc(cuts, func(x, y cut) int { return cmp.Compare(x.at, y.at) })
	cuts = append(cuts, cut{at: len(a)})

	value := slices.Clone(a)
	for choice := range 1 << (len(cuts) - 1) {
		for i, c := range cuts[:len(cuts)-1] {
			copy(value[c.at:cuts[i+1].at], [...][]byte{a, b}[choice>>i&1][c.at:])
		}
		if sound(value) {
			return value
		}
	}
	return nil
}
