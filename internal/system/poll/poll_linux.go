package poll

import (
	"cmp"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// againKey is that of the set's own counter.
const againKey = -1

// Set is an epoll instance inside Go's. Only Add and Wake are safe from any goroutine.
type Set struct {
	epoll   int
	file    *os.File
	counter int // an eventfd that is never read
	woken   atomic.Bool
	events  [128]unix.EpollEvent
}

// New returns a set that must be closed.
func New() (*Set, error) {
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	s := &Set{epoll: epoll}
	s.counter, err = unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		_ = unix.Close(epoll)
		return nil, os.NewSyscallError("eventfd", err)
	}
	err = cmp.Or(unix.SetNonblock(epoll, true), s.add(s.counter, againKey)) // Go polls only what does not block.
	s.file = os.NewFile(uintptr(epoll), "epoll")
	if err = cmp.Or(err, s.file.SetReadDeadline(time.Time{})); err != nil {
		s.Close()
		return nil, err
	}
	return s, nil
}

// Add watches a socket until it is removed or closed. The key must not be negative.
func (s *Set) Add(socket syscall.RawConn, key int32) (err error) {
	closed := socket.Control(func(fd uintptr) { err = s.add(int(fd), key) })
	return cmp.Or(closed, err)
}

func (s *Set) add(fd int, key int32) error {
	event := unix.EpollEvent{Events: unix.EPOLLIN | unix.EPOLLRDHUP | unix.EPOLLET, Fd: key}
	return os.NewSyscallError("epoll_ctl", unix.EpollCtl(s.epoll, unix.EPOLL_CTL_ADD, fd, &event))
}

// Remove stops watching a socket. It has nothing to do for one that is closed.
func (s *Set) Remove(socket syscall.RawConn) {
	_ = socket.Control(func(fd uintptr) { _ = unix.EpollCtl(s.epoll, unix.EPOLL_CTL_DEL, int(fd), nil) })
}

// Ready reports all that has happened since it was last called. It does not wait, and so need not tell Go's scheduler.
func (s *Set) Ready(visit func(Event)) {
	for full := true; full; {
		n, _, errno := syscall.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(s.epoll),
			uintptr(unsafe.Pointer(&s.events)), uintptr(len(s.events)), 0, 0, 0)
		if errno != 0 {
			s.Again()
			return
		}
		for _, event := range s.events[:n] {
			if event.Fd != againKey {
				visit(Event{Key: event.Fd, Ended: event.Events&(unix.EPOLLRDHUP|unix.EPOLLHUP|unix.EPOLLERR) != 0})
			}
		}
		full = int(n) == len(s.events)
	}
}

// Run calls step until that returns false: whenever a socket is ready, after Wake or Again, and once in a period at
// least. Each step must call Ready.
//
// Between two steps the goroutine waits in Go's poller even if sockets are ready already. If it did not, a busy set would
// keep its thread from looking at the process's other sockets.
func (s *Set) Run(period time.Duration, step func() (goOn bool)) {
	raw, _ := s.file.SyscallConn() // It fails only for nil.
	isOver := func(uintptr) bool { return !step() }
	for {
		_ = s.file.SetReadDeadline(time.Now().Add(period)) // New has seen that the file takes one.
		s.woken.Store(false)
		if raw.Read(isOver) == nil {
			return
		}
	}
}

// Wake has Run take a step. It makes no system call.
func (s *Set) Wake() {
	if !s.woken.Swap(true) {
		_ = s.file.SetReadDeadline(time.Unix(1, 0)) // It fails only once the set is closed.
	}
}

// Again has Run take another step, once the process's other sockets have been looked at.
func (s *Set) Again() {
	one := uint64(1)
	_, _, _ = syscall.RawSyscall(unix.SYS_WRITE, uintptr(s.counter), uintptr(unsafe.Pointer(&one)), unsafe.Sizeof(one))
}

// Close frees the set, and closes none of its sockets.
func (s *Set) Close() {
	_ = s.file.Close()
	_ = unix.Close(s.counter)
}
