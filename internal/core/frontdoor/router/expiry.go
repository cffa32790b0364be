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

// A client may set a limit of its own, which no later step may count afresh. So it becomes an instant as soon as the request
// enters the router, and is translated to the receiver's clock at each hop.

// fixExpiry folds the timeout of a change that has just arrived into its expiry.
func fixExpiry(request *pb.Request, now machine.Instant) {
	if request.TimeoutMs == 0 || !request.Writes() {
		return
	}
	if timedOut := int64(now.Add(time.Duration(request.TimeoutMs) * time.Millisecond)); request.Expiry == 0 || timedOut < request.Expiry {
		request.Expiry = timedOut
	}
}

// expiryOf returns the instant from which a request that entered at this node must not start. It is zero if there is none.
func expiryOf(request *pb.Request) machine.Instant {
	if !request.Writes() {
		return 0
	}
	return machine.Instant(request.Expiry)
}

func hasExpired(expiry, now machine.Instant) bool { return expiry != 0 && now >= expiry }

// untilExpiry cuts a deadline short if the job's client gives up sooner.
func (j *job) untilExpiry(deadline machine.Instant) machine.Instant {
	if hasExpired(j.expiry, deadline) {
		return j.expiry
	}
	return deadline
}

// transit is the longest that a change may be on its way. It leaves a remote write time to cross the link.
const transit = limits.RemoteWriteWait / 2

// peers is the line to the other routers of the region, with what is known of their clocks.
type peers struct {
	m machine.Machine

	line   *line
	clocks map[machine.Peer]*machine.PeerClock
}

// askInTime asks for a change that must start by a deadline, and waits for its answer for a grace beyond that. If the receiver
// finds it late, that is most often because this node had no recent reading of its clock. The refusal brings one, so it is asked once more.
func (p *peers) askInTime(to machine.Peer, q *routerpb.Question, deadline, clientExpiry machine.Instant, grace time.Duration, done func(*routerpb.Answer)) {
	p.askExpiring(to, q, deadline, clientExpiry, grace, func(a *routerpb.Answer) {
		if a.GetLate() && p.m.Now() < deadline {
			p.askExpiring(to, q, deadline, clientExpiry, grace, done)
		} else {
			done(a)
		}
	})
}

func (p *peers) askExpiring(to machine.Peer, q *routerpb.Question, deadline, clientExpiry machine.Instant, grace time.Duration, done func(*routerpb.Answer)) {
	clock := p.clocks[to]
	if clock == nil {
		clock = &machine.PeerClock{}
		p.clocks[to] = clock
	}
	q.TimeoutMs = uint32(deadline.Sub(p.m.Now()).Milliseconds())
	q.BootId, q.Expiry = clock.BootID, int64(clock.AtLeast(deadline))
	if clientExpiry != 0 {
		q.ClientExpiry = int64(clock.AtLeast(clientExpiry))
	}
	p.line.Ask(to, q, deadline.Add(grace), func(a *routerpb.Answer) {
		if a.GetBootId() != 0 {
			clock.Observe(a.BootId, machine.Instant(a.Clock), p.m.Now())
		}
		done(a)
	})
}

// askedAt returns the earliest that a change can have been asked for, on its receiver's clock.
func askedAt(q *routerpb.Question) machine.Instant {
	return machine.Instant(q.Expiry).Add(-timeoutOf(q))
}

func timeoutOf(q *routerpb.Question) time.Duration {
	return time.Duration(q.TimeoutMs) * time.Millisecond
}

// refuseIfLate answers a change that may have been on its way for too long, and reports whether it did.
func (p *peers) refuseIfLate(q *routerpb.Question, answer func(*routerpb.Answer)) bool {
	if q.BootId == p.m.Self().BootID && p.m.Now().Sub(askedAt(q)) < min(transit, timeoutOf(q)/2) {
		return false
	}
	why := pb.Errorf(pb.Code_CODE_UNAVAILABLE, "it took too long to reach node %s; try again", p.m.Self().Name)
	answer(p.clocked(&routerpb.Answer{Response: why.Response(), Declined: true, Late: true}))
	return true
}

func (p *peers) clocked(a *routerpb.Answer) *routerpb.Answer {
	a.BootId, a.Clock = p.m.Self().BootID, int64(p.m.Now())
	return a
}

// entered returns the earliest that a write can have entered the region.
func (j *job) entered() machine.Instant {
	if j.source == nearNode {
		return askedAt(j.Question)
	}
	return j.began
}
