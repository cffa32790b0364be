package router

import (
	"tidewell.dev/homeport/internal/core/frontdoor/feed"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/mirror"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/machine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// reader serves a read from this node's replica. If that cannot answer, it has the read wait, or go to another
// replica or to the other region.
type reader struct {
	m         machine.Machine
	region    pb.Region
	deadlines *machine.Deadlines
	directory *directory.Service
	mirror    *mirror.Mirror

	local      *localReplicas
	fence      *fence
	peers      *peers
	reads      *readQueue
	remoteView *remoteView
	jobs       *dispatcher
	relay      *relay
	remote     *remoteReads

	early     map[uint32][]*parked // reads that wait for an entry, by shard
	sightings feed.Sightings
}

func (r *reader) read(j *job) {
	switch s := r.local.shards[j.Group].Load(); {
	case r.relay.holderOf(j) != nil:
		r.relay.pass(j, s, errNotHere(j))
	case s == nil:
		// A restarted node never shows less than before, and cannot know what that was. So its first
		// read of a shard that it has no replica of is a quorum read, which sets a floor for the rest.
		j.Floor = r.relay.floors[j.Group]
		j.Latest = j.Latest || j.Floor == 0
		r.relay.pass(j, nil, errNotHere(j))
	case r.remote.askHolder(j):
	case j.GetRequest().Traits().Has(pb.AtOwner):
		r.readAtOwner(j, s)
	case j.GetRequest().GetDigest().GetReplicas():
		r.compareReplicas(j, s)
	case j.GetRequest().Latest() || j.source != client && (j.Latest || s.AppliedIndex() < j.Floor):
		r.readLatest(j, s)
	default:
		r.readHere(j, s)
	}
}

func (r *reader) compareReplicas(j *job, s *shard.Shard) {
	j.scanning = r.local.works
	s.CompareReplicas(func(found replica.Compared, err error) {
		switch {
		case j.answered():
		case err != nil:
			r.relay.pass(j, s, errNotHere(j))
		default:
			digest := &pb.DigestResponse{DifferingReplicas: found.Differing, UnreadReplicas: found.Unread}
			r.jobs.respond(j, &pb.Response{Body: &pb.Response_Digest{Digest: digest}})
		}
	})
}

// readLatest makes a quorum read.
func (r *reader) readLatest(j *job, s *shard.Shard) {
	s.Barrier(func(err error) {
		switch {
		case j.answered():
		case err != nil:
			r.relay.pass(j, s, errNotHere(j))
		default:
			j.confirmed = s.AppliedIndex()
			r.readHere(j, s)
		}
	})
}

// A replica may be a moment old, but two of its refusals would end the caller's attempts for good. So it gives
// neither on its own authority.

// deniesTenant needs a quorum read: the region may have confirmed the tenant's creation a moment ago.
func deniesTenant(response *pb.Response) bool {
	return response.GetError().GetCode() == pb.Code_CODE_TENANT_NOT_FOUND
}

// deniesCaller needs the lease: a takeover may have undone the tenant that is shown here, and the caller's may have the name by now.
func deniesCaller(response *pb.Response) bool {
	return response.GetError().GetCode() == pb.Code_CODE_FORBIDDEN
}

func errNotHere(j *job) *pb.Response {
	return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "shard %d has no leader or no copy that answers just now; try again", j.Group).Response()
}

// readHere reads for a job off the loop.
func (r *reader) readHere(j *job, s *shard.Shard) {
	if s.Status().Ready && !s.Current(r.m.Now()) && j.confirmed == 0 {
		r.passFromBehind(j, s)
		return
	}
	if j.source != remoteRegion && j.GetRequest().Traits().Has(pb.AtOwner) && !r.ownsLatest(j, s) {
		return
	}
	if j.source == remoteRegion && !r.remote.holdsMoment(j) {
		tenant := j.GetRequest().Tenant()
		owner, _, cached := s.Owner(tenant)
		if !cached && s.Status().Ready {
			r.jobs.fetchTenant(j, s, tenant)
			return
		}
		if refusal := r.remote.refuseRemoteRead(j, s, owner); refusal != nil {
			r.jobs.finish(j, refusal)
			return
		}
	}
	if refusal := s.Refusal(j.GetRequest()); refusal != nil {
		r.consider(j, s, refusal.Response(), reads.Unfit) // a refusal must cost less than an answer
		return
	}
	if j.GetRequest().GetShardChanges().IsProbe() {
		s.PublishDelivery()
	}
	r.queueRead(j, s)
}

// passFromBehind hands a read to another replica, since the local one is not current. If this node is cut off
// from the others it refuses at once, so that the client loses no time in finding one of them, or the other region.
func (r *reader) passFromBehind(j *job, s *shard.Shard) {
	refusal := s.NotCaughtUp().Response()
	if j.source == client && s.Isolated() {
		r.jobs.respond(j, refusal)
		return
	}
	j.Floor = max(j.Floor, s.AppliedIndex()) // so that this node shows no less than it did
	r.relay.pass(j, s, refusal)
}

