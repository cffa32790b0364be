// Package rawjson checks JSON without decoding it. It accepts exactly what json.Valid does, in about half the time.
//
// Every byte of every document passes through here. The one library that we found to be as fast recurses without a
// limit, so a document of brackets would take a caller's stack far beyond its charge
// (journal/decisions/checking-json.md).
package rawjson

import (
	"encoding/binary"
	"math/bits"
)

// mostDepth is the limit of encoding/json.
const mostDepth = 10_000

// malformed is returned in place of an index.
const malformed = -1

// Valid reports whether text is one value, with any space around it. It does not check that the text is UTF-8.
func Valid(text []byte) bool {
	_, rest, ok := Cut(text)
	return ok && len(rest) == 0
}

// Cut returns the value that text begins with, and what follows. It drops the space on both sides of the value.
func Cut(text []byte) (value, rest []byte, ok bool) {
	start := pastSpace(text, 0)
	end := pastValue(text, start)
	if end == malformed {
		return nil, nil, false
	}
	return text[start:end:end], text[pastSpace(text, end):], true
}

// at returns zero, which JSON has nowhere, beyond either end.
func at(text []byte, i int) byte {
	if uint(i) < uint(len(text)) {
		return text[i]
	}
	return 0
}

func pastValue(text []byte, i int) int {
	closers := make([]byte, 0, 32) // of the objects and arrays that are open
	for {
		if first := at(text, i); first == '{' || first == '[' {
			if len(closers) == mostDepth {
				return malformed
			}
			closer := first + '}' - '{' // The brackets are as far apart in ASCII.
			i = pastSpace(text, i+1)
			if at(text, i) != closer {
				closers = append(closers, closer)
				i = pastName(text, i, closer)
				continue
			}
			i++
		} else {
			i = pastScalar(text, i)
		}

		for ; len(closers) > 0; closers = closers[:len(closers)-1] {
			i = pastSpace(text, i)
			if at(text, i) != closers[len(closers)-1] {
				break
			}
			i++
		}
		if len(closers) == 0 {
			return i
		}
		if at(text, i) != ',' {
			return malformed
		}
		i = pastName(text, pastSpace(text, i+1), closers[len(closers)-1])
	}
}

// pastName returns where an item's value begins. An array's items have no names.
func pastName(text []byte, i int, closer byte) int {
	if closer == ']' {
		return i
	}
	if at(text, i) != '"' {
		return malformed
	}
	i = pastSpace(text, pastString(text, i+1))
	if at(text, i) != ':' {
		return malformed
	}
	return pastSpace(text, i+1)
}

func pastSpace(text []byte, i int) int {
	const spaces uint64 = 1<<' ' | 1<<'\n' | 1<<'\t' | 1<<'\r'
	for at(text, i) <= ' ' && spaces>>at(text, i)&1 != 0 {
		i++
	}
	return i
}

func pastScalar(text []byte, i int) int {
	switch at(text, i) {
	case '"':
		return pastString(text, i+1)
	case 't':
		return pastWord(text, i, "true")
	case 'f':
		return pastWord(text, i, "false")
	case 'n':
		return pastWord(text, i, "null")
	case '-':
		return pastNumber(text, i+1)
	}
	return pastNumber(text, i)
}

func pastWord(text []byte, i int, word string) int {
	end := i + len(word)
	if end > len(text) || string(text[i:end]) != word {
		return malformed
	}
	return end
}

// pastNumber begins after any sign.
func pastNumber(text []byte, i int) int {
	if at(text, i) == '0' {
		i++
	} else {
		i = pastDigits(text, i)
	}
	if at(text, i) == '.' {
		i = pastDigits(text, i+1)
	}
	if c := at(text, i); c != 'e' && c != 'E' {
		return i
	}
	if sign := at(text, i+1); sign == '+' || sign == '-' {
		i++
	}
	return pastDigits(text, i+1)
}

// pastDigits needs at least one.
func pastDigits(text []byte, start int) int {
	i := start
	for at(text, i)-'0' <= 9 {
		i++
	}
	if i == start {
		return malformed
	}
	return i
}

// pastString begins after the opening quote.
func pastString(text []byte, i int) int {
	for i != malformed {
		if i+8 <= len(text) {
			plain := plainBytes(binary.LittleEndian.Uint64(text[i:]))
			if plain == 8 {
				i += 8
				continue
			}
			i += plain
		}
		switch c := at(text, i); {
		case c == '"':
			return i + 1
		case c == '\\':
			i = pastEscape(text, i+1)
		case c < ' ':
			return malformed
		default:
			i++
		}
	}
	return malformed
}

// plainBytes counts how many of eight bytes come before the first quote, backslash or control character.
//
// To subtract n from a byte under 128 sets its top bit just if it was less than n. A borrow spoils only later bytes.
func plainBytes(word uint64) int {
	const each = 0x0101010101010101
	quotes := (word ^ each*'"') - each
	backslashes := (word ^ each*'\\') - each
	controls := word - each*' '
	return bits.TrailingZeros64((quotes|backslashes|controls)&^word&(each*0x80)) / 8
}

// pastEscape begins after the backslash.
func pastEscape(text []byte, i int) int {
	switch at(text, i) {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return i + 1
	case 'u':
		for digit := i + 1; digit <= i+4; digit++ {
			if c := at(text, digit); c-'0' > 9 && c-'a' > 5 && c-'A' > 5 {
				return malformed
			}
		}
		return i + 5
	}
	return malformed
}
