package conn

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/node/api/gate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Connection is a caller's TCP connection, beneath any TLS. It is where callers meet the gate.
//
// Bytes that are read from it are handed over only in a turn, which lasts until the next read. So whatever TLS,
// net/http or gRPC then do with those bytes is done in that turn and charged for, whether or not a handler of
// ours ever hears of it. Code that is about to wait for anything else calls Pause.
type Connection struct {
	net.Conn
	socket  syscall.RawConn
	table   *Table
	address string
	Number  uint64 // rises with each connection
	Opened  machine.Instant
	// Turn is the one in which what was last read is dealt with.
	Turn *gate.Turn
	// bodyTurn is for what is read while a handler runs, and lasts until that has come out of TLS. It belongs to whoever reads.
	bodyTurn *gate.Turn
	closed   chan struct{}
	// handled is set while an HTTP handler has the turn. net/http then keeps a read open to see whether the caller leaves.
	handled atomic.Bool
	isHTTP  atomic.Bool
	wasRead bool // belongs to whoever reads
	// secured is set once a byte has come out of TLS, and undecrypted is what has been read since the last one did.
	secured     atomic.Bool
	undecrypted atomic.Int64
	handshake   handshake
	// Answering counts the server's writes that are under way. A write at any other time is TLS's own.
	Answering   atomic.Int64
	writesOfTLS atomic.Int64

	// Shown is the credential of the last request that had one.
	Shown atomic.Pointer[pb.Credential]

	probation
	queueing
	polling

	mu      sync.Mutex
	owner   *owner // nil once it is closed
	held    int    // bytes of memory
	inbound int    // the part of held that is in messages which have not been admitted
	// privilege is the owner whose one large message at a time is this connection's, if any. See Receive.
	privilege *owner
	credit    time.Duration
}

// Account gives each connection an account of its own within its owner's, so that a quiet one goes before a flood.
//
// Strangers are too many and too short-lived for that: each would have used nothing. Those that wait for their first turn share one
// account, and so wait in one line, and those that have had their chance share another. A handshake that is under way thus goes
// before both, and a caller waits behind a flood once, and not at every step.
func (c *Connection) Account() (gate.Kind, quota.Account) {
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.owner == nil:
		return gate.Stranger, quota.Account{}
	case c.owner.pool.kind == gate.Stranger && !c.OnProbation():
		return gate.Stranger, c.owner.account
	case c.owner.pool.kind == gate.Stranger && !c.heard.Load():
		return gate.Stranger, c.owner.account.Part(0)
	default:
		return c.owner.pool.kind, c.owner.account.Part(c.Number)
	}
}

// Owner names the credential or the address that the connection is charged to. It is empty once that is closed.
func (c *Connection) Owner() string {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.owner == nil {
		return ""
	}
	return c.owner.name
}

// Pause ends the connection's turn, if it has one.
func (c *Connection) Pause() { c.Turn.End() }

// NewTurn returns a further line of work for the connection, such as one of its calls.
func (c *Connection) NewTurn() *gate.Turn { return c.table.gate.NewTurnFrom(c.address, c.closed) }

// Begin waits for a turn in the connection's quota account, whatever the protocol. Each uses up some of its probation.
func (c *Connection) Begin(turn *gate.Turn) bool {
	if !c.judged.Load() {
		c.turns.Add(1)
	}
	return turn.Begin(c.Account())
}

// Resume waits for the connection's next turn, unless it has one. It reports false if the connection closes.
func (c *Connection) Resume() bool {
	if c.Begin(c.Turn); c.IsClosed() {
		c.Pause()
		return false
	}
	c.heard.Store(true)
	return true
}

// Closed is closed when the connection is.
func (c *Connection) Closed() <-chan struct{} { return c.closed }

// IsClosed reports whether the connection has been closed or released.
func (c *Connection) IsClosed() bool { return isClosed(c.closed) }

func isClosed(signal <-chan struct{}) bool {
	select {
	case <-signal:
		return true
	default:
		return false
	}
}

func (c *Connection) Read(p []byte) (int, error) {
	if c.polled {
		return c.readSocket(p)
	}
	if c.bodyTurn.End(); c.handled.Load() {
		n, err := c.readSocket(p)
		if n > 0 && !c.Begin(c.bodyTurn) {
			return 0, net.ErrClosed
		}
		return n, err
	}
	if c.OnProbation() {
		c.awaitStranger()
	} else {
		c.Pause()
	}
	n, err := c.readSocket(p)
	c.noteRead(n)
	c.noteHello(p[:n])
	// One that closes without a word takes a turn too. Its memory is held until then, which slows the accepting of others.
	if (n > 0 || !c.wasRead) && !c.handled.Load() {
		c.goAheadIfDue()
		if c.wasRead = true; !c.Resume() {
			return 0, net.ErrClosed
		}
	}
	return n, err
}

// A write is charged for the time that it took, but for no more than the kernel could need. The rest was a wait for the caller.
const (
	longestSend     = 100 * time.Microsecond
	longestSendByte = 2 * time.Nanosecond
)

