package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tellShards takes an operator's word to every node, and then to the directory, which records it.
func (g *gatherer) tellShards(actor string, request *pb.Request, reply func(*pb.Response)) {
	q := &routerpb.Question{Actor: actor, Body: &routerpb.Question_Word{Word: request.GetVouch()}}
	g.surveys.askAll(q, true, func([]*routerpb.Answer) {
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
	r.m.Log().Warn("an operator gave a word", "for", q.GetWord().GetFor(), "actor", q.Actor)
	r.Mirror.Hear(q.GetWord().CloneVT())
	answer(&routerpb.Answer{})
}
