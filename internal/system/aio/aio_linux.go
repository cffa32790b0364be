package aio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Context takes requests, and gives their outcomes. It lasts as long as the process.
type Context uintptr

// Request is struct iocb of linux/aio_abi.h, on a little-endian machine.
type Request struct {
	// ID comes back in the outcome.
	ID             uint64
	_, rwFlags     uint32
	opcode         Opcode
	_              int16
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

// Outcome is struct io_event.
type Outcome struct {
	ID, _ uint64
	// Result is the bytes that were moved, or an error's number negated.
	Result, _ int64
}

// Opcode says what a request does.
type Opcode uint16

// The opcodes.
const (
	Read Opcode = iota
	Write
)

// NewRequest returns one that fails with EAGAIN if the kernel cannot start it without waiting.
// The buffer must stay where it is until the outcome.
func NewRequest(opcode Opcode, fd uintptr, buffer []byte, offset int64) Request {
	return Request{
		opcode: opcode, rwFlags: unix.RWF_NOWAIT, fd: uint32(fd),
		buffer: uint64(uintptr(unsafe.Pointer(&buffer[0]))), length: uint64(len(buffer)), offset: offset,
	}
}

// Signal has the request's end counted in an eventfd.
func (r *Request) Signal(eventFD uint32) {
	const flagEventFD = 1
	r.flags, r.eventFD = flagEventFD, eventFD
}

// New returns a context for so many requests at a time.
func New(requests int) (Context, error) {
	var c Context
	_, _, errno := unix.Syscall(unix.SYS_IO_SETUP, uintptr(requests), uintptr(unsafe.Pointer(&c)), 0)
	if errno != 0 {
		return 0, errno
	}
	return c, nil
}

// Submit returns how many of some requests were started, from the first. They must not be on a goroutine's stack.
// It can wait in spite of their flag, as a write does for a frozen file system.
func (c Context) Submit(requests ...*Request) int {
	n, _, errno := unix.Syscall(unix.SYS_IO_SUBMIT,
		uintptr(c), uintptr(len(requests)), uintptr(unsafe.Pointer(&requests[0])))
	if errno != 0 {
		return 0
	}
	return int(n)
}

// Outcomes returns those that are ready, in a buffer.
func (c Context) Outcomes(buffer []Outcome) ([]Outcome, error) {
	var noWait unix.Timespec
	n, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS,
		uintptr(c), 0, uintptr(len(buffer)), uintptr(unsafe.Pointer(&buffer[0])), uintptr(unsafe.Pointer(&noWait)), 0)
	switch errno {
	case 0:
		return buffer[:n], nil
	case unix.EINTR:
		return nil, nil
	}
	return nil, errno
}
