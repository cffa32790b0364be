package quiet

import (
	"os"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// bell is a descriptor in Go's poller that becomes ready whenever it is rung. It is never read: its count cannot overflow.
var bell = sync.OnceValue(func() syscall.RawConn {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil
	}
	raw, _ := os.NewFile(uintptr(fd), "bell").SyscallConn() // It fails only for nil.
	return raw
})

var ring = [8]byte{1}

// AwaitPoll returns once Go has looked at the network, and made ready whoever waited for it. It is for one goroutine at a time.
func AwaitPoll() {
	raw, rung := bell(), false
	if raw == nil {
		return
	}
	_ = raw.Read(func(fd uintptr) (done bool) { // The bell is never closed.
		if rung {
			return true
		}
		rung = true
		_, errno := write(fd, ring[:])
		return errno != 0
	})
}
