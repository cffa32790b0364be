package edit

import (
	"bytes"
	"encoding/binary"
	"strconv"
)

// The first byte of a scalar's ordered form. These forms are stored, so they never change.
const (
	orderedNull = iota + 1
	orderedFalse
	orderedTrue
	orderedNegative
	orderedZero
	orderedPositive
	orderedString
)

// BeforeNumbers returns bytes that sort after the form of true, and before that of any number.
func BeforeNumbers() []byte { return []byte{orderedNegative} }

// IsScalar reports whether the text of a value is that of neither an object nor an array.
func IsScalar(text []byte) bool { return len(text) > 0 && !objectsAndArrays.has(text[0]) }

// AppendOrdered appends a valid scalar in a form whose bytes sort as the values do: null, false, true, numbers by their
// exact values, and strings by their bytes. Equal values have one form, and no form begins another. It reports false for a
// number whose exponent does not fit 62 bits.
func AppendOrdered(to, scalar []byte) (_ []byte, ok bool) {
	switch scalar[0] {
	case 'n':
		return append(to, orderedNull), true
	case 'f':
		return append(to, orderedFalse), true
	case 't':
		return append(to, orderedTrue), true
	case '"':
		return appendOrderedString(to, scalar), true
	}
	return appendOrderedNumber(to, scalar)
}

// appendOrderedString ends it with the bytes 0 and 1, and spells a zero within it as 0 and 2.
func appendOrderedString(to, quoted []byte) []byte {
	to = append(to, orderedString)
	start := len(to)
	to = appendUnquoted(to, quoted)
	if bytes.IndexByte(to[start:], 0) >= 0 {
		to = append(to[:start], bytes.ReplaceAll(to[start:], []byte{0}, []byte{0, 2})...)
	}
	return append(to, 0, 1)
}

// appendOrderedNumber gives the power of ten of the first digit, the digits without zeros at either end, and a zero byte.
// For a negative number all those are inverted.
func appendOrderedNumber(to, number []byte) (_ []byte, ok bool) {
	mantissa, negative := bytes.CutPrefix(number, []byte("-"))
	var power int64
	var err error
	if e := bytes.IndexAny(mantissa, "eE"); e >= 0 {
		power, err = strconv.ParseInt(string(mantissa[e+1:]), 10, 62)
		mantissa = mantissa[:e]
	}
	whole, fraction, _ := bytes.Cut(mantissa, []byte("."))
	var room [32]byte
	digits := bytes.TrimLeft(append(append(room[:0], whole...), fraction...), "0")
	if len(digits) == 0 {
		return append(to, orderedZero), true
	}
	start := len(to)
	to = appendPower(append(to, orderedPositive), power+int64(len(digits)-len(fraction)))
	to = append(append(to, bytes.TrimRight(digits, "0")...), 0)
	if negative {
		for i := start; i < len(to); i++ {
			to[i] = ^to[i]
		}
		to[start] = orderedNegative
	}
	return to, err == nil
}

// appendPower takes one byte for the powers that are in use, and nine for the rest.
func appendPower(to []byte, power int64) []byte {
	switch {
	case power < -127:
		return binary.BigEndian.AppendUint64(append(to, 0), uint64(power))
	case power > 126:
		return binary.BigEndian.AppendUint64(append(to, 0xff), uint64(power))
	default:
		return append(to, byte(power+128))
	}
}
