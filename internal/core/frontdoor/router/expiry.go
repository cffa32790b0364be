package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write or an order may be held up on its way to its leader for any time, as on the link, and must
// not start once its asker has given up. So it expires, on the clock of the process that receives it.

// transit is the longest that a change may be on its way. It leaves a far write time to cross the link.
const transit = limits.FarWriteWait / 2

// askInTime asks for a change that must start by a deadline, and waits for its answer for a grace beyond that. If the receiver
// finds it late, that is most often because this node had no recent reading of its clock. The refusal brings one, so it is asked once more.
func (r *Router) askInTime(to machine.Peer, q *routerpb.Question, deadline machine.Instant, grace time.Duration, done func(*routerpb.Answer)) {
	r.askExpiring(to, q, deadline, grace, func(a *routerpb.Answer) {
		if a.GetLate() && r.m.Now() < deadline {
			r.askExpiring(to, q, deadline, grace, done)
		} else {
			done(a)
		}
	})
}

func (r *Router) askExpiring(to machine.Peer, q *routerpb.Question, deadline machine.Instant, grace time.Duration, done func(*routerpb.Answer)) {
	clock := r.clocks[to]
	if clock == nil {
		clock = &machine.PeerClock{}
		r.clocks[to] = clock
	}
	q.PatienceMs = uint32(deadline.Sub(r.m.Now()).Milliseconds())
	q.Life, q.Expiry = clock.Life, int64(clock.AtLeast(deadline))
	r.line.Ask(to, q, deadline.Add(grace), func(a *routerpb.Answer) {
		if a.GetLife() != 0 {
			clock.Observe(a.Life, machine.Instant(a.Clock), r.m.Now())
		}
		done(a)
	})
}

// askedAt returns the earliest that a change can have been asked for, on its receiver's clock.
func askedAt(q *routerpb.Question) machine.Instant {
	return machine.Instant(q.Expiry).Add(-patienceOf(q))
}

func patienceOf(q *routerpb.Question) time.Duration {
	return time.Duration(q.PatienceMs) * time.Millisecond
}

// refuseIfLate answers a change that may have been on its way for too long, and reports whether it did.
func (r *Router) refuseIfLate(q *routerpb.Question, answer func(*routerpb.Answer)) bool {
	if q.Life == r.m.Self().Life && r.m.Now().Sub(askedAt(q)) < min(transit, patienceOf(q)/2) {
		return false
	}
	why := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "it took too long to reach node %s; try again", r.m.Self().Name)
	answer(r.clocked(&routerpb.Answer{Response: why.Response(), Declined: true, Late: true}))
	return true
}

func (r *Router) clocked(a *routerpb.Answer) *routerpb.Answer {
	a.Life, a.Clock = r.m.Self().Life, int64(r.m.Now())
	return a
}

// entered returns the earliest that a write can have entered the region.
func (j *job) entered() machine.Instant {
	if j.source == nearNode {
		return askedAt(j.Question)
	}
	return j.began
}
