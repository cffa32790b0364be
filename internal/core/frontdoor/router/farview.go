package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// farViewWait allows for a round trip and for two surveys that each wait out a dead node.
const farViewWait = 2 * time.Second

// farView shows an operator the other region, and asks it about strange tokens. No order travels this
// way: so a question that TCP delivers long after a cut does no harm, and needs no expiry.
type farView struct {
	line *line
	// turn picks the holder of the far directory to ask. It stays with one that answers, which keeps
	// the connections few.
	turn int
}

func (r *Router) askFar(actor string, request *pb.Request, reply func(*pb.Response)) {
	there := r.region.Other().Name()
	unreachable := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s does not answer over the link; ask one of its own nodes", there).Response()
	atlas := r.Directory.Far()
	if atlas == nil || len(atlas.Directory) == 0 || !r.Lease.Standing().LinkUp {
		reply(unreachable)
		return
	}
	turn := r.farView.turn
	to := atlas.Members[atlas.Directory[turn%len(atlas.Directory)]]
	q := &routerpb.Question{Actor: actor, Body: &routerpb.Question_Request{Request: request}}
	r.farView.line.AskInTurn(to.Peer, quota.PayerFor(actor, request), q, r.m.Now().Add(farViewWait), func(a *routerpb.Answer) {
		response := a.GetResponse()
		if response == nil {
			r.farView.turn, response = max(r.farView.turn, turn+1), unreachable
		}
		reply(response)
	})
}

func (r *Router) showFar(from machine.Sender, q *routerpb.Question, answer func(*routerpb.Answer)) {
	request := q.GetRequest()
	if request == nil || !request.MayAskFar() && request.GetGetTenant() == nil {
		answer(&routerpb.Answer{Response: pb.Errorf(pb.Code_CODE_INVALID, "that request does not cross the link").Response()})
		return
	}
	request.Far = false
	held := quota.Holding{Payer: quota.PayerFor(q.Actor, request), Bytes: quota.Weight(request, request.SizeVT())}
	if !r.passedMemory.Reserve(held) {
		answer(&routerpb.Answer{Response: r.errNoMemory().Response()})
		return
	}
	deadline := r.m.Now().Add(farViewWait)
	do := func() {
		r.Do(q.Actor, request, func(response *pb.Response) {
			r.answerRead(asker{r.farView.line, from.Peer}, held, deadline, &routerpb.Answer{Response: response}, answer)
		})
	}
	if r.intake.enter() {
		do()
	} else {
		r.intake.wait(held.Payer, do)
	}
}
