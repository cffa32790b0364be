package codec

import (
	"iter"

	"google.golang.org/protobuf/encoding/protowire"
)

// BytesFields yields a message's strings, bytes and inner messages, with their fields' numbers. It is for a glance that
// decides nothing: it stops at whatever is malformed, and does not say so.
func BytesFields(message []byte) iter.Seq2[int, []byte] {
	return func(yield func(int, []byte) bool) {
		for rest := message; len(rest) > 0; {
			var number int
			var field []byte
			number, field, rest = nextBytesField(rest)
			if number == 0 || !yield(number, field) {
				return
			}
		}
	}
}

// BytesField returns the first of those that has a number, or nil.
func BytesField(message []byte, wanted int) []byte {
	for number, field := range BytesFields(message) {
		if number == wanted {
			return field
		}
	}
	return nil
}

// nextBytesField returns the number zero if there is no other.
func nextBytesField(b []byte) (number int, field, rest []byte) {
	for at := 0; at < len(b); {
		var tag, n uint64
		tag, at = varintAt(b, at)
		switch protowire.Type(tag % 8) {
		case protowire.VarintType:
			_, at = varintAt(b, at)
		case protowire.Fixed64Type:
			at += 8
		case protowire.Fixed32Type:
			at += 4
		case protowire.BytesType:
			tagEnd := at
			n, at = varintAt(b, at)
			if at == tagEnd || n > uint64(len(b)-at) {
				return 0, nil, nil
			}
			return int(tag / 8), b[at : at+int(n)], b[at+int(n):]
		default:
			return 0, nil, nil
		}
	}
	return 0, nil, nil
}

// varintAt returns the number that begins at a place, and where it ends. Unlike protowire's, it is inlined.
func varintAt(b []byte, at int) (n uint64, end int) {
	for shift := uint(0); at < len(b); shift += 7 {
		n |= uint64(b[at]&0x7f) << (shift % 64)
		at++
		if b[at-1] < 0x80 {
			break
		}
	}
	return n, at
}
