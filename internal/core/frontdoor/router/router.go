// Package router takes each request to where it is served: a read to any replica of its shard, a write
// to the shard's leader, either of them perhaps over the link, an operator's order to the directory's
// leader. It hands a question about the whole region to package status, and a page of changes to package feed.
//
// It is also the only place where a write is acknowledged, and so where the lease is checked: see fence.go.
//
// Only the node where a request entered the region retries it. Any other serves it or declines, so
// no request travels in circles, and none waits longer than the node that must answer it.
//
// Router takes requests in and makes each a job. The dispatcher (job.go) hands the job's steps to the writer (write.go), the
// reader (read.go) or the order runner (order.go). What they cannot serve on this node, the relay (pass.go) takes to another.
package router

import (
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/core/frontdoor/feed"
	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/frontdoor/status"
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage/compression"
	"tidewell.dev/homeport/internal/limits"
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
	// TenantCacheBytes, unless zero, is the memory for caching the tenants of this node's shards. Their dictionaries
	// get half as much again.
	TenantCacheBytes int
	// HandoverBytes, unless zero, is the memory for handing tenants over. It bounds how many one shard may have.
	HandoverBytes int
	// DefaultMaxBytes, unless zero, is the quota of tenants that have none of their own.
	DefaultMaxBytes uint64
	// StepTenants is set by the simulator, whose runs have too few tenants to fill the usual step.
	StepTenants uint32
	// FilterDelay is set by the simulator, whose stores are so small that a filter is rebuilt at once.
	FilterDelay time.Duration
	// TellExpiry is as in a shard.
	TellExpiry func(write *pb.Change, after string)
	// Usage is charged for the work that is done here for callers, and orders it.
	Usage *quota.Usage
	// Traffic, if set, reports the node's traffic for the region's status.
	Traffic func() *pb.NodeTraffic
	// Mismatches, if set, describes the peers whose release this node cannot work with, and its own settings if they are refused.
	Mismatches func() []string
}

// Orders carries out what an operator asks about the right to write, at the directory's leader.
type Orders interface {
	Do(actor string, r *pb.Request, reply func(*pb.Response))
}

// line carries questions to other routers.
type line = call.Line[routerpb.Question, routerpb.Answer, *routerpb.Question, *routerpb.Answer]

// Router turns what arrives from clients, other nodes and the other region into jobs, and tells its parts
// what happens to this node's shards. It runs on the loop, but for Submit and Read.
type Router struct {
	Parts
	m      machine.Machine
	region pb.Region
	host   *replica.Host

	// This node's shards share these.
	library      compression.Library
	tenantMemory cache.TenantMemory
	moments      *reads.Moments

	// What every part may rely on.
	local localReplicas
	fence fence
	peers peers

	// The parts that serve one job.
	jobs        dispatcher
	writer      writer
	reader      reader
	reads       readQueue
	orderRunner orderRunner

	// The parts that take a job, or a question, elsewhere.
	relay       relay
	leaderWatch leaderWatch
	remoteView  remoteView
	remote      remoteReads

	// The parts that speak of the whole region.
	status *status.Region
	feed   *feed.Feed
	advice advice
	behind behind

	creations uint64 // counts those that were given a key here
}

