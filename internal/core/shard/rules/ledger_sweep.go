package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// DoomedUnder returns a test for the items under a name that are of a condemned tenant.
func (s *Source) DoomedUnder(name string, tenant *keyspace.Row) func(*shardpb.Item) bool {
	if !s.HasCondemned(name) {
		return func(*shardpb.Item) bool { return false }
	}
	var creations []*shardpb.Item
	s.CreationsOf(name, func(creation *shardpb.Item) { creations = append(creations, creation) })
	lastEpoch := s.DeletionOf(name).GetEpoch()
	return func(item *shardpb.Item) bool {
		if tenant.Deleted && s.wasRemadeIn(tenant, item) {
			return true
		}
		if of := tenantAmong(creations, item); of.Known() {
			return s.IsCondemned(name, of, s.firstEpochFor(item, of, creations, tenant))
		}
		ofTombstone := tenant.Deleted && tenant.FirstEpoch <= madeUnder(item)
		if !ofTombstone && !s.BeforeThirdRelease && s.mayBeOfSpared(creations, item) {
			return false
		}
		// Its tenant's creation was in force, so the epochs tell which tenant that was.
		return tenant.Deleted || madeUnder(item) != 0 && madeUnder(item) <= lastEpoch
	}
}

// wasRemadeIn reports whether a write has entered a tenant, whichever creation it was stranded with.
func (s *Source) wasRemadeIn(tenant *keyspace.Row, item *shardpb.Item) bool {
	if s.BeforeThirdRelease || item.RemadeBy == 0 {
		return false
	}
	return ledger.WrittenTo(item) == tenant.Identity() || s.wentByName(item, tenant)
}

// IsOneWith reports whether a creation in the ledger was replayed or forced into a tenant, or the tenant's own has
// repeated it.
func (s *Source) IsOneWith(tenant *keyspace.Row, creation *shardpb.Item) bool {
	repeated := creation.State == ledger.Superseded && keyspace.IdentityOf(creation.Write) == tenant.Identity() &&
		BeganAt(creation) < tenant.FirstEpoch
	return creation.State == ledger.Replayed || repeated && !s.BeforeThirdRelease
}

// firstEpochFor returns the last epoch at which an item's tenant may have begun, or zero if no creation of it is known.
func (s *Source) firstEpochFor(
	item *shardpb.Item, of keyspace.Identity, creations []*shardpb.Item, row *keyspace.Row,
) uint64 {
	if ledger.IsCreation(item) {
		return OriginalEpoch(item)
	}
	var epoch uint64
	if row.Identity() == of && (madeUnder(item) == 0 || row.FirstEpoch <= madeUnder(item)) {
		epoch = row.OriginalEpoch()
	}
	for _, creation := range creations {
		if keyspace.IdentityOf(creation.Write) == of && mayPrecede(creation, item) && !s.isOfWinner(item, row, creation) {
			epoch = max(epoch, OriginalEpoch(creation))
		}
	}
	return epoch
}

// isOfWinner reports whether a write was made to the row's tenant after that had passed a rival attempt at its creation.
func (s *Source) isOfWinner(write *shardpb.Item, row *keyspace.Row, rival *shardpb.Item) bool {
	if s.BeforeThirdRelease || row.Identity() != keyspace.IdentityOf(rival.Write) || ledger.Follows(write, rival) {
		return false
	}
	return BeganAt(rival) < madeUnder(write) && s.hasHadEpoch(write.Write.Tenant, row, madeUnder(write))
}

// mayBeOfSpared reports whether a write that does not say whose it is may be of one of the ledger's creations whose
// tenant is not condemned. It is then left for an operator to discard, since nothing could bring it back.
func (s *Source) mayBeOfSpared(creations []*shardpb.Item, write *shardpb.Item) bool {
	return slices.ContainsFunc(creations, func(creation *shardpb.Item) bool {
		return mayPrecede(creation, write) && !s.CreatesCondemned(creation)
	})
}

func mayPrecede(creation, write *shardpb.Item) bool {
	return madeUnder(write) == 0 || BeganAt(creation) <= madeUnder(write)
}

// madeUnder returns the epoch in which a write was made, or zero if that is unknown.
func madeUnder(item *shardpb.Item) uint64 {
	if ledger.IsRescued(item) {
		return item.WrittenEpoch
	}
	return item.Write.Epoch
}

// tenantAmong returns an item's tenant, if the item or one of the ledger's creations says which that is.
func tenantAmong(creations []*shardpb.Item, item *shardpb.Item) keyspace.Identity {
	if ledger.IsCreation(item) {
		return keyspace.IdentityOf(item.Write)
	}
	for _, creation := range slices.Backward(creations) {
		if ledger.Follows(item, creation) && mayPrecede(creation, item) {
			return keyspace.IdentityOf(creation.Write)
		}
	}
	return ledger.WrittenTo(item)
}

func (s *Source) OpenItemsOf(tenant string) (open uint64) {
	start, end := s.LedgerOf(tenant)
	s.Scan(start, end, func(_, value []byte) bool {
		var outline shardpb.ItemOutline
		s.Check(outline.UnmarshalVTUnsafe(value))
		if outline.State == ledger.Open {
			open++
		}
		return s.Err == nil
	})
	return open
}
