package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// carrier is the router as the packages feed and status see it. It implements feed.Router and status.Router.
type carrier struct{ r *Router }

func (c carrier) AskShard(actor string, id uint32, request *pb.Request, reply func(*pb.Response)) {
	c.r.jobs.askShard(actor, id, request, reply)
}

func (c carrier) AskOtherRegion(actor string, request *pb.Request, reply func(*pb.Response)) {
	c.r.remoteView.askOtherRegion(actor, request, reply)
}

func (c carrier) Level() release.Level { return c.r.Directory.Level() }

func (c carrier) AskGroup(group uint32, actor string, request *pb.Request, reply func(*pb.Response)) {
	c.r.jobs.askGroup(group, actor, request, reply)
}

func (c carrier) AskNode(to machine.Peer, q *routerpb.Question, by machine.Instant, done func(*routerpb.Answer)) {
	c.r.peers.line.Ask(to, q, by, done)
}

func (c carrier) AskNodeInTime(to machine.Peer, q *routerpb.Question, by machine.Instant, done func(*routerpb.Answer)) {
	c.r.peers.askInTime(to, q, by, 0, 0, done)
}

func (c carrier) Replica(id uint32) *shard.Shard { return c.r.local.shards[id].Load() }

func (c carrier) Replicas(visit func(*shard.Shard) bool) { c.r.local.all(visit) }
