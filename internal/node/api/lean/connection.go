package lean

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime/debug"
	"sync/atomic"
	"time"
)

// readBytes is net/http's size too.
const readBytes = 4 << 10

// connection serves one request after another. It ignores the errors of setting deadlines, since the next read or write
// meets them too.
type connection struct {
	server *Server
	conn   Conn
	reader *bufio.Reader
	// ctx is that of all its requests. It ends when the caller hangs up or the connection is done with.
	ctx    context.Context
	cancel context.CancelFunc
	// idle is set between requests. Whoever clears it decides whether another is served or the connection is closed.
	idle   atomic.Bool
	posted bool // the last request was a POST

	watch watch
	body  body
}

func newConnection(s *Server, conn Conn) *connection {
	c := &connection{server: s, conn: conn, reader: bufio.NewReaderSize(conn, readBytes)}
	c.ctx, c.cancel = context.WithCancel(s.full.ConnContext(context.Background(), conn))
	c.watch.of, c.body.of = c, c
	return c
}

// serve returns the bytes that the full server must begin with, or nil if the connection is to be closed.
func (c *connection) serve() (unread []byte) {
	s := c.server
	defer c.cancel()
	defer context.AfterFunc(s.stopped, func() {
		c.cancel()
		_ = c.conn.Close()
	})()
	defer context.AfterFunc(s.draining, func() {
		if c.idle.Swap(false) {
			_ = c.conn.Close()
		}
	})()
	defer func() {
		if failure := recover(); failure != nil && failure != http.ErrAbortHandler { //nolint:errorlint // It is never wrapped.
			s.full.ErrorLog.Printf("http: panic serving %v: %v\n%s", c.conn.RemoteAddr(), failure, debug.Stack())
		}
	}()
	_ = c.conn.SetWriteDeadline(time.Now().Add(s.full.ReadHeaderTimeout)) // The first read may shake hands.
	for timeout := s.full.ReadHeaderTimeout; c.awaitRequest(timeout); timeout = s.full.IdleTimeout {
		arrived, _ := c.reader.Peek(c.reader.Buffered())
		x := exchanges.Get().(*exchange)
		headBytes := x.parse(c.ctx, arrived, s.prefix)
		if headBytes == 0 {
			return bytes.Clone(arrived)
		}
		_, _ = c.reader.Discard(headBytes)
		x.response.of = c
		reusable := c.answer(&x.request, &x.response)
		x.release()
		if !reusable {
			break
		}
		c.conn.Answered()
	}
	return nil
}

// awaitRequest reports whether some bytes have come that are to be served.
func (c *connection) awaitRequest(timeout time.Duration) bool {
	c.idle.Store(true)
	if c.server.draining.Err() != nil {
		return false
	}
	_ = c.conn.SetReadDeadline(time.Now().Add(timeout))
	first, err := c.reader.Peek(4)
	if c.posted && err == nil { // As net/http does, this skips the blank line that some old clients send after a POST.
		_, _ = c.reader.Discard(len(first) - len(bytes.TrimLeft(first, "\r\n")))
		_, err = c.reader.Peek(1)
	}
	return c.idle.Swap(false) && err == nil
}

// answer reports whether the connection can take another request.
func (c *connection) answer(request *http.Request, response *response) bool {
	full, now := c.server.full, time.Now()
	c.posted = request.Method == http.MethodPost
	_ = c.conn.SetWriteDeadline(now.Add(full.WriteTimeout))
	c.body.left = int(request.ContentLength)
	if c.body.left == 0 {
		c.watch.start()
	} else {
		_ = c.conn.SetReadDeadline(now.Add(full.ReadTimeout))
		request.Body = &c.body
	}
	defer c.watch.stop()
	full.Handler.ServeHTTP(response, request)
	reusable := response.finish()
	if c.body.left > 0 { // To close with bytes unread would reset the connection, and the caller might lose the answer.
		if _, err := c.reader.Discard(c.body.left); err != nil {
			return false
		}
	}
	return reusable
}

// body is that of the request being served.
type body struct {
	of   *connection
	left int
}

func (b *body) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.of.reader.Read(p[:min(len(p), b.left)])
	switch b.left -= n; {
	case b.left == 0:
		b.of.watch.start()
		return n, io.EOF
	case err == io.EOF:
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

// Arrived reports whether the rest can be read without waiting for the caller.
func (b *body) Arrived() bool { return b.left == 0 || b.of.reader.Buffered() >= b.left }

func (b *body) Close() error { return nil }
