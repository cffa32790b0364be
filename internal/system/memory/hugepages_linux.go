package memory

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// useHugePages asks the kernel to back the first bytes of Go's heap with pages of 2 MiB. A node's work is mostly
// lookups in a large heap, and in a virtual machine each miss of the TLB walks two sets of page tables.
//
// Many kernels give huge pages only where they are asked to, and Go has no way to ask. But it keeps the addresses
// that its heap has once had, and uses the lowest first. So these are allocated, marked and freed, all untouched.
func useHugePages(bytes Bytes) {
	if !canMap(2 * bytes) {
		return
	}
	// Go clears all of an allocation if any of it was used before, so one large piece could take all that memory.
	const pieceBytes = 4 << 20
	pieces := make([][]byte, bytes/pieceBytes)
	for i := range pieces {
		pieces[i] = make([]byte, pieceBytes)
		_ = unix.Madvise(pieces[i], unix.MADV_HUGEPAGE) // A kernel that has none refuses.
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}

// canMap reports whether the kernel would promise so much memory. If it refused Go, the process would end.
func canMap(bytes Bytes) bool {
	mapped, err := unix.Mmap(-1, 0, int(bytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return err == nil && unix.Munmap(mapped) == nil
}
