package conn

import (
	"context"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/node/api/lean"
)

// UntilHangUp returns a context that also ends when the caller hangs up, and a function that ends it and the watch.
//
// An HTTP server notices a hang-up by reading on, and stops at the first byte that it gets. So it misses the hang-up of a
// caller that has sent a further request, and would start that request too. The kernel knows, whatever is still unread.
func (c *Connection) UntilHangUp(ctx context.Context) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var look func()
	look = func() {
		if ctx.Err() != nil || c.HasHungUp() {
			cancel()
		} else {
			time.AfterFunc(lean.WatchDelay, look)
		}
	}
	if c.HasHungUp() {
		cancel()
	}
	second := time.AfterFunc(lean.WatchDelay, look) // Most requests end sooner, and then need no goroutine for it.
	return ctx, func() {
		second.Stop()
		cancel()
	}
}

// HasHungUp reports whether the caller has sent its last byte.
func (c *Connection) HasHungUp() (gone bool) {
	if c.socket == nil {
		return false
	}
	err := c.socket.Control(func(fd uintptr) {
		polled := []unix.PollFd{{Fd: int32(fd), Events: pollHangUp}}
		_, _ = unix.Poll(polled, 0) // If it is interrupted, the next look will tell.
		gone = polled[0].Revents&(pollHangUp|unix.POLLHUP|unix.POLLERR) != 0
	})
	return gone || err != nil
}
