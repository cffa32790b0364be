package router

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// parked is a read that came early.
type parked struct {
	job     *job // nil once it no longer waits
	awaited reads.Awaited
	timeout *machine.Deadline
}

// considerEarly has a read wait for its entry. If the wait is over, or the replica is so far behind that
// it would be in vain, the other region is asked.
func (r *reader) considerEarly(j *job, s *shard.Shard, response *pb.Response) {
	wait := tokenWait(j.GetRequest())
	over := r.m.Now().Sub(j.began) >= wait
	switch {
	case r.local.shards[s.ID].Load() != s: // the replica has left this node meanwhile
		r.jobs.advance(j)
	case (over || r.mirror.Lag(s.ID) > wait) && r.remote.passRemote(j, response):
	case over:
		r.jobs.respond(j, response)
	case r.betterAtLeader(j, s):
		j.Floor = max(j.Floor, s.AppliedIndex()) // so that this node shows no less than it did
		r.relay.pass(j, s, response)
	default:
		j.fallback = response
		r.await(j, s, j.began.Add(wait))
		if !j.answered() && !j.inquired {
			r.inquire(j, s, func() {}) // The read goes on waiting meanwhile.
		}
	}
}

// betterAtLeader reports whether a read would wait here for a sick node's replica, and has yet to try another.
func (r *reader) betterAtLeader(j *job, s *shard.Shard) bool {
	status := s.Status()
	follows := status.Leader != "" && !status.Leading
	return follows && j.source == client && j.hops == 0 && r.local.host.Health().Sick
}

// await parks a read until its entry is applied, or its wait is over.
func (r *reader) await(j *job, s *shard.Shard, until machine.Instant) {
	r.jobs.enter(j, stageToken)
	p := &parked{job: j, awaited: reads.AwaitedBy(j.GetRequest())}
	r.early[s.ID] = append(r.early[s.ID], p)
	if p.awaited.IsWriteOf(r.region) { // One of the other region's waits for the link, which takes longer than a lump.
		s.Group.Hurry()
	}
	p.timeout = r.deadlines.At(until, func() {
		if p.job != nil {
			p.job = nil // wake drops it; a search here would make many waits cost the square of their number
			r.jobs.inTurn(j, r.stopWaiting)
		}
		for len(r.early[s.ID]) > 0 && r.early[s.ID][0].job == nil {
			r.early[s.ID] = r.early[s.ID][1:]
		}
	})
	if !s.Awaits(p.awaited) { // it arrived while the read was off the loop
		r.wake(s)
	}
}

func (r *reader) stopWaiting(j *job) {
	if !r.remote.passRemote(j, j.fallback) {
		r.jobs.expire(j)
	}
}

func (r *reader) wake(s *shard.Shard) {
	waiting := r.early[s.ID]
	if len(waiting) == 0 {
		return
	}
	var ready []*job
	r.early[s.ID] = slices.DeleteFunc(waiting, func(p *parked) bool {
		if p.job != nil && !p.job.answered() && !s.Awaits(p.awaited) {
			ready, p.job = append(ready, p.job), nil
		}
		over := p.job == nil || p.job.answered()
		if over {
			p.timeout.Cancel()
		}
		return over
	})
	for _, j := range ready {
		r.jobs.inTurn(j, func(j *job) { r.readHere(j, s) })
	}
}
