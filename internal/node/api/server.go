// Package api serves a node's clients, over HTTP and gRPC.
//
// Whichever way a request comes, it becomes a pb.Request: package rest translates HTTP, grpc.go has the
// unary methods, and exchange.go the stream of batches, which the Go client sends as plain frames (exchange_frames.go).
// From there all take one path, in admit.go: they are authorized, given memory, validated, and handed to the backend (batch.go).
// A read that can be answered where it arrives needs no memory and no batch (at_once.go).
//
// All of that is done in turns, which package gate gives out. A turn begins beneath the protocols, when bytes are read from a
// socket, and the memory that gRPC and net/http hold is counted there too. Package conn does both.
// Package lean serves the plainest HTTP requests in place of net/http, with the same connections and handler.
// It gathers those of one token's busy connections into passes, which http_passes.go serves as it would batches.
//
// It holds no data and decides nothing about it. Its invariants:
//
//   - No byte from a caller is looked at, and no record is read for one, outside a turn.
//   - Every request, however it came, passes Server.permit and validate.Request before the backend sees it: it is
//     authorized and valid, and holds memory only within the node's means. One that is refused there was never applied.
//   - A document is checked and never re-encoded: the bytes that come in are the bytes that go out.
//   - The backend's replies never block, and all the memory that a caller can make a node hold is charged
//     to a quota account or to a connection.
//   - No token is logged, and a node keeps none other than as a hash.
package api

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"

	"tidewell.dev/homeport/internal/certs"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/node/api/conn"
	"tidewell.dev/homeport/internal/node/api/gate"
	"tidewell.dev/homeport/internal/node/api/lean"
	"tidewell.dev/homeport/internal/node/api/tracing"
	"tidewell.dev/homeport/internal/node/auth"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Without a secret, a caller could search for a name that is charged to the same cells as a neighbour.
func init() { quota.SetSecret(rand.Uint64()) }

// Backend serves requests. It is safe from any goroutine.
type Backend interface {
	auth.Directory
	// Ready reports whether every replica that the node should hold is current.
	Ready() bool
	// Avoided reports whether clients would do better in the other region.
	Avoided() bool
	// CutOff reports whether they would do better at any other address, since it hears too little of the cluster.
	CutOff() bool
	// Behind returns the shards, in ascending order, whose reads are better sent to another of their replicas. It must not be changed.
	Behind() []uint32
	// Submit calls reply exactly once for each request, with its id, perhaps before it returns.
	// A response lasts only until reply returns.
	Submit(actor string, requests []*pb.Request, reply func(*pb.Response))
	// Soon calls f once the backend has given the answers that it is giving now. It does not call f itself, and f must not block.
	Soon(f func())
}

// Config is what a server needs.
type Config struct {
	Backend Backend
	// Upstream is set in a gateway, and is then given every request in place of the backend.
	Upstream Upstream
	// Usage is the account that callers are charged to, if the backend shares one.
	Usage *quota.Usage
	// Node is this node's name.
	Node string
	// Cluster, if set, returns the cluster's name. A gateway may have to learn it.
	Cluster func() string
	// Region is this node's region.
	Region pb.Region
	// RemoteURLs, if set, returns the nodes of the other region that the console may ask for their status.
	RemoteURLs func() []string
	// NearURLs, if set, returns the nodes of this region that the console may ask when this one gives no status.
	NearURLs func() []string
	// AdminToken is the bootstrap admin's bearer token.
	AdminToken string
	// MemoryBytes is what callers' requests and answers may hold in all. Their connections may hold as much
	// again or a little more, and so may those of strangers, up to 64 MiB or a quarter of that.
	MemoryBytes int
	// TLS secures both protocols. Nil means plain text.
	TLS *tls.Config
	// Keys, if the process has any, make it unready once they have expired.
	Keys *certs.Keys
	// Registry gets the server's own metrics, and is served at /metrics.
	Registry *prometheus.Registry
	Log      *slog.Logger
}

// Server serves one node's clients.
type Server struct {
	config           Config
	reader           Reader     // nil unless the backend is one
	prefetcher       Prefetcher // likewise
	keyring          *auth.Keyring
	meter            *meter
	tracer           *tracing.Tracer
	thaw             conn.Thaw
	readers, writers *activeStreams
	started          time.Time
	tokenless        atomic.Int64 // open gRPC calls that needed no token

	// Operators have memory of their own, so that no flood of data stops them.
	memory, operatorMemory *quota.Memory
	// followerMemory holds consumers' requests, and shortOfRoom counts those whose pages wait for memory (follower.go).
	followerMemory *quota.Memory
	shortOfRoom    accountCounts
	connections    *conn.Table
	memoryLines    *memoryLines
	gate           *gate.Gate
	// store is held, shared, while the backend is read. It is locked for good once the server has stopped.
	store sync.RWMutex

	http *http.Server
	lean *lean.Server
	// front takes the HTTP port's connections, and passes on to http those that are not plain.
	front interface {
		Serve(net.Listener) error
		Shutdown(context.Context) error
	}
	grpc *grpc.Server

	// frames counts the connections that gRPC has passed to serveFrames.
	frames sync.WaitGroup

	withdrawn   atomic.Bool     // Withdraw has been called
	goingAway   context.Context // ends when callers of gRPC are to be sent GOAWAY
	goAway      context.CancelFunc
	grpcStopped context.Context // ends when they have all gone
	draining    context.Context // ends when Drain or Shutdown starts
	drain       context.CancelFunc
	stopped     context.Context // ends when Shutdown will wait no longer
	stop        context.CancelFunc

	awaitedBytes atomic.Int64 // see prefetch.go

	largeWritesUntil atomic.Int64 // the instant by which every large write that was taken has its answer
}

