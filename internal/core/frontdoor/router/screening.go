package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// screen has a worker rehearse a write that the previous release's rules might wrongly make (shard/apply/ledger_screening.go). A
// refusal is then answered without an entry, so it needs a barrier before the read, and the lease after it.
func (w *writer) screen(j *job, s *shard.Shard) {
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
				j.screening = &found
				w.jobs.advance(j)
			case w.mayPropose(j, s):
				w.jobs.refuse(j, found.Refusal)
			}
		})
	})
}
