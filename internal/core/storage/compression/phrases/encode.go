package phrases

import (
	"bytes"
	"encoding/binary"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/system/cpucache"
)

const (
	notASymbol = 0xff
	// mostProbes bounds a search, since tenants choose the phrases. One that finds no slot is only ever predicted.
	mostProbes = 8
)

// index finds phrases by their texts, and the numbers of symbols.
type index struct {
	slots   []uint16 // an open hash table of phrases
	numbers [][256]byte
}

func (t *Table) makeIndex() {
	t.index = index{slots: make([]uint16, 4<<t.numberBits), numbers: make([][256]byte, t.alphabets()-anyASCII)}
	x := &t.index
	for a := anyASCII; a < t.alphabets(); a++ {
		numbers := x.numbersOf(uint8(a))
		*numbers = noSymbols
		for number, symbol := range t.symbols[a][:t.sizes[a]] {
			numbers[symbol] = byte(number)
		}
	}
	// Of phrases with one text, the first is found.
	for number := t.alphabets(); number < len(t.phrases); number++ {
		if slot := t.slotOf(t.text(&t.phrases[number])); slot != nil && *slot == noField {
			*slot = uint16(number)
		}
	}
}

var noSymbols = [256]byte(bytes.Repeat([]byte{notASymbol}, 256))

func (x *index) numbersOf(alphabet uint8) *[256]byte {
	if alphabet == anyByte {
		return &everyByte
	}
	return &x.numbers[alphabet-anyASCII]
}

// slotOf returns the slot that has a text, or the empty one that would, or nil.
func (t *Table) slotOf(text []byte) *uint16 {
	slots, hash := t.index.slots, xxh3.Hash(text)
	for i := range uint64(mostProbes) {
		slot := &slots[(hash+i)&uint64(len(slots)-1)]
		if *slot == noField || bytes.Equal(t.text(&t.phrases[*slot]), text) {
			return slot
		}
	}
	return nil
}

// Encode appends a document's code.
func (t *Table) Encode(to, document []byte) []byte {
	t.indexed.Do(t.makeIndex)
	t.want()
	w := bitWriter{out: to}
	p := &t.phrases[noField]
	for rest := document; len(rest) > 0; {
		number := p.next
		if !t.begins(rest, &t.phrases[number]) {
			number = t.choose(rest)
		}
		if number == p.next {
			w.write(0, 1)
		} else {
			w.write(1|uint64(number)<<1, 1+uint(t.numberBits))
		}
		p = &t.phrases[number]
		rest = rest[p.length:]
		if p.alphabet != noField {
			length := t.fieldEnd(rest, p.alphabet)
			w.writeLength(length, int(p.usual))
			w.writeField(rest[:length], t.index.numbersOf(p.alphabet), uint(p.width))
			rest = rest[length:]
		}
	}
	length := max(len(w.out)+int(w.count+7)/8, len(to)+shortestCode)
	return binary.LittleEndian.AppendUint64(w.out, w.held)[:length]
}

// want asks the processor for all of the table. Most tenants write seldom, and a document needs most of its lines.
func (t *Table) want() {
	cpucache.WantSlice(t.phrases)
	cpucache.WantSlice(t.stored)
	cpucache.WantSlice(t.index.numbers)
	cpucache.WantSlice(t.index.slots)
}

// begins reports whether some text begins with a phrase, and with no more separators than that ends in.
func (t *Table) begins(text []byte, p *phrase) bool {
	n := int(p.length)
	return n > 0 && bytes.HasPrefix(text, t.text(p)) && (n == len(text) || inWord[text[n]])
}

// choose returns a phrase that takes at least one byte of some text. It cuts the text as training does.
func (t *Table) choose(text []byte) uint16 {
	wordStart := runEnd(text, 0, false)
	wordEnd := runEnd(text, wordStart, true)
	for _, end := range [...]int{runEnd(text, wordEnd, false), wordStart} {
		if slot := t.slotOf(text[:end]); slot != nil && *slot != noField {
			return *slot
		}
	}
	narrowest, length := uint8(anyByte), t.fieldEnd(text, anyByte)
	for a := uint8(anyASCII); int(a) < t.alphabets(); a++ {
		if t.sizes[a] < t.sizes[narrowest] && t.fieldEnd(text, a) >= length {
			narrowest = a
		}
	}
	return uint16(narrowest)
}

// fieldEnd returns how much of some text a field takes. One of a wide alphabet ends where a phrase may begin.
func (t *Table) fieldEnd(text []byte, alphabet uint8) int {
	if alphabet < firstLearnt && len(text) > 0 {
		text = text[:runEnd(text, 0, inWord[text[0]])]
	}
	if alphabet == anyByte {
		return len(text)
	}
	numbers := t.index.numbersOf(alphabet)
	text = text[:min(len(text), longestRun)]
	for i, symbol := range text {
		if numbers[symbol] == notASymbol {
			return i
		}
	}
	return len(text)
}

// bitWriter holds fewer than 32 bits between calls.
type bitWriter struct {
	out   []byte
	held  uint64
	count uint
}

// write takes at most 32 bits.
func (w *bitWriter) write(bits uint64, width uint) {
	w.held |= bits << (w.count % 32)
	w.count += width
	if w.count >= 32 {
		w.out = binary.LittleEndian.AppendUint32(w.out, uint32(w.held))
		w.held >>= 32
		w.count -= 32
	}
}

func (w *bitWriter) writeLength(length, usual int) {
	if length == usual {
		w.write(0, 1)
	} else if near := slices.Index(nearLengths[:], length-usual); near >= 0 {
		w.write(1|uint64(near)<<2, 4)
	} else {
		w.write(3|uint64(length)<<2, 2+lengthBits)
	}
}

func (w *bitWriter) writeField(field []byte, numbers *[256]byte, width uint) {
	width %= 16
	for ; len(field) >= 4; field = field[4:] {
		low := uint64(numbers[field[0]]) | uint64(numbers[field[1]])<<width
		high := uint64(numbers[field[2]]) | uint64(numbers[field[3]])<<width
		w.write(low|high<<(2*width), 4*width)
	}
	for _, symbol := range field {
		w.write(uint64(numbers[symbol]), width)
	}
}
