package compression

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A dictionary's symbols are the 256 bytes, then its phrases, and last the escape.
const (
	symbolBits     = 10
	symbols        = 1 << symbolBits
	escape         = symbols - 1
	mostPhrases    = escape - 256
	shortestPhrase = 3
	longestPhrase  = 16
	contexts       = 8
)

// sharedCode is the dictionary that earlier versions trained for a whole shard. None is made now.
//
// It is a table of common phrases and a few Huffman codes. A document is cut into the longest
// phrases that match, and single bytes between them, as in FSST (Boncz, Neumann and Leis, 2020). Each
// phrase says which code is used up to the next, so what follows `"qty":` costs what digits cost.
// Nothing is set up for each document, which is what makes it quicker than zstd with a dictionary.
// It is safe from any goroutine.
//
// Stored, it is each phrase as its context, its length and its bytes; a byte that is no context; and
// for each context the code length of the escape and of each symbol.
type sharedCode struct {
	text    [symbols][longestPhrase]byte // first, so that none lies across two cache lines
	length  [symbols]uint8
	context [symbols]uint8 // that a phrase leads to
	count   int
	stored  []byte

	// To find phrases: chains of those with the same hash of their first bytes, longest first.
	first [1 << 12]uint16
	next  [symbols]uint16

	codes [contexts]code

	// To decode (decode.go).
	tables [contexts]table
	steps  [contexts << longestCode]step
}

func parseShared(stored []byte) (*sharedCode, error) {
	var phrases []string
	var leadsTo []uint8
	rest := stored
	for ; len(rest) >= 2 && rest[0] < contexts; rest = rest[2+rest[1]:] {
		if n := int(rest[1]); n < shortestPhrase || n > longestPhrase || len(rest) < 2+n || len(phrases) == mostPhrases {
			return nil, ErrMalformed
		}
		leadsTo, phrases = append(leadsTo, rest[0]), append(phrases, string(rest[2:2+rest[1]]))
	}
	d := withPhrases(phrases)
	d.stored = slices.Clone(stored)
	copy(d.context[256:], leadsTo)
	if len(rest) != 1+contexts*(1+d.count) {
		return nil, ErrMalformed
	}
	for i, widths := range slices.Collect(slices.Chunk(rest[1:], 1+d.count)) {
		var all [symbols]uint8
		all[escape] = widths[0]
		copy(all[:], widths[1:])
		if !d.codes[i].assign(all[:]) {
			return nil, ErrMalformed
		}
	}
	d.layOutSteps()
	return d, nil
}

// withPhrases returns a dictionary that can match, but has no codes yet.
func withPhrases(phrases []string) *sharedCode {
	d := &sharedCode{count: 256 + len(phrases)}
	for b := range 256 {
		d.text[b][0], d.length[b] = byte(b), 1
	}
	for i, phrase := range phrases {
		d.length[256+i] = uint8(copy(d.text[256+i][:], phrase))
	}
	for _, s := range sortedBy(d.length[:d.count])[256:] {
		b := bucket(d.text[s][:])
		d.first[b], d.next[s] = s, d.first[b]
	}
	return d
}

// sortedBy returns the symbols in rising order of a key, and of number among equals.
func sortedBy[K cmp.Ordered](keys []K) []uint16 {
	order := make([]uint16, len(keys))
	for s := range order {
		order[s] = uint16(s)
	}
	slices.SortStableFunc(order, func(a, b uint16) int { return cmp.Compare(keys[a], keys[b]) })
	return order
}

func bucket(text []byte) uint32 {
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16) * 0x9e3779b1 >> 20
}

// match returns the longest symbol that text begins with.
func (d *sharedCode) match(text []byte) uint16 {
	if len(text) >= shortestPhrase {
		for s := d.first[bucket(text)]; s != 0; s = d.next[s%symbols] {
			phrase := d.text[s%symbols][:d.length[s%symbols]]
			if n := len(phrase); n <= len(text) && text[n-1] == phrase[n-1] && string(text[:n]) == string(phrase) {
				return s
			}
		}
	}
	return uint16(text[0])
}

func (d *sharedCode) encode(out, text []byte) []byte {
	var held uint64
	var count uint16
	for code := &d.codes[0]; len(text) > 0; {
		s := d.match(text) % symbols
		text = text[d.length[s]:]
		if word := code.words[s]; word != 0 {
			held |= uint64(word>>4) << count
			count += word & 15
		} else {
			word = code.words[escape]
			held |= (uint64(word>>4) | uint64(s)<<(word&15)) << count
			count += word&15 + symbolBits
		}
		if count >= 32 {
			out, held, count = binary.LittleEndian.AppendUint32(out, uint32(held)), held>>32, count-32
		}
		if s >= 256 {
			code = &d.codes[d.context[s]%contexts]
		}
	}
	return binary.LittleEndian.AppendUint32(out, uint32(held))[:len(out)+int(count+7)/8]
}
