package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http/httptrace"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/frames"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// bufferBytes are read at a time, and a frame of that size is kept for the next.
const bufferBytes = 128 << 10

const (
	helloTimeout = 5 * time.Second
	// lookupTimeout comes before that. A resolver waits five seconds for each nameserver that is silent.
	lookupTimeout = 30 * time.Second
)

var errSilent = errors.New("it did not answer")

// watchedSocket tells of all bytes that arrive. On a narrow line, one frame takes longer than a node may be silent.
type watchedSocket struct {
	net.Conn
	onRead func()
}

func (s *watchedSocket) Read(p []byte) (int, error) {
	n, err := s.Conn.Read(p)
	if n > 0 {
		s.onRead()
	}
	return n, err
}

// connection carries batches to a node's gRPC port and back, in the frame protocol of package frames.
type connection struct {
	socket  *watchedSocket
	cork    *frames.Cork
	secured net.Conn
	reader  *bufio.Reader
	frame   []byte
	// responses are those of the batch that was last received, as they lie in its frame.
	responses [][]byte
}

// dial returns a connection that lasts until ctx ends, once the node has answered a ping on it. Calls wait for
// that answer, so that those refused by a frozen node or for a bad token are known not to have been applied.
func (r *region) dial(ctx context.Context, address string) (_ *connection, answer *pb.ResponseBatch, _ error) {
	ctx, hangUp := context.WithCancel(ctx)
	impatience := time.AfterFunc(helloTimeout, hangUp)
	began := time.Now()
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{
		DNSStart: func(httptrace.DNSStartInfo) { impatience.Reset(lookupTimeout) },
		DNSDone:  func(httptrace.DNSDoneInfo) { impatience.Reset(helloTimeout) },
	})
	c, answer, err := r.greet(ctx, address)
	if !impatience.Stop() {
		return c, nil, fmt.Errorf("%w within %v", errSilent, time.Since(began).Round(time.Second))
	}
	return c, answer, err
}

func (r *region) greet(ctx context.Context, address string) (_ *connection, answer *pb.ResponseBatch, _ error) {
	raw, err := r.cluster.config.Dial(ctx, r.name, address)
	if err != nil {
		return nil, nil, err
	}
	context.AfterFunc(ctx, func() { _ = raw.Close() })
	c := &connection{socket: &watchedSocket{Conn: raw, onRead: func() {}}}
	c.cork = &frames.Cork{Conn: c.socket}
	c.secured = c.cork
	buffered := bufferBytes
	if security := r.cluster.config.TLS; security != nil {
		security = security.Clone()
		security.NextProtos = []string{frames.Protocol}
		if security.ServerName == "" {
			security.ServerName, _, _ = net.SplitHostPort(address) // which has just been dialled
		}
		c.secured = tls.Client(c.cork, security)
		buffered = frames.HeaderBytes // TLS has a buffer of its own.
	}
	c.reader = bufio.NewReaderSize(c.secured, buffered)

	header, ping := frames.Wrap([]byte(r.cluster.hello()), false), frames.Wrap(nil, false)
	if _, err := fmt.Fprintf(c.secured, "%s%s%s", frames.Preface, header, ping); err != nil {
		return c, nil, err
	}
	answer, err = c.receive()
	if err != nil {
		return c, nil, err
	}
	return c, answer, r.cluster.identity.admit(answer.Cluster, slices.Contains(r.seeds, address))
}

// send writes a batch that was built behind room for its header.
func (c *connection) send(batch []byte) error {
	_, err := c.cork.WriteThrough(c.secured, frames.Seal(batch, false))
	return err
}

// receive returns the next batch, but for its responses. If the node has ended the stream, the error is the *pb.Error
// that it gave.
func (c *connection) receive() (*pb.ResponseBatch, error) {
	clear(c.responses)
	if cap(c.frame) > bufferBytes {
		c.frame = nil
	}
	if header, err := c.reader.Peek(frames.HeaderBytes); err == nil {
		// A node is taken at its word, which spares the copies of a room that doubles.
		c.frame = slices.Grow(c.frame[:0], min(frames.Length(header), limits.BatchBytes))
	}
	isError, err := frames.Read(c.reader, &c.frame, 2*limits.MessageBytes)
	switch {
	case err != nil:
		return nil, err
	case isError:
		refusal := &pb.Error{}
		if err := refusal.UnmarshalVT(c.frame); err != nil {
			return nil, err
		}
		return nil, refusal
	}
	var batch *pb.ResponseBatch
	batch, c.responses, err = splitBatch(c.frame, c.responses[:0])
	return batch, err
}
