package shard

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write whose entry one replica has lost or trimmed is filed as its records show it, in one or more items that are marked incomplete.
// Another replica, or a search of the same one's files, may bring the whole write later. The items then share a place in a log, and
// in whichever order an operator forces them, each operation is made once.

// logPlace returns the entry that an item is of. Its offset is zero if that is not known.
func logPlace(item *shardpb.Item) place {
	if isRescued(item) {
		return place{item.LogIncarnation, item.LogOffset}
	}
	return place{item.Write.Incarnation, item.Offset}
}

// sharingPlace visits the ledger's writes that have the same place as an item, and may visit that too.
func (s *source) sharingPlace(item *shardpb.Item, visit func(other *shardpb.Item)) {
	w, at := item.Write, logPlace(item)
	scan := func(start, end []byte) {
		s.scan(s.item(start), s.item(end), func(_, value []byte) bool {
			other := &shardpb.Item{}
			if s.check(other.UnmarshalVT(value)); s.err == nil && other.Origin == item.Origin && logPlace(other) == at && !isCreation(other) {
				visit(other)
			}
			return s.err == nil
		})
	}
	if w.Seq != 0 {
		scan(itemPrefix(w.Tenant, w.Epoch, w.Seq), itemPrefix(w.Tenant, w.Epoch, w.Seq+1))
	}
	if !isRescued(item) || at.offset == 0 {
		return
	}
	for _, epoch := range s.ledgerEpochs(w.Tenant) { // An item that has no seq is named for the epoch in which it was filed, and then for its offset.
		scan(binary.BigEndian.AppendUint64(itemPrefix(w.Tenant, epoch, 0), at.offset), binary.BigEndian.AppendUint64(itemPrefix(w.Tenant, epoch, 0), at.offset+1))
	}
}

// ledgerEpochs returns those of a tenant's items. It goes by their names, so that a lost item holds up no other.
func (s *source) ledgerEpochs(tenant string) (epochs []uint64) {
	start, end := s.ofTenant(tableLedger, tenant)
	for start != nil {
		from := start
		start = nil
		s.check(storage.ScanPastDamage(s.from, from, end, func(key, _ []byte, _ *engine.Damage) bool {
			epochs = append(epochs, epochOf(s.rest(key)))
			start = s.item(itemPrefix(tenant, epochOf(s.rest(key))+1, 0))
			return false
		}))
	}
	return epochs
}

// leadsUpTo reports whether a rescued write lies in the entries that a lost delete stands for.
func leadsUpTo(whole, lostDelete *shardpb.Item) bool {
	return isPlaced(whole) && whole.Origin == lostDelete.Origin && whole.LogIncarnation == lostDelete.LogIncarnation && whole.LogOffset <= lostDelete.LogOffset
}

// wholeOf returns the item that a replica has added for all of an incomplete write, or nil.
func (s *source) wholeOf(piece *shardpb.Item) (whole *shardpb.Item) {
	if !piece.Write.Incomplete {
		return nil
	}
	if isLostDelete(piece) {
		s.deletesOf(piece.Write.Tenant, piece.Write.Ops[0].Key, func(other *shardpb.Item) {
			if !other.Write.Incomplete && leadsUpTo(other, piece) {
				whole = other
			}
		})
		return whole
	}
	s.sharingPlace(piece, func(other *shardpb.Item) {
		if isRescued(other) && !other.Write.Incomplete && (!isRescued(piece) || s.isPieceOf(piece, other)) {
			whole = other
		}
	})
	return whole
}

// isPieceOf compares the operations too, since the place of a command is only a guess, as is that of a value which no index locates.
func (s *source) isPieceOf(piece, whole *shardpb.Item) bool {
	s.loadOps(whole)
	if len(piece.Write.Ops) == 0 {
		piece = piece.CloneVT()
		s.loadOps(piece)
	}
	return whole.Emptied && whole.Offset == whole.LogIncarnation || len(piece.Write.Ops) > 0 && hasPuts(whole.Write.Ops, piece.Write.Ops)
}

// leaveOutMadePieces takes from a rescued write the records that replays of its pieces have written, and returns the last of those pieces.
func (s *source) leaveOutMadePieces(whole *shardpb.Item) (last *shardpb.Item) {
	if !isRescued(whole) || whole.Write.Incomplete {
		return nil
	}
	var made []*pb.Op
	s.sharingPlace(whole, func(piece *shardpb.Item) {
		if piece.Write.Incomplete && piece.RemadeBy != 0 {
			if s.loadOps(piece); len(piece.Write.Ops) > 0 && hasPuts(whole.Write.Ops, piece.Write.Ops) {
				made, last = append(made, piece.Write.Ops...), piece
			}
		}
	})
	for _, op := range whole.Write.Ops {
		if len(op.Value) == 0 {
			s.deletesOf(whole.Write.Tenant, op.Key, func(piece *shardpb.Item) {
				if isLostDelete(piece) && piece.RemadeBy != 0 && leadsUpTo(whole, piece) {
					made, last = append(made, op), piece
				}
			})
		}
	}
	whole.Write.Ops = slices.DeleteFunc(whole.Write.Ops, func(op *pb.Op) bool {
		return slices.ContainsFunc(made, func(put *pb.Op) bool { return put.Key == op.Key })
	})
	return last
}
