package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// commitAllowance is how long before its sender gives up a far write must have been proposed.
const commitAllowance = 250 * time.Millisecond

// FarWrite is a write on its way to the region that owns its tenant.
type FarWrite struct {
	Request *pb.Request
	Actor   string
	// Epoch is the tenant's, as the sender knows it.
	Epoch uint64
	// Deadline is when the sender gives up or, at the receiver, the last instant to propose it.
	// A large write outlasts it for as long as the link answers: see largewrite.go.
	Deadline machine.Instant
}

// Forward sends a write to the shard's twin and calls done once. A nil response means that nothing
// was applied and that it is worth looking for the owner again.
//
// TCP would deliver a write after a cut of any length, and that would be a queued write. So it
// expires, in the clock of the very process that receives it: no two clocks need agree.
func (mr *Mirror) Forward(id uint32, w FarWrite, done func(*pb.Response)) {
	s := mr.stream(id)
	if s == nil || !s.flowing() {
		done(nil)
		return
	}
	asked := s.peer
	answered := func(answer *mirrorpb.FarAnswer) {
		switch {
		case answer == nil:
			done(pb.Unknownf(pb.Code_CODE_OWNER_UNREACHABLE, "%s owns the tenant and did not answer; retry with the same idempotency key", mr.region.Other().Name()).Response())
		case answer.Response == nil && s.peer != asked && mr.m.Now() < w.Deadline.Add(-commitAllowance):
			mr.Forward(id, w, done) // the twin has handed over meanwhile
		default:
			done(answer.Response)
		}
	}
	if size := w.Request.SizeVT(); size > limits.SmallWriteBytes {
		asked.sendLarge(w, size, answered)
	} else {
		mr.far.Ask(asked.address, asked.question(w), w.Deadline, answered)
	}
}

// question words a write for the peer, with its expiry on the peer's clock.
func (p *peer) question(w FarWrite) *mirrorpb.FarWrite {
	return &mirrorpb.FarWrite{
		Request: w.Request, Actor: w.Actor, Epoch: w.Epoch,
		Life: p.clock.Life, Expiry: int64(p.clock.AtLeast(w.Deadline.Add(-commitAllowance))),
	}
}

func (mr *Mirror) receiveFarWrite(_ machine.Sender, w *mirrorpb.FarWrite, answer func(*mirrorpb.FarAnswer)) {
	if w.Body != 0 {
		w.Request = mr.bodies.take(w.Body)
	}
	expiry := machine.Instant(w.Expiry)
	if w.Life != mr.m.Self().Life || mr.m.Now() >= expiry || w.Request == nil {
		answer(&mirrorpb.FarAnswer{})
		return
	}
	mr.ServeFar(FarWrite{Request: w.Request, Actor: w.Actor, Epoch: w.Epoch, Deadline: expiry},
		func(r *pb.Response) { answer(&mirrorpb.FarAnswer{Response: r}) })
}
