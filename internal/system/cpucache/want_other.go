//go:build !amd64 && !arm64

package cpucache

import "unsafe"

func want(unsafe.Pointer, uintptr) {}
