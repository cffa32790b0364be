package shard

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name is not an identity. A takeover can undo a tenant's creation, and the survivor, which knows nothing of that, may give the
// name to somebody else. So a tenant is known by the request that created it, which only a retry or a replay repeats.
// A tenant's own token says which request that was, and is refused by any other tenant. And no such token is shown, or
// may decide, the items of the ledger that belong to another tenant of the name.

// identity tells the tenants of one name apart. Those of earlier releases have only a home.
type identity struct {
	firstHome pb.Region
	creation  uint64
}

// CreationOf names a request to create a tenant, which must have an idempotency key. It is never zero.
func CreationOf(r *pb.CreateTenantRequest) uint64 {
	h := hashKey(r.Tenant, r.IdempotencyKey)
	return binary.LittleEndian.Uint64(h[:]) | 1
}

func identityOf(creation *shardpb.Entry) identity {
	return identity{creation.Handovers[0].Home, creation.Handovers[0].Creation}
}

// identity is zero for a tenant that was undone, though its row keeps these until the end of the batch.
func (r *row) identity() identity {
	if !r.exists() {
		return identity{}
	}
	return identity{r.firstHome, r.creation}
}

// writtenTo returns the tenant that a rescued write was made in. It is zero for any other item, and if the replica could not tell.
func writtenTo(item *shardpb.Item) identity { return identity{item.FirstHome, item.Creation} }

// follows reports whether an item is of the tenant that a creation in the ledger made. A rescued item has
// the term in which it was filed, which says nothing of a write that a takeover stranded.
func follows(item, creation *shardpb.Item) bool {
	if tenant := writtenTo(item); tenant != (identity{}) {
		return tenant == identityOf(creation.Write)
	}
	return sameBranch(creation, item) || creation.Write.Term == item.Write.Term && (isRescued(item) || !isRescued(creation))
}

// madeFor returns the tenant that a token was made for. One of an earlier release may not say, and is good only for a tenant as old.
func madeFor(scope *pb.TenantScope, tenant *row) identity {
	if !scope.FirstHome.Valid() {
		return identity{firstHome: tenant.identity().firstHome}
	}
	return identity{scope.FirstHome, scope.Creation}
}

// outOfScope refuses a token that was made for another tenant of the name. A request that no tenant's own token made has no scope.
func outOfScope(scope *pb.TenantScope, name string, tenant *row) *pb.Error {
	if scope == nil || !tenant.exists() || tenant.identity() == madeFor(scope, tenant) {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this token was made for an earlier tenant named %q, which was deleted or undone; ask an admin for a new one", name)
}

// foreignItems returns a test for the items of a tenant's ledger that a token may not see: those of another tenant's stranded creation,
// unless an operator has forced that. It does not ask the tenant's watch, which ends when the items are closed.
func (s *source) foreignItems(scope *pb.TenantScope, name string, tenant *row) func(*shardpb.Item) bool {
	if scope == nil {
		return func(*shardpb.Item) bool { return false }
	}
	var foreign []*shardpb.Item
	own := []identity{madeFor(scope, tenant)}
	s.creationsOf(name, func(item *shardpb.Item) {
		switch {
		case identityOf(item.Write) == own[0]:
		case item.State == replayed && tenant.identity() == own[0]:
			own = append(own, identityOf(item.Write))
		default:
			foreign = append(foreign, item)
		}
	})
	return func(item *shardpb.Item) bool {
		switch {
		case isCreation(item):
			return !slices.Contains(own, identityOf(item.Write))
		case isRescued(item): // One that does not say whose it is may be anybody's.
			return !slices.Contains(own, writtenTo(item))
		}
		return slices.ContainsFunc(foreign, func(creation *shardpb.Item) bool {
			return follows(item, creation) || tenant.exists() && item.Write.Epoch < tenant.firstEpoch
		})
	}
}

// setAsideWrite says which tenant an item was written to, since its creation may not be filed with it, and the name may have gone to another.
// It reads through a source of its own, so that damage costs no write. If the item is from the replica's ledger, stored is as it was there.
func (a *audit) setAsideWrite(item, stored *shardpb.Item) {
	s, name := a.source, item.Write.Tenant
	to := parseRow(s.get(s.named(schema.Tenants, name))).identity()
	if stored != nil {
		if creation := s.unmadeCreation(stored, s.watchOf(name)); creation != nil {
			to = identityOf(creation.Write)
		}
	}
	if !a.survives(s.err) {
		to = a.onlyTenant(item.Write)
	}
	a.setAsideFor(to, item)
}

func (a *audit) setAsideFor(to identity, item *shardpb.Item) {
	if a.wasPurged(item) {
		return
	}
	if !isCreation(item) {
		item.FirstHome, item.Creation = to.firstHome, to.creation
	}
	a.setAside(item)
}
