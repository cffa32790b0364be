package lean

import (
	"errors"
	"net/http"
	"runtime/debug"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"tidewell.dev/homeport/internal/node/api/plain"
	"tidewell.dev/homeport/internal/system/poll"
	"tidewell.dev/homeport/internal/system/quiet"
)

// A busy connection does not wait for its next request itself. It joins a poller: one goroutine that reads whatever has
// come on many connections, has all of that served, and then writes the answers. That is a pass. What a request would
// otherwise pay for alone is then paid once a pass: a turn at the gate, a wake-up, the clock, the hand-over to the core
// or to the nodes, and bringing each stage's code into the processor's cache.
//
// A poller never waits for a caller, and has no timeouts. It takes only a request that is plain, fits in the connection's
// buffer and has nothing behind it, and it consumes no byte of that until it has the answer. In any other case the
// connection goes back to its own goroutine, which begins with the same bytes.
// See journal/decisions/passes-over-many-connections.md.

// Passes serves the requests of one poller. Its methods are called on that poller's goroutine.
type Passes interface {
	// Begin waits until a pass may run, and reports whether it may take new requests.
	Begin() (open bool)
	// Serve must see that each call is answered or declined, in this pass or in a later one.
	Serve([]*Call)
	End()
	// Close follows the last pass. Calls that are still open were of connections that have been closed.
	Close()
}

const (
	// passLength bounds the requests of a pass.
	passLength = 32
	// flushBytes of answers are written without waiting for the end of the pass.
	flushBytes = 32 << 10
	// A connection that has had no answer for idleTime goes back to its goroutine.
	idleTime = time.Second
)

// member is a connection's stay with a poller.
type member struct {
	of     *connection
	conn   Pollable
	socket syscall.RawConn
	left   chan struct{} // is closed at the end of the stay

	key        int32
	ready      bool // it is among the poller's
	more       bool // bytes have come since it was read
	ended      bool // its caller has hung up
	gone       bool // the stay is over
	call       *Call
	answeredAt time.Time
	served     int

	// What its goroutine is to do next: send an answer and then call sent, and close the connection.
	answer []byte
	sent   func()
	closes bool
}

// poller belongs to its goroutine.
type poller struct {
	server *Server
	team   string
	set    *poll.Set
	passes Passes

	// These are guarded by the lock of the server's teams.
	size       int
	joining    []*member
	hasJoiners atomic.Bool
	spare      int // sweeps in a row
	retired    bool

	members []*member // by key, with nil for a key that is free
	free    []int32
	ready   []*member
	excess  int // members that are to leave after their next answer

	now, swept time.Time
	busy       time.Duration // since the last sweep
	closing    bool          // the server drains

	calls, spareCalls []*Call
	out               []byte
	outgoing          []outgoing
}

// outgoing is an answer that ends at some place in the poller's buffer.
type outgoing struct {
	to  *member
	end int
}

func (p *poller) run() {
	defer p.set.Close()
	defer p.passes.Close()
	p.set.Run(WatchDelay, p.step)
}

func (p *poller) step() (goOn bool) {
	open := p.passes.Begin()
	defer p.passes.End()
	p.now, p.closing = time.Now(), p.server.draining.Err() != nil
	p.pass(open && !p.closing)
	now := time.Now()
	p.busy += now.Sub(p.now)
	return now.Sub(p.swept) < WatchDelay || p.sweep(now, open && !p.closing)
}

func (p *poller) pass(open bool) {
	defer p.survive()
	for _, m := range p.takeJoiners() {
		p.admit(m)
	}
	p.set.Ready(p.noteEvent)
	if len(p.ready) > passLength { // A quiet connection then goes before a flood, as it would at the gate.
		slices.SortFunc(p.ready, func(a, b *member) int { return a.answeredAt.Compare(b.answeredAt) })
	}
	count := min(len(p.ready), passLength)
	for _, m := range p.ready[:count] {
		m.ready = false
		p.receive(m, open)
	}
	p.ready = slices.Delete(p.ready, 0, count)
	p.passes.Serve(p.calls)
	p.calls = slices.Delete(p.calls, 0, len(p.calls))
	p.flush()
	if len(p.ready) > 0 {
		p.set.Again()
	}
}

// survive closes the poller's connections if a request has made it panic, as net/http closes the one.
func (p *poller) survive() {
	failure := recover()
	if failure == nil {
		return
	}
	p.server.full.ErrorLog.Printf("http: panic in a pass: %v\n%s", failure, debug.Stack())
	for _, m := range p.members {
		if m != nil {
			p.drop(m)
		}
	}
	p.ready, p.calls = nil, nil
	p.out, p.outgoing = nil, nil
}

func (p *poller) admit(m *member) {
	if last := len(p.free) - 1; last >= 0 {
		m.key, p.free = p.free[last], p.free[:last]
	} else {
		m.key, p.members = int32(len(p.members)), append(p.members, nil)
	}
	p.members[m.key], m.answeredAt = m, p.now
	if p.set.Add(m.socket, m.key) != nil {
		p.release(m)
		return
	}
	p.noteEvent(poll.Event{Key: m.key}) // TLS may have read ahead.
}

func (p *poller) noteEvent(event poll.Event) {
	if m := p.members[event.Key]; m != nil {
		m.more, m.ended = true, m.ended || event.Ended
		p.queue(m)
	}
}

// queue has a member read in a coming pass, unless that must wait for its answer.
func (p *poller) queue(m *member) {
	if !m.ready && m.call == nil {
		m.ready = true
		p.ready = append(p.ready, m)
	}
}

