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
