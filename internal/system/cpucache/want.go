//go:build amd64 || arm64

package cpucache

import "unsafe"

//go:noescape
func want(at unsafe.Pointer, bytes uintptr)