// receive reads what has come on a connection, and makes a call of it if it is a whole request.
func (p *poller) receive(m *member, open bool) {
	if m.gone {
		return
	}
	if !open || m.ended {
		p.release(m)
		return
	}
	m.more = false
	m.conn.MayHaveMore()
	arrived, err := m.of.reader.Peek(readBytes)
	if !errors.Is(err, quiet.ErrWouldWait) || m.conn.Lags() {
		p.release(m)
		return
	}
	call := p.newCall(m)
	whole, isPlain := call.head.parse(arrived, p.server.prefix)
	size := call.Bytes()
	switch {
	case whole && isPlain && size == len(arrived):
		call.Body = arrived[call.head.headBytes:]
		m.call, p.calls = call, append(p.calls, call)
		return
	case whole && (!isPlain || size < len(arrived) || size >= readBytes):
		p.release(m)
	}
	p.recycle(call)
}

// flush writes the answers that have been given.
func (p *poller) flush() {
	start := 0
	for _, o := range p.outgoing {
		m := o.to
		_, err := m.conn.Write(p.out[start:o.end])
		start = o.end
		m.closes = m.closes || err != nil
		switch {
		case m.closes || m.conn.Lags():
			p.release(m)
		case p.excess > 0:
			p.excess--
			p.release(m)
		case m.more:
			p.queue(m)
		}
	}
	p.out, p.outgoing = p.out[:0], slices.Delete(p.outgoing, 0, len(p.outgoing))
}

// sweep lets go of the connections that are idle or done with, and reports whether the poller goes on.
func (p *poller) sweep(now time.Time, open bool) (goOn bool) {
	var own Conn
	for _, m := range p.members {
		switch {
		case m == nil:
		case m.conn.IsClosed() || m.of.ctx.Err() != nil || m.ended && m.call != nil:
			p.drop(m)
		case m.call == nil && (!open || now.Sub(m.answeredAt) > idleTime):
			p.release(m)
		default:
			own = m.conn
		}
	}
	if p.closing {
		p.spare = spareSweeps
	}
	busy := float64(p.busy) / float64(now.Sub(p.swept))
	p.busy, p.swept = 0, now
	var ends bool
	p.excess, ends = p.rebalance(busy, own)
	return !ends
}

// release gives a connection back to its goroutine.
func (p *poller) release(m *member) {
	p.set.Remove(m.socket)
	p.members[m.key], p.free = nil, append(p.free, m.key)
	m.gone = true
	p.noteLeft()
	close(m.left)
}

// drop has a connection closed, and tells its request that nobody waits for it.
func (p *poller) drop(m *member) {
	m.closes = true
	m.of.cancel()
	if call := m.call; call != nil { // It may wait on, and nobody would be charged for the connection that it kept.
		call.head.reset()
		call.member = nil
	}
	p.release(m)
}

// Call is a request that a poller has read. It is for that poller's goroutine, until it has been answered or declined.
type Call struct {
	*plain.Request
	head   head
	poller *poller
	member *member // nil once its connection has been dropped
}

func (p *poller) newCall(m *member) (call *Call) {
	if last := len(p.spareCalls) - 1; last >= 0 {
		call, p.spareCalls = p.spareCalls[last], p.spareCalls[:last]
	} else {
		call = &Call{poller: p}
		call.Request = &call.head.Request
	}
	call.member = m
	return call
}

func (p *poller) recycle(call *Call) {
	call.head.reset()
	call.member = nil
	if len(p.spareCalls) < 4*passLength {
		p.spareCalls = append(p.spareCalls, call)
	}
}

// Bytes returns how many it had on the wire.
func (call *Call) Bytes() int { return call.head.headBytes + call.head.bodyBytes }

// Conn returns the call's connection.
func (call *Call) Conn() Conn { return call.member.conn }

// Gone is closed if the caller hangs up, or the connection is closed.
func (call *Call) Gone() <-chan struct{} { return call.member.of.ctx.Done() }

// Decline leaves the request to the connection's own goroutine, which serves it from the start.
func (call *Call) Decline() {
	p, m := call.poller, call.member
	p.recycle(call)
	if m != nil {
		m.call = nil
		p.release(m)
	}
}

// Answer sends a copy of an answer, by the end of the pass.
func (call *Call) Answer(a *plain.Answer) {
	p := call.poller
	if m := call.finish(a.Last); m != nil {
		p.out = p.appendAnswer(p.out, a)
		p.outgoing = append(p.outgoing, outgoing{m, len(p.out)})
	}
	if len(p.out) >= flushBytes {
		p.flush()
	}
}

// AnswerApart has the connection's own goroutine send a copy of a large answer. It calls sent once that copy is garbage.
func (call *Call) AnswerApart(a *plain.Answer, sent func()) {
	p := call.poller
	m := call.finish(a.Last)
	if m == nil {
		sent()
		return
	}
	m.answer, m.sent = p.appendAnswer(nil, a), sent
	p.release(m)
}

// finish consumes the request. It returns nil if the connection has been dropped.
func (call *Call) finish(last bool) *member {
	p, m := call.poller, call.member
	defer p.recycle(call)
	if m == nil {
		return nil
	}
	if m.call = nil; m.more {
		m.conn.HeldUpNext()
	}
	_, _ = m.of.reader.Discard(call.Bytes()) // They are in its buffer.
	m.of.posted = call.Method == http.MethodPost
	m.answeredAt, m.closes = p.now, last || p.closing
	m.served++
	return m
}

func (p *poller) appendAnswer(out []byte, a *plain.Answer) []byte {
	out = append(appendStatus(out, a.Status), a.Head...)
	if p.closing && !a.Last {
		out = append(out, "Connection: close\r\n"...)
	}
	return append(append(appendDate(out, p.now), lineEnd...), a.Body...)
}
