package pagecache

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// readCached never waits for the disk. It fails, or reads less than was asked for.
func readCached(fd uintptr, p []byte, offset int64) (int, syscall.Errno) {
	into := unix.Iovec{Base: &p[0]}
	into.SetLen(len(p))
	n, _, errno := syscall.Syscall6(unix.SYS_PREADV2, fd, uintptr(unsafe.Pointer(&into)), 1, uintptr(offset), 0,
		unix.RWF_NOWAIT)
	return int(n), errno
}
