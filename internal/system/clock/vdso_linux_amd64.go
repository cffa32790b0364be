package clock

import (
	"bytes"
	"debug/elf"
	"unsafe"

	"golang.org/x/sys/unix"
)

// The kernel maps a small library, the vDSO, into every process. Its clock_gettime gives the same answers as the system
// call in a tenth of the time, and a leader reads the clock some twenty times for each write. Go uses the library
// for its own two clocks, but has no way to ask it for a third.

// clockGettime is the address of that function, or zero if the kernel has none.
var clockGettime = findInVDSO("__vdso_clock_gettime")

// readInVDSO reports false if the caller must make the system call.
func readInVDSO(t *unix.Timespec) bool {
	return clockGettime != 0 && callClockGettime(clockGettime, unix.CLOCK_BOOTTIME, t) == 0
}

//go:noescape
func callClockGettime(function, clock uintptr, t *unix.Timespec) int32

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
