package ledger

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	Open       = pb.StrandedState_STRANDED_STATE_OPEN
	Replayed   = pb.StrandedState_STRANDED_STATE_REPLAYED
	Discarded  = pb.StrandedState_STRANDED_STATE_DISCARDED
	Superseded = pb.StrandedState_STRANDED_STATE_SUPERSEDED
)

func IsCreation(item *shardpb.Item) bool { return item.Write.Kind == shardpb.Kind_KIND_CREATION }

func IsReplay(e *shardpb.Entry) bool {
	return slices.ContainsFunc(e.Resolutions, func(r *shardpb.Resolution) bool { return r.State == Replayed })
}

// IsRescued reports whether an item was filed here, and not by a takeover.
func IsRescued(item *shardpb.Item) bool { return item.StrandedBy == 0 }

// IsPlaced reports whether a rescued item says which entry of a log it was.
func IsPlaced(item *shardpb.Item) bool { return item.LogOffset != 0 }

// HasOps is true also of a write that only checked its records.
func HasOps(w *shardpb.Entry) bool { return len(w.Ops) > 0 || w.Asked != nil }

// Reopened returns a stored item as it was before anything was decided about it.
func Reopened(stored []byte) []byte {
	item := &shardpb.Item{}
	if item.UnmarshalVT(stored) != nil {
		return nil
	}
	item.State = Open
	item.ResolvedBy = ""
	item.ResolvedUnixMs = 0
	item.RemadeBy = 0
	item.Replaced = 0
	item.Beneath = nil
	item.StrandedDiscardBy = nil
	item.Order, item.Displaced = 0, false
	return codec.Encode(item)
}

func PlaceOf(item *shardpb.Item) keyspace.WritePlace {
	return keyspace.WritePlace{Epoch: item.Write.Epoch, Seq: item.Write.Seq, Offset: item.Offset}
}

func PositionOf(item *shardpb.Item) ownership.Position {
	return keyspace.Stamped(item.Origin, item.Offset, item.Write)
}

// EntryPlace names an entry of the outbox.
type EntryPlace struct{ Incarnation, Offset uint64 }

// EntryOf returns the entry that an item is of. Its offset is zero if that is not known.
func EntryOf(item *shardpb.Item) EntryPlace {
	if IsRescued(item) {
		return EntryPlace{item.LogIncarnation, item.LogOffset}
	}
	return EntryPlace{item.Write.Incarnation, item.Offset}
}

// WrittenTo returns the tenant that a write was made in. It is zero if damage has hidden that, or if the first release
// stranded the write.
func WrittenTo(item *shardpb.Item) keyspace.Identity {
	if IsRescued(item) {
		return keyspace.Identity{FirstHome: item.FirstHome, Creation: item.Creation}
	}
	return keyspace.Identity{FirstHome: item.Write.FirstHome, Creation: item.Write.Creation}
}

// Follows reports whether an item is of the tenant that a creation in the ledger made. A rescued item has
// the term in which it was filed, which says nothing of a write that a takeover stranded.
func Follows(item, creation *shardpb.Item) bool {
	switch tenant := WrittenTo(item); {
	case tenant.Known() && tenant != keyspace.IdentityOf(creation.Write):
		return false
	case tenant.Known() && IsRescued(item):
		return true
	}
	return SameBranch(creation, item) || creation.Write.Term == item.Write.Term && (IsRescued(item) || !IsRescued(creation))
}

// PlacedItem makes a rescued item of a write or a creation. Its name sorts by its offset. A place without an
// incarnation is in no log, and so says nothing of whether the write is in force.
func PlacedItem(p ownership.Position, e *shardpb.Entry) *shardpb.Item {
	item := &shardpb.Item{Origin: p.Origin, Offset: p.Incarnation, LogIncarnation: p.Incarnation, LogOffset: p.Offset, MayBeInForce: p.Incarnation == 0, Write: &shardpb.Entry{
		Kind: e.Kind, UnixMs: e.UnixMs, Incarnation: p.Offset, Term: uint64(p.Term), Tenant: e.Tenant, Epoch: e.Epoch,
		Seq: e.Seq, Handovers: e.Handovers,
		Ops: e.Ops, IdempotencyKey: e.IdempotencyKey, Fingerprint: e.Fingerprint, Incomplete: e.Incomplete,
		PieceOf: e.PieceOf, Asked: e.Asked, IndexChanges: e.IndexChanges,
	}}
	if IsCreation(item) {
		item.BaseEpoch = keyspace.BaseEpoch(e.Handovers[0].Epoch, e.EpochBumps) + e.Handovers[0].ImportedEpochs
	} else {
		item.WrittenEpoch = e.Epoch
		item.FirstHome, item.Creation = e.FirstHome, e.Creation
	}
	return item
}
