package api

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"

	"tidewell.dev/homeport/internal/limits"
)

// What net/http holds.
const (
	httpConnectionBytes = 48 << 10 // its buffers, its goroutines and TLS
	httpBufferBytes     = 4 << 10  // that it may have read beyond the request that it is serving
	// A header of five bytes takes 120 once it is parsed, and headers are parsed as they arrive.
	parsedHeaderBytes = 120
	headerGrowth      = parsedHeaderBytes / 5
)

// httpConnection counts the headers of the request that is arriving or being served. Bodies and answers are
// charged to their payers, since a handler has them and can refuse them.
type httpConnection struct {
	*connection

	headersMu sync.Mutex
	serving   bool
	lastRead  int // bytes on the wire
	headers   int // bytes in memory
}

type httpListener struct{ net.Listener }

func (l httpListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &httpConnection{connection: accepted.(*connection)}, nil
}

func (c *httpConnection) Read(p []byte) (int, error) {
	n, err := c.connection.Read(p)
	if n > 0 {
		c.recount(func() {
			if c.lastRead = n; !c.serving {
				c.headers = min(c.headers+headerGrowth*n, headerGrowth*(limits.HeaderBytes+httpBufferBytes))
			}
		})
	}
	return n, err
}

// serve counts a request's headers as what they have turned out to be.
func (c *httpConnection) serve(r *http.Request) {
	size := 3 * len(r.RequestURI) // as it came, unescaped, and as parameters
	for name, values := range r.Header {
		for _, value := range values {
			size += parsedHeaderBytes + len(name) + len(value)
		}
	}
	c.recount(func() { c.serving, c.headers = true, size })
}

// rest forgets a request. The last bytes that were read may have had the start of the next.
func (c *httpConnection) rest() {
	c.recount(func() { c.serving, c.headers = false, headerGrowth*min(c.lastRead, httpBufferBytes) })
}

func (c *httpConnection) recount(change func()) {
	c.headersMu.Lock()
	before := c.headers
	change()
	more := c.headers - before
	c.headersMu.Unlock()
	c.hold(more)
}

type connectionKey struct{}

func beneathTLS(conn net.Conn) *httpConnection {
	if secured, is := conn.(*tls.Conn); is {
		conn = secured.NetConn()
	}
	return conn.(*httpConnection)
}

func httpConnectionOf(request context.Context) *httpConnection {
	return request.Value(connectionKey{}).(*httpConnection)
}

// countHeaders has a server tell its connections where each request begins and ends.
func countHeaders(server *http.Server) {
	handler := server.Handler
	server.ConnContext = func(ctx context.Context, conn net.Conn) context.Context {
		return context.WithValue(ctx, connectionKey{}, beneathTLS(conn))
	}
	server.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		httpConnectionOf(r.Context()).serve(r)
		handler.ServeHTTP(w, r)
	})
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateIdle {
			beneathTLS(conn).rest()
		}
	}
}