const (
	// operatorBytes has room for a move of the most tenants, twice over.
	operatorBytes = 32 << 20
	// readBytes is what a turn holds while it makes the largest page, and the garbage that it leaves.
	readBytes = 16 << 20
	// Connections get half as much again of what is beyond smallMemoryBytes, since a large node's fixed costs leave it more to spare.
	// That is room for 10,000 gRPC streams in a budget of 4 GiB.
	smallMemoryBytes = 128 << 20
)

// New returns a server that listens nowhere yet.
func New(config Config) *Server {
	s := &Server{
		config: config, keyring: auth.NewKeyring(config.Backend, config.AdminToken), meter: newMeter(config.Registry), started: time.Now(),
		memory: quota.NewMemory(config.MemoryBytes), operatorMemory: quota.NewMemory(operatorBytes),
		followerMemory: quota.NewMemory(config.MemoryBytes / 2),
		memoryLines:    newMemoryLines(),
		tracer:         tracing.New(tracing.Config{Node: config.Node, Region: config.Region, Log: config.Log, Registry: config.Registry}),
	}
	if config.Upstream == nil {
		s.reader, _ = config.Backend.(Reader)
		s.prefetcher, _ = config.Backend.(Prefetcher)
	}
	usage, processors := cmp.Or(config.Usage, &quota.Usage{}), runtime.GOMAXPROCS(0)
	s.gate = gate.New(usage, processors, config.readsAtOnce(processors))
	if config.Upstream != nil {
		s.gate = gate.Wide(usage, processors)
	}
	poolBytes := config.MemoryBytes + max(0, config.MemoryBytes-smallMemoryBytes)/2
	s.connections = conn.NewTable(s.gate, usage, poolBytes)
	s.connections.ShedsLate = config.Upstream != nil
	s.draining, s.drain = context.WithCancel(context.Background())
	s.stopped, s.stop = context.WithCancel(context.Background())
	s.readers = newActiveStreams(unitReadGap)
	s.writers = newActiveStreams(unitWriteGap)
	s.thaw.Start(s.draining)
	s.http, s.grpc = s.newHTTP(), s.newGRPC()
	s.stopGRPCOnGoAway()
	s.lean = lean.New(s.http, "/v1/tenants/")
	s.lean.NewPasses = s.newHTTPPasses
	s.lean.Resize(processors)
	s.front = s.lean
	s.registerQuotas(config.Registry)
	return s
}

// Resize suits the server to a new limit on the process's processors.
func (s *Server) Resize(processors int) {
	s.gate.Resize(processors, s.config.readsAtOnce(processors))
	s.lean.Resize(processors)
}

// ServeHTTPOn serves HTTP on a plain TCP listener until Shutdown.
func (s *Server) ServeHTTPOn(listener net.Listener) error {
	if err := s.front.Serve(s.connections.ListenHTTP(listener, s.config.TLS)); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ServeGRPCOn serves gRPC on a plain TCP listener until Shutdown.
func (s *Server) ServeGRPCOn(listener net.Listener) error {
	if err := s.grpc.Serve(lendingListener{s.connections.Listen(listener)}); !errors.Is(err, grpc.ErrServerStopped) {
		return err
	}
	return nil
}

// Shutdown refuses new requests and lets those under way finish, until the context ends. Call it once.
func (s *Server) Shutdown(ctx context.Context) {
	defer s.store.Lock() // Turns may be reading a store that is about to close.
	defer s.tracer.Close()
	s.drain()
	defer s.stop()
	defer context.AfterFunc(ctx, s.stop)()
	defer context.AfterFunc(ctx, s.grpc.Stop)()
	s.goAway()
	if s.front.Shutdown(ctx) != nil {
		_ = s.http.Close() // Its error would be that of closing the listener again.
	}
	<-s.grpcStopped.Done()
	s.frames.Wait()
}

func (s *Server) stopGRPCOnGoAway() {
	var noteStopped context.CancelFunc
	s.grpcStopped, noteStopped = context.WithCancel(context.Background())
	s.goingAway, s.goAway = context.WithCancel(context.Background())
	context.AfterFunc(s.goingAway, func() {
		s.grpc.GracefulStop()
		noteStopped()
	})
}

// Traffic counts the requests that entered at this node. The process's own figures are left zero.
func (s *Server) Traffic() *pb.NodeTraffic {
	traffic := s.meter.traffic()
	traffic.Node = s.config.Node
	return traffic
}

// ReadsQueue is the gate's.
func (s *Server) ReadsQueue() bool { return s.gate.ReadsQueue() }

// readsAtOnce is how many reads may have a slot at the gate. Four to a processor keep a disk busy.
func (c *Config) readsAtOnce(processors int) int {
	return max(2, min(4*processors, c.MemoryBytes/readBytes))
}
