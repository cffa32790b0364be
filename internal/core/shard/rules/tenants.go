package rules

import (
	"encoding/binary"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// EpochsShown bounds a tenant's history.
const EpochsShown = 32

// Undone returns the highest epoch that a tenant had here before it was undone, and the highest baseEpoch of its undone
// creations. The survivor raises the tenant past it on filing the entry, but this region may take over before that.
func (s *Source) Undone(tenant string) (epoch, base uint64) {
	keyspace.Uvarints(s.Get(s.Named(schema.UndoneEpochs, tenant)), &epoch, &base)
	return epoch, base
}

func (s *Source) EpochChanges(tenant string) []*pb.EpochChange {
	return LastOf(s.KeptEpochChanges(tenant), EpochsShown)
}

// Created returns pb.Tenant.Created.
func (s *Source) Created(tenant string) *pb.EpochChange {
	if !s.Allows(release.CreationsKept) {
		return nil
	}
	if kept := s.KeptEpochChanges(tenant); len(kept) > 0 && kept[0].Cause == pb.KindCreation {
		return kept[0]
	}
	return nil
}

// KeptEpochChanges returns a few more than are shown. Some may be missing between the creation and the rest.
func (s *Source) KeptEpochChanges(tenant string) []*pb.EpochChange {
	var t pb.Tenant
	s.Load(s.Named(schema.History, tenant), &t)
	return t.History
}

func LastOf[T any](s []T, n int) []T { return s[max(0, len(s)-n):] }

// IsCondemned takes the epoch that the tenant began at. With zero, it asks whether any of that identity is.
func (s *Source) IsCondemned(name string, tenant keyspace.Identity, firstEpoch uint64) bool {
	return s.HasCondemnation(name, keyspace.Condemnation{Tenant: tenant, FirstEpoch: max(firstEpoch, 1)})
}

// CreatesCondemned is for a creation in the ledger.
func (s *Source) CreatesCondemned(creation *shardpb.Item) bool {
	return s.IsCondemned(creation.Write.Tenant, keyspace.IdentityOf(creation.Write), OriginalEpoch(creation))
}

// HasCondemned reports whether any tenant of a name is condemned.
func (s *Source) HasCondemned(name string) bool { return s.Get(s.Named(schema.Condemned, name)) != nil }

// ErrDeletedToken has an epoch, by which a client can tell that it is about the token.
func (s *Source) ErrDeletedToken(name string) *pb.Error {
	e := pb.Errorf(pb.Code_CODE_TENANT_NOT_FOUND,
		"the token is of a tenant named %q that was deleted; to read a later tenant of that name, leave it out", name)
	e.Epoch = s.DeletionOf(name).GetEpoch()
	return e
}

// MayHaveUnseenNamesake is for the one way round that rule. Between a takeover and the rejoin, each region can give
// the name to a tenant that the other has never seen, and take requests that the other has never seen.
func (s *Source) MayHaveUnseenNamesake(name string, state *shardpb.State) bool {
	createdAt, _ := binary.Uvarint(s.Get(s.Named(schema.CreatedHere, name)))
	return state.ShardState.ForkOpen() && createdAt > state.DeliveredBeforeTakeover
}

// CondemnationIn returns what was set aside so.
func CondemnationIn(decision *shardpb.Item) keyspace.Condemnation {
	return keyspace.CondemnationBy(decision.Write.Removal, ledger.WrittenTo(decision))
}
