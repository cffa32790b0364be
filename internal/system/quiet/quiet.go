// Package quiet reads and writes descriptors that never block, without telling Go's scheduler.
//
// An ordinary system call might block, so it wakes the runtime's monitor thread, which then looks
// around every 20 µs for as long as the process has anything to do. A node wakes thousands of times
// a second for a little work each, and the monitor cost it more than its sockets did.
package quiet

import (
	"io"
	"net"
	"os"
	"sync"
	"syscall"
)

// mostBytes bounds one call, during which its thread cannot be asked to stop.
const mostBytes = 256 << 10

// Stream is a descriptor in Go's poller. Deadlines and Close are its owner's, and work as usual.
type Stream struct {
	raw            syscall.RawConn
	reader, writer transfer
}

// transfer holds the arguments and results of one direction's call, so that it allocates nothing.
type transfer struct {
	mutex sync.Mutex
	step  func(fd uintptr) (done bool)
	data  []byte
	wait  bool
	moved int
	errno syscall.Errno
}

// NewStream takes a socket, or a file that was opened not to block.
func NewStream(descriptor syscall.Conn) *Stream {
	raw, _ := descriptor.SyscallConn() // fails only for nil
	s := &Stream{raw: raw}
	s.reader.step, s.writer.step = s.reader.read, s.writer.write
	return s
}

func (s *Stream) Read(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	n, err := s.reader.run("read", s.raw.Read, p, true)
	if n == 0 && err == nil {
		err = io.EOF
	}
	return n, err
}

func (s *Stream) Write(p []byte) (int, error) { return s.writer.run("write", s.raw.Write, p, true) }

// WriteWhatFits writes as much as the kernel has room for now.
func (s *Stream) WriteWhatFits(p []byte) (int, error) {
	return s.writer.run("write", s.raw.Write, p, false)
}

func (t *transfer) run(name string, poll func(func(uintptr) bool) error, p []byte, wait bool) (int, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.data = p
	t.wait = wait
	t.moved = 0
	t.errno = 0
	err := poll(t.step)
	t.data = nil
	// The errors are those of package net, by which its callers tell a peer that left from a fault.
	if failure, ok := err.(*net.OpError); ok { //nolint:errorlint // it is not wrapped
		failure.Op = name
	} else if t.errno != 0 {
		err = &net.OpError{Op: name, Net: "tcp", Err: os.NewSyscallError(name, t.errno)}
	}
	return t.moved, err
}

func (t *transfer) read(fd uintptr) bool {
	for {
		switch n, errno := read(fd, t.data[:min(len(t.data), mostBytes)]); errno {
		case 0:
			t.moved = n
			return true
		case syscall.EINTR:
		case syscall.EAGAIN:
			return false
		default:
			t.errno = errno
			return true
		}
	}
}

func (t *transfer) write(fd uintptr) bool {
	for t.moved < len(t.data) && t.errno == 0 {
		switch n, errno := write(fd, t.data[t.moved:min(len(t.data), t.moved+mostBytes)]); errno {
		case 0:
			t.moved += n
		case syscall.EINTR:
		case syscall.EAGAIN:
			return !t.wait
		default:
			t.errno = errno
		}
	}
	return true
}
