package api

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"time"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/quota"
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lingerTime is how long a client has to take the last frame and hang up. A socket that is closed while
// requests are still arriving is reset, and drops the answers that it has not yet sent.
const lingerTime = time.Second

// frameWire is a connection that carries one exchange in the frame protocol of package frames.
type frameWire struct {
	*securedConnection
	intake *intake
	payer  quota.Payer
	shared *sharedStream   // nil unless it is a gateway's
	wanted context.Context // ends with the exchange or the connection

	reading sync.Mutex
	reader  *bufio.Reader
	unread  int // bytes of the frame that is arriving or being admitted, for which the connection is charged

	writing sync.Mutex
}

// serveFrames serves a connection until it ends. gRPC's time for a handshake is running when it is called.
func (s *Server) serveFrames(c *securedConnection) {
	defer c.raw.Close()
	defer context.AfterFunc(s.stopped, func() { _ = c.raw.Close() })()
	wanted, abandon := context.WithCancel(s.stopped)
	c.raw.whenClosed(abandon)
	f := &frameWire{securedConnection: c, intake: s.intake, wanted: wanted, reader: bufio.NewReaderSize(c, keptFrameBytes)}
	token, err := f.hello(s)
	if err == nil {
		err = c.SetDeadline(time.Time{})
	}
	if err == nil {
		err = s.exchange(context.WithValue(s.stopped, tokenKey{}, token), f, c.raw)
	}
	abandon()
	if _, broken := errors.AsType[net.Error](err); !broken {
		f.sayFarewell(err)
	}
}

// hello reads the preface and the caller's Authorization header. It returns what [Server.caller] needs.
func (f *frameWire) hello(s *Server) (token any, _ error) {
	header := make(codec.Frame, len(frames.Preface))
	if _, err := io.ReadFull(f.reader, header); err != nil || string(header) != frames.Preface {
		return nil, validate.Invalid("this port speaks gRPC and %s", frames.Protocol)
	}
	if err := f.read(&header, limits.HeaderBytes); err != nil {
		return nil, err
	}
	f.consumed(len(header))
	if scheme, shown, _ := strings.Cut(string(header), " "); scheme == frames.Gateway {
		f.shared = newSharedStream(f.raw)
		f.payer = quota.PayerOf(f.shared.name(), "")
		if shown != "" {
			_, _ = f.shared.identify(f.wanted, s, shown) // If it has been revoked, the stream starts as a stranger's.
		}
		return f.shared, nil
	}
	token, caller, refusal := s.authenticate(f.wanted, f.raw, string(header))
	if refusal != nil {
		return token, refusal
	}
	f.payer = quota.PayerOf(caller.Name, caller.Tenant)
	return token, nil
}

// receive makes no room for a large frame until the intake has let it in.
func (f *frameWire) receive(batch *codec.Frame) error {
	f.reading.Lock()
	defer f.reading.Unlock()
	header, err := f.reader.Peek(frames.HeaderBytes)
	if err == nil && frames.Length(header) > smallFrameBytes && f.shared != nil && !f.shared.proven() {
		return errStranger
	}
	if err != nil || frames.Length(header) <= smallFrameBytes || frames.Length(header) > limits.BatchBytes {
		return f.read(batch, limits.BatchBytes) // which meets the same error, if there was one
	}
	// A client that died in the middle of a frame would otherwise keep its payer's room from the others.
	defer time.AfterFunc(limits.TransferTime, func() { _ = f.raw.Close() }).Stop()
	return f.intake.reserve(f.wanted, f.payer, frames.Length(header), func() error { return f.read(batch, limits.BatchBytes) })
}

func (f *frameWire) read(frame *codec.Frame, most int) error {
	isError, err := frames.Read(f, (*[]byte)(frame), most)
	if _, tooLong := errors.AsType[frames.TooLongError](err); tooLong || isError {
		return validate.TooLarge("a frame may take %d bytes", most)
	}
	return err
}

// Read charges the connection twice for each byte, since a frame's room doubles as it fills.
func (f *frameWire) Read(p []byte) (int, error) {
	n, err := f.reader.Read(p)
	f.unread += 2 * n
	f.raw.hold(2 * n)
	return n, err
}

func (f *frameWire) consumed(int) {
	f.raw.hold(-f.unread)
	f.unread = 0
}

func (f *frameWire) send(p *parcel) error {
	defer p.Put(nil)
	return f.write(frames.Seal(p.encoded, false))
}

func (f *frameWire) write(frame []byte) error {
	f.writing.Lock()
	defer f.writing.Unlock()
	_, err := f.Write(frame)
	return err
}

// sayFarewell tells the client why its stream has ended, and waits for it to hang up.
func (f *frameWire) sayFarewell(why error) {
	refusal, known := errors.AsType[*pb.Error](why)
	if !known {
		refusal = pb.Errorf(pb.Code_CODE_UNAVAILABLE, "the node has ended the stream")
	}
	_ = f.SetDeadline(time.Now().Add(lingerTime)) // It fails only once the connection is closed, and then so does the rest.
	if f.write(frames.Wrap(codec.Encode(refusal), true)) == nil {
		f.reading.Lock()
		defer f.reading.Unlock()
		_, _ = f.reader.Discard(limits.BatchBytes)
	}
}
