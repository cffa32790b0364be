package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name is not an identity. A takeover can undo a tenant's creation, and the survivor, which knows nothing of that, may give the
// name to somebody else. As in creations.go, two tenants of one name are the same if they were created with the same home.
// So a tenant's own token says which home that was, and is refused by a tenant with another. And no such token is shown, or
// may decide, the items of the ledger that belong to an earlier tenant of the name.

// outOfScope refuses a token that was made for another tenant of the name. A request that no tenant's own token made has no scope.
func outOfScope(scope *pb.TenantScope, name string, tenant *row) *pb.Error {
	if home := scope.GetFirstHome(); !home.Valid() || !tenant.exists() || tenant.firstHome == home {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_FORBIDDEN, "this token was made for an earlier tenant named %q, whose creation a takeover undid; ask an admin for a new one", name)
}

// foreignItems returns a test for the items of a tenant's ledger that a token may not see: those of a stranded creation with another home,
// unless an operator has forced that. It does not ask the tenant's watch, which ends when the items are closed.
func (s *source) foreignItems(scope *pb.TenantScope, name string, tenant *row) func(*shardpb.Item) bool {
	var foreign []*shardpb.Item
	if home := cmp.Or(scope.GetFirstHome(), tenant.firstHomeIfExists()); scope != nil && home.Valid() {
		s.firstOfEachEpoch(name, func(_, stored []byte) {
			item := &shardpb.Item{}
			if s.check(item.UnmarshalVT(stored)); s.err == nil && isCreation(item) && homeOf(item) != home && (item.State != replayed || tenant.firstHomeIfExists() != home) {
				foreign = append(foreign, item)
			}
		})
	}
	return func(item *shardpb.Item) bool {
		return slices.ContainsFunc(foreign, func(creation *shardpb.Item) bool {
			return sameBranch(creation, item) || creation.Write.Term == item.Write.Term || tenant.exists() && item.Write.Epoch < tenant.firstEpoch
		})
	}
}

// firstHomeIfExists is needed because the row of a tenant that was undone keeps its first home until the end of the batch.
func (r *row) firstHomeIfExists() (home pb.Region) {
	if r.exists() {
		home = r.firstHome
	}
	return home
}
