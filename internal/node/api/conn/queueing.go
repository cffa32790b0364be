package conn

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/gate"
)

// A gateway that is short of processor time leaves requests in their sockets for seconds, and they look new once they
// are read. So the kernel is asked when they came, and one that has queued for too long is refused. Three more rules keep
// the others moving:
//
//   - While requests are late the gate is narrow, so that they queue there and hold up nothing that is under way.
//   - An answer does not queue a second time (Connection.BeginAnswer).
//   - A refusal costs over half of what an answer does, and to take only the oldest request can mean to do nothing
//     but refuse. So fresh requests go ahead of the queue, until one is served for each refusalsPerServed refused.
//
// See journal/decisions/a-gateway-that-falls-behind.md.
const (
	// longestQueueing leaves a second for the waits that follow, on the way to a node and back.
	longestQueueing = quota.BurstTimeout - time.Second
	// A request that has queued for lateQueueing is not fresh, and shows that the process has fallen behind.
	lateQueueing      = 250 * time.Millisecond
	refusalsPerServed = 4
	// mostRefusalsOwed bounds how many fresh requests go ahead together.
	mostRefusalsOwed = 16 * refusalsPerServed
	// The kernel is not asked about bytes that are read within promptRead of a read that emptied the socket.
	promptRead = lateQueueing / 2
)

// Arrival is when some bytes reached the machine, or later, as a time since their table was made.
type Arrival time.Duration

// queueing is the part of a connection that times its requests.
type queueing struct {
	joinedOthers bool // there were other strangers when it was opened
	// Each of these is an Arrival.
	lastEmptied, lastArrival, excusedUntil atomic.Int64
}

// shedding is the part of a table that refuses late requests.
type shedding struct {
	// ShedsLate turns it on, and must be set before the table listens. A node leaves it off, since it times requests
	// where they wait for its store and its log.
	ShedsLate bool
	started   time.Time
	// refusalsOwed rises with each refusal, and falls by refusalsPerServed for each request that is served.
	refusalsOwed atomic.Int64
}

func (s *shedding) now() int64 { return int64(time.Since(s.started)) }

func (c *Connection) readAndTime(p []byte) (n int, err error) {
	if c.polled {
		n, err = c.readPolled(p)
	} else {
		n, err = c.Conn.Read(p)
	}
	c.noteArrival(n, len(p))
	return n, err
}

// noteArrival is called after each read, which had room for so many bytes.
func (c *Connection) noteArrival(bytes, room int) {
	if bytes == 0 || !c.table.ShedsLate {
		return
	}
	now := c.table.now()
	arrival := now
	if time.Duration(now-c.lastEmptied.Load()) > promptRead {
		arrival -= int64(sinceLastData(c.socket))
	}
	c.lastArrival.Store(arrival)
	if bytes < room {
		c.lastEmptied.Store(now)
	}
}

// LastArrival returns that of the bytes that were last read.
func (c *Connection) LastArrival() Arrival { return Arrival(c.lastArrival.Load()) }

// ExcuseWait notes that what has arrived so far is not to be refused for the time that it has waited.
func (c *Connection) ExcuseWait() {
	if c.table.ShedsLate {
		c.excusedUntil.Store(c.table.now())
	}
}

func (c *Connection) queuedSince(arrival Arrival) time.Duration {
	return time.Duration(c.table.now() - max(int64(arrival), c.excusedUntil.Load()))
}

// Overdue reports whether a request whose last byte arrived then must be refused. Ask once for each.
func (c *Connection) Overdue(arrival Arrival) bool {
	t := c.table
	if !t.ShedsLate {
		return false
	}
	queued := c.queuedSince(arrival)
	if queued > lateQueueing {
		t.gate.Narrow()
	}
	overdue, owed := queued > longestQueueing, t.refusalsOwed.Load()
	switch {
	case overdue && owed < mostRefusalsOwed:
		t.refusalsOwed.Add(1)
	case !overdue && owed > -mostRefusalsOwed && queued > lateQueueing:
		t.refusalsOwed.Add(-refusalsPerServed)
	}
	return overdue
}

// goAheadIfDue begins the turn for what has just been read, if that is fresh and too few requests are being served.
func (c *Connection) goAheadIfDue() {
	t := c.table
	if t.refusalsOwed.Load() >= refusalsPerServed && c.queuedSince(c.LastArrival()) <= longestQueueing/2 && !c.IsStranger() {
		t.refusalsOwed.Add(-refusalsPerServed)
		c.Turn.BeginAtOnce(c.Account())
	}
}

// BeginAnswer is Begin for a small answer to a request that has had its turn.
func (c *Connection) BeginAnswer(turn *gate.Turn) bool {
	if c.table.ShedsLate {
		turn.BeginAtOnce(c.Account())
	}
	return c.Begin(turn)
}
