package router

import "tidewell.dev/homeport/internal/core/shard"

// Every tenant is kept in memory, and none can be deleted. So a credential may create them only until it has made half as
// much as is still free, and whoever comes next finds room. Both regions hold every tenant, and a node shares its shards with
// its cell, so a leader can judge for all the replicas. It knows only what it has proposed itself since it started, so a
// credential gets a further share, of what is then left, from each new leader.

// newTenantWeight returns the memory for the tenant that a job would create, or zero if it creates none.
func newTenantWeight(j *job, s *shard.Shard) int {
	if create := j.GetRequest().GetCreateTenant(); create != nil {
		if _, epoch := s.Owner(create.Tenant); epoch == 0 {
			return shard.TenantWeight(create.Tenant)
		}
	}
	return 0
}

func (r *Router) hasRoomForTenant(j *job, s *shard.Shard) bool {
	if newTenantWeight(j, s) == 0 || r.TenantBytes == 0 {
		return true
	}
	free := r.TenantBytes
	for i := range r.shards {
		if s := r.shards[i].Load(); s != nil {
			free -= s.TenantBytes()
		}
	}
	return r.createdBytes[j.Actor] < free/2
}

// countNewTenant is called as a write is proposed.
func (r *Router) countNewTenant(j *job, s *shard.Shard) {
	if weight := newTenantWeight(j, s); weight > 0 {
		r.createdBytes[j.Actor] += weight
	}
}
