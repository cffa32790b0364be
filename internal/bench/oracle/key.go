package oracle

import "strings"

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

// ParseKey undoes KeyName.
func ParseKey(name string) (key uint32, ok bool) {
	digits, ok := strings.CutPrefix(name, keyPrefix)
	if !ok || len(digits) != keyDigits {
		return 0, false
	}
	var n uint32
	for i := range keyDigits {
		if digits[i] < '0' || digits[i] > '9' {
			return 0, false
		}
		n = n*10 + uint32(digits[i]-'0')
	}
	return lastKey - n, true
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
