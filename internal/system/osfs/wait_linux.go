package osfs

import (
	"syscall"
	"tidewell.dev/homeport/internal/lab"
	_ "unsafe" // for go:linkname
)

// A goroutine keeps its processor through a system call, until Go's monitor thread takes it away. On a node that makes
// few such calls the monitor looks only every 10 ms. A node that runs Go on one or two threads then stands still for
// as long as each sync of a checkpoint takes. So calls that are sure to wait for the disk give up their processor
// first. The runtime keeps these two functions for that use: see go.dev/issue/67401.

//go:linkname enterBlockingCall runtime.entersyscallblock
func enterBlockingCall()

//go:linkname exitCall runtime.exitsyscall
func exitCall()

// waitFor makes a system call that waits for the disk. None of its arguments may be a pointer.
func waitFor(call, a, b, c, d uintptr) error {
	if lab.NoSync {
		return nil
	}
	errno := syscall.EINTR
	for errno == syscall.EINTR {
		errno = blockingCall(call, a, b, c, d)
	}
	if errno != 0 {
		return errno
	}
	return nil
}

// blockingCall must not grow its stack, or call into the runtime, while it has no processor.
//
//go:nosplit
//go:norace
//go:noinline
func blockingCall(call, a, b, c, d uintptr) syscall.Errno {
	enterBlockingCall()
	_, _, errno := syscall.RawSyscall6(call, a, b, c, d, 0, 0)
	exitCall()
	return errno
}
