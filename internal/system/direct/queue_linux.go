package direct

import (
	"errors"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/system/aio"
	"tidewell.dev/homeport/internal/system/quiet"
)

// queue makes one asynchronous write at a time.
type queue struct {
	context aio.Context
	eventFD uint32
	ended   *quiet.Stream
	request aio.Request
	count   [8]byte
}

func newQueue() (*queue, error) {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	events := os.NewFile(uintptr(fd), "disk")
	context, err := aio.New(1)
	if err != nil {
		return nil, errors.Join(err, events.Close())
	}
	return &queue{context: context, eventFD: uint32(fd), ended: quiet.NewStream(events)}, nil
}

// write reports false, and no error, for a write that the kernel could not start without waiting,
// such as one that makes the file longer. That one is for a thread to repeat whole.
func (q *queue) write(to *os.File, blocks []byte, offset int64) (written bool, err error) {
	var pin runtime.Pinner
	pin.Pin(&blocks[0])
	defer pin.Unpin()
	q.request = aio.NewRequest(aio.Write, to.Fd(), blocks, offset)
	q.request.Signal(q.eventFD)
	if q.context.Submit(&q.request) == 0 {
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
	var outcome [1]aio.Outcome
	for {
		ready, err := q.context.Outcomes(outcome[:])
		if len(ready) > 0 || err != nil {
			return outcome[0].Result, err
		}
	}
}