func (c *Connection) Write(p []byte) (int, error) {
	if c.polled {
		return c.writePolled(p)
	}
	if c.OnProbation() && c.writes.Add(1) > mostWrites || c.tlsWritesTooOften() {
		_ = c.Close()
		return 0, net.ErrClosed
	}
	if c.OnProbation() {
		c.postponeDeadlines(limits.HeaderTime)
	}
	c.chargeForHello()
	began := time.Now()
	c.writing.Store(true)
	n, err := c.Conn.Write(p)
	c.writing.Store(false)
	_, account := c.Account()
	c.table.usage.Charge(account, min(time.Since(began), longestSend+time.Duration(n)*longestSendByte))
	if err != nil {
		// gRPC would go on to serve the thousands of calls that the caller left in the buffers, though it can answer none.
		_ = c.Close()
	}
	return n, err
}

func (c *Connection) Close() error {
	c.Release()
	return c.Conn.Close()
}

// Hold adds to the memory that the connection holds, or takes from it. It may close this connection or others.
func (c *Connection) Hold(bytes int) { c.change(bytes, 0) }

// Arrived is Hold for the bytes of messages. It is called with their negative once they are admitted or refused.
func (c *Connection) Arrived(bytes int) {
	if c.change(bytes, bytes); bytes < 0 {
		c.yield()
	}
}

func (c *Connection) change(held, inbound int) {
	c.mu.Lock()
	o := c.owner
	if o == nil {
		c.mu.Unlock()
		return
	}
	c.held, c.inbound = c.held+held, c.inbound+inbound
	o.inbound.Add(int64(inbound))
	over := o.pool.held.Add(int64(held)) > o.pool.Limit
	c.mu.Unlock()
	if over && held > 0 {
		c.table.evict(o.pool)
	}
}

// Crowded reports whether the connection should be given no further bulky answer until it has taken some.
func (c *Connection) Crowded() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return int64(c.held) > c.table.Known.share()
}

// Park holds a request that is to wait for memory, unless its owner has a whole share of those already.
func (c *Connection) Park(bytes int) (unpark func(), parked bool) {
	c.mu.Lock()
	o := c.owner
	c.mu.Unlock()
	if o == nil {
		return nil, false
	}
	if o.parked.Add(int64(bytes)) > max(o.pool.share(), int64(bytes)) {
		o.parked.Add(-int64(bytes))
		return nil, false
	}
	c.Hold(bytes)
	return func() {
		c.Hold(-bytes)
		o.parked.Add(-int64(bytes))
	}, true
}

const (
	// smallInbound is what a connection may receive, whatever its owner's other connections hold.
	smallInbound = 32 << 10
	// A connection that others wait for may be silent for mostCredit, and earns creditPerByte: it must keep up 1 MB a second.
	mostCredit    = 100 * time.Millisecond
	creditPerByte = time.Microsecond
)

// Receive reads more of a message, from above TLS. The rest of the message will take so much memory, if that is known.
//
// While an owner's messages that are half received take more than its share, one of its connections is read at a time,
// and the other large messages wait in the kernel. If all were read side by side, the memory would be full before any
// was whole. Nothing is set aside for bytes that have not come, so a client that stalls holds only what it has sent.
//
// A stranger never waits for that. The wait would count as the node's time, so the lobby could not close it, and strangers who
// queued behind each other would keep the whole pool. Those who send much are closed instead, if the pool is full (see evict).
func (c *Connection) Receive(from io.Reader, p []byte, rest int) (int, error) {
	c.mu.Lock()
	o, privileged, credit := c.owner, c.privilege != nil, c.credit
	free := o == nil || o.pool.kind == gate.Stranger || c.inbound <= smallInbound || o.inbound.Load() <= o.pool.share()
	c.mu.Unlock()
	if free {
		if privileged {
			c.yield()
		}
		return from.Read(p)
	}
	if !privileged {
		if c.Pause(); !c.awaitPrivilege(o, rest) {
			return 0, net.ErrClosed
		}
		credit = mostCredit
	}
	began, stalled := time.Now(), time.AfterFunc(credit, c.yield)
	n, err := from.Read(p)
	stalled.Stop()
	c.mu.Lock()
	c.credit = min(mostCredit, credit-time.Since(began)+time.Duration(n)*creditPerByte)
	c.mu.Unlock()
	if err != nil && err != io.EOF || c.IsClosed() {
		c.yield()
	}
	return n, err
}

// awaitPrivilege reports false if the connection closes first.
//
// If the owner's stalled connections leave no room for the rest of the message, it lets smaller ones go ahead for as long
// as a burst may last. Then it goes on, and if that fills the pool, the stalled connections are the largest and are closed.
func (c *Connection) awaitPrivilege(o *owner, rest int) bool {
	for began := time.Now(); ; time.Sleep(mostCredit) {
		select {
		case o.privilege <- struct{}{}:
		case <-c.closed:
			return false
		}
		if o.inbound.Load()+int64(rest) <= o.pool.Limit-o.pool.share() || time.Since(began) > quota.BurstTimeout {
			break
		}
		<-o.privilege
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.privilege = o
	return true
}

// yield lets another of the owner's connections receive a large message.
func (c *Connection) yield() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.yieldLocked()
}

func (c *Connection) yieldLocked() {
	if c.privilege != nil {
		<-c.privilege.privilege
		c.privilege = nil
	}
}
