// Package lean serves the commonest requests of HTTP/1.1 in front of a net/http server, with that server's own handler.
//
// For each request net/http starts a goroutine that reads on, to notice a caller who hangs up, and then interrupts it
// and waits for it. On a virtual machine those wake-ups cost more than the request does. Here a request stays on its
// connection's goroutine, and the watch for a hang-up starts only if the answer is slow to come.
//
// A busy connection need not wait for its next request either, since a poller reads it together with others (poller.go).
//
// A connection that sends anything unusual is passed to the server for good, with the bytes that were read from it, so
// this package refuses nothing and needs to know only the plainest form of the protocol. It parses that itself, into
// memory that the next request uses again, so a handler must not keep the request or its headers once it has returned.
package lean

import (
	"context"
	"net"
	"net/http"
	"sync"
)

// Conn is a connection that can be passed on after some of it has been read.
type Conn interface {
	net.Conn
	// Unread has the next reads return these bytes first.
	Unread([]byte)
	// Answered is called when nothing is kept of the last request.
	Answered()
}

// Server is safe from any goroutine.
type Server struct {
	full   *http.Server
	prefix string
	// NewPasses, if it is set before Serve, lets busy connections join pollers. It is given a team, one of its
	// connections, and a function that has the poller make a pass.
	NewPasses func(team string, of Conn, wake func()) Passes
	teams     teams

	draining, stopped context.Context
	drain, stop       context.CancelFunc

	mu   sync.Mutex // is held to add to open, and to start draining
	open sync.WaitGroup
}

// New returns a server for the paths that start with prefix. It takes its handler, ConnContext, ErrorLog and four
// timeouts from full, which must have them all. Under those paths the handler must set the type and the length of every
// body.
func New(full *http.Server, prefix string) *Server {
	s := &Server{full: full, prefix: prefix}
	s.teams.pollers = map[string][]*poller{}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.stopped, s.stop = context.WithCancel(context.Background())
	return s
}

// Resize sets how many pollers one team may have.
func (s *Server) Resize(pollers int) { s.teams.mostEach.Store(int64(pollers)) }

// Serve is [http.Server.Serve], for a listener whose connections are each a [Conn].
func (s *Server) Serve(inner net.Listener) error {
	l := &listener{Listener: inner, passed: make(chan net.Conn), failed: make(chan error)}
	l.closed, l.close = context.WithCancel(context.Background())
	go func() {
		for l.closed.Err() == nil {
			if accepted, err := inner.Accept(); err != nil {
				l.fail(err)
			} else {
				s.start(accepted.(Conn), l)
			}
		}
	}()
	return s.full.Serve(l)
}

func (s *Server) start(conn Conn, l *listener) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.draining.Err() != nil {
		_ = conn.Close()
		return
	}
	s.open.Go(func() {
		if unread := newConnection(s, conn).serve(); unread != nil {
			conn.Unread(unread)
			l.pass(conn)
		} else {
			_ = conn.Close()
		}
	})
}

// Shutdown is [http.Server.Shutdown], for both servers. If the context ends first, it closes the connections that were
// not passed on.
func (s *Server) Shutdown(ctx context.Context) error {
	s.mu.Lock()
	s.drain()
	s.mu.Unlock()
	defer s.stop()
	err := s.full.Shutdown(ctx)
	go func() {
		s.open.Wait()
		s.stop()
	}()
	select {
	case <-s.stopped.Done():
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// listener gives the full server the connections that are passed on, and the real listener's errors.
type listener struct {
	net.Listener
	passed chan net.Conn
	failed chan error
	closed context.Context
	close  context.CancelFunc
}

func (l *listener) Accept() (net.Conn, error) {
	select {
	case conn := <-l.passed:
		return conn, nil
	case err := <-l.failed:
		return nil, err
	case <-l.closed.Done():
		return nil, net.ErrClosed
	}
}

func (l *listener) Close() error {
	l.close()
	return l.Listener.Close()
}

func (l *listener) pass(conn net.Conn) {
	select {
	case l.passed <- conn:
	case <-l.closed.Done():
		_ = conn.Close()
	}
}

func (l *listener) fail(err error) {
	select {
	case l.failed <- err:
	case <-l.closed.Done():
	}
}
