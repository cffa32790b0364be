package conn

import (
	"errors"
	"io"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// unsentBytes is what the kernel may hold for a caller beyond the bytes that are on their way to it. Without a bound, each connection
// that takes no answers would keep megabytes there, outside the budget. As it is they stay in the node, where they are charged.
const unsentBytes = 128 << 10

// socketOf returns nil for a connection or a listener that is not the kernel's.
func socketOf(conn io.Closer) syscall.RawConn {
	if socket, is := conn.(syscall.Conn); is {
		if raw, err := socket.SyscallConn(); err == nil {
			return raw
		}
	}
	return nil
}

func addressOf(conn net.Conn) string {
	address, _, _ := net.SplitHostPort(conn.RemoteAddr().String())
	return address
}

func boundUnsent(socket syscall.RawConn) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) {
			_ = unix.SetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, unsentBytes)
		})
	}
}

// unread returns the bytes that the kernel has received from a caller, and holds outside the budget.
func unread(socket syscall.RawConn) (bytes int) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { bytes, _ = unix.IoctlGetInt(int(fd), askUnread) }) // One that is closed holds none.
	}
	return bytes
}

// Unread returns the bytes that the caller has sent and the node has not read.
func (c *Connection) Unread() int { return unread(c.socket) }

// sinceLastData returns how long ago the kernel last received bytes from a caller, or zero if it cannot tell.
func sinceLastData(socket syscall.RawConn) (since time.Duration) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { since = silenceOf(fd) })
	}
	return since
}

// overflowing reports whether a listener's queue is nearly full. Once it is, the kernel ignores new connections, whoever makes them.
func overflowing(socket syscall.RawConn) bool {
	var waiting, most int
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { waiting, most = backlogOf(fd) })
	}
	return waiting > most-most/8
}

// wouldWait reports whether a read (POLLIN) or a write (POLLOUT) would have to wait for the caller.
func wouldWait(socket syscall.RawConn, event int16) (waits bool) {
	if socket != nil {
		_ = socket.Control(func(fd uintptr) { waits = notReady(fd, event) }) // One that is closed waits for nothing.
	}
	return waits
}

// awaitBytes returns once a read would not wait, and leaves the bytes in the kernel.
func awaitBytes(socket syscall.RawConn) {
	if socket != nil {
		_ = socket.Read(func(fd uintptr) bool { return !notReady(fd, unix.POLLIN) }) // The read itself will meet the same error.
	}
}

func notReady(fd uintptr, event int16) bool {
	for {
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: event}}, 0)
		if !errors.Is(err, unix.EINTR) { // On a busy machine, Go's own signals often interrupt it.
			return ready == 0 && err == nil
		}
	}
}
