package quiet

import (
	"os"
	"runtime"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

var way struct {
	mutex sync.Mutex
	file  *os.File
	raw   syscall.RawConn
	rung  bool
}

var one = []byte{1, 0, 0, 0, 0, 0, 0, 0}

func GiveWay() {
	way.mutex.Lock()
	if way.raw == nil {
		fd, _ := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
		way.file = os.NewFile(uintptr(fd), "way")
		way.raw, _ = way.file.SyscallConn()
	}
	way.rung = false
	_ = way.raw.Read(ring)
	way.mutex.Unlock()
	runtime.Gosched()
}

func ring(fd uintptr) bool {
	if way.rung {
		return true
	}
	way.rung = true
	_, errno := write(fd, one)
	return errno != 0
}
