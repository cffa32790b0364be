// Package phrases codes small documents by what a tenant's documents have in common.
//
// Such documents are mostly the same text in the same order, with a few values between. So a Table has that text as
// phrases. Each says which phrase usually comes next. If a value follows it, which is called its field, it also says
// how long that usually is, and from which alphabet:
//
//	phrase       field                          next
//	`{"sku":"`   12 of 32 symbols: 5 bits each  `","qty":`
//	`","qty":`   3 of 10 symbols: 4 bits each   `},{"sku":"`
//
// A document is a run of steps, lowest bit first:
//
//	the phrase          0 if it is the usual one; or 1 and its number
//	its field's length  0 if it is the usual one; 1, 0 and two bits if it is near that; or 1, 1 and six bits
//	the field           the number of each symbol
//
// Each alphabet has a phrase without text, and one alphabet has every byte. So any bytes can be coded.
//
// Nothing here knows JSON. There are no Huffman codes, so a table is about a kilobyte, stored or in use, and opens in
// a microsecond. journal/decisions/a-dictionary-for-each-tenant.md sets it beside the libraries.
//
// A shard may encode a document as it applies its Raft log, and applies that again after a restart. So what Encode
// makes of a table and a document is part of the disk format. What Train makes of its samples is not.
package phrases

import (
	"encoding/binary"
	"errors"
	"math/bits"
	"sync"
)

// The alphabets that every table has. The others are learnt.
const (
	noField = iota
	anyByte
	anyASCII
	firstLearnt
	alphabets = 8
)

const (
	mostPhrases = 512
	mostSymbols = 128 // of an alphabet that is learnt
	lengthBits  = 6
	longestRun  = 1<<lengthBits - 1
	// storedPhraseBytes are the length of its text, its alphabet, its field's usual length, and the next phrase (2).
	storedPhraseBytes = 5
)

// MostStoredBytes bounds a stored table.
const MostStoredBytes = 8 << 10

var errMalformed = errors.New("a table of phrases is malformed")

// Table never changes, and is safe from any goroutine.
//
// Stored, it is the number of its learnt alphabets, each of those after its length, the number of its phrases (2),
// and each of those before its text.
type Table struct {
	// phrases begins with those that have no text, each at the number of its alphabet. That of noField is never
	// coded, and only says how documents begin.
	phrases []phrase
	// stored is followed by enough room to copy any text in whole blocks, and to look up any symbol's number.
	stored     []byte
	numberBits uint8
	sizes      [alphabets]uint16
	symbols    [alphabets]*[256]byte

	// Most replicas only decode, so the index is made when it is first needed.
	indexed sync.Once
	index   index
}

type phrase struct {
	start    uint16 // of its text, in what is stored
	next     uint16
	length   uint8
	alphabet uint8
	usual    uint8
	width    uint8 // of a symbol of its field, in bits
}

var everyByte = func() (all [256]byte) {
	for i := range all {
		all[i] = byte(i)
	}
	return all
}()

// Parse reads a stored table, which it copies.
func Parse(stored []byte) (*Table, error) {
	if len(stored) == 0 || len(stored) > MostStoredBytes {
		return nil, errMalformed
	}
	t := &Table{stored: append(make([]byte, 0, len(stored)+len(everyByte)), stored...)}
	rest, ok := t.parseAlphabets(t.stored)
	if !ok || !t.parsePhrases(rest) {
		return nil, errMalformed
	}
	return t, nil
}

func (t *Table) parseAlphabets(stored []byte) (rest []byte, ok bool) {
	t.symbols[anyByte], t.sizes[anyByte] = &everyByte, 256
	t.symbols[anyASCII], t.sizes[anyASCII] = &everyByte, 128
	rest = stored[1:]
	for a := firstLearnt; a < t.alphabets(); a++ {
		if a == alphabets || len(rest) == 0 {
			return nil, false
		}
		size := int(rest[0])
		if size == 0 || size > mostSymbols || size >= len(rest) {
			return nil, false
		}
		t.symbols[a], t.sizes[a] = (*[256]byte)(rest[1:1+256]), uint16(size)
		rest = rest[1+size:]
	}
	return rest, true
}

func (t *Table) parsePhrases(rest []byte) bool {
	if len(rest) < 2 {
		return false
	}
	count := int(binary.LittleEndian.Uint16(rest))
	if count < t.alphabets() || count > mostPhrases {
		return false
	}
	t.phrases, t.numberBits = make([]phrase, count), widthOf(count)
	rest = rest[2:]
	for i := range t.phrases {
		if len(rest) < storedPhraseBytes || len(rest) < storedPhraseBytes+int(rest[0]) {
			return false
		}
		p := &t.phrases[i]
		p.start = uint16(len(t.stored) - len(rest) + storedPhraseBytes)
		p.length, p.alphabet = rest[0], rest[1]
		p.usual, p.next = rest[2], binary.LittleEndian.Uint16(rest[3:])
		if int(p.alphabet) >= t.alphabets() || int(p.next) >= count || p.usual > longestRun {
			return false
		}
		if bare := i < t.alphabets(); bare != (p.length == 0) || bare && int(p.alphabet) != i {
			return false
		}
		p.width = widthOf(int(t.sizes[p.alphabet]))
		rest = rest[storedPhraseBytes+int(p.length):]
	}
	return len(rest) == 0
}

func (t *Table) alphabets() int { return firstLearnt + int(t.stored[0]) }

func (t *Table) text(p *phrase) []byte { return t.stored[p.start:][:p.length] }

// Bytes returns what Parse reads. It must not be changed.
func (t *Table) Bytes() []byte { return t.stored }

// MemoryBytes returns about how much memory the table takes once it has encoded.
func (t *Table) MemoryBytes() int { return cap(t.stored) + 24*len(t.phrases) + 256*t.alphabets() }

// widthOf returns the bits that number so many things, and at least one.
func widthOf(count int) uint8 { return uint8(bits.Len(uint(max(count, 2) - 1))) }

// inWord says which bytes words are made of. The others are separators.
var inWord = func() (is [256]bool) {
	for b := range is {
		letter := 'a' <= b|0x20 && b|0x20 <= 'z'
		is[b] = letter || '0' <= b && b <= '9' || b == '_' || b >= 0x80
	}
	return is
}()

// runEnd returns where the word or the separators that begin at a place end, which is that place if there are none.
func runEnd[T []byte | string](text T, at int, word bool) int {
	limit := min(len(text), at+longestRun)
	for at < limit && inWord[text[at]] == word {
		at++
	}
	return at
}
