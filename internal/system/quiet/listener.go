package quiet

import (
	"errors"
	"net"
	"syscall"
)

// Listener accepts TCP connections that are read and written quietly.
type Listener struct {
	net.Listener
	// Yield, if set, is called after each read and before each write, and may block. A quiet call never gives up its
	// thread, so this is the one place where a connection that is never idle can be made to.
	Yield func()
}

// Accept implements net.Listener.
func (l Listener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if tcp, ok := accepted.(*net.TCPConn); ok {
		return conn{tcp, NewStream(tcp), l.Yield}, nil
	}
	return accepted, err
}

// SyscallConn implements syscall.Conn.
func (l Listener) SyscallConn() (syscall.RawConn, error) {
	if socket, is := l.Listener.(syscall.Conn); is {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

// Conn returns a TCP connection that is read and written quietly, and any other as it is.
func Conn(dialled net.Conn) net.Conn {
	if tcp, ok := dialled.(*net.TCPConn); ok {
		return conn{tcp, NewStream(tcp), nil}
	}
	return dialled
}

type conn struct {
	*net.TCPConn
	stream *Stream
	yield  func()
}

func (c conn) Read(p []byte) (int, error) {
	if c.yield != nil {
		defer c.yield()
	}
	return c.stream.Read(p)
}

func (c conn) Write(p []byte) (int, error) {
	if c.yield != nil {
		c.yield()
	}
	return c.stream.Write(p)
}
