package api

import (
	"context"
	"encoding/binary"
	"errors"

	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/encoding"
	"google.golang.org/grpc/status"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/conn"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// What gRPC holds for a call, beyond its headers and messages.
const (
	grpcCallBytes   = 32 << 10 // a unary call's goroutine, whose stack grows as it reads the store
	grpcStreamBytes = 16 << 10 // a stream's goroutines
	// A refusal that gRPC makes by itself may quote a header, at four bytes for each of the header's own.
	grpcRefusalBytes = 4 * limits.HeaderBytes
	// gRPC encodes headers through two buffers, which have room to spare. usualHeadersBytes are part of conn.QuietBytes.
	headersCopies     = 3
	usualHeadersBytes = 2 << 10
	// gRPC would quote an unknown path, at nine bytes for each of its own. None that is known is as long as this.
	longestPath = 256
)

// grpcCall is one stream of HTTP/2, for which its connection is charged as long as gRPC may hold anything of it.
//
// That is longer than its handler runs. gRPC has the headers before it starts a goroutine, it refuses some calls without
// any handler, and it keeps a call that has ended until the last frame has been sent, which is when the caller likes. So the
// charge begins before gRPC reads the next frame, and ends when the handler has returned and the stream has ended on the wire.
//
// Its messages are charged to it too, in both directions. When a call ends early gRPC drops them and tells nobody, so they would
// otherwise stay on the connection's charge for good.
type grpcCall struct {
	from *grpcConnection
	// claim leaves it to the handler to call served. It reports false if the call has ended without one.
	claim func() bool
	// unfrozenPeriod is the earliest in which it may have been sent.
	unfrozenPeriod *conn.UnfrozenPeriod
	// These belong to its handler. The traceparent is empty unless it is sampled.
	id          pb.RequestID
	traceparent string

	// These are guarded by the connection's lock.
	bytes  int // its own, and those of its answers that gRPC has yet to send
	unread int
	// tinyFrames is how many may be among the unread bytes. Nothing says which message they were in, so it falls only
	// when fewer bytes than that are unread.
	tinyFrames int
	arrived    conn.Arrival // of its last DATA
	accepted   bool         // it passed the screen
	serving    bool         // its handler may be running
	onWire     bool
	lasting    bool // it counts in its connection's lasting, while it is on the wire
}

// frameHeader is the start of a frame of HTTP/2.
type frameHeader [9]byte

func (h *frameHeader) length() int            { return int(h[0])<<16 | int(h[1])<<8 | int(h[2]) }
func (h *frameHeader) kind() http2.FrameType  { return http2.FrameType(h[3]) }
func (h *frameHeader) has(f http2.Flags) bool { return http2.Flags(h[4]).Has(f) }
func (h *frameHeader) stream() uint32         { return binary.BigEndian.Uint32(h[5:]) &^ (1 << 31) }

var errStreamReused = errors.New("a stream's number was used twice")

// noteReceived is given each frame other than DATA, before gRPC reads it.
func (c *grpcConnection) noteReceived(h *frameHeader) error {
	switch h.kind() {
	case http2.FrameHeaders:
		if h.stream() <= c.lastStream { // gRPC allows it after malformed headers, whose refusal would then end this call's charge.
			return errStreamReused
		}
		c.lastStream, c.newest = h.stream(), &grpcCall{from: c, onWire: true, unfrozenPeriod: c.unfrozenPeriod}
		if c.mayBeOld {
			c.newest.unfrozenPeriod = conn.EndedPeriod
		}
		c.mu.Lock()
		c.streams[h.stream()] = c.newest
		c.calls++
		c.mu.Unlock()
		fallthrough
	case http2.FrameContinuation:
		c.headersEnded = c.newest != nil && h.has(http2.FlagHeadersEndHeaders)
	case http2.FrameRSTStream:
		c.endStream(h.stream(), true)
	case http2.FrameSettings:
		c.mayBeOld = c.mayBeOld && !h.has(http2.FlagSettingsAck)
	default:
	}
	return nil
}

// noteJudged is called once gRPC has done with a call's headers. Unless it has let the call through to accept, it has queued a refusal.
func (c *grpcConnection) noteJudged() {
	call := c.newest
	c.newest, c.headersEnded = nil, false
	if !call.accepted { // which only this goroutine sets
		c.raw.HadItsChance()
		call.update(func() { call.bytes = grpcRefusalBytes })
	}
}

// noteSent is given all that gRPC has written.
func (c *grpcConnection) noteSent(p []byte) {
	for h := &c.sentHeader; len(p) > 0; {
		skipped := min(c.sentLeft, len(p))
		copied := copy(h[c.sentOfHeader:], p[skipped:])
		p, c.sentLeft, c.sentOfHeader = p[skipped+copied:], c.sentLeft-skipped, c.sentOfHeader+copied
		if c.sentOfHeader < len(h) {
			return
		}
		c.sentLeft, c.sentOfHeader = h.length(), 0
		if h.kind() == http2.FrameHeaders || h.kind() == http2.FrameContinuation {
			c.noteHeadersSent(h)
		}
		if h.kind() == http2.FrameRSTStream || h.kind() == http2.FrameHeaders && h.has(http2.FlagHeadersEndStream) {
			c.endStream(h.stream(), false)
		}
	}
}

// noteHeadersSent charges for gRPC's buffers for headers, which never shrink.
func (c *grpcConnection) noteHeadersSent(h *frameHeader) {
	if h.kind() == http2.FrameHeaders {
		c.sentBlock = 0
	}
	if c.sentBlock += h.length(); c.sentBlock > max(c.largestBlock, usualHeadersBytes) {
		c.raw.Hold(headersCopies * (c.sentBlock - c.largestBlock))
		c.largestBlock = c.sentBlock
	}
}

// endStream notes a stream's last frame. A refusal on the headers is sent even if the caller resets the stream.
func (c *grpcConnection) endStream(id uint32, byCaller bool) {
	c.mu.Lock()
	call := c.streams[id]
	ended := call != nil && (call.accepted || !byCaller)
	if ended {
		delete(c.streams, id)
	}
	c.mu.Unlock()
	if ended {
		call.update(func() {
			call.onWire = false
			if call.lasting {
				c.lasting--
			}
		})
	}
}

type callKey struct{}

// accept charges for the call whose headers gRPC's reading goroutine has just decoded, and returns the call's context.
func (c *grpcConnection) accept(ctx context.Context, bytes int) context.Context {
	call := c.newest
	calls := call.update(func() { call.bytes, call.accepted, call.serving = bytes, true, true })
	call.claim = context.AfterFunc(ctx, func() {
		call.update(func() { call.bytes, call.serving = call.bytes+grpcRefusalBytes, false })
	})
	if calls > streamsPerConnection {
		c.raw.Pause() // gRPC may be about to wait for the handler of a call that was reset, and that may be waiting for this slot.
	}
	return context.WithValue(ctx, callKey{}, call)
}

func callOf(ctx context.Context) *grpcCall { return ctx.Value(callKey{}).(*grpcCall) }

func (call *grpcCall) served() { call.update(func() { call.serving = false }) }

// consumed notes that a handler has finished with a message of so many bytes.
func (call *grpcCall) consumed(message int) {
	call.update(func() {
		call.unread = max(0, call.unread-message-messageHeaderBytes)
		call.tinyFrames = min(call.tinyFrames, call.unread)
	})
}

func (call *grpcCall) lastArrival() conn.Arrival {
	call.from.mu.Lock()
	defer call.from.mu.Unlock()
	return call.arrived
}

// unreadBytes is called with the connection's lock held.
func (call *grpcCall) unreadBytes() int { return call.unread + call.tinyFrames*frameOverheadBytes }

// Hold adds to the call's charge, or takes from it. It does nothing once the call has ended.
func (call *grpcCall) Hold(bytes int) { call.update(func() { call.bytes += bytes }) }

func (call *grpcCall) isHeld() bool { return call.serving || call.onWire }

// update makes a change to the call, and the same to its connection's charge. It returns how many calls the connection then has.
func (call *grpcCall) update(change func()) (calls int) {
	c := call.from
	c.mu.Lock()
	if !call.isHeld() {
		defer c.mu.Unlock()
		return c.calls
	}
	before, unreadBefore := call.bytes, call.unreadBytes()
	if change(); !call.isHeld() {
		call.bytes, call.unread, call.tinyFrames = 0, 0, 0
		c.calls--
	}
	calls, more, arrived := c.calls, call.bytes-before, call.unreadBytes()-unreadBefore
	c.mu.Unlock()
	if arrived != 0 {
		c.raw.Arrived(arrived)
	}
	if more != 0 {
		c.raw.Hold(more)
	}
	return calls
}

var errTooManyLasting = pb.Errorf(pb.Code_CODE_OVERLOADED,
	"a connection may have %d streams and long polls; open another, or follow many tenants with one stream",
	limits.LastingCalls)

// isLongPoll reports whether a request will usually wait for as long as it may.
func isLongPoll(request *pb.Request) bool {
	return request.GetChanges().GetWaitMs() > 0 || request.GetReadLog().GetWaitMs() > 0
}

// mayLast counts the call among those that stay open, and reports false if its connection has too many of them.
func (call *grpcCall) mayLast() bool {
	c := call.from
	c.mu.Lock()
	defer c.mu.Unlock()
	if call.lasting || !call.onWire {
		return true
	}
	if c.lasting == limits.LastingCalls {
		return false
	}
	call.lasting = true
	c.lasting++
	return true
}

// countStream is the interceptor of every streaming call.
func countStream(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	call, err := beginCall(stream.Context())
	if err != nil {
		return err
	}
	defer call.served()
	if !call.mayLast() {
		return statusOf(errTooManyLasting)
	}
	return handler(service, stream)
}

// errCompressed has the code that gRPC gives for an encoding that it lacks.
var errCompressed = status.Error(codes.Unimplemented, "compressed messages are not taken; send no grpc-encoding")

// beginCall is the first step of every handler. Unless it fails, the handler must call served when it is done.
//
// A message is charged for by its bytes on the wire, so none may be inflated. Any library can register a compressor for
// the whole process, and gRPC shows a call's encoding only here.
func beginCall(ctx context.Context) (*grpcCall, error) {
	call := callOf(ctx)
	if !call.claim() {
		return nil, statusOf(errGone)
	}
	stream := grpc.ServerTransportStreamFromContext(ctx).(interface{ RecvCompress() string })
	if name := stream.RecvCompress(); name != "" && name != encoding.Identity {
		call.served()
		return nil, errCompressed
	}
	return call, nil
}
