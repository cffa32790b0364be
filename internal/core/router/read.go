package router

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

func (r *Router) read(j *job) {
	switch s := r.shards[j.Group].Load(); {
	case s == nil:
		// A restarted node never shows less than before, and cannot know what that was. So its first
		// read of a shard that it has no copy of is a quorum read, which sets a floor for the rest.
		j.Floor = r.floors[j.Group]
		j.Latest = j.Latest || j.Floor == 0
		r.pass(j, nil, errNotHere(j))
	case j.source == nearNode && (j.Latest || s.AppliedIndex() < j.Floor):
		s.Barrier(func(err error) {
			switch {
			case j.answered():
			case err != nil:
				r.decline(j, errNotHere(j))
			default:
				j.confirmed = s.AppliedIndex()
				r.readAll(s, []*job{j})
			}
		})
	default:
		r.readAll(s, []*job{j})
	}
}

func errNotHere(j *job) *pb.Response {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d has no leader or no copy that answers just now; try again", j.Group).Response()
}

// readAll reads for some jobs, off the loop.
func (r *Router) readAll(s *shard.Shard, jobs []*job) {
	type reading struct {
		request  *pb.Request
		response *pb.Response
		answer   shard.Answer
	}
	readings := make([]reading, len(jobs))
	for i, j := range jobs {
		readings[i].request = j.GetRequest()
	}
	r.m.Go(func() {
		for i := range readings {
			readings[i].response, readings[i].answer = s.Read(readings[i].request)
		}
	}, func() {
		for i, j := range jobs {
			if !j.answered() {
				r.consider(j, s, readings[i].response, readings[i].answer)
			}
		}
	})
}

func (r *Router) consider(j *job, s *shard.Shard, response *pb.Response, answer shard.Answer) {
	doubtful := answer == shard.Doubtful || answer == shard.Provisional && !s.Status().Leading
	switch {
	case answer == shard.Early:
		r.await(j, s, response)
		if !j.answered() {
			r.inquire(j, s)
		}
	case answer == shard.Keyless:
		r.inquireKeyless(j, s, response)
	case answer == shard.Provisional && r.unconfirmed():
		r.refuse(j, pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s has no lease, so cannot say whether its takeover stands; try again, or read in %s",
			r.region.Name(), r.region.Other().Name()))
	case doubtful && j.hops == 0 && j.source == client && s.Status().Leader != "":
		r.pass(j, s, response)
	case answer != shard.Unfit:
		r.respond(j, response)
	case !s.Status().Ready:
		// A restarted node never shows less than before, and another follower may be behind that.
		j.Latest = true
		r.pass(j, s, response)
	case s.Account().Readable() || r.soonConfirmed(s):
		r.later(j, response.GetError())
	default:
		r.respond(j, response) // no other copy knows better
	}
}

// soonConfirmed reports whether a shard is only waiting for a word that is on its way.
func (r *Router) soonConfirmed(s *shard.Shard) bool {
	standing := r.Lease.Standing()
	return s.Account().Waiting && standing.Deposed != r.region && (standing.LinkUp || standing.Term == 0)
}

// parked is a read that came early.
type parked struct {
	*job
	awaited shard.Awaited
}

// await parks a read until its entry is applied, or its wait is over.
func (r *Router) await(j *job, s *shard.Shard, response *pb.Response) {
	until := j.began.Add(tokenWait(j.GetRequest()))
	if r.m.Now() >= until {
		r.respond(j, response)
		return
	}
	j.fallback = response
	awaited := shard.AwaitedBy(j.GetRequest())
	r.early[s.ID] = append(r.early[s.ID], parked{j, awaited})
	r.deadlines.At(until, func() {
		if !j.answered() {
			r.early[s.ID] = slices.DeleteFunc(r.early[s.ID], func(p parked) bool { return p.job == j })
			r.expire(j)
		}
	})
	if !s.Awaits(awaited) { // it arrived while the read was off the loop
		r.wake(s)
	}
}

func (r *Router) wake(s *shard.Shard) {
	waiting := r.early[s.ID]
	if len(waiting) == 0 {
		return
	}
	var ready []*job
	r.early[s.ID] = slices.DeleteFunc(waiting, func(p parked) bool {
		if !p.answered() && !s.Awaits(p.awaited) {
			ready = append(ready, p.job)
			return true
		}
		return p.answered()
	})
	if len(ready) > 0 {
		r.readAll(s, ready)
	}
}
