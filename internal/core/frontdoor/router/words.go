package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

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

// hurries reports whether a request ends the wait of replicas that linger. A failover does not, since it may be a dry run or be refused.
// One that is carried out ends that wait by making the region the survivor.
func hurries(request *pb.Request) bool { return request.GetVouch().GetFor() == "region" }
