package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/call"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// farViewWait allows for a round trip and for two surveys that each wait out a dead node.
const farViewWait = 2 * time.Second

// farView shows an operator the other region, and asks it about strange tokens. No order travels this
// way: so a question that TCP delivers long after a cut does no harm, and needs no expiry.
type farView struct {
	line *call.Line[pb.Request, pb.Response, *pb.Request, *pb.Response]
	// turn picks the holder of the far directory to ask. It stays with one that answers, which keeps
	// the connections few.
	turn int
}

func (r *Router) askFar(request *pb.Request, reply func(*pb.Response)) {
	there := r.region.Other().Name()
	unreachable := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "%s does not answer over the link; ask one of its own nodes", there).Response()
	atlas := r.Directory.Far()
	if atlas == nil || len(atlas.Directory) == 0 || !r.Lease.Standing().LinkUp {
		reply(unreachable)
		return
	}
	turn := r.farView.turn
	to := atlas.Members[atlas.Directory[turn%len(atlas.Directory)]]
	r.farView.line.Ask(to.Peer, request, r.m.Now().Add(farViewWait), func(response *pb.Response) {
		if response == nil {
			r.farView.turn, response = max(r.farView.turn, turn+1), unreachable
		}
		reply(response)
	})
}

func (r *Router) showFar(_ machine.Sender, request *pb.Request, answer func(*pb.Response)) {
	if !request.MayAskFar() && request.GetGetTenant() == nil {
		answer(pb.Errorf(pb.Code_CODE_INVALID, "that request does not cross the link").Response())
		return
	}
	request.Far = false
	r.Do("", request, answer)
}
