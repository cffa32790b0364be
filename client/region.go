package client

import (
	"context"
	"math/rand/v2"
	"sync/atomic"
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	routesAge = 3 * time.Second
	routesGap = 250 * time.Millisecond // between fetches, however often they are invalidated
)

// region knows one region's nodes and which of them hold each shard. Any node passes a request on,
// so stale routes cost time and nothing else.
type region struct {
	cluster     *cluster
	name        pb.Region
	seeds       []string
	routes      atomic.Pointer[routes]
	invalidated chan struct{}
	state       atomic.Int32 // a condition
	heard       atomic.Int64 // when a node last answered or hung up
	direct      atomic.Bool  // its addresses have turned out to be those of nodes, and not of gateways
	trouble     trouble
	crowd       crowd
}

func (r *region) silence() time.Duration { return clock() - time.Duration(r.heard.Load()) }

// routes is never changed once shared.
type routes struct {
	nodes  []*node
	shards [][]*node // the likely leader first; empty until a node has told
	copies []int     // by shard, counting those that are down
	named  map[string]*node
}

// replicas returns the nodes that hold a tenant, if they are known, and its shard.
func (r *routes) replicas(tenant string) (_ []*node, shard uint32) {
	if tenant == "" || len(r.shards) == 0 {
		return nil, 0
	}
	shard = pb.ShardOf(tenant, len(r.shards))
	return r.shards[shard], shard
}

func newRegion(c *cluster, name pb.Region, seeds []string) *region {
	r := &region{cluster: c, name: name, seeds: seeds, invalidated: make(chan struct{}, 1)}
	r.trouble.stalled = map[uint32]time.Duration{}
	r.routes.Store(&routes{})
	r.adopt(&pb.RoutesResponse{})
	return r
}

// choose returns a node for the call's next attempt, no worse than the given health, or nil.
func (r *region) choose(k *call, worst health) *node {
	routes := r.routes.Load()
	replicas, shard := routes.replicas(k.tenant)
	if k.traits.writes {
		for _, n := range replicas {
			if n != k.node && n.health() <= worst {
				return n
			}
		}
	}
	if k.holder != "" {
		if n := routes.named[k.holder]; n != nil && n != k.node && n.health() <= worst {
			return n
		}
	}
	if n := reader(replicas, shard, k.node); n != nil {
		return n
	}
	for _, nodes := range [...][]*node{replicas, routes.nodes} {
		if n := lessBusy(nodes, k.node, worst); n != nil {
			return n
		}
	}
	return lessBusy(routes.nodes, nil, worst)
}

// lessBusy returns the one of two nodes, drawn at random, that owes fewer answers. A node that
// slows down loses its share of the reads within a few calls, long before it counts as silent.
func lessBusy(nodes []*node, avoid *node, worst health) *node {
	if len(nodes) == 0 {
		return nil
	}
	var first *node
	start := rand.IntN(len(nodes))
	for i := range nodes {
		switch n := nodes[(start+i)%len(nodes)]; {
		case n == avoid || n.health() > worst:
		case first == nil:
			first = n
		case n.owed.Load() < first.owed.Load():
			return n
		default:
			return first
		}
	}
	return first
}

// whyUnreachable explains why no node can be chosen. A node that refused the token says the most.
func (r *region) whyUnreachable() *pb.Error {
	why := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "no node of %s can be reached", r.name.Name())
	for _, n := range r.routes.Load().nodes {
		if broke := n.broke.Load(); broke != nil {
			why = broke
			if !broke.Code.Passing() {
				break
			}
		}
	}
	return why
}

// invalidateRoutes has the routes fetched again soon. Calls use the old ones until then.
func (r *region) invalidateRoutes() {
	select {
	case r.invalidated <- struct{}{}:
	default:
	}
}

// awaitStaleRoutes returns once the routes have been invalidated, or are old.
func (r *region) awaitStaleRoutes(ctx context.Context) {
	select {
	case <-ctx.Done():
	case <-r.invalidated:
	case <-time.After(routesAge):
	}
}

// adopt replaces the routes, keeping the connections to nodes that stay. The seeds always stay.
func (r *region) adopt(told *pb.RoutesResponse) {
	if told.GetViaGateway() {
		told = nil
	}
	leaving := map[string]*node{}
	for _, n := range r.routes.Load().nodes {
		leaving[n.address] = n
	}
	next, staying := &routes{named: map[string]*node{}}, map[string]*node{}
	keep := func(address string) *node {
		if staying[address] == nil {
			n := leaving[address]
			if n == nil {
				n = newNode(r, address)
			}
			delete(leaving, address)
			staying[address], next.nodes = n, append(next.nodes, n)
		}
		return staying[address]
	}
	for _, address := range r.seeds {
		keep(address)
	}
	for _, route := range told.GetShards() {
		var replicas []*node
		for _, i := range route.Copies {
			if int(i) < len(told.Nodes) && told.Nodes[i].Grpc != "" && !told.Nodes[i].Down {
				replicas = append(replicas, keep(told.Nodes[i].Grpc))
			}
		}
		next.shards = append(next.shards, replicas)
		next.copies = append(next.copies, len(route.Copies))
	}
	// A node that its region thinks down may only be cut off from it, and may owe this client answers.
	for _, member := range told.GetNodes() {
		if member.Grpc != "" {
			next.named[member.Name] = keep(member.Grpc)
		}
	}
	r.routes.Store(next)
	for _, n := range leaving {
		n.retire()
	}
}
