package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A read with `latest` reflects every write that was acknowledged before it began. It is answered by a replica that
// makes three checks, in this order:
//
//  1. A quorum read, after which it has all that its own region had committed.
//  2. Its region owns the tenant. A move away would have been committed here before the other region wrote.
//  3. Once it has read, its region has the lease. A takeover would have waited for that to run out (fence.go).
//
// A region that does not own the tenant passes the read on to the one that does.

// readAtOwner takes the next step of such a read, at a node that has a replica of its shard.
func (r *reader) readAtOwner(j *job, s *shard.Shard) {
	owner, _, cached := s.Owner(j.GetRequest().Tenant())
	// Once the other region has disowned the tenant, this replica may only be behind.
	if cached && owner != r.region && j.source != remoteRegion && j.remoteHops == 0 && s.Current(r.m.Now()) {
		r.askOwner(j)
		return
	}
	r.readLatest(j, s)
}

// ownsLatest makes the second check, after the quorum read. If it says no, it has dealt with the job.
func (r *reader) ownsLatest(j *job, s *shard.Shard) bool {
	tenant := j.GetRequest().Tenant()
	switch owner, _, cached := s.Owner(tenant); {
	case !cached:
		r.jobs.fetchTenant(j, s, tenant)
	case !s.ShardState().Writable():
		r.refuseLatest(j, apply.Unwritable(s.ShardState()), r.fence.soonConfirmed(s))
	case owner != r.region:
		r.askOwner(j)
	default:
		return true
	}
	return false
}

// refuseUnleased ends a read that has failed the third check.
func (r *reader) refuseUnleased(j *job) {
	r.refuseLatest(j, pb.Errorf(pb.Code_CODE_FENCED, "%s may have been taken over, so cannot give the latest; "+
		"use %s, try again, or read without latest", r.region.Name(), r.region.Other().Name()),
		r.fence.lease.Standing().Deposed != r.region)
}

// askOwner passes a read to the leader in the other region.
func (r *reader) askOwner(j *job) {
	why := pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE, "only %s has the tenant's latest writes, and it cannot be asked "+
		"from %s; read there, try again, or read without latest", r.region.Other().Name(), r.region.Name())
	j.needsRemoteLeader = true
	if !r.remote.askRemote(j, why.Response(), nil) {
		j.remoteHops = 0
		r.refuseLatest(j, why, r.fence.lease.Standing().LinkUp)
	}
}

// refuseLatest refuses a read, after waiting a little if there is hope.
func (r *reader) refuseLatest(j *job, why *pb.Error, hope bool) {
	switch {
	case j.source == remoteRegion:
		r.jobs.decline(j, why.Response())
	case hope && r.m.Now().Sub(j.began) < fenceTimeout:
		r.jobs.readAgain(j, why.Response())
	default:
		r.jobs.refuse(j, why)
	}
}
