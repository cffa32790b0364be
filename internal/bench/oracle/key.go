package oracle

import (
	"math/rand/v2"
	"strings"
)

// Keys are numbered as they are created, and their names count down, so that a list shows the newest
// order first.
const (
	keyPrefix = "order-"
	keyDigits = 9
	lastKey   = 999_999_999
)

// KeyName returns the name of a key.
func KeyName(key uint32) string {
	var name [len(keyPrefix) + keyDigits]byte
	copy(name[:], keyPrefix)
	for i, n := len(name)-1, lastKey-key; i >= len(keyPrefix); i, n = i-1, n/10 {
		name[i] = '0' + byte(n%10)
	}
	return string(name[:])
}

// PaddedKeyName lengthens a key's name to so many bytes. No two keys share their padding, so an index must store all of
// it.
func PaddedKeyName(key uint32, bytes int) string {
	name := KeyName(key)
	if len(name) >= bytes {
		return name
	}
	padded, random := append(make([]byte, 0, bytes), name...), rand.NewPCG(uint64(key), 0)
	for len(padded) < bytes {
		padded = append(padded, 'a'+byte(random.Uint64()%26))
	}
	return string(padded)
}

// ParseKey undoes KeyName and PaddedKeyName.
func ParseKey(name string) (key uint32, ok bool) {
	digits, ok := strings.CutPrefix(name, keyPrefix)
	if !ok || len(digits) < keyDigits {
		return 0, false
	}
	var n uint32
	for i := range keyDigits {
		if digits[i] < '0' || digits[i] > '9' {
			return 0, false
		}
		n = n*10 + uint32(digits[i]-'0')
	}
	return lastKey - n, len(digits) == keyDigits || name == PaddedKeyName(lastKey-n, len(name))
}

// Group returns the longest prefix of a key's name that is shared by at least n keys, and the range
// of those keys.
func Group(key uint32, n int) (prefix string, lowest, highest uint32) {
	prefix, size := KeyName(key), uint32(1)
	for ; size < uint32(n); size *= 10 {
		prefix = prefix[:len(prefix)-1]
	}
	lowest = key - key%size
	return prefix, lowest, lowest + size - 1
}