// New returns a router for a cluster of so many shards. Start completes it.
func New(m machine.Machine, shards int, parts Parts) *Router {
	r := &Router{Parts: parts, m: m, region: m.Self().Site.Region()}
	r.tenantMemory.Bytes = parts.TenantCacheBytes
	r.library.Bytes = parts.TenantCacheBytes / 2
	deadlines, passedBytes := machine.NewDeadlines(m), max(parts.PassedBytes, leastPassedBytes)
	r.moments = reads.NewMoments(m, passedBytes)

	r.local = localReplicas{shards: make([]atomic.Pointer[shard.Shard], shards), leaders: make([]string, shards)}
	r.fence = fence{m: m, region: r.region, lease: r.Lease}
	r.peers = peers{
		m:    m,
		line: call.NewLine(m, machine.TopicCall, r.serveNear), clocks: map[machine.Peer]*machine.PeerClock{},
	}

	r.peers.line.GoRoundCuts(r.thirds)

	r.jobs = dispatcher{
		m: m, deadlines: deadlines, lease: r.Lease, directory: r.Directory,
		local: &r.local, fence: &r.fence, peers: &r.peers, reads: &r.reads, reader: &r.reader, writer: &r.writer, orderRunner: &r.orderRunner,
		stepQueue: stepQueue{m: m, waiting: quota.Queue[func()]{Usage: r.Usage}}, pauses: map[uint32]*pause{}, passedMemory: quota.NewMemory(passedBytes),
		reported: quota.NewMemory(mostReported),
	}
	r.writer = writer{
		m: m, region: r.region, admission: r.Admission, lease: r.Lease, mirror: r.Mirror, usage: r.Usage, handoverBytes: r.HandoverBytes,
		local: &r.local, fence: &r.fence, reads: &r.reads, jobs: &r.jobs, relay: &r.relay,
	}
	r.reader = reader{
		m: m, region: r.region, deadlines: deadlines, directory: r.Directory, mirror: r.Mirror,
		local: &r.local, fence: &r.fence, peers: &r.peers, reads: &r.reads, remoteView: &r.remoteView, jobs: &r.jobs, relay: &r.relay, remote: &r.remote,
		early: map[uint32][]*parked{},
	}
	r.reads = readQueue{
		newPrefetch: r.newPrefetch, held: r.jobs.reportHeld,
		m: m, usage: r.Usage,
		waiting: quota.Queue[reading]{Usage: r.Usage}, idle: passedBytes / workerBytes, stalls: map[flow]*stall{},
	}
	r.orderRunner = orderRunner{m: m, region: r.region, directory: r.Directory, jobs: &r.jobs, relay: &r.relay}

	r.relay = relay{
		m: m, deadlines: deadlines, directory: r.Directory,
		local: &r.local, peers: &r.peers, leaderWatch: &r.leaderWatch, jobs: &r.jobs, remote: &r.remote,
		floors: make([]uint64, shards),
	}
	r.leaderWatch = leaderWatch{
		m: m, deadlines: deadlines, directory: r.Directory,
		peers:     &r.peers,
		delegates: map[machine.Peer]*delegate{},
		contacts:  map[machine.Peer]contact{},
	}
	r.leaderWatch.hearStops()
	r.remoteView = remoteView{
		m: m, region: r.region, directory: r.Directory, lease: r.Lease,
		line: call.NewLine(m, machine.TopicRemoteView, r.showRemote),
	}
	r.remote = remoteReads{
		m: m, region: r.region, lease: r.Lease, mirror: r.Mirror, directory: r.Directory,
		local: &r.local, fence: &r.fence, jobs: &r.jobs,
		line: call.NewLine(m, machine.TopicRemoteRead, r.serveRemoteRead), floors: make([]uint64, shards),
		seeking: map[uint32][]*job{}, out: quota.NewMemory(mostRemoteWeight),
	}
	r.remote.line.SendLargeAnswersBy(machine.TopicRemotePage)
	r.remote.line.Patient = true
	r.remoteView.reads, r.remoteView.jobs = r.remote.line, &r.jobs

	r.status = status.New(m, status.Parts{
		Router: carrier{r}, Fence: &r.fence, Directory: r.Directory, Lease: r.Lease, Mirror: r.Mirror,
		Shards: shards, Traffic: r.Traffic, Mismatches: r.Mismatches, GoneRound: r.peers.line.GoneRound,
	})
	r.feed = feed.New(m, carrier{r}, r.Lease, shards, passedBytes)
	r.advice = advice{
		m: m, region: r.region, lease: r.Lease, mirror: r.Mirror, directory: r.Directory,
		local: &r.local, status: r.status, fence: &r.fence,
	}
	r.behind.start(m, r.Directory, &r.local)

	machine.Every(m, advicePeriod, func() {
		r.advice.reviewAdvice()
		r.behind.review()
	})
	r.Mirror.ServeRemote, r.Mirror.Reconciled = r.serveRemote, r.jobs.resume
	r.Mirror.Audit = r.status.AuditErased
	return r
}

// Start gives the router the parts that themselves need it first.
func (r *Router) Start(host *replica.Host, orders Orders) {
	r.host = host
	r.local.host = host
	r.status.Start(host)
	r.orderRunner.orders = orders
}

