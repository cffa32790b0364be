package conn

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"

	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// parsedHeaderBytes is what a line of headers takes beyond its own bytes. net/http parses them as they arrive.
	parsedHeaderBytes = 120
	mostHeadersBytes  = parsedHeaderBytes * limits.HeaderBytes / 4
	httpBufferBytes   = 4 << 10 // net/http reads so far ahead
)

// HeadersBytes is the memory that parsed headers take.
func HeadersBytes(headers map[string][]string) (size int) {
	for name, values := range headers {
		for _, value := range values {
			size += parsedHeaderBytes + len(name) + len(value)
		}
	}
	return size
}

// requestBytes is what net/http holds for a request, other than its body. The path is kept as it came, unescaped, and as parameters.
func requestBytes(r *http.Request) int {
	size := 3*len(r.RequestURI) + len(r.Method) + len(r.Host) + HeadersBytes(r.Header) + HeadersBytes(r.Trailer)
	for announced := range r.Trailer {
		size += parsedHeaderBytes + len(announced)
	}
	return size
}

// HTTPConnection is a connection to the HTTP port, above any TLS. It counts the headers and the body of the request
// that is arriving or being served. An answer is charged to its quota account, since a handler has it and can refuse it.
type HTTPConnection struct {
	net.Conn
	Raw *Connection
	// RequestID is that of the request being served, and belongs to the handler.
	RequestID pb.RequestID
	sender    halfCloser // nil if the transport cannot end one direction

	mu                sync.Mutex
	lastRead, headers int // bytes in memory
	// commas may each have announced a trailer. They are charged for only if net/http answers by itself, and no handler sees the request.
	commas, lastCommas int
	judged             bool // the request has come to a handler, or its commas are charged for

	body int // likewise, and it belongs to the handler

	unread []byte // was counted when it was first read, and belongs to whoever reads
}

type halfCloser interface{ CloseWrite() error }

type httpListener struct {
	net.Listener
	security *tls.Config
}

// ListenHTTP is Listen for a server of HTTP that is [Gated]. security may be nil.
func (t *Table) ListenHTTP(inner net.Listener, security *tls.Config) net.Listener {
	return httpListener{t.Listen(inner), security}
}

// HasHTTP reports whether any connection to a port of HTTP is open.
func (t *Table) HasHTTP() bool {
	return slices.ContainsFunc(t.All(), func(c *Connection) bool { return c.isHTTP.Load() })
}

func (l httpListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	c := &HTTPConnection{Conn: accepted, Raw: accepted.(*Connection)}
	c.Raw.isHTTP.Store(true)
	c.sender, _ = c.Raw.Conn.(halfCloser)
	if l.security != nil {
		secured := tls.Server(accepted, l.security) // The first read shakes hands, within the time for the headers.
		c.Conn, c.sender = c.Raw.Decrypted(secured), secured
	}
	return c, nil
}

// Unread implements [lean.Conn]. It gives up the turn, since another goroutine will go on.
func (c *HTTPConnection) Unread(p []byte) {
	c.unread = p
	c.Raw.Pause()
}

func (c *HTTPConnection) Read(p []byte) (int, error) {
	if len(c.unread) > 0 {
		if open := c.Raw.Resume(); !open {
			return 0, net.ErrClosed
		}
		n := copy(p, c.unread)
		c.unread = bytes.Clone(c.unread[n:])
		return n, nil
	}
	n, err := c.Conn.Read(p)
	if !c.Raw.polled {
		c.Raw.bodyTurn.End()
		c.count(p[:n])
	}
	return n, err
}

// count charges for what net/http would make of some bytes that have been read.
func (c *HTTPConnection) count(heads []byte) {
	handled := c.Raw.handled.Load()
	if handled { // The end of a body may have the next request behind it.
		_, heads, _ = bytes.Cut(heads[max(0, len(heads)-httpBufferBytes):], []byte(" HTTP/1."))
	}
	if len(heads) > 0 {
		c.recount(func() {
			c.lastRead = len(heads) + parsedHeaderBytes*bytes.Count(heads, []byte("\n"))
			c.lastCommas = bytes.Count(heads, []byte(","))
			if !handled {
				c.headers, c.commas = min(c.headers+c.lastRead, mostHeadersBytes), c.commas+c.lastCommas
			}
		})
	}
}

// Write gives up the turn, since the caller may not be reading. A handler then waits for another, so one that writes
// in many pieces takes many turns.
func (c *HTTPConnection) Write(p []byte) (int, error) {
	if c.Raw.polled {
		c.Raw.Answering.Add(1)
		defer c.Raw.Answering.Add(-1)
		return c.Conn.Write(p)
	}
	c.recount(func() {
		if !c.judged {
			c.headers, c.judged = min(c.headers+parsedHeaderBytes*c.commas, mostHeadersBytes), true
		}
	})
	c.Raw.HadItsChance()
	c.Raw.Pause()
	c.Raw.Answering.Add(1)
	n, err := c.Conn.Write(p)
	c.Raw.Answering.Add(-1)
	c.Raw.ExcuseWait() // A request that was sent behind this one has waited for it.
	if c.Raw.handled.Load() {
		c.Raw.Resume()
	}
	return n, err
}

