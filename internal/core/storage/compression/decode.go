package compression

import (
	"encoding/binary"
	"slices"
)

// Decoding is a walk through one array of steps, with no branch that depends on the document: which
// symbol comes next is as good as random, and a processor that guesses wrong loses more time than
// three steps take.

// table names the steps of one context: the context, above a mask as wide as its longest code.
// Most contexts have only short codes, and so take little of the processor's cache.
type table uint32

// at returns the place of the step that the next bits of input stand for.
func (t table) at(bits uint64) uint64 {
	return (bits | (contexts-1)<<longestCode) & uint64(t) % (contexts << longestCode)
}

// step is what a code stands for. From its lowest bit: the code's width (4 bits), its symbol (10),
// the length of that symbol's text (5), and the table for the next code (13).
type step uint32

func (s step) width() uint    { return uint(s % 16) }
func (s step) symbol() uint32 { return uint32(s>>4) % symbols }
func (s step) length() int    { return int(s >> 14 % 32) }
func (s step) then() table    { return table(s >> 19) }

// step returns that of a symbol which was read with t.
func (d *sharedCode) step(t table, symbol, width uint16) step {
	if symbol >= 256 && symbol != escape {
		t = d.tables[d.context[symbol]]
	}
	return step(width) | step(symbol)<<4 | step(d.length[symbol])<<14 | step(t)<<19
}

func (d *sharedCode) layOutSteps() {
	for context := range d.codes {
		var longest uint16
		for _, word := range d.codes[context].words {
			longest = max(longest, word&15)
		}
		d.tables[context] = table(context<<longestCode | (1<<longest - 1))
	}
	for _, t := range d.tables {
		steps := d.stepsOf(t)
		for i := range steps {
			steps[i] = d.step(t, escape, 0) // bits that are no code
		}
		for s, word := range d.codes[t>>longestCode].words {
			for i := int(word >> 4); word != 0 && i < len(steps); i += 1 << (word & 15) {
				steps[i] = d.step(t, uint16(s), word&15)
			}
		}
	}
}

func (d *sharedCode) stepsOf(t table) []step { return d.steps[t.at(0) : t+1] }

// decode appends size bytes, or returns nil if the input is not their code.
func (d *sharedCode) decode(to, input []byte, size int) []byte {
	n, end := len(to), len(to)+size
	out := slices.Grow(to, size+longestPhrase)[:end+longestPhrase] // every phrase is copied at full width
	d.fetch()
	t, at := d.tables[0], uint(0) // bits read
	for n < end && at/8 < uint(len(input)) {
		held := bitsAt(input, at)
		for left := 56 / longestCode; left > 0 && n < end; left-- {
			s := d.steps[t.at(held)]
			held, at = held>>s.width(), at+s.width()
			if s.symbol() == escape {
				if s.width() == 0 {
					return nil
				}
				s, at, left = d.step(t, uint16(bitsAt(input, at)%symbols), 0), at+symbolBits, 0
			}
			*(*[longestPhrase]byte)(out[n : n+longestPhrase]) = d.text[s.symbol()]
			n, t = n+s.length(), s.then()
		}
	}
	if n != end || (at+7)/8 != uint(len(input)) {
		return nil
	}
	return out[:end]
}

// fetch reads from each cache line of the steps. A dictionary is seldom in the processor's cache when
// it is needed, and these reads overlap, where decoding's own would each wait for the one before.
//
//go:noinline
func (d *sharedCode) fetch() (sum step) {
	const stepsInLine = 64 / 4
	for _, t := range d.tables {
		for i, steps := 0, d.stepsOf(t); i < len(steps); i += stepsInLine {
			sum += steps[i]
		}
	}
	return sum
}

// bitsAt returns at least 56 bits from a place in the input on, with zeros past its end.
func bitsAt(input []byte, at uint) uint64 {
	rest := input[min(at/8, uint(len(input))):]
	if len(rest) >= 8 {
		return binary.LittleEndian.Uint64(rest) >> (at % 8)
	}
	var word [8]byte
	copy(word[:], rest)
	return binary.LittleEndian.Uint64(word[:]) >> (at % 8)
}
