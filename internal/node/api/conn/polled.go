package conn

import (
	"net"
	"syscall"

	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/system/quiet"
)

// polling is the part of a connection that a poller of package lean uses. Such a connection has shown a valid token. It
// is read and written in the poller's turn, which its owner pays for, and never waits for its caller.
// It belongs to whoever reads.
type polling struct {
	polled bool
	atOnce *quiet.AtOnce
	// emptied says that the socket had no more, when it was last read.
	emptied bool
	// unsent is what the kernel had no room for. The connection is charged for it.
	unsent []byte
}

var _ lean.Pollable = (*HTTPConnection)(nil)

// leastToPoll is how many connections a credential has before a poller is worth its descriptors.
const leastToPoll = 4

// Team implements [lean.Pollable]. The connections of a team have last shown the same token.
func (c *HTTPConnection) Team() (team string, socket syscall.RawConn) {
	raw := c.Raw
	shown := raw.Shown.Load()
	if shown == nil || raw.socket == nil || !raw.judged.Load() {
		return "", nil
	}
	raw.table.mu.Lock()
	defer raw.table.mu.Unlock()
	raw.mu.Lock()
	defer raw.mu.Unlock()
	if o := raw.owner; o == nil || o.pool != &raw.table.Known || o.name != shown.Name || len(o.connections) < leastToPoll {
		return "", nil
	}
	return string(shown.SecretHash), raw.socket
}

// BeginPolling implements [lean.Pollable].
func (c *HTTPConnection) BeginPolling() {
	c.Raw.Pause()
	c.Raw.polled = true
	if c.Raw.atOnce == nil {
		c.Raw.atOnce = quiet.NewAtOnce(c.Raw.socket)
	}
}

// MayHaveMore implements [lean.Pollable].
func (c *HTTPConnection) MayHaveMore() { c.Raw.emptied = false }

// Lags implements [lean.Pollable].
func (c *HTTPConnection) Lags() bool { return c.Raw.unsent != nil }

// IsClosed implements [lean.Pollable].
func (c *HTTPConnection) IsClosed() bool { return c.Raw.IsClosed() }

// EndPolling implements [lean.Pollable].
func (c *HTTPConnection) EndPolling(unserved []byte) {
	c.Raw.polled = false
	c.count(unserved)
}

// HeldUpNext implements [lean.Pollable].
func (c *HTTPConnection) HeldUpNext() { c.Raw.ExcuseWait() }

// CatchUp implements [lean.Pollable].
func (c *HTTPConnection) CatchUp() error {
	raw := c.Raw
	unsent := raw.unsent
	if unsent == nil {
		return nil
	}
	raw.unsent = nil
	defer raw.Hold(-len(unsent))
	raw.Answering.Add(1)
	defer raw.Answering.Add(-1)
	_, err := raw.Write(unsent)
	raw.ExcuseWait()
	return err
}

// readPolled spares the call that would only find the socket empty. The poller hears of whatever comes later.
func (c *Connection) readPolled(p []byte) (int, error) {
	if c.emptied {
		return 0, quiet.ErrWouldWait
	}
	n, err := c.atOnce.Read(p)
	c.emptied = n < len(p)
	return n, err
}

// writePolled keeps what does not fit, since TLS cannot go on after a write that has failed.
func (c *Connection) writePolled(p []byte) (n int, err error) {
	if c.tlsWritesTooOften() {
		err = net.ErrClosed
	} else if c.unsent == nil {
		n, err = c.atOnce.WriteWhatFits(p)
	}
	if err != nil {
		_ = c.Close()
		return n, err
	}
	if n < len(p) {
		c.unsent = append(c.unsent, p[n:]...)
		c.Hold(len(p) - n)
	}
	return len(p), nil
}
