package shard

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/rules"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// UnwrittenCreation returns the entry that created a tenant, if that has had no write. Otherwise its offset is zero.
// Like Owner, it never reads the store.
func (s *Shard) UnwrittenCreation(tenant string) (creation ownership.Position, exists, cached bool) {
	_, t := s.Tenants.Load().Cached(tenant)
	if t == nil {
		return creation, false, false
	}
	if t.Live() && t.Seq == 0 {
		creation = s.ShardState().Position(t.LastOrigin, t.LastOffset)
	}
	return creation, t.Exists(), true
}

// CreationOf names a request to create a tenant, which must have an idempotency key. It is never zero.
func CreationOf(r *pb.CreateTenantRequest) uint64 {
	creation := apply.NameRequest(r.Tenant, r.GetIdempotencyKey())
	if r.ByName {
		return creation << 1 // See Identity.ByName.
	}
	return creation
}

// OutOfScope judges a scope by the tenant that Owner has just found in the cache. If that cannot tell, it is unsure.
func (s *Shard) OutOfScope(scope *pb.TenantScope, name string) (refusal *pb.Error, unsure bool) {
	_, tenant := s.Tenants.Load().Cached(name)
	tenant = cmp.Or(tenant, cache.Absent)
	return rules.OutOfScope(scope, name, tenant), rules.CreatedAgain(scope, tenant)
}
