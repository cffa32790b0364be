package conn

import (
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// probation is the start of a connection, until its first token has been judged. It tells the time that the caller takes from the
// time that the node takes, so that only the first counts: toward eviction (see lobby), and toward the deadline for the headers.
type probation struct {
	judged atomic.Bool
	// received is the bytes that were read until then, and buffered is what the connection is charged for them.
	received, buffered atomic.Int64
	turns, writes      atomic.Int64
	heard              atomic.Bool // it has had a turn
	reading, writing   atomic.Bool
	// These say whether the server has set a deadline.
	readTimed, writeTimed atomic.Bool

	waited time.Duration // for the caller; it belongs to whoever reads
	stalls int           // belongs to the lobby
}

// A caller sends usualBytes at most before its token is read: a handshake, and a TLS record that has the headers. One that has sent
// twice that is no longer on probation. A read counts for leastRead, so that nobody can send them one by one.
// One read can have thousands of frames with a turn each, so probation also ends after mostTurns.
const (
	usualBytes = 24 << 10
	leastRead  = 2 << 10
	mostTurns  = 48
	// TLS answers each change of key by itself, and one turn can have hundreds of those. No honest caller causes mostWrites.
	mostWrites = 2 * mostTurns
)

// noteRead charges for bytes beyond the usual, twice as a buffer's room doubles. TLS would keep a hello of 64 KiB, and tell nobody.
func (c *Connection) noteRead(bytes int) {
	if c.judged.Load() {
		return
	}
	if beyond := min(c.received.Add(int64(max(bytes, leastRead)))-usualBytes, int64(bytes)); beyond > 0 {
		c.buffered.Add(2 * beyond)
		c.Hold(2 * int(beyond))
	}
}

// stalling reports whether it is the caller's own doing that the connection is still a stranger's: it has had its chance to show a
// token, or the node is waiting for it. Bytes stay in the kernel until reading is cleared, so a goroutine that runs late is no stall.
func (c *Connection) stalling() bool {
	switch {
	case !c.OnProbation():
		return true
	case c.handled.Load(): // The read that net/http keeps open may have begun before the handler did.
		return false
	case c.writing.Load():
		return c.Backlogged()
	default:
		return c.reading.Load() && wouldWait(c.socket, unix.POLLIN) && c.reading.Load()
	}
}

// Backlogged reports whether a write is waiting for the caller to read.
func (c *Connection) Backlogged() bool { return c.writing.Load() && wouldWait(c.socket, unix.POLLOUT) }

// HadItsChance notes that a request has been judged. If the connection is still a stranger's, that is no longer for want of being heard.
func (c *Connection) HadItsChance() {
	if !c.judged.Load() {
		c.judged.Store(true)
		c.Hold(-int(c.buffered.Swap(0)))
	}
}

// OnProbation reports whether the caller has yet to have its chance to show a token.
func (c *Connection) OnProbation() bool {
	return !c.judged.Load() && c.received.Load() <= 2*usualBytes && c.turns.Load() <= mostTurns
}

// IsStranger reports whether the connection has shown no valid token.
func (c *Connection) IsStranger() bool {
	kind, _ := c.Account()
	return kind == gate.Stranger
}

// awaitStranger returns once a read would not wait. It keeps the turn if none would now, since TLS takes a hello in several reads.
func (c *Connection) awaitStranger() {
	if c.socket != nil && !wouldWait(c.socket, unix.POLLIN) {
		c.postponeDeadlines(limits.HeaderTime)
		return
	}
	c.Pause()
	left, began := limits.HeaderTime-c.waited, time.Now()
	c.postponeDeadlines(left)
	c.reading.Store(true)
	awaitBytes(c.socket)
	c.reading.Store(false)
	if wouldWait(c.socket, unix.POLLIN) {
		return // The caller's time is up, as the read will find.
	}
	// The bytes may have come long ago, and this goroutine be late. If the deadline has passed, the caller gets the benefit of the doubt.
	if waited := time.Since(began); waited < left {
		c.waited += waited
	}
	c.postponeDeadlines(limits.HeaderTime)
}

// postponeDeadlines moves those that are set. It ignores errors, since the next read or write will meet them too.
func (c *Connection) postponeDeadlines(fromNow time.Duration) {
	if c.readTimed.Load() {
		_ = c.Conn.SetReadDeadline(time.Now().Add(fromNow))
	}
	if c.writeTimed.Load() {
		_ = c.SetWriteDeadline(time.Now().Add(fromNow))
	}
}

func (c *Connection) SetReadDeadline(t time.Time) error {
	c.readTimed.Store(!t.IsZero())
	return c.Conn.SetReadDeadline(t)
}

func (c *Connection) SetDeadline(t time.Time) error {
	c.readTimed.Store(!t.IsZero())
	c.writeTimed.Store(!t.IsZero())
	return c.Conn.SetDeadline(t)
}
