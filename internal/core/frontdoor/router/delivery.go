package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/router/routerpb"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Some answers wait until both regions have the entry that they rest on. That wait is a job of its own, so it follows
// the shard's leadership, and the write is not made again.

// awaitedBy returns the entry that both regions must have before a request is answered. Its offset is zero if none.
func (w *writer) awaitedBy(request *pb.Request, s *shard.Shard, result shard.Result) ownership.Position {
	asked := durabilityOf(request, s)
	var entry ownership.Position
	switch made := result.Response.GetCommit(); {
	case request.GetCommit() == nil:
		entry = s.ShardState().Position(w.region, result.Offset)
	case made != nil && asked != inRegion: // A repeat's may be in either log.
		entry, _ = ownership.ParseToken(request.Tenant(), made.Token)
	}
	safeWillDo := asked == safe || request.GetSetQuota() != nil || request.GetDeletionStep() != nil
	if safeWillDo && entry.Offset != 0 && w.isSafe(entry, s) {
		return ownership.Position{}
	}
	return entry
}

func (w *writer) acknowledgeOnceDelivered(j *job, s *shard.Shard, result shard.Result) {
	entry, asked := w.awaitedBy(j.GetRequest(), s, result), durabilityOf(j.GetRequest(), s)
	if entry.Offset == 0 {
		w.acknowledge(j, s, result)
		return
	}
	if asked == safe && w.knownCut(s.ID) {
		refusal := w.errMustReach()
		refusal.OutcomeUnknown = true
		w.jobs.refuse(j, refusal)
		return
	}
	w.jobs.enter(j, stageDelivery)
	delivery := &routerpb.Delivery{
		Term: uint64(result.Term), Origin: entry.Origin, Offset: entry.Offset, Incarnation: entry.Incarnation,
		Afresh: asked == inBoth,
	}
	w.jobs.start(&job{
		Question: &routerpb.Question{Group: s.ID, Body: &routerpb.Question_Delivery{Delivery: delivery}},
		reply: func(a *routerpb.Answer) {
			switch {
			case j.answered():
			case a.Response.GetDone() != nil:
				w.acknowledge(j, s, result)
			default:
				w.jobs.refuse(j, w.errUndelivered())
			}
		},
	}, limits.WriteWait+limits.TimeForSize(j.size))
}

func (w *writer) errUndelivered() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE,
		"it is saved in %s, but %s has not confirmed it; repeat it, with the same idempotency key",
		w.region.Name(), w.region.Other().Name())
}

// confirmDelivery serves that wait at the shard's leader.
func (w *writer) confirmDelivery(j *job, s *shard.Shard) {
	d, a := j.GetDelivery(), s.ShardState()
	entry := ownership.Position{Origin: d.Origin, Offset: d.Offset, Incarnation: d.Incarnation}
	if a.Term != d.Term || a.Fate(entry) != ownership.Served {
		w.jobs.refuse(j, w.errUndelivered())
		return
	}
	answer := func(confirmed bool) {
		if confirmed {
			w.jobs.respond(j, pb.DoneResponse())
		} else {
			w.jobs.later(j, w.errUndelivered())
		}
	}
	w.mirror.AwaitDelivery(s.ID, entry, d.Afresh, j.deadline, func(delivered bool) {
		if delivered && d.Origin == w.region {
			s.RecordDelivery(ownership.Term(d.Term), d.Offset, answer)
		} else {
			answer(delivered)
		}
	})
}
