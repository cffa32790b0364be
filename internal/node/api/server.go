// Package api serves a node's clients, over HTTP and gRPC.
//
// Whichever way a request comes, it becomes a pb.Request: package rest translates HTTP, grpc.go has the
// unary methods, and exchange.go the stream of batches that the Go client uses. From there all take one
// path, in admit.go: they are authorized, validated, let through the gates, and given to the backend.
//
// It holds no data and decides nothing about it. Its invariants:
//
//   - Every request, however it came, passes through Server.admit before the backend sees it: it is
//     authorized, valid and within the node's means. One that is refused there was never applied.
//   - A document is checked and never re-encoded: the bytes that come in are the bytes that go out.
//   - The backend's replies never block, and what a client can make a node hold is bounded.
//   - No token is logged, or kept other than as a hash.
package api

import (
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/net/netutil"
	"google.golang.org/grpc"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Backend serves requests. It is safe from any goroutine.
type Backend interface {
	auth.Directory
	// Ready reports whether the node has caught up since it started.
	Ready() bool
	// Avoided reports whether clients would do better in the other region.
	Avoided() bool
	// Submit calls reply exactly once for each request, with its id, perhaps before it returns.
	// A response lasts only until reply returns.
	Submit(actor string, requests []*pb.Request, reply func(*pb.Response))
}

// Config is what a server needs.
type Config struct {
	Backend Backend
	// Node is this node's name.
	Node string
	// Region is this node's region.
	Region pb.Region
	// RemoteURLs, if set, returns the nodes of the other region that the console may ask for their status.
	RemoteURLs func() []string
	// AdminToken is the bootstrap admin's bearer token.
	AdminToken string
	// TLS secures both protocols. Nil means plain text.
	TLS *tls.Config
	// Registry gets the server's own metrics, and is served at /metrics.
	Registry *prometheus.Registry
	Log      *slog.Logger
}

// Server serves one node's clients.
type Server struct {
	config    Config
	keyring   *auth.Keyring
	gates     gates
	meter     *meter
	thaw      thaw
	unsent    atomic.Int64 // bytes of answers that clients have yet to take
	tokenless atomic.Int64 // open gRPC calls that needed no token

	http    *http.Server
	grpc    *grpc.Server
	batches chan func() // for the workers
	workers sync.WaitGroup

	draining context.Context // ends when Shutdown starts
	drain    context.CancelFunc
	stopped  chan struct{}
}

// New returns a server that listens nowhere yet.
func New(config Config) *Server {
	s := &Server{
		config:  config,
		keyring: auth.NewKeyring(config.Backend, config.AdminToken),
		gates:   newGates(),
		batches: make(chan func(), mostBatches),
		stopped: make(chan struct{}),
	}
	s.draining, s.drain = context.WithCancel(context.Background())
	s.thaw.start(s.draining)
	s.meter = newMeter(config.Registry, &s.gates)
	s.http, s.grpc = s.newHTTP(), s.newGRPC()
	// Enough workers to keep the disk busy with reads, and few enough that in an overload the queue
	// forms in front of them, and not in Go's scheduler in front of the core's loop.
	for range 4 * runtime.GOMAXPROCS(0) {
		s.workers.Go(s.work)
	}
	return s
}

func (s *Server) work() {
	for {
		select {
		case serve := <-s.batches:
			serve()
		case <-s.stopped:
			return
		}
	}
}

// ServeHTTPOn serves HTTP on a plain TCP listener until Shutdown.
func (s *Server) ServeHTTPOn(listener net.Listener) error {
	listener = netutil.LimitListener(listener, limits.ClientConnections)
	if s.config.TLS != nil {
		listener = tls.NewListener(listener, s.config.TLS)
	}
	if err := s.http.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ServeGRPCOn serves gRPC on a plain TCP listener until Shutdown.
func (s *Server) ServeGRPCOn(listener net.Listener) error {
	if err := s.grpc.Serve(netutil.LimitListener(listener, limits.ClientConnections)); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Shutdown refuses new requests and lets those under way finish, until the context ends. Call it once.
func (s *Server) Shutdown(ctx context.Context) {
	defer s.workers.Wait() // They may be reading a store that is about to close.
	defer close(s.stopped)
	s.drain()
	defer context.AfterFunc(ctx, s.grpc.Stop)()
	drained := make(chan struct{})
	go func() {
		s.grpc.GracefulStop()
		close(drained)
	}()
	if s.http.Shutdown(ctx) != nil {
		_ = s.http.Close() // Its error would be that of closing the listener again.
	}
	<-drained
}

// Traffic counts the requests that entered at this node. The process's own figures are left zero.
func (s *Server) Traffic() *pb.NodeTraffic {
	traffic := s.meter.traffic()
	traffic.Node = s.config.Node
	return traffic
}
