package segments

import (
	"bytes"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/storage/engine"
)

// runLength is how many entries a lookup may have to go through one by one.
const runLength = 16

// block is a sorted list of keys with their payloads. It is the same in memory as on disk, and holds no
// pointer for the garbage collector to follow. Nil is an empty block.
//
// An entry is three varints and two strings: how much of its key is the same as the key before, the
// lengths of the rest and of the payload, and then those. Entries come in runs, and the first of a run has
// its whole key. After the entries come the offsets of the runs, and their number, in four bytes each.
// The number may have the flag (flag.go).
type block []byte

func (b block) runs() int {
	if len(b) == 0 {
		return 0
	}
	return int(binary.LittleEndian.Uint32(b[len(b)-4:]) &^ flagBit)
}

// offsets returns the table of the runs' offsets, and the entries that it points into.
func (b block) offsets() (table, entries []byte) {
	if len(b) == 0 {
		return nil, nil
	}
	end := len(b) - 4 - 4*b.runs()
	return b[end : len(b)-4], b[:end]
}

// fromRun returns the entries from the last run that does not start after a key, and that run's length in
// bytes. If orEqual is false, it passes over a run that starts with the key. With no such run, it returns the first.
func (b block) fromRun(key []byte, orEqual bool) (entries []byte, length int) {
	table, entries := b.offsets()
	start, end := 0, len(entries)
	for low, high := 1, len(table)/4; low < high; {
		middle := (low + high) / 2
		offset := int(binary.LittleEndian.Uint32(table[4*middle:]))
		_, first, _, _ := decodeEntry(entries[offset:])
		if order := bytes.Compare(first, key); order < 0 || order == 0 && orEqual {
			low, start = middle+1, offset
		} else {
			high, end = middle, offset
		}
	}
	return entries[start:], end - start
}

func decodeEntry(b []byte) (shared int, suffix []byte, p payload, rest []byte) {
	shared = int(b[0])
	suffixBytes := int(b[1])
	payloadBytes := int(b[2])
	if shared|suffixBytes|payloadBytes < 0x80 {
		b = b[3:]
	} else {
		n := numbers(b)
		shared, suffixBytes, payloadBytes = int(n.next()), int(n.next()), int(n.next())
		b = n
	}
	end := suffixBytes + payloadBytes
	return shared, b[:suffixBytes], payload(b[suffixBytes:end]), b[end:]
}

// find returns a key's payload.
func (b block) find(key []byte) (_ payload, found bool) {
	entries, length := b.fromRun(key, true)
	return findInRun(entries[:length], key)
}

// findInRun builds no keys: it only follows how much of the wanted key the last entry matched.
func findInRun(entries, key []byte) (_ payload, found bool) {
	for matched := 0; len(entries) > 0; {
		shared, suffix, p, rest := decodeEntry(entries)
		entries = rest
		if shared > matched {
			continue // it has the byte that made the last entry too small
		} else if shared < matched {
			break // it has a greater byte where the last entry matched
		}
		switch order := bytes.Compare(suffix, key[matched:]); {
		case order == 0:
			return p, true
		case order > 0:
			return nil, false
		}
		matched += engine.CommonPrefix(suffix, key[matched:])
	}
	return nil, false
}

// keyBefore returns a copy of the greatest key that is less than a bound, or nil.
func (b block) keyBefore(bound []byte) (before []byte) {
	var c cursor
	c.rest, _ = b.fromRun(bound, false)
	for c.next(); c.valid && bytes.Compare(c.key, bound) < 0; c.next() {
		before = append(before[:0], c.key...)
	}
	return before
}

// blockWriter makes a block of keys that are given in order.
type blockWriter struct {
	entries []byte
	offsets []uint32
	last    []byte
	inRun   int
}

func (w *blockWriter) size() int { return len(w.entries) }

