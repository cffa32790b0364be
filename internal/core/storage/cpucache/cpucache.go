// Package cpucache brings memory into the processor's cache many lines at a time.
//
// A get follows some twenty pointers, and each waits for the one before. But the gets of a batch do not wait for each
// other, and a processor can have a dozen loads under way. So a batch is first scouted: its lookups go side by side,
// and each takes one step, up to the next memory that it will need. All of that is then loaded at once. A scout only
// loads, and no answer depends on it. journal/decisions/scouting-a-batch.md has the figures.
package cpucache

import "unsafe"

const lineBytes = 64

// Lines is memory that will soon be needed. The zero value is ready.
type Lines struct{ wanted []*byte }

// Want adds all of a value, which may be nil.
func Want[T any](l *Lines, value *T) {
	if value != nil {
		WantAll(l, unsafe.Slice(value, 1))
	}
}

// WantText adds all of a string.
func WantText(l *Lines, text string) { WantAll(l, unsafe.Slice(unsafe.StringData(text), len(text))) }

// WantAll adds all of some values.
func WantAll[T any](l *Lines, values []T) {
	if len(values) == 0 {
		return
	}
	bytes := unsafe.Slice((*byte)(unsafe.Pointer(&values[0])), len(values)*int(unsafe.Sizeof(values[0])))
	for i := 0; i < len(bytes); i += lineBytes {
		l.wanted = append(l.wanted, &bytes[i])
	}
}

// Load reads what is wanted, and forgets it. The sum means nothing, so others may write that memory meanwhile.
//
//go:noinline
//go:norace
func (l *Lines) Load() (sum byte) {
	for _, b := range l.wanted {
		sum += *b
	}
	clear(l.wanted)
	l.wanted = l.wanted[:0]
	return sum
}
