package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
)

// What gRPC holds, beyond messages.
const (
	grpcCallBytes   = 32 << 10 // a unary call's goroutine, whose stack grows as it reads the store
	grpcStreamBytes = 16 << 10 // a stream's goroutines
	// A refusal that gRPC makes by itself may quote a header, at four bytes for each of the header's own.
	grpcRefusalBytes   = 4 * limits.HeaderBytes
	messageHeaderBytes = 5
	// gRPC keeps each frame of a message apart, at this much a frame. That matters only for a tiny frame: a frame of
	// under tinyFrameBytes. A message of 1 MiB in frames of one byte would take 64.
	frameOverheadBytes = 64
	tinyFrameBytes     = 4 * frameOverheadBytes
)

// The frames of HTTP/2.
const (
	frameHeaderBytes = 9
	largestFrame     = 16 << 10 // gRPC ends the connection at the header of a larger one
	// gRPC's writer has no turn, and goes through all of a connection's streams for each setting that the caller sends.
	// HTTP/2 defines under ten settings, of six bytes each.
	largestSettings = 16 * 6
)

var errSettings = errors.New("a frame has too many settings")

// framePool has a size of buffer for every half kilobyte that a frame can have. gRPC's own pool would
// keep a frame of 1,025 bytes in 4,096, so that a connection held four times what it is charged for.
func framePool() mem.BufferPool {
	const step = 512
	var sizes []int
	for size := step; size <= largestFrame; size += step {
		sizes = append(sizes, size)
	}
	return mem.NewTieredBufferPool(sizes...)
}

// securedConnection is a connection to the gRPC port, above any TLS.
type securedConnection struct {
	net.Conn
	raw  *connection
	cork *frames.Cork
	// peeked is the first byte, which tells the protocol, until it has been read again.
	peeked []byte
}

func (c *securedConnection) Read(p []byte) (int, error) {
	if len(c.peeked) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.peeked)
	c.peeked = c.peeked[n:]
	return n, nil
}

func (c *securedConnection) Write(p []byte) (int, error) { return c.cork.WriteThrough(c.Conn, p) }

// grpcConnection hands gRPC one frame at a time, and charges for what each will make gRPC hold before gRPC has seen it.
//
// gRPC lets each of a connection's streams send a whole message of 8 MiB but for its last byte, and tells nobody. And since
// headers are compressed, one read of 8 KiB can begin hundreds of calls that take megabytes. So the buffer for reading is
// here and gRPC has none. A connection that is closed for its memory then gets no further than the frame that filled the pool.
type grpcConnection struct {
	*securedConnection
	credentials.AuthInfo

	// These belong to gRPC's one reading goroutine.
	reader    *bufio.Reader
	frameLeft int  // bytes that gRPC may read before the next frame begins
	turnUsed  bool // a frame other than DATA has had the turn
	asked     bool // the last frame ended a call's headers, and the call has not begun
	scratch   int  // gRPC's buffer for frames other than DATA, which never shrinks

	// writing is held while gRPC writes.
	writing sync.Mutex

	mu     sync.Mutex
	unread int
	// tinyFrames is how many may be among the unread bytes. Nothing says which message they were in, so it falls only
	// when fewer bytes than that are unread.
	tinyFrames int
	calls      int
	// refusals may be in the queue of gRPC's writer. They are charged for while it is sending, which is for as long as the caller likes.
	refusals int
	sending  bool
}

// countingCredentials puts a grpcConnection above each handshake, or serves the connection itself if it speaks plain frames.
type countingCredentials struct {
	credentials.TransportCredentials
	server *Server
}

func (c countingCredentials) ServerHandshake(raw net.Conn) (net.Conn, credentials.AuthInfo, error) {
	cork := &frames.Cork{Conn: raw}
	above, info, err := c.TransportCredentials.ServerHandshake(cork)
	if err != nil {
		return nil, nil, err
	}
	secured := &securedConnection{Conn: above, raw: raw.(*connection), cork: cork, peeked: make([]byte, 1)}
	if _, err := io.ReadFull(above, secured.peeked); err != nil {
		return nil, nil, err
	}
	if secured.peeked[0] == frames.Preface[0] {
		c.server.serveFrames(secured)
		return nil, nil, credentials.ErrConnDispatched
	}
	counted := &grpcConnection{securedConnection: secured, AuthInfo: info, frameLeft: len(http2.ClientPreface)}
	counted.reader = bufio.NewReaderSize(readerFunc(counted.fill), readBufferBytes)
	return counted, counted, nil
}