// CloseWrite is what net/http calls before it sleeps for half a second, on a connection whose request it will not read.
// Its own refusals have no length, so the caller reads on until this ends them. The close that follows is a reset.
func (c *HTTPConnection) CloseWrite() error {
	c.Raw.HadItsChance()
	defer c.Raw.Pause()
	if c.sender == nil {
		return nil
	}
	return c.sender.CloseWrite()
}

// handle runs a handler in the connection's turn. Requests that were sent together come out of one read, and take a turn each.
func (c *HTTPConnection) handle(handler http.Handler, w http.ResponseWriter, r *http.Request) {
	c.Raw.handled.Store(true)
	c.chargeFor(r)
	defer func() {
		c.Consumed()
		c.Raw.handled.Store(false)
		c.Raw.Pause() // The server next waits for its own read to end, which may be waiting for this slot.
	}()
	if r.Body != http.NoBody {
		body := &countedBody{ReadCloser: r.Body, of: c, request: r}
		w = afterBody{w, body}
		r = new(*r) // net/http looks at the type of its own request's body
		r.Body = body
	}
	if !c.Raw.Resume() {
		panic(http.ErrAbortHandler)
	}
	handler.ServeHTTP(w, r)
}

func (c *HTTPConnection) chargeFor(r *http.Request) {
	c.recount(func() { c.headers, c.judged = requestBytes(r), true })
}

// Answered ends a request's charge. That is later than its handler returns, since the server keeps it while it waits for the
// caller to take the answer, or to send the rest of the body. The last read may have had the start of the next request.
func (c *HTTPConnection) Answered() {
	c.recount(func() { c.headers, c.commas, c.judged = c.lastRead, c.lastCommas, false })
}

func (c *HTTPConnection) recount(change func()) {
	c.mu.Lock()
	before := c.headers
	change()
	more := c.headers - before
	c.mu.Unlock()
	c.Raw.Hold(more)
}

// countedBody charges the connection twice for each byte, since a body's room doubles as it fills.
type countedBody struct {
	io.ReadCloser
	of         *HTTPConnection
	request    *http.Request
	ended      bool // it has been read to its end, or given up
	discarding bool
}

func (b *countedBody) Read(p []byte) (int, error) {
	c := b.of.Raw
	c.HadItsChance()
	if body, can := b.ReadCloser.(interface{ Arrived() bool }); !can || !body.Arrived() {
		c.Pause()
	}
	defer c.Resume()
	n, err := c.Receive(b.ReadCloser, p, 0)
	if !b.discarding {
		b.of.body += 2 * n
		c.Arrived(2 * n)
	}
	if errors.Is(err, io.EOF) {
		b.ended = true
		b.of.chargeFor(b.request) // which now has its trailers
	}
	return n, err
}

// Discard implements [rest.Discarder].
func (b *countedBody) Discard() {
	b.discarding = true
	b.of.Consumed()
}

// mostSkipped is how much of a body is read only to keep its connection. It is net/http's limit too.
const mostSkipped = 256 << 10

// afterBody reads past the request's body before an answer begins, or has the connection closed after it. Otherwise net/http would
// wait for that body in the handler's turn. The wait would count as the node's time, and so the lobby could not end it.
type afterBody struct {
	http.ResponseWriter
	body *countedBody
}

func (w afterBody) skipBody() {
	b := w.body
	if !b.ended && b.request.ContentLength < mostSkipped && b.request.Header.Get("Expect") == "" {
		b.Discard()
		_, _ = io.CopyN(io.Discard, b, mostSkipped) // If that fails, the body has not ended.
	}
	if !b.ended {
		w.Header().Set("Connection", "close")
		b.ended = true
	}
}

func (w afterBody) WriteHeader(status int) {
	w.skipBody()
	w.ResponseWriter.WriteHeader(status)
}

func (w afterBody) Write(p []byte) (int, error) {
	w.skipBody()
	return w.ResponseWriter.Write(p)
}

// Unwrap is for [http.ResponseController].
func (w afterBody) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// Consumed notes that the body has been admitted or refused.
func (c *HTTPConnection) Consumed() {
	c.Raw.Arrived(-c.body)
	c.body = 0
}

type connectionKey struct{}

// HTTPConnectionOf returns the connection of a request to a server that is [Gated].
func HTTPConnectionOf(request context.Context) *HTTPConnection {
	return request.Value(connectionKey{}).(*HTTPConnection)
}

// Gated has every request of a server, whatever its path, handled in its connection's turn.
func Gated(server *http.Server) *http.Server {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, conn.(*HTTPConnection))
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header()["Cache-Control"] = noStore
		HTTPConnectionOf(r.Context()).handle(handler, w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			conn.(*HTTPConnection).Answered()
		}
	}
	server.DisableGeneralOptionsHandler = true
	return server
}

// noStore is on every answer but the console's files. A proxy that is told to cache would otherwise give out an old
// record, an old not_found or an old /readyz, and to callers with no token.
var noStore = []string{"no-store"}

// NoStoreLine is that header as it is sent.
const NoStoreLine = "Cache-Control: no-store\r\n"

// ServeStrangers runs a server of public pages, such as the witness's, behind a gate of its own. security may be nil.
func ServeStrangers(server *http.Server, listener net.Listener, security *tls.Config) error {
	return Gated(server).Serve(onlyStrangers(16<<20).ListenHTTP(listener, security))
}
