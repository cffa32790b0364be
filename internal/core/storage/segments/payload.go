package segments

import "encoding/binary"

// MostInlineBytes is the largest value that is kept in its page. Idempotency records and tenants' rows
// are smaller, and a location and a checksum would add half as much again to them.
const MostInlineBytes = 64

// payload is what the index has for a key. It is empty for a key that a delta deletes, a zero and then the value for
// one that is inline, and otherwise the value's location. The length of its label (label.go) may follow that, and then
// its engine.Config.ContentBytes.
type payload []byte

// labelledInline comes before an inline value that has a label. It is a zero of two bytes, with which no location
// begins.
const labelledInline = "\x80\x00"

func (p payload) deleted() bool { return len(p) == 0 }
func (p payload) inline() bool {
	return len(p) > 0 && p[0] == 0 || len(p) > 1 && string(p[:2]) == labelledInline
}
func (p payload) located() bool { return len(p) > 0 && !p.inline() }

// value is for a payload that is inline.
func (p payload) value() []byte {
	if p[0] == 0 {
		return p[1:]
	}
	label := p[len(labelledInline):]
	_, end := labelledKey(label)
	return label[end:]
}

func (p payload) location() location {
	n := numbers(p)
	at := n.location()
	if len(n) > 0 {
		n.next()
		at.contentBytes = uint32(n.next())
	}
	return at
}

func appendLocated(b []byte, at location, labelBytes int) payload {
	b = appendNumbers(at.appendTo(b), uint64(labelBytes))
	if at.contentBytes != 0 {
		b = appendNumbers(b, uint64(at.contentBytes))
	}
	return b
}

func (p payload) labelBytes() uint32 {
	n := numbers(p)
	n.location()
	if len(n) == 0 {
		return 0
	}
	return uint32(n.next())
}

// location is where a value or a block lies, and what its checksum is. Segments are numbered from one.
type location struct {
	segment           uint64
	offset, size, crc uint32
	contentBytes      uint32 // only of a value, and zero if unknown
}

func (at location) appendTo(b []byte) []byte {
	return binary.LittleEndian.AppendUint32(appendNumbers(b, at.segment, uint64(at.offset), uint64(at.size)), at.crc)
}

// numbers is a list of varints whose checksum has been checked.
type numbers []byte

func (n *numbers) next() uint64 {
	number, size := binary.Uvarint(*n)
	*n = (*n)[size:]
	return number
}

func (n *numbers) location() location {
	at := location{segment: n.next(), offset: uint32(n.next()), size: uint32(n.next())}
	at.crc, *n = binary.LittleEndian.Uint32(*n), (*n)[4:]
	return at
}

func (n *numbers) flag() bool { return n.next() == 1 }

func numberOf(flag bool) uint64 {
	if flag {
		return 1
	}
	return 0
}

func appendNumbers(b []byte, list ...uint64) []byte {
	for _, number := range list {
		b = binary.AppendUvarint(b, number)
	}
	return b
}
