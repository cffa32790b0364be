package quiet

import (
	"io"
	"net"
	"os"
	"syscall"
)

// ErrWouldWait is temporary, so TLS above can be read again after it.
var ErrWouldWait error = &net.OpError{Op: "read", Net: "tcp", Err: syscall.EAGAIN}

// AtOnce reads and writes a socket that something other than Go's poller watches. It never waits, and so has no
// deadlines. It is for one goroutine.
type AtOnce struct {
	socket  syscall.RawConn
	writing bool
	step    func(fd uintptr)
	t       transfer
	done    bool
}

// NewAtOnce takes a socket that does not block.
func NewAtOnce(socket syscall.RawConn) *AtOnce {
	a := &AtOnce{socket: socket}
	a.step = func(fd uintptr) {
		if a.writing {
			a.done = a.t.write(fd)
		} else {
			a.done = a.t.read(fd)
		}
	}
	return a
}

// Read returns [ErrWouldWait] if nothing has come. The buffer must not be empty.
func (a *AtOnce) Read(p []byte) (int, error) {
	n, err := a.run(p, false)
	switch {
	case n > 0 || err != nil:
		return n, err
	case a.done:
		return 0, io.EOF
	}
	return 0, ErrWouldWait
}

// WriteWhatFits writes as much as the kernel has room for now.
func (a *AtOnce) WriteWhatFits(p []byte) (int, error) { return a.run(p, true) }

func (a *AtOnce) run(p []byte, writing bool) (int, error) {
	a.writing, a.t.data, a.t.moved, a.t.errno = writing, p, 0, 0
	err := a.socket.Control(a.step)
	a.t.data = nil
	if a.t.errno != 0 {
		err = &net.OpError{Op: "transfer", Net: "tcp", Err: os.NewSyscallError("transfer", a.t.errno)}
	}
	return a.t.moved, err
}
