package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// vouch takes an operator's word to those whom it concerns.
func (g *gatherer) vouch(actor string, request *pb.Request, reply func(*pb.Response)) {
	switch request.GetVouch().GetFor() {
	case "disks", "damage":
		g.vouchDisks(actor, request, reply)
	case "recovery", "fork":
		g.vouchShards(actor, request, reply)
	case "region":
		g.vouchRegion(actor, request, reply)
	default:
		g.jobs.askGroup(directoryGroup, actor, request, reply)
	}
}

func (g *gatherer) tellEveryNode(actor string, word *pb.VouchRequest, then func()) {
	q := &routerpb.Question{Actor: actor, Body: &routerpb.Question_Word{Word: word}}
	g.surveys.askAll(q, true, func([]*routerpb.Answer) { then() })
}

// vouchRegion tells the directory and, once that has taken the word, every node.
func (g *gatherer) vouchRegion(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.hurry(actor)
	g.jobs.askGroup(directoryGroup, actor, request, func(response *pb.Response) {
		if response.GetError() == nil {
			g.tellEveryNode(actor, request.GetVouch().CloneVT(), func() {})
		}
		reply(response)
	})
}

// vouchDisks tells every node, since the directory may be among the groups that wait. It is recorded
// once the directory can record again, and in each node's log regardless.
func (g *gatherer) vouchDisks(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.tellEveryNode(actor, request.GetVouch(), func() {
		g.jobs.askGroup(directoryGroup, actor, withoutExpiry(request), func(*pb.Response) { reply(done()) })
	})
}

// vouchShards tells every node, and then the directory, which may be waiting for the same word.
func (g *gatherer) vouchShards(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.tellEveryNode(actor, request.GetVouch(), func() {
		g.jobs.askGroup(directoryGroup, actor, request, func(response *pb.Response) {
			if response.GetError() != nil {
				response = response.CloneVT()
				response.GetError().OutcomeUnknown = true // the shards have heard it
			}
			reply(response)
		})
	})
}

func (r *Router) hearWord(q *routerpb.Question, answer func(*routerpb.Answer)) {
	if r.peers.refuseIfLate(q, answer) {
		return
	}
	word := q.GetWord().CloneVT()
	switch word.For {
	case "disks":
		r.m.Log().Warn("an operator vouched for this region's disks", "actor", q.Actor)
		r.host.VouchDisks()
		r.Mirror.VouchDisks(word)
	case "damage":
		r.m.Log().Warn("an operator vouched that this region's damage will last", "actor", q.Actor)
		r.Mirror.VouchDamage(word)
	default:
		r.m.Log().Warn("an operator vouched", "for", word.For, "actor", q.Actor)
	}
	r.Mirror.Hear(word)
	answer(&routerpb.Answer{})
}
