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
	case "replaced":
		g.vouchReplaced(actor, request, reply)
	default:
		g.jobs.askGroup(directoryGroup, actor, request, reply)
	}
}

// tellEveryNode gives a refusal if a node that is up has missed the word, or if the word holds for nothing.
func (g *gatherer) tellEveryNode(actor string, word *pb.VouchRequest, then func(refusal *pb.Error)) {
	q := &routerpb.Question{Actor: actor, Body: &routerpb.Question_Word{Word: word}}
	names, peers := g.surveys.nodes(true)
	g.surveys.askEach(peers, q, func(answers []*routerpb.Answer) {
		refusal := pb.Errorf(pb.Code_CODE_CONFLICT, "the word names no present history; look at the status again")
		for i, a := range answers {
			if a.GetLate() || a == nil && g.surveys.host.Up(names[i]) {
				then(pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "%s did not hear the word in time; give it again", names[i]))
				return
			}
			if a != nil && !a.Declined {
				refusal = nil
			}
		}
		then(refusal)
	})
}

// vouchRegion tells the directory and, once that has taken the word, every node. One that misses it is still
// covered: see lease/vouch.go.
func (g *gatherer) vouchRegion(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.hurry(actor)
	g.jobs.askGroup(directoryGroup, actor, request, func(response *pb.Response) {
		if response.GetError() == nil {
			g.tellEveryNode(actor, request.GetVouch().CloneVT(), func(*pb.Error) {})
		}
		reply(response)
	})
}

// vouchReplaced tells the directory, and meanwhile every node that may come to lead it.
func (g *gatherer) vouchReplaced(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.tellEveryNode(actor, request.GetVouch().CloneVT(), func(*pb.Error) {})
	g.jobs.askGroup(directoryGroup, actor, request, func(response *pb.Response) {
		refusal := response.GetError().CloneVT()
		if refusal != nil && refusal.Code != pb.Code_CODE_CONFLICT {
			refusal.OutcomeUnknown = true // the next leader has heard it
		}
		reply(doneUnless(refusal))
	})
}

// vouchDisks tells every node, since the directory may be among the groups that wait. It is recorded
// once the directory can record again, and in each node's log regardless.
func (g *gatherer) vouchDisks(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.tellEveryNode(actor, request.GetVouch(), func(refusal *pb.Error) {
		if refusal != nil && !refusal.OutcomeUnknown {
			reply(refusal.Response())
			return
		}
		g.jobs.askGroup(directoryGroup, actor, withoutExpiry(request), func(*pb.Response) { reply(doneUnless(refusal)) })
	})
}

// vouchShards tells every node, and then the directory, which may be waiting for the same word.
func (g *gatherer) vouchShards(actor string, request *pb.Request, reply func(*pb.Response)) {
	g.tellEveryNode(actor, request.GetVouch(), func(refusal *pb.Error) {
		g.jobs.askGroup(directoryGroup, actor, request, func(response *pb.Response) {
			if response.GetError() != nil {
				refusal = response.GetError().CloneVT()
				refusal.OutcomeUnknown = true // the shards have heard it
			}
			reply(doneUnless(refusal))
		})
	})
}

func doneUnless(refusal *pb.Error) *pb.Response {
	if refusal != nil {
		return refusal.Response()
	}
	return done()
}

func (r *Router) hearWord(q *routerpb.Question, answer func(*routerpb.Answer)) {
	if r.peers.refuseIfLate(q, answer) {
		return
	}
	word := q.GetWord().CloneVT()
	taken := r.Mirror.Concerns(word)
	switch word.For {
	case "disks":
		r.m.Log().Warn("an operator vouched for this region's disks", "actor", q.Actor)
		taken = r.host.VouchDisks(word.Covers)
	case "damage":
		r.m.Log().Warn("an operator vouched that this region's damage will last", "actor", q.Actor)
		r.Mirror.VouchDamage(word)
	default:
		r.m.Log().Warn("an operator vouched", "for", word.For, "actor", q.Actor)
	}
	r.Mirror.Hear(word)
	answer(&routerpb.Answer{Declined: !taken})
}
