// Package status answers the requests that speak of a whole region, and so take more than one node or Raft group.
//
// It has two ways to ask. A survey (survey.go) asks each node what it says of itself: its shards, its alarms, and what
// it waits for (waits.go). That needs no leader, so it works in a region that is broken. report.go turns a survey into
// the region's status, and words.go takes an operator's word to every node in the same way. A gathering (gather.go,
// paging.go) puts a request to each shard, and combines the answers: the tenants, the ledger, the losses.
//
// Three rules hold throughout:
//
//   - Callers share a survey, but only one that began after they asked. So someone who has just written, and then sees
//     no backlog, can rely on that.
//   - A gathering fails if any shard refuses. It never passes part of the region off as the whole.
//   - The ledger is called complete only under a lease, with no takeover pending, and after the replicas have been asked
//     whether they have writes to file.
//
// Everything here runs on the node's loop, and nothing here is stored.
package status

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const directoryGroup = uint32(replica.DirectoryGroup)

// Router carries questions to the region's groups and nodes, and shows this node's replicas.
type Router interface {
	// AskGroup takes a request to a shard or to the directory, and replies exactly once.
	AskGroup(group uint32, actor string, request *pb.Request, reply func(*pb.Response))
	// AskShard is AskGroup for a number that a client gave, which may be no shard's.
	AskShard(actor string, id uint32, request *pb.Request, reply func(*pb.Response))
	// AskNode gives nil if the node has not answered by the deadline.
	AskNode(to machine.Peer, q *routerpb.Question, deadline machine.Instant, done func(*routerpb.Answer))
	// AskNodeInTime is AskNode for a change, which the node refuses if it arrives after the deadline.
	AskNodeInTime(to machine.Peer, q *routerpb.Question, deadline machine.Instant, done func(*routerpb.Answer))
	// Replica returns this node's replica of a shard, or nil.
	Replica(id uint32) *shard.Shard
	// Replicas visits this node's replicas, in order.
	Replicas(visit func(*shard.Shard) bool)
}

// Fence says what the region's lease allows just now. router/fence.go defines each method.
type Fence interface {
	Admits(*shard.Shard, lease.Standing) bool
	LeaseCovers(*shard.Shard, lease.Standing) bool
	Unconfirmed() bool
	LedgerSettled() bool
	ErrFenced() *pb.Error
}

// Parts is what a Region asks.
type Parts struct {
	Router    Router
	Fence     Fence
	Directory *directory.Service
	Lease     lease.Holder
	Mirror    *mirror.Mirror
	// Shards is how many the cluster has.
	Shards int
	// Traffic, if set, reports this node's traffic.
	Traffic func() *pb.NodeTraffic
	// Mismatches, if set, gives this node's alarms about releases and settings.
	Mismatches func() []string
	// GoneRound names the nodes that this one reaches only by way of a third.
	GoneRound func() []string
}

// Region answers for the whole region at one node, and speaks for that node when another asks.
type Region struct {
	Parts
	m      machine.Machine
	region pb.Region
	host   *replica.Host

	running bool            // a survey is under way
	next    []func(*survey) // the callers that wait for the next survey
	// nextInFull says that one of them needs every shard's own report.
	nextInFull  bool
	inFullUntil machine.Instant
}

// New returns a Region. Start completes it.
func New(m machine.Machine, parts Parts) *Region {
	return &Region{Parts: parts, m: m, region: m.Self().Site.Region()}
}

// Start gives it the host of this node's replicas, which is made after the router.
func (r *Region) Start(host *replica.Host) { r.host = host }

func (r *Region) shardOf(tenant string) uint32 { return pb.ShardOf(tenant, r.Shards) }

// ErrStarting is the refusal of a node that has no map of its region.
func ErrStarting() *pb.Error {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE,
		"this node has not yet heard from its region's directory; try again, or another node")
}