func (w *blockWriter) add(key []byte, p payload) {
	shared := 0
	if w.inRun%runLength == 0 {
		w.offsets, w.inRun = append(w.offsets, uint32(len(w.entries))), 0
	} else {
		shared = engine.CommonPrefix(w.last, key)
	}
	w.inRun++
	w.last = withSuffix(w.last[:shared], key[shared:])
	if suffixBytes := len(key) - shared; shared|suffixBytes|len(p) < 0x80 {
		w.entries = append(w.entries, byte(shared), byte(suffixBytes), byte(len(p)))
	} else {
		w.entries = appendNumbers(w.entries, uint64(shared), uint64(suffixBytes), uint64(len(p)))
	}
	w.entries = append(append(w.entries, key[shared:]...), p...)
}

// addFollowing copies the entries that follow a cursor's, which has just been added. Most of a merge is such stretches,
// and their bytes stay as they are until a run ends on either side. It stops before a key that may not be less than the
// bound, if there is one, and before a payload that needs a closer look. The cursor is left at the last that it took.
func (w *blockWriter) addFollowing(c *cursor, bound []byte, needsLook func(payload) bool) {
	matched, rest := engine.CommonPrefix(c.key, bound), c.rest
	for w.inRun%runLength != 0 && len(rest) > 0 {
		shared, suffix, p, after := decodeEntry(rest)
		below := shared > matched || shared == matched && shared > 0 && suffix[0] < bound[matched]
		if !below || needsLook != nil && needsLook(p) {
			break
		}
		c.key, c.payload, rest = withSuffix(c.key[:shared], suffix), p, after
		w.inRun++
	}
	if taken := len(c.rest) - len(rest); taken > 0 {
		w.entries, c.rest = append(w.entries, c.rest[:taken]...), rest
		w.last = append(w.last[:0], c.key...)
	}
}

// withSuffix is append. It copies a short suffix with whatever follows that, which needs no call.
func withSuffix(key, suffix []byte) []byte {
	const short = 16
	if len(suffix) > short || cap(suffix) < short || cap(key)-len(key) < short {
		return append(slices.Grow(key, len(suffix)+short), suffix...)
	}
	*(*[short]byte)(key[len(key):][:short]) = [short]byte(suffix[:short])
	return key[:len(key)+len(suffix)]
}

// finish empties the writer, and returns a block that lasts until the next add.
func (w *blockWriter) finish() block {
	if len(w.entries) == 0 {
		return nil
	}
	b := appendOffsets(w.entries, w.offsets)
	w.entries = b[:0]
	w.offsets = w.offsets[:0]
	w.inRun = 0
	return b
}

// cut takes so many runs, but not all, from the front. It returns them as a block in the buffer, and the
// shortest key that is greater than all of theirs and no greater than any that remain.
func (w *blockWriter) cut(runs int, buffer []byte) (_ block, separator []byte) {
	end := w.offsets[runs]
	b := block(appendOffsets(append(buffer[:0], w.entries[:end]...), w.offsets[:runs]))
	_, first, _, _ := decodeEntry(w.entries[end:])
	separator = bytes.Clone(first[:engine.CommonPrefix(b.keyBefore(first), first)+1])

	w.entries, w.offsets = append(w.entries[:0], w.entries[end:]...), append(w.offsets[:0], w.offsets[runs:]...)
	for i := range w.offsets {
		w.offsets[i] -= end
	}
	return b, separator
}

func appendOffsets(b []byte, offsets []uint32) []byte {
	for _, offset := range offsets {
		b = binary.LittleEndian.AppendUint32(b, offset)
	}
	return binary.LittleEndian.AppendUint32(b, uint32(len(offsets)))
}

// holds reports whether any of the block's payloads passes a test.
func (b block) holds(test func(payload) bool) bool {
	for _, entries := b.offsets(); len(entries) > 0; {
		var p payload
		_, _, p, entries = decodeEntry(entries)
		if test(p) {
			return true
		}
	}
	return false
}

func (b block) deletions() (n int) {
	b.holds(func(p payload) bool {
		if p.deleted() {
			n++
		}
		return false
	})
	return n
}
