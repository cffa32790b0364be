package process

import (
	"context"
	"errors"
	"net"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

const (
	// A route takes no more messages while this much waits in it. What is urgent is small, and useless when late.
	queueBytes        = 32 << 20
	controlQueueBytes = 4 << 20
	// directBytes is the largest message that the loop encrypts and writes itself.
	directBytes = 64 << 10
)

// route is the way to one peer on one lane, over the newest connection with that peer, whichever end dialled.
//
// The loop writes a small message itself, if the kernel takes it at once. Handed to a goroutine, it
// would not leave until the loop rested whenever the node's other cores were busy. All else goes
// through a queue to the route's goroutine, which dials, waits, and writes many messages together.
type route struct {
	routeKey
	transport *transport
	ctx       context.Context
	cancel    context.CancelFunc
	wake      chan struct{}
	used      atomic.Bool

	mutex      sync.Mutex
	queue      []frame
	queued     int
	busy       bool // the goroutine has something to write, and until it has, the loop may not
	connection *connection
	// wasStuck says that the last connection ended stuck, and that none has been dialled or taken since.
	wasStuck bool
	// stopDial is set while this end dials, and greeting from when that dial has reached the peer.
	stopDial context.CancelFunc
	greeting bool
}

func newRoute(t *transport, key routeKey) *route {
	r := &route{routeKey: key, transport: t, wake: make(chan struct{}, 1)}
	r.ctx, r.cancel = context.WithCancel(t.ctx)
	return r
}

func (r *route) send(f frame) {
	limit, metrics := queueBytes, r.transport.metrics.topic(f.topic)
	if r.lane == machine.LaneControl {
		limit = controlQueueBytes
	}
	c := r.current()
	r.mutex.Lock()
	defer r.mutex.Unlock()
	switch {
	case c != nil && !r.busy && len(f.body) <= directBytes:
		var err error
		r.busy, err = c.send(withoutWaiting, f)
		metrics.count(f, err == nil)
	case r.queued < limit:
		r.queue, r.queued, r.busy = append(r.queue, f.kept()), r.queued+f.weight(), true
	default:
		metrics.count(f, false)
	}
	if r.busy {
		signal(r.wake)
	}
}

// open has the route connect though it has nothing to send.
func (r *route) open() {
	if r.current() == nil {
		signal(r.wake)
	}
}

func (r *route) run() {
	// Closing the connection is also what ends a write that is stuck.
	context.AfterFunc(r.ctx, func() {
		if c := r.current(); c != nil {
			c.close()
		}
	})
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-r.wake:
		}
		c := r.current()
		if c == nil {
			c = r.connect()
		}
		r.drain(c)
	}
}

// drain writes out the queue, or drops it if there is no connection.
func (r *route) drain(c *connection) {
	r.mutex.Lock()
	frames, busy := r.queue, r.busy
	r.queue, r.queued = nil, 0
	select {
	case <-r.wake: // it was for these frames
	default:
	}
	r.mutex.Unlock()
	if !busy {
		return
	}

	err := net.ErrClosed
	if c != nil {
		// A write that failed may have arrived in part, so it is never repeated.
		_, err = c.send(waiting, frames...)
	}
	for _, f := range frames {
		r.transport.metrics.topic(f.topic).count(f, err == nil)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.busy = len(r.queue) > 0
}

// sending reports whether there is something to write, and a connection to write it to.
func (r *route) sending() bool {
	connected := r.current() != nil
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return connected && r.busy
}

// current returns the route's connection, if it has one that is open.
func (r *route) current() *connection {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection != nil && r.connection.closed.Load() {
		r.wasStuck = r.connection.stuck.Load()
		r.connection = nil
	}
	return r.connection
}

// nextDialer returns the dialer for the first attempt of a dial.
func (r *route) nextDialer() net.Dialer {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	wasStuck := r.wasStuck
	r.wasStuck = false
	if wasStuck && r.lane != machine.LaneProbe {
		return smallPacketDialer
	}
	return net.Dialer{}
}

// connect dials, until that succeeds, fails, or is overtaken by the peer's own dial.
func (r *route) connect() *connection {
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	r.setDial(cancel, false)
	defer r.setDial(nil, false)
	if c := r.current(); c != nil {
		return c
	}

	t := r.transport
	socket, err := t.dial(ctx, r.peer, r.nextDialer())
	if err != nil {
		t.failed(r.peer.Address, err)
		return r.current()
	}
	r.setDial(cancel, true)
	c := t.newConnection(socket)
	abandon := context.AfterFunc(ctx, c.close)
	err = t.greet(c, r.routeKey)
	if abandon() && err == nil {
		r.adopt(c)
		t.running.Go(c.receive)
		return c
	}
	c.close()
	r.setDial(cancel, false)
	t.failed(r.peer.Address, err)
	// If the dials crossed, the peer's is about to arrive. If not, there is no hurry to fail again.
	if _, refused := errors.AsType[refusal](err); refused || errors.Is(err, errCrossed) {
		clock.Sleep(ctx, dialRound)
	} else {
		clock.Sleep(ctx, dialGap)
	}
	return r.current()
}

func (r *route) setDial(stop context.CancelFunc, greeting bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stopDial, r.greeting = stop, greeting
}

// crossed reports whether a connection from the peer should give way to the one that this end is
// opening. When both ends dial at once, the lower address wins.
func (r *route) crossed() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.greeting && r.transport.self.Address < r.peer.Address
}

// adopt makes c the route's connection. A peer dials only when it has none, so any older one is dead.
func (r *route) adopt(c *connection) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.connection != nil {
		r.connection.close()
	}
	r.connection, c.route = c, r
	r.wasStuck = false
	if r.stopDial != nil {
		r.stopDial()
	}
	if r.ctx.Err() != nil {
		c.close()
	}
}
