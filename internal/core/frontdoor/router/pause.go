package router

import (
	"time"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// retryPause is how long a job waits before it looks again, unless its shard changes first.
const retryPause = 10 * time.Millisecond

// resendPause is how long a large write waits after another node has had no room for it, since each attempt sends it all again.
const resendPause = 10 * retryPause

// pause is the jobs of one group that cannot go on just now. Most often they wait for a leader to take
// office or to reconcile with its peer shard, and either ends the pause at once.
type pause struct{ jobs []*job }

// later looks again after a pause, and gives the reason if time runs out first.
func (d *dispatcher) later(j *job, why *pb.Error) {
	j.fallback = why.Response()
	j.hops++
	d.pause(j)
}

func (d *dispatcher) pause(j *job) {
	if j.answered() {
		return
	}
	j.scanning = nil
	d.enter(j, waitFor(j.fallback.GetError()))
	group := j.Group
	p := d.pauses[group]
	if p == nil {
		p = &pause{}
		d.pauses[group] = p
		d.deadlines.At(d.m.Now().Add(retryPause), func() { d.endPause(group, p) })
	}
	p.jobs = append(p.jobs, j)
}

// resume has a group's paused jobs look again, once whatever has changed has finished changing.
func (d *dispatcher) resume(group uint32) {
	if p := d.pauses[group]; p != nil {
		d.m.Soon(func() { d.endPause(group, p) })
	}
}

func (d *dispatcher) endPause(group uint32, p *pause) {
	if d.pauses[group] == p {
		delete(d.pauses, group)
		for _, j := range p.jobs {
			d.inTurn(j, d.advance)
		}
	}
}

// advanceAfter has a job look again after a time, whatever changes meanwhile.
func (d *dispatcher) advanceAfter(j *job, wait time.Duration) {
	j.scanning = nil
	d.enter(j, waitFor(j.fallback.GetError()))
	d.deadlines.At(d.m.Now().Add(wait), func() { d.inTurn(j, d.advance) })
}

// readAgain looks again once the read's age has doubled. At a fixed pause, a read that fails would be
// made two hundred times, and a region that refused its reads would have no time left to catch up.
func (d *dispatcher) readAgain(j *job, refusal *pb.Response) {
	now := d.m.Now()
	j.fallback = refusal
	j.hops++
	d.advanceAfter(j, max(now.Sub(j.began), retryPause))
}
