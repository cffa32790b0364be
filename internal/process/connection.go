package process

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// writeBytes is the most that goes to the kernel in one call.
	writeBytes = 256 << 10
	// readAheadBytes is how far a connection reads ahead of the loop. Beyond it the sender's queue fills.
	readAheadBytes = 4 << 20
)

// connection carries one lane between two processes, both ways.
type connection struct {
	transport *transport
	socket    *gatheringSocket
	stream    io.ReadWriter // the socket, or TLS over it
	closed    atomic.Bool
	forget    func() bool

	// Set by the handshake. There is no route if the peer dialled some other address than the advertised one.
	peer  machine.Sender
	lane  machine.Lane
	route *route
}

func (t *transport) newConnection(socket net.Conn) *connection {
	if tcp, ok := socket.(*net.TCPConn); ok {
		if err := tune(tcp); err != nil {
			t.complain("dead connections will be slow to notice", "", err)
		}
	}
	c := &connection{transport: t, socket: &gatheringSocket{Conn: socket}}
	c.stream = c.socket
	c.forget = context.AfterFunc(t.ctx, func() { _ = socket.Close() })
	t.metrics.opened.Inc()
	t.metrics.connections.Inc()
	return c
}

// close skips TLS's farewell, which could block. A frame cut short is never delivered anyway.
func (c *connection) close() {
	if !c.closed.Swap(true) {
		c.forget()
		_ = c.socket.Close()
		c.transport.metrics.connections.Dec()
	}
}

var writers = sync.Pool{New: func() any { return bufio.NewWriterSize(nil, writeBytes) }}

func (c *connection) send(frames []frame) error {
	w := writers.Get().(*bufio.Writer)
	w.Reset(c)
	for _, f := range frames {
		writeFrame(w, f)
	}
	err := w.Flush()
	w.Reset(nil)
	writers.Put(w)
	if err != nil {
		c.close()
	}
	return err
}

// Write passes p to the kernel in as few calls as may be.
func (c *connection) Write(p []byte) (int, error) {
	for rest := p; len(rest) > 0; rest = rest[min(len(rest), writeBytes):] {
		c.transport.metrics.writes.Inc()
		if err := c.socket.gather(c.stream, rest[:min(len(rest), writeBytes)]); err != nil {
			return 0, err
		}
	}
	return len(p), nil
}

// receive hands what arrives to the loop, until the connection ends.
func (c *connection) receive() {
	defer c.close()
	t, r := c.transport, bufio.NewReaderSize(c.stream, 16<<10)
	for ahead := 0; ; {
		f, err := readFrame(r)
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

// gatheringSocket lets TLS, which makes a system call and so a packet of each 16 KiB record, write
// many records at once.
type gatheringSocket struct {
	net.Conn
	mutex    sync.Mutex // TLS also writes when it reads an alert or a new key
	gathered *[]byte
}

var records = sync.Pool{New: func() any { return new([]byte) }}

// gather writes p to stream, and then all that came of that to the socket.
func (s *gatheringSocket) gather(stream io.Writer, p []byte) error {
	buffer := records.Get().(*[]byte)
	defer records.Put(buffer)
	*buffer = (*buffer)[:0]
	s.mutex.Lock()
	s.gathered = buffer
	s.mutex.Unlock()

	_, err := stream.Write(p)

	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.gathered = nil
	if err == nil {
		_, err = s.Conn.Write(*buffer)
	}
	return err
}

func (s *gatheringSocket) Write(p []byte) (int, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.gathered == nil {
		return s.Conn.Write(p)
	}
	*s.gathered = append(*s.gathered, p...)
	return len(p), nil
}
