package phrases

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/system/cpucache"
)

// block is how much text is copied at once, and so how far Decode may write past the end of a document.
const block = 16

// shortestCode lets Decode load a whole word wherever it is.
const shortestCode = 8

// nearLengths are what two bits can add to a field's usual length.
var nearLengths = [4]int{-2, -1, 1, 2}

// Decode appends a document of some size, or returns nil if the code is not that of one.
func (t *Table) Decode(to, code []byte, size int) []byte {
	if len(code) < shortestCode {
		return nil
	}
	n, end := len(to), len(to)+size
	out := slices.Grow(to, size+block)[:end+block]
	texts := t.stored[:cap(t.stored)]
	t.WantContents()
	p, at := &t.phrases[noField], uint(0)
	for n < end {
		held, number := bitsAt(code, at), uint64(p.next)
		used := uint(1)
		if held&1 != 0 {
			number = held >> 1 & (1<<(t.numberBits%64) - 1)
			used += uint(t.numberBits)
		}
		if number == noField || number >= uint64(len(t.phrases)) {
			return nil
		}
		p = &t.phrases[number]
		at += used
		if n+int(p.length) > end {
			return nil
		}
		for i := 0; i < int(p.length); i += block {
			*(*[block]byte)(out[n+i:]) = [block]byte(texts[int(p.start)+i:])
		}
		n += int(p.length)
		if p.alphabet == noField {
			continue
		}
		length, lengthWidth := fieldLength(held>>(used%64), int(p.usual))
		at += lengthWidth
		if length < 0 || n+length > end || at > 8*uint(len(code)) {
			return nil
		}
		decodeField(out[n:], length, code, at, uint(p.width), t.symbols[p.alphabet%alphabets])
		n += length
		at += uint(length) * uint(p.width)
	}
	if max(int(at+7)/8, shortestCode) != len(code) {
		return nil
	}
	return out[:end]
}

// WantContents asks the processor for the phrases that save most, which come first. A tenant's table is seldom in its
// cache, and these misses overlap, where decoding's own would each wait for the one before.
func (t *Table) WantContents() {
	const phrases, storedBytes = 96, 24 * cpucache.LineBytes
	cpucache.WantSlice(t.phrases[:min(len(t.phrases), phrases)])
	cpucache.WantSlice(t.stored[:min(len(t.stored), storedBytes)])
}

func fieldLength(held uint64, usual int) (length int, width uint) {
	switch {
	case held&1 == 0:
		return usual, 1
	case held&2 == 0:
		return usual + nearLengths[held>>2&3], 4
	default:
		return int(held >> 2 & longestRun), 2 + lengthBits
	}
}

// decodeField writes eight symbols at a time, and so may go past the field's end.
func decodeField(out []byte, length int, code []byte, at, width uint, symbols *[256]byte) {
	width %= 16
	mask := byte(1<<width - 1)
	sure := 8 - width/8 // A load may have only 57 bits.
	for i := 0; i < length; i += int(sure) {
		held, eight := bitsAt(code, at), (*[8]byte)(out[i:])
		low, high := held, held>>(4*width%64)
		eight[0], eight[4] = symbols[byte(low)&mask], symbols[byte(high)&mask]
		low, high = low>>width, high>>width
		eight[1], eight[5] = symbols[byte(low)&mask], symbols[byte(high)&mask]
		low, high = low>>width, high>>width
		eight[2], eight[6] = symbols[byte(low)&mask], symbols[byte(high)&mask]
		low, high = low>>width, high>>width
		eight[3], eight[7] = symbols[byte(low)&mask], symbols[byte(high)&mask]
		at += sure * width
	}
}

// bitsAt returns at least 57 bits from a place on, or all that are left.
func bitsAt(code []byte, at uint) uint64 {
	start := min(at/8, uint(len(code)-8))
	return binary.LittleEndian.Uint64(code[start:]) >> ((at - 8*start) % 64)
}
