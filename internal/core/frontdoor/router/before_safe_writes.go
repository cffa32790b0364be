package router

import (
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Below the level release.Rolling, a creation or a change of quota is acknowledged in a cut, as release 0.3.0 did.
// This file can go once release.Oldest has passed that level.

// createsForOtherRegion reports whether a request would create a tenant that the other region then owns. It is answered
// only once that region can write the tenant.
func (w *writer) createsForOtherRegion(request *pb.Request, s *shard.Shard) bool {
	create := request.GetCreateTenant()
	if create == nil || create.Home == w.region || createsExisting(request, s) {
		return false
	}
	return w.lease.Standing().Deposed != create.Home && !s.ShardState().ForkOpen()
}

// answersQuotaAtOnce reports whether a change of quota waits for no other region.
func (w *writer) answersQuotaAtOnce(s *shard.Shard) bool {
	return s.Level() < release.Rolling && w.knownCut(s.ID)
}
