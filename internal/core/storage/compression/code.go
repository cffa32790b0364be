package compression

import "math/bits"

const longestCode = 10 // bits

// code is a Huffman code for the symbols that are common in one context. Any other is written as the
// escape and its number. Bits are compressed lowest first.
type code struct {
	// By symbol: its code above 4 bits of the code's length, or zero.
	words [symbols]uint16
}

// assign makes the canonical code with these lengths, and reports whether there is one.
func (c *code) assign(widths []uint8) bool {
	const room = 1 << longestCode
	used := 0
	for _, s := range sortedBy(widths) {
		width := uint16(widths[s])
		if width == 0 {
			continue
		}
		if width > longestCode || used+room>>width > room {
			return false
		}
		word := bits.Reverse16(uint16(used)) >> (16 - longestCode)
		c.words[s] = word<<4 | width
		used += room >> width
	}
	return c.words[escape] != 0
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
