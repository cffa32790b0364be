package process

import (
	"bufio"
	"context"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// readAheadBytes is how far a connection reads ahead of the loop. Beyond it the sender's queue fills.
const readAheadBytes = 4 << 20

// connection carries one lane between two processes, both ways.
type connection struct {
	transport *transport
	socket    *socket
	stream    io.ReadWriter // the socket, or TLS over it
	closed    atomic.Bool
	forget    func() bool
	// stuck says that it ended on a packet that did not get through. See narrow.go.
	stuck atomic.Bool

	// Set by the handshake. There is no route if the peer dialled some other address than the advertised one.
	peer  machine.Sender
	lane  machine.Lane
	route *route
	// newestFormat is the highest wire format that the peer reads.
	newestFormat int
}

func (t *transport) newConnection(conn net.Conn) *connection {
	stranger, _ := conn.(Stranger)
	if stranger != nil {
		conn = stranger.Socket()
	}
	tcp := conn.(*net.TCPConn)
	if err := tune(tcp); err != nil {
		t.complain("dead connections will be slow to notice", "", err)
	}
	c := &connection{transport: t, socket: newSocket(tcp, stranger, t.metrics.writes)}
	c.stream = c.socket
	c.forget = context.AfterFunc(t.ctx, func() { _ = tcp.Close() })
	t.metrics.opened.Inc()
	t.metrics.connections.Inc()
	return c
}

// close skips TLS's farewell, which could block. A frame cut short is never delivered anyway.
func (c *connection) close() {
	if c.socket.losesPackets() {
		c.stuck.Store(true)
	}
	if !c.closed.Swap(true) {
		c.forget()
		_ = c.socket.Close()
		c.transport.metrics.connections.Dec()
	}
}

// ready ends the handshake.
func (c *connection) ready() error {
	c.socket.gather()
	return c.socket.SetDeadline(time.Time{})
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, 16<<10) }}

// send writes frames, after whatever an earlier call left behind, and reports whether it left any itself.
func (c *connection) send(manner manner, frames ...frame) (left bool, err error) {
	w := writers.Get().(*bufio.Writer)
	w.Reset(c.stream)
	for _, f := range frames {
		writeFrame(w, f)
	}
	err = w.Flush()
	w.Reset(nil)
	writers.Put(w)
	if err == nil {
		left, err = c.socket.flush(manner)
	}
	if err != nil {
		c.close()
	}
	return left, err
}

// receive hands what arrives to the loop, until the connection ends.
func (c *connection) receive() {
	defer func() {
		c.close()
		if c.stuck.Load() && c.route != nil {
			c.route.open() // before the peer dials, which may not know why the connection ended
		}
	}()
	t, r := c.transport, bufio.NewReaderSize(c.stream, 16<<10)
	arriving := func() { t.loop.post(event{from: &c.peer, topic: machine.TopicArriving}) }
	for ahead := 0; ; {
		f, err := readFrame(r, arriving)
		if err == nil && (f.topic.Lane() != c.lane || !f.topic.Allowed(c.peer.Site, t.self.Site)) {
			err = refusef("%s may not send %s messages to %s on lane %d", c.peer.Site, topicName(f.topic), t.self.Site, c.lane)
		}
		if err == nil && c.newestFormat < t.neededFormat(c.peer.Site) {
			return // The level has risen. The next handshake tells the peer so.
		}
		if err != nil {
			t.failed(c.peer.Address, err)
			return
		}
		if c.route != nil {
			c.route.used.Store(true)
		}
		t.metrics.topic(f.topic).countReceived(f)
		t.loop.post(event{from: &c.peer, topic: f.topic, body: f.body, forCallers: c.lane.ForCallers()})
		ahead += f.weight()
		if ahead > readAheadBytes {
			t.loop.call(func() {}, c.lane.ForCallers())
			ahead = 0
		}
	}
}
