// Package router takes each request to where it is served: a read to any copy of its shard, a write
// to the shard's leader, either of them perhaps over the link, an operator's order to the directory's
// leader, and a question about the whole region to every shard.
//
// It is also the only place where a write is acknowledged, and so where the lease is checked: see fence.go.
//
// Only the node where a request entered the region retries it. Any other serves it or declines, so
// no request travels in circles, and none waits longer than the node that must answer it.
package router

import (
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Parts is what a router routes to.
type Parts struct {
	Admission *admission.Control
	Directory *directory.Service
	Lease     lease.Holder
	Mirror    *mirror.Mirror
	// PassedBytes is the memory for requests that other nodes pass on, and also for the answers that are being read for them.
	PassedBytes int
	// TenantCacheBytes, unless zero, is the memory for caching the tenants of this node's shards.
	TenantCacheBytes int
	// HandoverBytes, unless zero, is the memory for handing tenants over. It bounds how many one shard may have.
	HandoverBytes int
	// DefaultMaxBytes, unless zero, is the quota of tenants that have none of their own.
	DefaultMaxBytes uint64
	// Usage is charged for the work that is done here for callers, and orders it.
	Usage *quota.Usage
	// Traffic, if set, reports the node's traffic for the region's status.
	Traffic func() *pb.NodeTraffic
}

// Orders carries out what an operator asks about the right to write, at the directory's leader.
type Orders interface {
	Do(actor string, r *pb.Request, reply func(*pb.Response))
}

// line carries questions to other routers.
type line = call.Line[routerpb.Question, routerpb.Answer, *routerpb.Question, *routerpb.Answer]

// Router runs on the loop, but for Submit and Read.
type Router struct {
	Parts
	m      machine.Machine
	region pb.Region
	host   *replica.Host
	orders Orders

	shards     []atomic.Pointer[shard.Shard] // by number; nil where this node has no copy
	leaders    []string                      // by shard, as its copy here last knew
	floors     []uint64                      // by shard: an index that covers all that was committed before this process started
	early      map[uint32][]*parked          // reads that wait for an entry, by shard
	pauses     map[uint32]*pause             // by group
	line       *line
	clocks     map[machine.Peer]*machine.PeerClock
	delegates  map[machine.Peer]*delegate
	deadlines  *machine.Deadlines
	surveying  surveying
	farView    farView
	remote     remoteReads
	nextDelete machine.Instant // on a full disk (fulldisk.go)
	advice     advice
	library    compression.Library

	// These keep one caller from taking the node.
	intake       intake
	reads        readQueue
	digests      []reading
	passedMemory *quota.Memory // of the requests that other nodes have passed on
	tenantMemory shard.TenantMemory
}

// New returns a router for a cluster of so many shards. Start completes it.
func New(m machine.Machine, shards int, parts Parts) *Router {
	r := &Router{
		Parts: parts, m: m, region: m.Self().Site.Region(),
		shards: make([]atomic.Pointer[shard.Shard], shards), leaders: make([]string, shards), floors: make([]uint64, shards),
		early: map[uint32][]*parked{}, deadlines: machine.NewDeadlines(m),
	}
	passedBytes := max(parts.PassedBytes, leastPassedBytes)
	r.intake, r.passedMemory = intake{m: m, waiting: quota.Queue[func()]{Usage: r.Usage}}, quota.NewMemory(passedBytes)
	r.reads = readQueue{waiting: quota.Queue[reading]{Usage: r.Usage}, idle: passedBytes / workerBytes, stalls: map[flow]*stall{}}
	r.tenantMemory.Bytes = parts.TenantCacheBytes
	r.clocks, r.pauses = map[machine.Peer]*machine.PeerClock{}, map[uint32]*pause{}
	r.delegates = map[machine.Peer]*delegate{}
	r.line = call.NewLine(m, machine.TopicCall, r.serveNear)
	r.farView.line = call.NewLine(m, machine.TopicFarView, r.showFar)
	r.remote = remoteReads{seeking: map[uint32][]*job{}, line: call.NewLine(m, machine.TopicFarRead, r.serveRemoteRead), floors: make([]uint64, shards)}
	r.remote.line.SendLargeAnswersBy(machine.TopicFarPage)
	r.remote.out = quota.NewMemory(mostRemoteWeight)
	machine.Every(m, advicePeriod, r.reviewAdvice)
	r.Mirror.ServeFar, r.Mirror.Met = r.serveFar, r.resume
	return r
}

// Start gives the router the parts that themselves need it first.
func (r *Router) Start(host *replica.Host, orders Orders) { r.host, r.orders = host, orders }

// NewShard returns the state machine for a new copy of a shard.
func (r *Router) NewShard(g *replica.Group) replica.StateMachine {
	s := shard.New(r.m, g, r, &r.library, &r.tenantMemory)
	s.DefaultMaxBytes = r.DefaultMaxBytes
	r.shards[s.ID].Store(s)
	r.Mirror.Opened(s)
	return s
}

// Applied implements shard.Observer, as do Changed and Closed.
func (r *Router) Applied(s *shard.Shard, appended [][]byte) {
	r.Mirror.Applied(s, appended)
	r.wake(s)
}

func (r *Router) Changed(s *shard.Shard) {
	r.Mirror.Changed(s)
	r.wake(s)
	r.resume(s.ID)
	// What was passed to a leader that has fallen silent need not wait out its time there.
	was := r.leaders[s.ID]
	r.leaders[s.ID] = s.Status().Leader
	if was != "" && !r.host.Up(was) {
		if peer, ok := r.Directory.Resolve(was); ok {
			r.m.Soon(func() { r.line.GiveUp(peer) })
		}
	}
}

func (r *Router) Closed(s *shard.Shard) {
	if r.shards[s.ID].CompareAndSwap(s, nil) {
		r.leaders[s.ID] = ""
		r.Mirror.Closed(s)
	}
}

// Copies visits this node's copies of shards, in order.
func (r *Router) Copies(visit func(*shard.Shard) bool) {
	for i := range r.shards {
		if s := r.shards[i].Load(); s != nil && !visit(s) {
			return
		}
	}
}

func tenantOf(request *pb.Request) (string, bool) {
	if resolve := request.GetResolve(); resolve != nil {
		return shard.TenantOfStranded(resolve.Id)
	}
	return request.Tenant(), true
}

func (r *Router) shardOf(tenant string) uint32 { return pb.ShardOf(tenant, len(r.shards)) }

func (r *Router) unconfirmed() bool { return !r.Lease.Holds(r.Lease.Standing().Term) }

func (r *Router) routes() *pb.Response {
	atlas := r.Directory.Near()
	if atlas == nil {
		return errStarting().Response()
	}
	routes := &pb.RoutesResponse{Region: r.region, CatchingUp: r.Avoided() || r.Lease.Standing().Deposed == r.region}
	for _, m := range atlas.Members {
		routes.Nodes = append(routes.Nodes, &pb.RouteNode{Name: m.Name, Grpc: m.GRPC, Http: m.HTTP, Down: m.Down})
	}
	for _, copies := range atlas.Shards {
		route := &pb.Route{}
		for _, member := range copies {
			route.Copies = append(route.Copies, uint32(member))
		}
		routes.Shards = append(routes.Shards, route)
	}
	return &pb.Response{Body: &pb.Response_Routes{Routes: routes}, Unconfirmed: r.unconfirmed()}
}

func errStarting() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this node has not yet heard from its region's directory; try again, or another node")
}
