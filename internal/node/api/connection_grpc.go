package api

import (
	"context"
	"io"
	"net"
	"sync"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"

	"tidewell.dev/homeport/internal/frames"
)

// What gRPC holds, beyond messages.
const (
	grpcCallBytes      = 32 << 10 // a unary call's goroutine, and the most headers that it can have
	grpcStreamBytes    = 16 << 10 // a stream's goroutines. It may stay for days, so its headers are counted.
	messageHeaderBytes = 5
	// gRPC keeps each frame of a message apart, at this much a frame. That matters only for a tiny frame: a frame of
	// under tinyFrameBytes. A message of 1 MiB in frames of one byte would take 64.
	frameOverheadBytes = 64
	tinyFrameBytes     = 4 * frameOverheadBytes
)

// framePool has a size of buffer for every half kilobyte that a frame can have. gRPC's own pool would
// keep a frame of 1,025 bytes in 4,096, so that a connection held four times what it is charged for.
func framePool() mem.BufferPool {
	const step, largestFrame = 512, 16 << 10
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

// grpcConnection counts the bytes of messages that gRPC has received and no handler has finished with.
//
// gRPC lets each of a connection's streams send a whole message of 8 MiB but for its last byte, and tells nobody.
// So this reads along, above TLS, and adds up the lengths of HTTP/2's DATA frames.
type grpcConnection struct {
	*securedConnection
	credentials.AuthInfo

	// Where gRPC's one reading goroutine is in the frames.
	header      [9]byte
	headerRead  int
	toSkip      int
	inData      bool
	inTinyFrame bool

	// writing is held while gRPC writes.
	writing sync.Mutex

	mu     sync.Mutex
	unread int
	// tinyFrames is how many may be among the unread bytes. Nothing says which message they were in, so it falls only
	// when fewer bytes than that are unread.
	tinyFrames int
	calls      int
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
	counted := &grpcConnection{securedConnection: secured, AuthInfo: info, toSkip: len(http2.ClientPreface)}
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
	return c.securedConnection.Write(p)
}

// Read waits for a write that is under way. gRPC answers some frames by itself, such as a call with the wrong content
// type, and queues those answers without limit. So a caller who takes nothing must be able to send nothing.
func (c *grpcConnection) Read(p []byte) (int, error) {
	c.raw.pause()
	c.writing.Lock()
	c.writing.Unlock() //nolint:staticcheck // it only waits
	n, err := c.raw.receive(c.securedConnection, p, 0)
	if n > 0 && !c.raw.resume() { // TLS may have had these bytes already.
		return 0, net.ErrClosed
	}
	if data, tinyFrames := c.dataIn(p[:n]); data > 0 {
		c.change(data, tinyFrames, 0)
	}
	return n, err
}

// dataIn returns how many of the connection's next bytes are the payload of DATA frames, and how many tiny frames end in them.
func (c *grpcConnection) dataIn(next []byte) (data, tinyFrames int) {
	for len(next) > 0 {
		n := min(c.toSkip, len(next))
		if c.toSkip -= n; c.inData {
			data += n
		}
		if c.inTinyFrame && n > 0 && c.toSkip == 0 {
			tinyFrames++
		}
		copied := copy(c.header[c.headerRead:], next[n:])
		next, c.headerRead = next[n+copied:], (c.headerRead+copied)%len(c.header)
		if copied > 0 && c.headerRead == 0 {
			c.toSkip = int(c.header[0])<<16 | int(c.header[1])<<8 | int(c.header[2])
			c.inData = http2.FrameType(c.header[3]) == http2.FrameData
			c.inTinyFrame = c.inData && c.toSkip < tinyFrameBytes
		}
	}
	return data, tinyFrames
}

// consumed notes that a handler has finished with a message of so many bytes.
func (c *grpcConnection) consumed(message int) { c.change(-message-messageHeaderBytes, 0, 0) }

// beginCall counts a call that takes so many bytes, until the function that it returns is called.
func (c *grpcConnection) beginCall(bytes int) (end func()) {
	c.change(0, 0, 1)
	c.raw.hold(bytes)
	return func() {
		c.change(0, 0, -1)
		c.raw.hold(-bytes)
	}
}

func (c *grpcConnection) change(unread, tinyFrames, calls int) {
	c.mu.Lock()
	before := c.unread + c.tinyFrames*frameOverheadBytes
	c.unread, c.calls = max(0, c.unread+unread), c.calls+calls
	if calls < 0 && c.calls == 0 {
		// What was sent to a call that ended early is dropped by gRPC unseen, and would be counted for ever.
		c.unread = 0
	}
	c.tinyFrames = min(c.tinyFrames+tinyFrames, c.unread)
	more := c.unread + c.tinyFrames*frameOverheadBytes - before
	c.mu.Unlock()
	c.raw.arrived(more)
}

// countStream is the interceptor of every streaming call.
func countStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	headers, _ := metadata.FromIncomingContext(stream.Context())
	defer connectionOf(stream.Context()).beginCall(grpcStreamBytes + headersBytes(headers))()
	return handler(service, stream)
}
