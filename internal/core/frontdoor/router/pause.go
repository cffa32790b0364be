package router

import (
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// retryPause is how long a job waits before it looks again, unless its shard changes first.
const retryPause = 10 * time.Millisecond

// pause is the jobs of one group that cannot go on just now. Most often they wait for a leader to take
// office or to meet its twin, and either ends the pause at once.
type pause struct{ jobs []*job }

// later looks again after a pause, and gives the reason if time runs out first.
func (r *Router) later(j *job, why *pb.Error) {
	j.fallback = why.Response()
	j.hops++
	r.pause(j)
}

func (r *Router) pause(j *job) {
	if j.answered() {
		return
	}
	group := j.Group
	p := r.pauses[group]
	if p == nil {
		p = &pause{}
		r.pauses[group] = p
		r.deadlines.At(r.m.Now().Add(retryPause), func() { r.endPause(group, p) })
	}
	p.jobs = append(p.jobs, j)
}

// resume has a group's paused jobs look again, once whatever has changed has finished changing.
func (r *Router) resume(group uint32) {
	if p := r.pauses[group]; p != nil {
		r.m.Soon(func() { r.endPause(group, p) })
	}
}

func (r *Router) endPause(group uint32, p *pause) {
	if r.pauses[group] == p {
		delete(r.pauses, group)
		for _, j := range p.jobs {
			r.inTurn(j, r.advance)
		}
	}
}
