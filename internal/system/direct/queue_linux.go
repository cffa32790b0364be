package direct

import (
	"errors"
	"os"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/quiet"
)

// queue is a context of Linux's asynchronous I/O, for one request at a time. Unlike io_uring, it is
// allowed in containers.
type queue struct {
	context uintptr
	eventFD uint32
	ended   *quiet.Stream
	request *request
	count   [8]byte
}

// request and outcome are struct iocb and struct io_event of linux/aio_abi.h, on a little-endian machine.
type request struct {
	_              uint64
	_, rwFlags     uint32
	opcode         uint16
	_              int16
	fd             uint32
	buffer, length uint64
	offset         int64
	_              uint64
	flags, eventFD uint32
}

type outcome struct {
	_, _   uint64
	result int64
	_      int64
}

const (
	opcodeWrite = 1
	flagEventFD = 1
)

func newQueue() (*queue, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	events := os.NewFile(uintptr(fd), "disk")
	q := &queue{eventFD: uint32(fd), ended: quiet.NewStream(events), request: &request{}}
	if _, _, errno := unix.Syscall(unix.SYS_IO_SETUP, 1, uintptr(unsafe.Pointer(&q.context)), 0); errno != 0 {
		return nil, errors.Join(errno, events.Close())
	}
	return q, nil
}

// write reports false, and no error, for a write that the kernel could not start without waiting,
// such as one that makes the file longer. That one is for a thread to repeat whole.
func (q *queue) write(to *os.File, blocks []byte, offset int64) (written bool, err error) {
	var pin runtime.Pinner
	pin.Pin(&blocks[0])
	defer pin.Unpin()
	*q.request = request{
		opcode: opcodeWrite, rwFlags: unix.RWF_NOWAIT, flags: flagEventFD, eventFD: q.eventFD,
		fd: uint32(to.Fd()), buffer: uint64(uintptr(unsafe.Pointer(&blocks[0]))), length: uint64(len(blocks)), offset: offset,
	}
	if _, _, errno := unix.RawSyscall(unix.SYS_IO_SUBMIT, q.context, 1, uintptr(unsafe.Pointer(&q.request))); errno != 0 {
		return false, nil
	}
	result, err := q.await()
	if errno := unix.Errno(-result); result < 0 && errno != unix.EAGAIN && errno != unix.EOPNOTSUPP {
		err = errno
	}
	if err != nil {
		return false, &os.PathError{Op: "write", Path: to.Name(), Err: err}
	}
	return result == int64(len(blocks)), nil
}

// await returns the bytes that were written, or an error's number negated.
func (q *queue) await() (result int64, err error) {
	if _, err := q.ended.Read(q.count[:]); err != nil {
		return 0, err
	}
	for {
		var o outcome
		switch _, _, errno := unix.RawSyscall6(unix.SYS_IO_GETEVENTS, q.context, 1, 1, uintptr(unsafe.Pointer(&o)), 0, 0); errno {
		case 0:
			return o.result, nil
		case unix.EINTR:
		default:
			return 0, errno
		}
	}
}
