package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// screen has a worker rehearse a write that an earlier release's rules might wrongly make
// (shard/apply/ledger_screening.go). A refusal is then answered without an entry, so it needs a barrier before the
// read, and the lease after it.
func (w *writer) screen(j *job, s *shard.Shard) {
	decisions := s.DecisionsEnded(j.GetRequest())
	s.Barrier(func(err error) {
		if j.answered() {
			return
		}
		if err != nil {
			w.jobs.later(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d is changing its leader; try again", s.ID))
			return
		}
		request := j.GetRequest().CloneVT() // The job may end while the worker reads.
		var found apply.Screening
		allowed := func() bool {
			found = s.Screen(request)
			return found.Refusal == nil
		}
		w.reads.lookUp(j, allowed, func(allowed bool) {
			switch {
			case j.answered():
			case allowed:
				found.DecisionsEnded = decisions
				j.screening = &found
				w.jobs.advance(j)
			case w.mayPropose(j, s):
				w.jobs.refuse(j, found.Refusal)
			}
		})
	})
}

// explainRefusal has a worker find out whether force would be refused too, before a replay is told to use it.
func (w *writer) explainRefusal(j *job, s *shard.Shard, result shard.Result) {
	id, refusal := j.GetRequest().GetResolve().Id, result.Response.GetError()
	j.out = false // Its outcome is known.
	j.fallback = result.Response
	explain := func() bool {
		refusal = s.ExplainRefusal(id, refusal)
		return true
	}
	w.reads.lookUp(j, explain, func(bool) {
		if !j.answered() {
			result.Response = refusal.Response()
			w.acknowledge(j, s, result)
		}
	})
}
