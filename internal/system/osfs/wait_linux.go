package osfs

import (
	"runtime"
	"syscall"
	"unsafe"
)

// A goroutine keeps its processor through a system call, until Go's monitor thread takes it away. On a node that makes
// few such calls the monitor looks only every 10 ms, and on any at most every 0.5 ms. A node that runs Go on one or two threads then stands still for
// as long as each sync of a checkpoint takes. So calls that are sure to wait for the disk give up their processor
// first. The runtime keeps these two functions for that use: see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// waitFor makes a system call that waits for the disk. None of its arguments may be a pointer.
func waitFor(call, a, b, c, d uintptr) error {
	_, err := waitForResult(call, a, b, c, d)
	return err
}

func waitForResult(call, a, b, c, d uintptr) (result uintptr, _ error) {
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		result, errno = blockingCall(call, a, b, c, d)
	}
	if errno != 0 {
		return 0, errno
	}
	return result, nil
}

// ReadFromDisk is pread, for bytes that the kernel is known not to have cached.
func ReadFromDisk(fd uintptr, p []byte, offset int64) (int, error) {
	return transfer(syscall.SYS_PREAD64, fd, p, offset)
}

// WriteToDisk is pwrite, for a descriptor whose writes wait for the disk.
func WriteToDisk(fd uintptr, p []byte, offset int64) (int, error) {
	return transfer(syscall.SYS_PWRITE64, fd, p, offset)
}

func transfer(call, fd uintptr, p []byte, offset int64) (int, error) {
	var pin runtime.Pinner
	pin.Pin(&p[0])
	defer pin.Unpin()
	n, err := waitForResult(call, fd, uintptr(unsafe.Pointer(&p[0])), uintptr(len(p)), uintptr(offset))
	return int(n), err
}

// blockingCall must not grow its stack, or call into the runtime, while it has no processor.
//
//go:nosplit
//go:norace
//go:noinline
func blockingCall(call, a, b, c, d uintptr) (uintptr, syscall.Errno) {
	enterBlockingCall()
	result, _, errno := syscall.RawSyscall6(call, a, b, c, d, 0, 0)
	exitCall()
	return result, errno
}
