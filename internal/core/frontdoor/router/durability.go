package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// durability is what must hold of a request's entry before the request is answered.
type durability int

const (
	// inRegion holds once the entry is committed in its own region.
	inRegion durability = iota
	// safe holds once no automatic failover can strand the entry (ownership/safety.go).
	safe
	// inBoth holds once the other region has the entry.
	inBoth
)

// durabilityOf returns the durability that a request must have. If that cannot be had, the request is not proposed.
func durabilityOf(request *pb.Request, s *shard.Shard) durability {
	switch commit := request.GetCommit(); {
	case commit.GetBoth():
		return inBoth
	case commit.GetSafe() || request.Traits().Has(pb.Defining):
		return safe
	case request.GetCreateTenant() == nil && request.GetSetQuota() == nil:
		return inRegion
	case s.Level() < release.Rolling:
		return inRegion
	default:
		return safe
	}
}

// needsLink reports whether a job can be answered only if the other region can be reached.
func (w *writer) needsLink(j *job, s *shard.Shard) bool {
	request := j.GetRequest()
	switch durabilityOf(request, s) {
	case inBoth:
		return true
	case safe: // A repeat adds no entry, and its first attempt may be safe already.
		repeats := j.repeats || createsExisting(request, s) || w.mayRepeatDefinition(request, s)
		return !repeats && !s.ShardState().Alone(w.lease.Standing().Deposed)
	default:
		return w.createsForOtherRegion(request, s)
	}
}

// createsExisting reports whether a request is to create a tenant that the shard is known to have.
func createsExisting(request *pb.Request, s *shard.Shard) bool {
	if request.GetCreateTenant() == nil {
		return false
	}
	_, epoch, _ := s.Owner(request.Tenant()) // One that was evicted meanwhile counts as new.
	return epoch != 0
}

// storedKeyOf returns what the idempotency record of a request's first attempt is kept under, or "" if there is none.
func storedKeyOf(request *pb.Request) string {
	if quota := request.GetSetQuota(); quota != nil {
		return apply.QuotaKey(quota)
	}
	if commit := request.GetCommit(); commit != nil {
		return commit.GetIdempotencyKey()
	}
	return apply.IndexKey(apply.IndexRequestOf(request).GetKey())
}

// admitCommit admits a commit at its tenant's owner, unless a failover could still undo that tenant's creation.
//
// The tenant is judged as the leader has applied it, and a creation may lie between that and the commit. So a commit
// for a tenant that does not exist is withheld from the log, and comes here again if one exists after all.
func (w *writer) admitCommit(j *job, s *shard.Shard, tenant string) {
	if s.Level() < release.Rolling {
		w.admit(j, s)
		return
	}
	creation, exists, cached := s.UnwrittenCreation(tenant)
	j.withheld = !exists
	switch {
	case !cached:
		w.jobs.fetchTenant(j, s, tenant)
	case creation.Offset == 0 || w.isSafe(creation, s):
		w.admit(j, s)
	case w.knownCut(s.ID):
		w.jobs.refuse(j, w.errCreationUnsafe(pb.Code_CODE_OWNER_UNREACHABLE))
	default:
		s.PublishDelivery()
		w.hesitate(j, w.errCreationUnsafe(pb.Code_CODE_UNAVAILABLE), true)
	}
}

func (w *writer) errCreationUnsafe(code pb.Code) *pb.Error {
	return pb.Errorf(code, "the tenant takes no write until its creation has reached %s; try again later",
		w.region.Other().Name())
}

// isSafe reports whether an entry is in force, and no automatic failover can strand it.
func (w *writer) isSafe(entry ownership.Position, s *shard.Shard) bool {
	a := s.ShardState()
	through := a.SafeThrough(entry.Origin, s.KnownDelivered(), w.lease.Standing().Deposed)
	return entry.Offset <= through && a.Fate(entry) == ownership.Served
}

// knownCut reports whether the link is down. A shard that has just changed its leader is not linked either, and that is
// no cut.
func (w *writer) knownCut(id uint32) bool { return !w.mirror.Linked(id) && !w.lease.Standing().LinkUp }

func (w *writer) errMustReach() *pb.Error {
	return pb.Errorf(pb.Code_CODE_OWNER_UNREACHABLE,
		"this write must reach %s, which cannot be reached; try again later", w.region.Other().Name())
}
