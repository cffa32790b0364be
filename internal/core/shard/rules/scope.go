package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A name is not an identity. A takeover can undo a tenant's creation, and the survivor, which knows nothing of that,
// may give the name to somebody else. So a tenant is known by the request that created it, which only a retry or a
// replay repeats. A tenant's own token says which request that was, and is refused by any other tenant. And no such
// token is shown, or may decide, the items of the ledger that belong to another tenant of the name.

// OutOfScope refuses a token that was made for another tenant of the name. A request that no tenant's own token made
// has no scope.
func OutOfScope(scope *pb.TenantScope, name string, tenant *keyspace.Row) *pb.Error {
	if scope == nil || !tenant.Exists() || tenant.Identity() == keyspace.MadeFor(scope, tenant) {
		return nil
	}
	return errEarlierTenant(name)
}

func errEarlierTenant(name string) *pb.Error {
	return pb.Errorf(pb.Code_CODE_FORBIDDEN,
		"this token was made for an earlier tenant named %q, which was deleted or undone; ask an admin for a new one", name)
}

// CreatedAgain reports whether a tenant's creation has been repeated since a token was made for it.
func CreatedAgain(scope *pb.TenantScope, tenant *keyspace.Row) bool {
	return scope.GetFirstEpoch() != 0 && tenant.Exists() && scope.FirstEpoch != tenant.OriginalEpoch()
}

// JudgeScope is outOfScope, and also asks whether such a repeat was a retry. It was none if the token's tenant had been
// deleted, which a survivor cannot know until it has all the stranded entries.
func (s *Source) JudgeScope(scope *pb.TenantScope, name string, tenant *keyspace.Row, now present) *pb.Error {
	refusal := OutOfScope(scope, name, tenant)
	switch {
	case refusal != nil || !CreatedAgain(scope, tenant):
		return refusal
	case s.IsCondemned(name, tenant.Identity(), scope.FirstEpoch):
		return errEarlierTenant(name)
	case s.MayHaveUnseenNamesake(name, now.WholeState()):
		return pb.Errorf(pb.Code_CODE_UNAVAILABLE, "this token is from before %q was created again, and the other "+
			"region may have deleted its tenant; try again once that has rejoined, or ask an admin for a new one", name)
	default:
		return nil
	}
}

// ForeignItems returns a test for the items of a tenant's ledger that a token may not see: those of another tenant's
// stranded creation, unless an operator has forced that. It does not ask the tenant's watch, which ends when the items
// are closed.
func (s *Source) ForeignItems(scope *pb.TenantScope, name string, now present) func(*shardpb.Item) bool {
	if scope == nil {
		return func(*shardpb.Item) bool { return false }
	}
	tenant, state := now.StoredRow(name), now.WholeState()
	mayBeOfDeleted := s.MayHaveUnseenNamesake(name, state)
	var foreign []*shardpb.Item
	own := []keyspace.Identity{keyspace.MadeFor(scope, tenant)}
	s.CreationsOf(name, func(item *shardpb.Item) {
		switch {
		case keyspace.IdentityOf(item.Write) == own[0]:
		case item.State == ledger.Replayed && tenant.Identity() == own[0]:
			own = append(own, keyspace.IdentityOf(item.Write))
		default:
			foreign = append(foreign, item)
		}
	})
	return func(item *shardpb.Item) bool {
		switch {
		case mayBeOfDeleted && item.StrandedBy == state.ShardState.Term && item.Write.Epoch < scope.FirstEpoch:
			return true // Its tenant's erasure would be filed after it.
		case ledger.IsCreation(item):
			return !slices.Contains(own, keyspace.IdentityOf(item.Write))
		case ledger.WrittenTo(item).Known(), ledger.IsRescued(item):
			// A rescued one that does not say whose it is may be anybody's.
			return !slices.Contains(own, ledger.WrittenTo(item))
		}
		return slices.ContainsFunc(foreign, func(creation *shardpb.Item) bool {
			return ledger.Follows(item, creation) || tenant.Exists() && item.Write.Epoch < tenant.FirstEpoch
		})
	}
}
