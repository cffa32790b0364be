package clock

import (
	"bytes"
	"debug/elf"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel maps a small library, the vDSO, into every process. Its clock_gettime gives the same answers as the system
// call in a tenth of the time, and a leader reads the clock some twenty times for each write. Go uses the library
// for its own two clocks, but has no way to ask it for a third.

// clockGettime is the address of that function, or zero if the kernel has none.
var clockGettime = findInVDSO("__vdso_clock_gettime")

// stack is what that function runs on. It needs some tens of bytes, but a hardened kernel may touch a whole page below
// its stack pointer (go.dev/issue/20427). Room for that on the caller's own stack would double the stack of every
// connection.
type stack [4608]byte

var stacks = sync.Pool{New: func() any { return new(stack) }}

// readInVDSO reports false if the caller must make the system call.
func readInVDSO(t *unix.Timespec) bool {
	if clockGettime == 0 {
		return false
	}
	s := stacks.Get().(*stack)
	result := callClockGettime(clockGettime, unix.CLOCK_BOOTTIME, t, &s[len(s)-1])
	stacks.Put(s)
	return result == 0
}

//go:noescape
func callClockGettime(function, clock uintptr, t *unix.Timespec, top *byte) int32

// findInVDSO returns the address of a function, or zero.
func findInVDSO(name string) uintptr {
	const vdsoAddress = 33 // AT_SYSINFO_EHDR
	pairs, _ := unix.Auxv()
	for _, pair := range pairs {
		if pair[0] != vdsoAddress || pair[1] == 0 {
			continue
		}
		header := *(**elf.Header64)(unsafe.Pointer(&pair[1]))
		size := header.Shoff + uint64(header.Shnum)*uint64(header.Shentsize) // The table of sections comes last.
		library, err := elf.NewFile(bytes.NewReader(unsafe.Slice((*byte)(unsafe.Pointer(header)), size)))
		if err != nil {
			return 0
		}
		symbols, _ := library.DynamicSymbols()
		for _, symbol := range symbols {
			if symbol.Name == name && int(symbol.Section) < len(library.Sections) {
				section := library.Sections[symbol.Section]
				return pair[1] + uintptr(symbol.Value-section.Addr+section.Offset)
			}
		}
	}
	return 0
}
