//go:build linux && !amd64

package clock

import "golang.org/x/sys/unix"

// readInVDSO leaves it to the system call. On these processors Go's signal handler cannot tell which goroutine
// it has interrupted in the vDSO, unless the runtime itself made the call.
func readInVDSO(*unix.Timespec) bool { return false }
