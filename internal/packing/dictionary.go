package packing

import (
	"cmp"
	"encoding/binary"
	"math/bits"
	"slices"

	"github.com/zeebo/xxh3"
)

// A dictionary's symbols are the 256 bytes, and then its phrases.
const (
	symbols        = 1024
	shortestPhrase = 3
	longestPhrase  = 16
	longestCode    = 12 // bits
	buckets        = 4096
)

// ID names a dictionary. It is never zero.
type ID uint32

// Dictionary is a table of common phrases, and a Huffman code for those and for single bytes. A
// document is cut into the longest phrases that match, as in FSST (Boncz, Neumann and Leis, 2020).
// Nothing is set up for each document, which is what makes it quicker than zstd with a dictionary.
// It is safe from any goroutine.
//
// Stored, it is each symbol's code length, followed for a phrase by its length and its bytes.
type Dictionary struct {
	id     ID
	stored []byte

	count  int
	text   [symbols][longestPhrase]byte
	length [symbols]uint8

	// To find phrases: chains of those with the same hash of their first bytes, longest first.
	first [buckets]uint16
	next  [symbols]uint16

	codes [symbols]uint16 // the code, above 4 bits of its length
	// By the next longestCode bits of input: the symbol, above 4 bits of its code's length.
	table [1 << longestCode]uint16
}

// ID returns the dictionary's name.
func (d *Dictionary) ID() ID { return d.id }

// Bytes returns what Parse reads. It must not be changed.
func (d *Dictionary) Bytes() []byte { return d.stored }

// IDOf returns the name of a stored dictionary.
func IDOf(stored []byte) ID { return max(1, ID(xxh3.Hash(stored))) }

// Parse reads a stored dictionary, which it keeps.
func Parse(stored []byte) (*Dictionary, error) {
	if len(stored) < 256 {
		return nil, ErrMalformed
	}
	widths := slices.Clone(stored[:256])
	var phrases []string
	for rest := stored[256:]; len(rest) > 0; {
		if len(rest) < 2 || rest[1] < shortestPhrase || rest[1] > longestPhrase || len(rest) < 2+int(rest[1]) || len(widths) == symbols {
			return nil, ErrMalformed
		}
		widths, phrases, rest = append(widths, rest[0]), append(phrases, string(rest[2:2+rest[1]])), rest[2+rest[1]:]
	}
	d := withPhrases(phrases)
	d.id, d.stored = IDOf(stored), stored
	if !d.assignCodes(widths) {
		return nil, ErrMalformed
	}
	return d, nil
}

// withPhrases returns a dictionary that can match, but has no codes yet.
func withPhrases(phrases []string) *Dictionary {
	d := &Dictionary{count: 256 + len(phrases)}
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

// assignCodes makes the canonical prefix code with these lengths, and reports whether there is one.
func (d *Dictionary) assignCodes(widths []uint8) bool {
	used := 0 // of the table
	for _, s := range sortedBy(widths) {
		width := uint16(widths[s])
		if width == 0 || width > longestCode || used+len(d.table)>>width > len(d.table) {
			return false
		}
		code := bits.Reverse16(uint16(used)) >> (16 - longestCode) // the first bit comes lowest
		d.codes[s] = code<<4 | width
		for i := int(code); i < len(d.table); i += 1 << width {
			d.table[i] = s<<4 | width
		}
		used += len(d.table) >> width
	}
	return true
}

func bucket(text []byte) uint32 {
	return (uint32(text[0]) | uint32(text[1])<<8 | uint32(text[2])<<16) * 0x9e3779b1 >> 20
}

// match returns the longest symbol that text begins with.
func (d *Dictionary) match(text []byte) uint16 {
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

func (d *Dictionary) encode(out, text []byte) []byte {
	var held uint64
	var count uint16
	for len(text) > 0 {
		s := d.match(text) % symbols
		text = text[d.length[s]:]
		held |= uint64(d.codes[s]>>4) << count
		if count += d.codes[s] & 15; count >= 32 {
			out, held, count = binary.LittleEndian.AppendUint32(out, uint32(held)), held>>32, count-32
		}
	}
	return binary.LittleEndian.AppendUint32(out, uint32(held))[:len(out)+int(count+7)/8]
}

// decode returns nil if the codes are not those of size bytes.
func (d *Dictionary) decode(codes []byte, size int) []byte {
	out := make([]byte, size+longestPhrase) // every symbol is copied at full width
	n, at := 0, 0
	for n < size && at/8 < len(codes) {
		var word [8]byte
		if rest := codes[at/8:]; len(rest) >= len(word) {
			word = [8]byte(rest)
		} else {
			copy(word[:], rest)
		}
		held := binary.LittleEndian.Uint64(word[:]) >> (at % 8)
		for i := 0; i < 56/longestCode && n < size; i++ {
			entry := d.table[held%(1<<longestCode)]
			if entry == 0 {
				return nil
			}
			s := entry >> 4 % symbols
			*(*[longestPhrase]byte)(out[n:]) = d.text[s]
			n += int(d.length[s])
			held >>= entry & 15
			at += int(entry & 15)
		}
	}
	if n != size || (at+7)/8 != len(codes) {
		return nil
	}
	return out[:size:size]
}
