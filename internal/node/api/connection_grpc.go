package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/peer"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/node/api/conn"
)

// What gRPC holds for a message, beyond its own bytes.
const (
	messageHeaderBytes = 5
	// gRPC keeps each frame of a message apart, at this much a frame. That matters only for frames of
	// under tinyFrameBytes. A message of 1 MiB in frames of one byte would take 64 MiB.
	frameOverheadBytes = 64
	tinyFrameBytes     = 4 * frameOverheadBytes
)

// The frames of HTTP/2.
const (
	largestFrame = 16 << 10 // gRPC ends the connection at the header of a larger one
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
	raw  *conn.Connection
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

func (c *securedConnection) Write(p []byte) (int, error) {
	c.raw.Answering.Add(1)
	defer c.raw.Answering.Add(-1)
	return c.cork.WriteThrough(c.Conn, p)
}

// grpcConnection hands gRPC one frame at a time, and charges for what each will make gRPC hold before gRPC has seen it.
//
// gRPC lets each of a connection's streams send a whole message of 8 MiB but for its last byte, and tells nobody. And since
// headers are compressed, one read of 8 KiB can begin hundreds of calls that take megabytes. So the buffer for reading is
// here and gRPC has none. A connection that is closed for its memory then gets no further than the frame that filled the pool.
type grpcConnection struct {
	*securedConnection
	credentials.AuthInfo
	unfrozenPeriod *conn.UnfrozenPeriod // in which it was opened

	// These belong to gRPC's one reading goroutine.
	reader       *bufio.Reader
	frameLeft    int  // bytes that gRPC may read before the next frame begins
	turnUsed     bool // a frame other than DATA has had the turn
	scratch      int  // gRPC's buffer for frames other than DATA, which never shrinks
	lastStream   uint32
	newest       *grpcCall // until gRPC has judged its headers
	headersEnded bool      // the last frame was the last of those
	// mayBeOld is set on a connection that may have waited out a freeze before it was accepted, until the caller
	// acknowledges gRPC's settings. Whatever follows that was sent after the thaw.
	mayBeOld bool

	// writing is held while gRPC writes, and guards where it is in its frames.
	writing                sync.Mutex
	sentHeader             frameHeader
	sentOfHeader, sentLeft int
	// sentBlock is the size of the headers that are being sent, and largestBlock that of the largest so far.
	sentBlock, largestBlock int

	mu      sync.Mutex
	calls   int                  // that are charged for
	streams map[uint32]*grpcCall // those of them that have not ended on the wire
	lasting int                  // those of the streams that may stay open for long
	// stopWatch ends the wait for a freeze, which begins with the first call that is accepted.
	stopWatch func() bool
	review    *time.Timer
}

// lendingListener gives gRPC connections that may turn out to speak plain frames.
type lendingListener struct{ net.Listener }

func (l lendingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &lentConnection{Connection: accepted.(*conn.Connection)}, nil
}

// lentConnection keeps gRPC from clearing the deadline of a connection that serveFrames has taken back. Its caller would
// otherwise have for ever to show a token.
type lentConnection struct {
	*conn.Connection
	takenBack bool // belongs to the goroutine of gRPC's handshake
}

func (c *lentConnection) SetDeadline(t time.Time) error {
	if c.takenBack {
		return nil
	}
	return c.Connection.SetDeadline(t)
}

// countingCredentials puts a grpcConnection above each handshake, or serves the connection itself if it speaks plain frames.
type countingCredentials struct {
	credentials.TransportCredentials
	server *Server
}

func (c countingCredentials) ServerHandshake(accepted net.Conn) (net.Conn, credentials.AuthInfo, error) {
	lent := accepted.(*lentConnection)
	raw := lent.Connection
	// gRPC sends nobody GOAWAY until every handshake has ended.
	defer context.AfterFunc(c.server.goingAway, func() { _ = raw.Close() })()
	cork := &frames.Cork{Conn: raw}
	above, info, err := c.TransportCredentials.ServerHandshake(cork)
	if err != nil {
		return nil, nil, err
	}
	if c.server.config.TLS != nil {
		above = raw.Decrypted(above)
	}
	secured := &securedConnection{Conn: above, raw: raw, cork: cork, peeked: make([]byte, 1)}
	if _, err := io.ReadFull(above, secured.peeked); err != nil {
		return nil, nil, err
	}
	if secured.peeked[0] == frames.Preface[0] {
		lent.takenBack = true
		c.server.frames.Go(func() { c.server.serveFrames(secured) })
		return nil, nil, credentials.ErrConnDispatched
	}
	counted := &grpcConnection{securedConnection: secured, AuthInfo: info, frameLeft: len(http2.ClientPreface), streams: map[uint32]*grpcCall{}}
	counted.unfrozenPeriod, counted.mayBeOld = c.server.thaw.Period(), c.server.thaw.Recent()
	counted.reader = bufio.NewReaderSize(readerFunc(counted.fill), readBufferBytes)
	counted.reviewToken(c.server, false)
	return counted, counted, nil
}

// revokedGrace is how long a connection whose last token is no longer valid has to show another, and to take its answers.
const revokedGrace = 5 * time.Second

// reviewToken closes the connection once that has passed. Idleness would not do: a caller can keep a call open for good, if it
// never sends the message or never takes the answer.
func (c *grpcConnection) reviewToken(s *Server, wasRevoked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.raw.IsClosed() {
		return
	}
	c.review = time.AfterFunc(revokedGrace, func() {
		if revoked := s.revocationOf(c.raw) != nil; revoked && wasRevoked {
			_ = c.raw.Close()
		} else {
			c.reviewToken(s, revoked)
		}
	})
}

// connectionOf returns the connection of a gRPC call.
func connectionOf(call context.Context) *grpcConnection {
	from, _ := peer.FromContext(call)
	return from.AuthInfo.(*grpcConnection)
}

func (c *grpcConnection) Write(p []byte) (int, error) {
	c.writing.Lock()
	defer c.writing.Unlock()
	n, err := c.securedConnection.Write(p)
	c.noteSent(p[:n])
	return n, err
}

// closeAfterFreeze has the caller open a new connection after a freeze, since this one then takes no writes.
// Its streams and calls have a moment to be told why.
func (c *grpcConnection) closeAfterFreeze() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopWatch == nil && !c.raw.IsClosed() {
		c.stopWatch = context.AfterFunc(c.unfrozenPeriod, func() { time.AfterFunc(conn.HangUpWait, func() { _ = c.raw.Close() }) })
	}
}

