package edit

import (
	"bytes"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"
)

// canonical spells a string, a number or a literal so that equal ones are spelt alike, and no others. The libraries
// would round a number to 53 bits, and turn every half of a surrogate pair into the same character.
func canonical(scalar []byte) string {
	switch scalar[0] {
	case '"':
		return string(appendUnquoted([]byte{'"'}, scalar))
	case 't', 'f', 'n':
		return string(scalar)
	}
	return canonicalNumber(string(scalar))
}

// canonicalNumber gives the digits without zeros at either end, and a power of ten. A number whose exponent does not
// fit 62 bits equals only the same text.
func canonicalNumber(number string) string {
	unsigned, negative := strings.CutPrefix(number, "-")
	mantissa, power, scaled := strings.Cut(strings.ToLower(unsigned), "e")
	whole, fraction, _ := strings.Cut(mantissa, ".")
	digits := strings.TrimLeft(whole+fraction, "0")
	if digits == "" {
		return "0"
	}
	exponent, err := strconv.ParseInt(power, 10, 62)
	if scaled && err != nil {
		return "~" + number
	}
	significant := strings.TrimRight(digits, "0")
	exponent += int64(len(digits) - len(significant) - len(fraction))
	if negative {
		significant = "-" + significant
	}
	return significant + "e" + strconv.FormatInt(exponent, 10)
}

const (
	escapeLetters = "\"\\/bfnrt"
	escapedBytes  = "\"\\/\b\f\n\r\t"
	unitBytes     = len(`\u0000`)
)

// appendUnquoted appends what a valid JSON string says. Half a surrogate pair becomes bytes that are not UTF-8.
func appendUnquoted(to, quoted []byte) []byte {
	rest := quoted[1 : len(quoted)-1]
	for {
		escape := bytes.IndexByte(rest, '\\')
		if escape < 0 || escape == len(rest)-1 {
			return append(to, rest...)
		}
		to = append(to, rest[:escape]...)
		to, rest = appendEscaped(to, rest[escape:])
	}
}

func appendEscaped(to, text []byte) (longer, rest []byte) {
	if i := strings.IndexByte(escapeLetters, text[1]); i >= 0 {
		return append(to, escapedBytes[i]), text[2:]
	}
	unit := codeUnit(text)
	rest = text[min(unitBytes, len(text)):]
	if !utf16.IsSurrogate(unit) {
		return utf8.AppendRune(to, unit), rest
	}
	if r := utf16.DecodeRune(unit, codeUnit(rest)); r != utf8.RuneError {
		return utf8.AppendRune(to, r), rest[unitBytes:]
	}
	return append(to, 0xff, byte(unit>>8), byte(unit)), rest
}

// codeUnit returns zero unless the text begins with an escape of one.
func codeUnit(text []byte) rune {
	if len(text) < unitBytes || !bytes.HasPrefix(text, []byte(`\u`)) {
		return 0
	}
	unit, _ := strconv.ParseUint(string(text[2:unitBytes]), 16, 16) // The string is valid.
	return rune(unit)
}
