package lean

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net/http"
	"runtime/debug"
	"sync"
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

	// staying is held while a poller has the connection. To close TLS is to write, which only the poller may do then.
	staying    sync.Mutex
	answeredAt time.Time
	// absence is how many more requests it serves itself before it joins a poller.
	absence, lastAbsence int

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
		c.staying.Lock()
		defer c.staying.Unlock()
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
		if !c.stayWithPoller() {
			break
		}
	}
	return nil
}

const (
	// A stay that has served fewer requests than worthwhileStay has cost more than it saved.
	worthwhileStay = 8
	// After each such stay a connection serves twice as many requests itself before the next, up to longestAbsence.
	longestAbsence = 256
)

// stayWithPoller has a poller serve the connection for as long as it will, if the connection is busy. It reports whether
// the connection can then take another request.
func (c *connection) stayWithPoller() bool {
	conn, can := c.conn.(Pollable)
	if !can || c.server.NewPasses == nil {
		return true
	}
	before := c.answeredAt
	c.answeredAt = time.Now()
	if c.absence--; c.absence > 0 || c.answeredAt.Sub(before) > idleTime/2 || c.reader.Buffered() > 0 {
		return true
	}
	m := c.stay(conn)
	if m == nil {
		c.absence = worthwhileStay
		return true
	}
	if c.lastAbsence = min(2*c.lastAbsence+1, longestAbsence); m.served >= worthwhileStay {
		c.lastAbsence = 0
	}
	c.absence, c.answeredAt = c.lastAbsence, m.answeredAt
	return c.takeOver(m)
}

// stay returns once a poller has given the connection back, or nil if none takes it.
func (c *connection) stay(conn Pollable) *member {
	team, socket := conn.Team()
	if team == "" {
		return nil
	}
	c.staying.Lock()
	defer c.staying.Unlock()
	m := &member{of: c, conn: conn, socket: socket, left: make(chan struct{})}
	if !c.server.join(team, m) {
		return nil
	}
	<-m.left
	unserved, _ := c.reader.Peek(c.reader.Buffered())
	conn.EndPolling(unserved)
	return m
}

// takeOver sends what the poller has left unsent, and reports whether the connection can take another request.
func (c *connection) takeOver(m *member) bool {
	_ = c.conn.SetWriteDeadline(time.Now().Add(c.server.full.WriteTimeout))
	err := m.conn.CatchUp()
	if m.sent != nil {
		defer m.sent()
		if err == nil {
			_, err = c.conn.Write(m.answer)
		}
	}
	return err == nil && !m.closes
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