func (r *reader) consider(j *job, s *shard.Shard, response *pb.Response, answer reads.Answer) {
	doubtful := answer == reads.Doubtful || answer == reads.Provisional && !s.Status().Leading
	switch {
	case r.inquireFirst(j, s, response):
	case deniesTenant(response) && j.confirmed == 0:
		r.readLatest(j, s)
	case answer == reads.Early && j.source == remoteRegion && j.confirmed == 0:
		r.jobs.decline(j, response) // A busy follower is a moment behind, and the asker has done its waiting. It turns to the leader.
	case answer == reads.Early:
		r.considerEarly(j, s, response)
	case answer == reads.Keyless:
		r.inquireKeyless(j, s, response)
	case answer == reads.Provisional && r.fence.Unconfirmed():
		r.jobs.refuse(j, pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s has no lease, so cannot say whether its takeover stands; try again, or read in %s",
			r.region.Name(), r.region.Other().Name()))
	case answer == reads.Damaged:
		r.considerDamaged(j, s, response)
	case j.source == remoteRegion && (doubtful && j.confirmed == 0 || answer == reads.Unfit):
		r.jobs.decline(j, response)
	case doubtful && j.hops == 0 && j.source == client && s.Status().Leader != "":
		r.relay.pass(j, s, fallbackFor(j, response))
	case answer == reads.Outdated && r.remote.passRemote(j, fallbackFor(j, response)):
	case answer == reads.Unfit:
		r.considerUnfit(j, s, response)
	default:
		r.jobs.respond(j, response)
	}
}

// fallbackFor returns what a read keeps while another replica is asked. Nobody is charged for that, so it is the local answer only if
// that is small. Should no other replica answer, the read is made here again.
func fallbackFor(j *job, local *pb.Response) *pb.Response {
	const mostKept = 2 << 10
	if local.SizeVT() > mostKept {
		return errNotHere(j)
	}
	return local
}

// damagedHops is enough to ask each of the other replicas twice.
const damagedHops = 6

// considerDamaged takes a read that has met damage to the other replicas, and then to the other region. It is tried
// here again before each, since repair seldom takes longer than that.
func (r *reader) considerDamaged(j *job, s *shard.Shard, refusal *pb.Response) {
	switch {
	case j.source != client:
		r.jobs.decline(j, refusal)
	case j.hops < damagedHops:
		j.Floor, j.fallback = max(j.Floor, s.AppliedIndex()), refusal // no other may show less than this one has
		r.relay.pass(j, nil, refusal)
	case !r.remote.passRemote(j, refusal):
		r.jobs.respond(j, refusal)
	}
}

// considerUnfit finds another way for a read that the local replica refuses.
func (r *reader) considerUnfit(j *job, s *shard.Shard, refusal *pb.Response) {
	switch {
	case r.remote.passRemote(j, refusal):
	case !s.Status().Ready:
		// A restarted node never shows less than before, and another follower may be behind that.
		j.Latest = true
		r.relay.pass(j, s, refusal)
	case s.ShardState().Readable() || r.fence.soonConfirmed(s):
		r.jobs.readAgain(j, refusal)
	default:
		r.jobs.respond(j, refusal) // no other replica knows better
	}
}

// queueRead makes a job's read.
func (r *reader) queueRead(j *job, s *shard.Shard) {
	r.jobs.enter(j, stageRead)
	request, found := j.GetRequest(), &finding{}
	if request.GetShardChanges() != nil {
		found.completeAt = r.completeAt(s)
	}
	done := func() {
		response, answer := found.response, found.answer
		response.Unconfirmed = !r.fence.granted(s) || !r.fence.covers(found.terms, r.fence.lease.Standing())
		if response.Unconfirmed && request.Traits().Has(pb.AtOwner) {
			r.refuseUnleased(j)
			return
		}
		if response.Unconfirmed && deniesCaller(response) {
			response, answer = pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s may have been taken over, so cannot say whose the tenant is; try again, or read in %s",
				r.region.Name(), r.region.Other().Name()).Response(), reads.Unfit
		}
		if response.Unconfirmed {
			found.completeAt = 0
		}
		if part := response.GetShardChanges(); part != nil {
			r.sightings.Follow(s.ID, found.terms)
			r.sightings.Date(s.ID, part, found.completeAt, r.m.Now())
		}
		r.consider(j, s, response, answer)
	}
	read := reading{job: j, shard: s, request: request, found: found, done: done, read: func() int {
		found.terms = s.Terms()
		if request.Scans() {
			found.response, found.answer = s.ReadCounting(request, &r.reads.scans.steps)
		} else {
			found.response, found.answer = s.Read(request)
		}
		return found.response.SizeVT()
	}}
	if request.Scans() {
		j.scanning = func() bool { return r.local.works() && r.reads.scans.advances(r.m.Now()) }
		r.reads.queueScan(read)
	} else {
		r.reads.enqueue(read)
	}
}

// finding is what a replica said to a request, and under which terms.
type finding struct {
	response *pb.Response
	answer   reads.Answer
	terms    cache.Terms
	// completeAt is for the change feed.
	completeAt machine.Instant
}

// completeAt returns an instant by which neither region had acknowledged a write that the replica lacks, or zero. Once
// the shard has taken over, whatever it lacks of the deposed region's is stranded. Until then that may still arrive.
func (r *reader) completeAt(s *shard.Shard) machine.Instant {
	own, lag := s.CurrentAsOf(), r.mirror.Lag(s.ID)
	standing, term := r.fence.lease.Standing(), ownership.Term(s.ShardState().Term)
	tookOver := term.Number() >= standing.Term && term.Survivor() == r.region
	switch {
	case standing.Deposed == r.region.Other() && tookOver:
		return own
	case lag >= pb.UnknownLag:
		return 0
	}
	return min(own, r.m.Now().Add(-lag))
}
