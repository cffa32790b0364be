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
	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/api/validate"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// lingerTime is how long a client has to take the last frame and hang up. A socket that is closed while
// requests are still arriving is reset, and drops the answers that it has not yet sent.
const lingerTime = time.Second

// smallFrameBytes is the largest frame that a stranger may send, and that may take any time to arrive.
const smallFrameBytes = frames.SmallBytes

// progressGap is how often a client is told that its frame is still arriving. Its ping waits behind that frame, so it
// would otherwise take a narrow line for a silent node.
const progressGap = 100 * time.Millisecond

// frameWire is a connection that carries one exchange in the frame protocol of package frames.
type frameWire struct {
	*securedConnection
	shared *sharedStream // nil unless it is a gateway's

	reading   sync.Mutex
	reader    *bufio.Reader
	announced int       // the length of the frame that is arriving
	unread    int       // bytes of the frame that is arriving or being admitted, for which the connection is charged
	ping      func()    // has an empty batch sent; nil until the exchange begins
	pingDue   time.Time // if the frame is still arriving then

	writing sync.Mutex
}

// serveFrames serves a connection until it ends. gRPC's time for a handshake is running when it is called.
func (s *Server) serveFrames(c *securedConnection) {
	defer c.raw.Close()
	defer context.AfterFunc(s.stopped, func() { _ = c.raw.Close() })()
	f := &frameWire{securedConnection: c, reader: bufio.NewReaderSize(c, readBufferBytes)}
	token, err := f.hello(s)
	c.raw.Pause()
	if err == nil {
		err = c.SetDeadline(time.Time{})
	}
	if err == nil {
		err = s.exchange(context.WithValue(s.stopped, tokenKey{}, token), f, c.raw, c.raw.Turn)
	}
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
		if s.config.Upstream != nil {
			// Each of a batch's thousands of tokens would be a question for a node, which no stranger may ask in one turn.
			return nil, validate.Invalid("this is a gateway, and another gateway must connect to the nodes")
		}
		f.shared = newSharedStream(f.raw)
		if shown != "" {
			_, _ = f.shared.identify(s.stopped, s, shown) // If it has been revoked, the stream starts as a stranger's.
		}
		return f.shared, nil
	}
	token, _, refusal := s.authenticate(s.stopped, f.raw, string(header))
	if refusal != nil {
		return token, refusal
	}
	return token, nil
}

func (f *frameWire) receive(batch *codec.Frame) error {
	f.reading.Lock()
	defer f.reading.Unlock()
	header, err := f.reader.Peek(frames.HeaderBytes)
	if err != nil {
		return f.read(batch, limits.BatchBytes) // which meets the same error
	}
	f.pingDue = time.Now().Add(progressGap)
	if f.announced = frames.Length(header); f.announced > smallFrameBytes {
		if f.shared != nil && !f.shared.proven() {
			return errStranger
		}
		// A client that died in the middle of a frame would otherwise keep its memory for good.
		defer time.AfterFunc(limits.TransferTime, func() { _ = f.raw.Close() }).Stop()
	}
	return f.read(batch, limits.BatchBytes)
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
	n, err := f.raw.Receive(f.reader, p, 2*f.announced-f.unread)
	f.unread += 2 * n
	f.raw.Arrived(2 * n)
	if f.ping != nil && n > 0 && f.unread < 2*f.announced && time.Now().After(f.pingDue) {
		f.pingDue = time.Now().Add(progressGap)
		f.ping()
	}
	return n, err
}

// moreHasArrived reports whether the client has begun to send its next frame. It may miss what TLS has read ahead.
func (f *frameWire) moreHasArrived() bool {
	f.reading.Lock()
	defer f.reading.Unlock()
	return f.reader.Buffered() > 0 || f.raw.Unread() > 0
}

func (f *frameWire) consumed(int) {
	f.raw.Arrived(-f.unread)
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
	f.raw.HadItsChance()
	_ = f.SetDeadline(time.Now().Add(lingerTime)) // It fails only once the connection is closed, and then so does the rest.
	if f.write(frames.Wrap(codec.Encode(refusal), true)) == nil {
		f.reading.Lock()
		defer f.reading.Unlock()
		_, _ = f.reader.Discard(limits.BatchBytes)
	}
}
