package router

import (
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
	case j.source != client && (j.Latest || s.AppliedIndex() < j.Floor):
		s.Barrier(func(err error) {
			switch {
			case j.answered():
			case err != nil:
				r.decline(j, errNotHere(j))
			default:
				j.confirmed = s.AppliedIndex()
				r.readHere(j, s)
			}
		})
	default:
		r.readHere(j, s)
	}
}

func errNotHere(j *job) *pb.Response {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d has no leader or no copy that answers just now; try again", j.Group).Response()
}

// readHere reads for a job off the loop.
func (r *Router) readHere(j *job, s *shard.Shard) {
	if s.Status().Ready && !s.Current(r.m.Now()) && j.confirmed == 0 {
		r.passFromBehind(j, s)
		return
	}
	if j.source == farRegion {
		tenant := j.GetRequest().Tenant()
		owner, _, cached := s.Owner(tenant)
		if !cached && s.Status().Ready {
			r.fetchTenant(j, s, tenant)
			return
		}
		if refusal := r.refuseRemoteRead(j, s, owner); refusal != nil {
			r.finish(j, refusal)
			return
		}
	}
	if refusal := s.Refusal(j.GetRequest()); refusal != nil {
		r.consider(j, s, refusal.Response(), shard.Unfit) // a refusal must cost less than an answer
		return
	}
	r.queueRead(j, s)
}

// passFromBehind hands a read to another replica, since the local one is not current. If this node is cut off
// from the others it refuses at once, so that the client loses no time in finding one of them, or the other region.
func (r *Router) passFromBehind(j *job, s *shard.Shard) {
	refusal := s.NotCaughtUp().Response()
	if j.source == client && s.Isolated() {
		r.respond(j, refusal)
		return
	}
	j.Floor = max(j.Floor, s.AppliedIndex()) // so that this node shows no less than it did
	r.pass(j, s, refusal)
}

func (r *Router) consider(j *job, s *shard.Shard, response *pb.Response, answer shard.Answer) {
	doubtful := answer == shard.Doubtful || answer == shard.Provisional && !s.Status().Leading
	switch {
	case answer == shard.Early && j.source == farRegion && j.confirmed == 0:
		r.decline(j, response) // A busy follower is a moment behind, and the asker has done its waiting. It turns to the leader.
	case answer == shard.Early:
		r.considerEarly(j, s, response)
	case answer == shard.Keyless:
		r.inquireKeyless(j, s, response)
	case answer == shard.Provisional && r.unconfirmed():
		r.refuse(j, pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s has no lease, so cannot say whether its takeover stands; try again, or read in %s",
			r.region.Name(), r.region.Other().Name()))
	case answer == shard.Damaged:
		r.considerDamaged(j, s, response)
	case j.source == farRegion && (doubtful && j.confirmed == 0 || answer == shard.Unfit):
		r.decline(j, response)
	case doubtful && j.hops == 0 && j.source == client && s.Status().Leader != "":
		r.pass(j, s, response)
	case answer == shard.Outdated && r.passRemote(j, response):
	case answer == shard.Unfit:
		r.considerUnfit(j, s, response)
	default:
		r.respond(j, response)
	}
}

// damagedHops is enough to ask each of the other replicas twice.
const damagedHops = 6

// considerDamaged takes a read that has met damage to the other replicas, and then to the other region. It is tried
// here again before each, since repair seldom takes longer than that.
func (r *Router) considerDamaged(j *job, s *shard.Shard, refusal *pb.Response) {
	switch {
	case j.source != client:
		r.decline(j, refusal)
	case j.hops < damagedHops:
		j.Floor, j.fallback = max(j.Floor, s.AppliedIndex()), refusal // no other may show less than this one has
		r.pass(j, nil, refusal)
	case !r.passRemote(j, refusal):
		r.respond(j, refusal)
	}
}

// considerUnfit finds another way for a read that the local replica refuses.
func (r *Router) considerUnfit(j *job, s *shard.Shard, refusal *pb.Response) {
	switch {
	case r.passRemote(j, refusal):
	case !s.Status().Ready:
		// A restarted node never shows less than before, and another follower may be behind that.
		j.Latest = true
		r.pass(j, s, refusal)
	case s.Account().Readable() || r.soonConfirmed(s):
		r.readAgain(j, refusal)
	default:
		r.respond(j, refusal) // no other copy knows better
	}
}

// readAgain looks again once the read's age has doubled. At a fixed pause, a read that fails would be
// made two hundred times, and a region that refused its reads would have no time left to catch up.
func (r *Router) readAgain(j *job, refusal *pb.Response) {
	now := r.m.Now()
	j.fallback = refusal
	j.hops++
	r.deadlines.At(now.Add(max(now.Sub(j.began), retryPause)), func() { r.inTurn(j, r.advance) })
}

// soonConfirmed reports whether a shard is only waiting for a word that is on its way.
func (r *Router) soonConfirmed(s *shard.Shard) bool {
	standing := r.Lease.Standing()
	return s.Account().Waiting && standing.Deposed != r.region && (standing.LinkUp || standing.Term == 0)
}
