package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// In a cut a forwarded write must be answered within a second, and must not be applied after that. But an owner that is merely
// busy, or a link that is merely full, must not fail it. So the second is one of silence: the sender probes the receiver while it has
// writes under way, and gives one up only when no probe that it sent in the last RemoteWriteWait has been answered.
//
// TCP would deliver a write after a cut of any length, and that would be a queued write. So each attempt expires a little before its
// sender could give it up, on the clock of the very process that receives it: no two clocks need agree. A receiver that cannot
// propose it by then says so, and the sender may try again.

// RemoteWrite is a write on its way to the region that owns its tenant.
type RemoteWrite struct {
	Request *pb.Request
	Actor   string
	// Epoch is the tenant's, as the sender knows it.
	Epoch uint64
	// Deadline is the last instant to propose it.
	Deadline machine.Instant
	// Only the sender has these: when the write entered its region, and the last instant to answer it.
	Began, AnswerBy machine.Instant
}

// RemoteOutcome is how an attempt to forward a write ended.
type RemoteOutcome struct {
	// Response is nil if nothing was applied, and it is worth looking for the owner again.
	Response *pb.Response
	// Queued says that this was because it waited behind other writes for too long, for the link or at the owner.
	Queued bool
}

// attempt is one try at forwarding a write.
type attempt struct {
	RemoteWrite
	shard   uint32
	to      *peer
	account quota.Account
	done    func(RemoteOutcome)
}

// Forward sends a write to the peer shard, in its quota account's turn, and calls done once.
func (mr *Mirror) Forward(id uint32, w RemoteWrite, done func(RemoteOutcome)) {
	s := mr.stream(id)
	if s == nil || !s.flowing() {
		done(RemoteOutcome{})
		return
	}
	a := &attempt{RemoteWrite: w, shard: id, to: s.peer, account: quota.AccountFor(w.Actor, w.Request), done: done}
	a.to.attempts++
	if w.Request.SizeVT() > limits.SmallWriteBytes {
		mr.uploads.Await(a.to.address, a.account, a.sendBy, a.inTurn(a.upload))
	} else {
		mr.remote.Await(a.to.address, a.account, a.sendBy, a.inTurn(func() { a.ask(&mirrorpb.RemoteWrite{Request: w.Request}) }))
	}
}

// Silence returns for how long the node that leads a peer shard has not been known to answer, counting from no earlier than an instant.
func (mr *Mirror) Silence(id uint32, since machine.Instant) time.Duration {
	if s := mr.stream(id); s != nil && s.peer != nil {
		since = max(since, s.peer.reachedAt)
	}
	return mr.m.Now().Sub(since)
}

func (a *attempt) silentSince() machine.Instant { return max(a.Began, a.to.reachedAt) }

func (a *attempt) sendBy() machine.Instant {
	return min(a.Deadline, a.silentSince().Add(limits.RemoteRetryWait))
}

func (a *attempt) answerBy() machine.Instant {
	return min(a.AnswerBy, a.silentSince().Add(limits.RemoteWriteWait))
}

func (a *attempt) inTurn(send func()) func(room bool) {
	return func(room bool) {
		if room {
			send()
		} else {
			a.end(RemoteOutcome{Queued: true})
		}
	}
}

// ask completes a question and sends it.
func (a *attempt) ask(q *mirrorpb.RemoteWrite) {
	mr, p := a.to.mirror, a.to
	expiry := min(a.Deadline, a.answerBy().Add(-limits.CommitAllowance))
	q.Actor, q.Epoch, q.BootId, q.Expiry = a.Actor, a.Epoch, p.clock.BootID, int64(p.clock.AtLeast(expiry))
	ample := expiry.Sub(mr.m.Now()) >= limits.CommitAllowance
	until := func() machine.Instant {
		if p.clock.BootID != q.BootId {
			return expiry.Add(limits.CommitAllowance) // The process that answers the probes now never had the write.
		}
		return a.answerBy()
	}
	mr.remote.AskUntil(p.address, q, until, func(answer *mirrorpb.RemoteAnswer) {
		switch s := mr.stream(a.shard); {
		case answer == nil:
			unknown := pb.Unknownf(pb.Code_CODE_OWNER_UNREACHABLE, "%s owns the tenant and did not answer; retry with the same idempotency key", mr.region.Other().Name())
			a.end(RemoteOutcome{Response: unknown.Response()})
		case answer.Response == nil && s != nil && s.peer != p && mr.m.Now() < a.sendBy():
			p.attempts--
			mr.Forward(a.shard, a.RemoteWrite, a.done) // the peer shard has handed over meanwhile
		default:
			// The receiver cannot tell why an attempt came late. One that left in good time has queued on its way.
			a.end(RemoteOutcome{Response: answer.Response, Queued: answer.Queued || ample && mr.m.Now() >= expiry})
		}
	})
}

func (a *attempt) end(outcome RemoteOutcome) {
	a.to.attempts--
	a.done(outcome)
}

func (mr *Mirror) receiveRemoteWrite(_ machine.Sender, w *mirrorpb.RemoteWrite, answer func(*mirrorpb.RemoteAnswer)) {
	if w.Body != 0 {
		w.Request = mr.bodies.take(w.Body)
	}
	expiry := machine.Instant(w.Expiry)
	if w.BootId != mr.m.Self().BootID || mr.m.Now() >= expiry || w.Request == nil {
		answer(&mirrorpb.RemoteAnswer{})
		return
	}
	mr.ServeRemote(RemoteWrite{Request: w.Request, Actor: w.Actor, Epoch: w.Epoch, Deadline: expiry},
		func(o RemoteOutcome) { answer(&mirrorpb.RemoteAnswer{Response: o.Response, Queued: o.Queued}) })
}