// connectionOf returns the connection of a gRPC call.
func connectionOf(call context.Context) *grpcConnection {
	from, _ := peer.FromContext(call)
	return from.AuthInfo.(*grpcConnection)
}

func (c *grpcConnection) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	var sent int
	c.recount(func() {
		if c.sending = true; len(p) < writeBufferBytes { // gRPC sends less than its buffer only when its queue is empty.
			sent = c.refusals
		}
	})
	defer c.recount(func() { c.sending, c.refusals = false, c.refusals-sent })
	return c.securedConnection.Write(p)
}

// noteRefusal counts a call that has ended without a handler. No more than a connection's streams can be in the queue.
func (c *grpcConnection) noteRefusal() {
	c.recount(func() { c.refusals = min(c.refusals+1, streamsPerConnection) })
}

func (c *grpcConnection) recount(change func()) {
	charged := func() int {
		if c.sending {
			return c.refusals * grpcRefusalBytes
		}
		return 0
	}
	c.mu.Lock()
	before := charged()
	change()
	more := charged() - before
	c.mu.Unlock()
	if more != 0 {
		c.raw.hold(more)
	}
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// endTurn also waits for a write that is under way. gRPC answers some frames by itself, such as a call with the wrong content
// type, and queues those answers. So a caller who takes nothing must be able to send nothing.
func (c *grpcConnection) endTurn() {
	c.raw.pause()
	c.turnUsed = false
	c.writing.Lock()
	c.writing.Unlock() //nolint:staticcheck // it only waits
}

// fill reads into the buffer, and begins a turn.
func (c *grpcConnection) fill(p []byte) (int, error) {
	c.endTurn()
	n, err := c.raw.receive(c.securedConnection, p, 0)
	if n > 0 && !c.raw.resume() { // TLS may have had these bytes already.
		return 0, net.ErrClosed
	}
	return n, err
}

// Read never goes past the end of a frame.
func (c *grpcConnection) Read(p []byte) (int, error) {
	if c.frameLeft == 0 {
		if err := c.beginFrame(); err != nil {
			return 0, err
		}
	}
	n, err := c.reader.Read(p[:min(len(p), c.frameLeft)])
	c.frameLeft -= n
	return n, err
}

// beginFrame charges for the next frame. Unless that is DATA, which gRPC only queues, it has a turn of its own.
func (c *grpcConnection) beginFrame() error {
	if c.asked {
		c.asked = false
		c.noteRefusal()
	}
	header, err := c.reader.Peek(frameHeaderBytes)
	if err != nil {
		return err
	}
	length, kind := min(int(header[0])<<16|int(header[1])<<8|int(header[2]), largestFrame), http2.FrameType(header[3])
	c.frameLeft = frameHeaderBytes + length
	switch {
	case kind == http2.FrameData && length < tinyFrameBytes:
		c.change(length, min(length, 1), 0)
	case kind == http2.FrameData:
		c.change(length, 0, 0)
	case kind == http2.FrameSettings && length > largestSettings:
		return errSettings
	default:
		if c.turnUsed {
			c.endTurn()
			c.raw.resume()
		}
		c.turnUsed = true
		c.asked = (kind == http2.FrameHeaders || kind == http2.FrameContinuation) && http2.Flags(header[4]).Has(http2.FlagHeadersEndHeaders)
		if length > c.scratch {
			c.raw.hold(length - c.scratch)
			c.scratch = length
		}
	}
	if c.raw.isClosed() {
		return net.ErrClosed
	}
	return nil
}

// consumed notes that a handler has finished with a message of so many bytes.
func (c *grpcConnection) consumed(message int) { c.change(-message-messageHeaderBytes, 0, 0) }

// change returns the number of calls.
func (c *grpcConnection) change(unread, tinyFrames, calls int) int {
	c.mu.Lock()
	before := c.unread + c.tinyFrames*frameOverheadBytes
	c.unread, c.calls = max(0, c.unread+unread), c.calls+calls
	if calls < 0 && c.calls == 0 {
		// What was sent to a call that ended early is dropped by gRPC unseen, and would be counted for ever.
		c.unread = 0
	}
	c.tinyFrames = min(c.tinyFrames+tinyFrames, c.unread)
	more := c.unread + c.tinyFrames*frameOverheadBytes - before
	calls = c.calls
	c.mu.Unlock()
	c.raw.arrived(more)
	return calls
}
