package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/ownership"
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

// durabilityOf returns the durability that a request asks for. If that cannot be had, the request is not proposed.
func durabilityOf(request *pb.Request) durability {
	switch commit := request.GetCommit(); {
	case commit.GetBoth():
		return inBoth
	case commit.GetSafe():
		return safe
	default:
		return inRegion
	}
}

// needsLink reports whether a job can be answered only if the other region can be reached.
func (w *writer) needsLink(j *job, s *shard.Shard) bool {
	request, deposed := j.GetRequest(), w.lease.Standing().Deposed
	switch durabilityOf(request) {
	case inBoth:
		return true
	case safe: // A repeat adds no entry, and its first attempt may be safe already.
		return !s.ShardState().Alone(deposed) && !j.repeats
	default:
		return w.createsForOtherRegion(request.GetCreateTenant(), s)
	}
}

// createsForOtherRegion reports whether a creation, which may be nil, would make a tenant that the other region owns.
func (w *writer) createsForOtherRegion(create *pb.CreateTenantRequest, s *shard.Shard) bool {
	if create == nil || create.Home == w.region {
		return false
	}
	if w.lease.Standing().Deposed == create.Home || s.ShardState().ForkOpen() {
		return false
	}
	_, epoch, _ := s.Owner(create.Tenant)
	return epoch == 0 // or it was evicted meanwhile, and may be new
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
