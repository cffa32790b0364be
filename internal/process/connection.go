package process

import (
	"context"
	"fmt"
	"net"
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
	stream    net.Conn // the socket, or TLS over it
	messages  messages
	ctx       context.Context
	cancel    context.CancelFunc
	closed    atomic.Bool
	forget    func() bool

	// Set by the handshake. There is no route if the peer dialled some other address than the advertised one.
	peer  machine.Sender
	lane  machine.Lane
	route *route
}

func (t *transport) newConnection(conn net.Conn) *connection {
	tcp := conn.(*net.TCPConn)
	if err := tune(tcp); err != nil {
		t.complain("dead connections will be slow to notice", "", err)
	}
	c := &connection{transport: t, socket: newSocket(tcp, t.metrics.writes)}
	c.stream = c.socket
	c.ctx, c.cancel = context.WithCancel(t.ctx)
	c.forget = context.AfterFunc(t.ctx, func() { _ = tcp.Close() })
	t.metrics.opened.Inc()
	t.metrics.connections.Inc()
	return c
}

// close skips TLS's farewell, which could block. A frame cut short is never delivered anyway.
func (c *connection) close() {
	if !c.closed.Swap(true) {
		c.forget()
		c.cancel()
		_ = c.socket.Close()
		c.transport.metrics.connections.Dec()
	}
}

// ready ends the handshake, and has open start the stream.
func (c *connection) ready(open func() error) error {
	if err := c.socket.SetDeadline(time.Time{}); err != nil {
		return err
	}
	return open()
}

// send hands frames to gRPC, which waits if the stream's window is full.
func (c *connection) send(frames ...frame) error {
	for _, f := range frames {
		if err := c.messages.SendMsg(f); err != nil {
			c.close()
			return err
		}
	}
	return nil
}

// receive hands what arrives to the loop, until the connection ends.
func (c *connection) receive() {
	defer c.close()
	t := c.transport
	for ahead := 0; ; {
		var f frame
		err := c.messages.RecvMsg(&f)
		if err == nil && (f.topic.Lane() != c.lane || !f.topic.Allowed(c.peer.Site, t.self.Site)) {
			err = refusal(fmt.Sprintf("%s may not send %s messages to %s on lane %d", c.peer.Site, topicName(f.topic), t.self.Site, c.lane))
		}
		if err != nil {
			t.failed(c.peer.Address, err)
			return
		}
		if c.route != nil {
			c.route.used.Store(true)
		}
		t.metrics.topic(f.topic).countReceived(f)
		t.loop.post(event{from: &c.peer, topic: f.topic, body: f.body})
		if ahead += f.weight(); ahead > readAheadBytes {
			t.loop.Call(func() {})
			ahead = 0
		}
	}
}
