// Package cpucache asks the processor for memory without waiting for it, so that the misses of several lookups overlap.
// Nothing is read, so it needs no lock and changes no result.
package cpucache

import "unsafe"

// LineBytes is how much the processor fetches at once.
const LineBytes = 64

// Want asks for the first so many bytes at an address, which may be nil.
func Want[T any](at *T, bytes int) { want(unsafe.Pointer(at), uintptr(bytes)) }

// WantString asks for a string's bytes.
func WantString(s string) { Want(unsafe.StringData(s), len(s)) }

// WantSlice asks for a slice's.
func WantSlice[T any](s []T) { Want(unsafe.SliceData(s), len(s)*int(unsafe.Sizeof(s[0]))) }