// NewShard returns the state machine for a new replica of a shard.
func (r *Router) NewShard(g *replica.Group) replica.StateMachine {
	s := shard.New(r.m, g, r, &r.library, &r.tenantMemory)
	s.DefaultMaxBytes = r.DefaultMaxBytes
	s.StepTenants = r.StepTenants
	s.FilterDelay = r.FilterDelay
	s.TellExpiry = r.TellExpiry
	s.Moments = r.moments
	s.ClusterLevel = r.Directory.Level
	s.TrialBytes = max(r.PassedBytes, leastPassedBytes)
	r.local.shards[s.ID].Store(s)
	r.Mirror.Opened(s)
	return s
}

// Applied implements shard.Observer, as do the three methods below.
func (r *Router) Applied(s *shard.Shard, appended [][]byte) {
	r.Mirror.Applied(s, appended)
	r.reader.wake(s)
}

func (r *Router) BeganProposing(s *shard.Shard) { r.Mirror.BeganProposing(s) }

func (r *Router) Changed(s *shard.Shard) {
	r.Mirror.Changed(s)
	r.reader.wake(s)
	r.jobs.resume(s.ID)
	// What was passed to a leader that has fallen silent need not wait out its time there.
	was := r.local.leaders[s.ID]
	r.local.leaders[s.ID] = s.Status().Leader
	if was != "" && !r.host.Up(was) {
		if peer, ok := r.Directory.Resolve(was); ok {
			r.m.Soon(func() { r.peers.line.GiveUp(peer) })
		}
	}
}

func (r *Router) Closed(s *shard.Shard) {
	if r.local.shards[s.ID].CompareAndSwap(s, nil) {
		r.local.leaders[s.ID] = ""
		r.Mirror.Closed(s)
	}
}

func tenantOf(request *pb.Request) (string, bool) {
	if resolve := request.GetResolve(); resolve != nil {
		return shard.TenantOfStranded(resolve.Id)
	}
	return request.Tenant(), true
}

func (r *Router) routes() *pb.Response {
	topology := r.Directory.Near()
	if topology == nil {
		return status.ErrStarting().Response()
	}
	routes := &pb.RoutesResponse{Region: r.region, CatchingUp: r.Avoided() || r.Lease.Standing().Deposed == r.region}
	for _, m := range topology.Members {
		routes.Nodes = append(routes.Nodes, &pb.RouteNode{Name: m.Name, Grpc: m.GRPC, Http: m.HTTP, Down: m.Down})
	}
	for _, replicas := range topology.Shards {
		route := &pb.Route{}
		for _, member := range replicas {
			route.Copies = append(route.Copies, uint32(member))
		}
		routes.Shards = append(routes.Shards, route)
	}
	return &pb.Response{Body: &pb.Response_Routes{Routes: routes}, Unconfirmed: r.fence.Unconfirmed()}
}

// Avoided reports whether clients would do better in the other region. Safe from any goroutine.
func (r *Router) Avoided() bool { return r.advice.avoid.Load() }

// Move implements failover.Shards.
func (r *Router) Move(id uint32, order ownership.Order, done func(tenants uint64, point ownership.OrderPoint, err *pb.Error)) {
	move := &shardpb.Move{Order: order.ID, To: order.To, Tenants: order.Tenants, Failback: order.Failback, DryRun: order.DryRun, Cancel: order.Cancel, Logged: true}
	move.Term, move.LastOrder, move.DecidesHomes = uint64(order.Since.Term), order.Since.LastOrder, !order.Failback
	r.jobs.start(&job{
		Question: &routerpb.Question{Group: id, Body: &routerpb.Question_Move{Move: move}},
		reply: func(a *routerpb.Answer) {
			point := ownership.OrderPoint{Term: ownership.Term(a.ShardTerm), LastOrder: a.LastOrder, Unfinished: a.Unfinished}
			done(a.Tenants, point, a.Response.GetError())
		},
	}, limits.WriteWait)
}

// Survey implements failover.Shards.
func (r *Router) Survey(done func([]*pb.ShardStatus)) { r.status.Leaders(done) }

// Replicas visits this node's replicas of shards, in order.
func (r *Router) Replicas(visit func(*shard.Shard) bool) { r.local.all(visit) }
