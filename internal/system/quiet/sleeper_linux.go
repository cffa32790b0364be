package quiet

import (
	"os"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Sleeper sleeps to the microsecond, where an idle Go process rounds its own timers up to a millisecond. Its timer is a
// descriptor in Go's poller, so the thread that waits for the network waits for it too. It is for one goroutine.
type Sleeper struct {
	file   *os.File
	raw    syscall.RawConn
	step   func(fd uintptr) bool
	length unix.ItimerSpec
	set    bool
}

// NewSleeper returns one that must be closed.
func NewSleeper() (*Sleeper, error) {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("timerfd_create", err)
	}
	s := &Sleeper{file: os.NewFile(uintptr(fd), "timer")}
	s.raw, _ = s.file.SyscallConn() // It fails only for nil.
	s.step = s.wait
	return s, nil
}

// Sleep may end early.
func (s *Sleeper) Sleep(d time.Duration) {
	s.length.Value, s.set = unix.NsecToTimespec(max(d.Nanoseconds(), 1)), false
	_ = s.raw.Read(s.step) // It fails only once the sleeper is closed.
}

// wait is called once before the poller waits and once after. Setting the timer forgets its last expiry, so that is
// never read.
func (s *Sleeper) wait(fd uintptr) (done bool) {
	if s.set {
		return true
	}
	s.set = true
	_, _, errno := syscall.RawSyscall6(unix.SYS_TIMERFD_SETTIME, fd, 0, uintptr(unsafe.Pointer(&s.length)), 0, 0, 0)
	return errno != 0
}

// Close frees the timer.
func (s *Sleeper) Close() error { return s.file.Close() }
