package packing

import "math/bits"

const longestCode = 10 // bits

// code is a Huffman code for the symbols that are common in one context. Any other is written as the
// escape and its number. Bits are packed lowest first.
type code struct {
	// By symbol: its code above 4 bits of the code's length, or zero.
	words [symbols]uint16
	// By the next bits of input: the symbol above 4 bits of its code's length, or zero.
	table [1 << longestCode]uint16
}

// assign makes the canonical code with these lengths, and reports whether there is one.
func (c *code) assign(widths []uint8) bool {
	used := 0 // of the table
	for _, s := range sortedBy(widths) {
		width := uint16(widths[s])
		if width == 0 {
			continue
		}
		if width > longestCode || used+len(c.table)>>width > len(c.table) {
			return false
		}
		word := bits.Reverse16(uint16(used)) >> (16 - longestCode)
		c.words[s] = word<<4 | width
		for i := int(word); i < len(c.table); i += 1 << width {
			c.table[i] = s<<4 | width
		}
		used += len(c.table) >> width
	}
	return c.words[escape] != 0
}

// read returns the symbol that the bits begin with, and how many it takes; zero if there is none.
func (c *code) read(bits uint64) (s uint16, width uint) {
	entry := c.table[bits%(1<<longestCode)]
	if s, width = entry>>4%symbols, uint(entry&15); s == escape {
		return uint16(bits>>width) % symbols, width + symbolBits
	}
	return s, width
}

// histogram counts symbols.
type histogram [symbols]int

// widths returns code lengths for the counted symbols, leaving the rarest to the escape. All start at
// the longest; then, while there is room in the code, it shortens the one that saves the most bits for
// the room that it takes.
func (h histogram) widths() (widths [symbols]uint8) {
	total := 0
	for _, count := range h {
		total += count
	}
	coded := []int{escape}
	h[escape] = 1
	for s, count := range h[:escape] {
		if count > 1 && count<<(longestCode+2) > total && len(coded) < 1<<(longestCode-1) {
			coded = append(coded, s)
		} else {
			h[escape] += count
		}
	}
	for _, s := range coded {
		widths[s] = longestCode
	}
	for room := 1<<longestCode - len(coded); ; {
		best, bestWorth := -1, 0
		for _, s := range coded {
			if worth := h[s] << widths[s]; worth > bestWorth && widths[s] > 1 && 1<<(longestCode-widths[s]) <= room {
				best, bestWorth = s, worth
			}
		}
		if best < 0 {
			return widths
		}
		room -= 1 << (longestCode - widths[best])
		widths[best]--
	}
}