func (c *grpcConnection) Close() error {
	err := c.securedConnection.Close()
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.stopWatch != nil {
		c.stopWatch()
	}
	if c.review != nil {
		c.review.Stop()
	}
	return err
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }

// endTurn also waits for a write that is under way. gRPC answers some frames by itself, such as a call with the wrong content
// type, and queues those answers. So a caller who takes nothing must be able to send nothing.
func (c *grpcConnection) endTurn() {
	c.raw.Pause()
	c.turnUsed = false
	c.writing.Lock()
	c.writing.Unlock() //nolint:staticcheck // it only waits
}

// fill reads into the buffer, and begins a turn.
func (c *grpcConnection) fill(p []byte) (int, error) {
	c.endTurn()
	n, err := c.raw.Receive(c.securedConnection, p, 0)
	if n > 0 && !c.raw.Resume() { // TLS may have had these bytes already.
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
	if c.headersEnded {
		c.noteJudged()
	}
	peeked, err := c.reader.Peek(len(frameHeader{}))
	if err != nil {
		return err
	}
	header := frameHeader(peeked)
	length, kind := min(header.length(), largestFrame), header.kind()
	c.frameLeft = len(header) + length
	switch {
	case kind == http2.FrameData:
		c.noteData(header.stream(), length)
	case kind == http2.FrameSettings && length > largestSettings:
		return errSettings
	default:
		if c.turnUsed {
			c.endTurn()
			c.raw.Resume()
		}
		c.turnUsed = true
		if length > c.scratch {
			c.raw.Hold(length - c.scratch)
			c.scratch = length
		}
		err = c.noteReceived(&header)
	}
	if c.raw.IsClosed() {
		return net.ErrClosed
	}
	return err
}

// noteData charges a frame to its call. gRPC drops one that has no call.
func (c *grpcConnection) noteData(stream uint32, length int) {
	c.mu.Lock()
	call := c.streams[stream]
	c.mu.Unlock()
	if call == nil {
		return
	}
	call.update(func() {
		call.arrived = c.raw.LastArrival()
		if call.unread += length; 0 < length && length < tinyFrameBytes {
			call.tinyFrames++
		}
	})
}
