package rules

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A write whose entry one replica has lost or trimmed is filed as its records show it, in one or more items that are
// marked incomplete. Another replica, or a search of the same one's files, may bring the whole write later. The items
// then share a place in a log, and in whichever order an operator forces them, each operation is made once.

// sharingPlace visits the ledger's writes that have the same place as an item, and may visit that too.
func (s *Source) sharingPlace(item *shardpb.Item, visit func(other *shardpb.Item)) {
	w, at := item.Write, ledger.EntryOf(item)
	scan := func(start, end []byte) {
		s.Scan(s.Item(start), s.Item(end), func(_, value []byte) bool {
			other := &shardpb.Item{}
			s.Check(other.UnmarshalVT(value))
			if s.Err == nil && other.Origin == item.Origin && ledger.EntryOf(other) == at && !ledger.IsCreation(other) {
				visit(other)
			}
			return s.Err == nil
		})
	}
	if w.Seq != 0 {
		scan(ledger.Prefix(w.Tenant, w.Epoch, w.Seq), ledger.Prefix(w.Tenant, w.Epoch, w.Seq+1))
	}
	if !ledger.IsRescued(item) || at.Offset == 0 {
		return
	}
	for _, epoch := range s.ledgerEpochs(w.Tenant) {
		// An item that has no seq is named for the epoch in which it was filed, and then for its offset.
		scan(binary.BigEndian.AppendUint64(ledger.Prefix(w.Tenant, epoch, 0), at.Offset),
			binary.BigEndian.AppendUint64(ledger.Prefix(w.Tenant, epoch, 0), at.Offset+1))
	}
}

// ledgerEpochs returns those of a tenant's items. It goes by their names, so that a lost item holds up no other.
func (s *Source) ledgerEpochs(tenant string) (epochs []uint64) {
	start, end := s.OfTenant(schema.Ledger, tenant)
	for start != nil {
		from := start
		start = nil
		s.Check(storage.ScanPastDamage(s.From, from, end, func(key, _ []byte, _ *engine.Damage) bool {
			epochs = append(epochs, ledger.EpochOf(s.Rest(key)))
			start = s.Item(ledger.Prefix(tenant, ledger.EpochOf(s.Rest(key))+1, 0))
			return false
		}))
	}
	return epochs
}

// anyRescuedOp reports whether a record is written by a rescued item that passes a test, from one offset of an item's
// log and before another.
func (s *Source) anyRescuedOp(item *shardpb.Item, key string, from, to uint64, test func(name []byte) bool) (found bool) {
	start := s.RescuedOps(item, key, from)
	s.Scan(start, s.RescuedOps(item, key, to), func(note, _ []byte) bool {
		found = test(note[len(start):])
		return !found && s.Err == nil
	})
	return found
}

// leadsUpTo reports whether a rescued write lies in the entries that a lost delete stands for, and is the last of those
// that is known to write the record.
func (s *Source) leadsUpTo(whole, lostDelete *shardpb.Item) bool {
	return ledger.IsPlaced(whole) && whole.Origin == lostDelete.Origin &&
		whole.LogIncarnation == lostDelete.LogIncarnation && whole.LogOffset <= lostDelete.LogOffset &&
		!s.anyRescuedOp(whole, lostDelete.Write.Ops[0].Key, whole.LogOffset+1, lostDelete.LogOffset+1,
			func([]byte) bool { return true })
}

// undidPiece reports whether a write from before a whole one has been replayed over the record that its piece had made.
// That happens if an operator forces, in order, the writes that a later disk brings. The whole must then be made after
// all.
func (s *Source) undidPiece(whole, piece *shardpb.Item, key string) bool {
	return s.anyRescuedOp(whole, key, 0, whole.LogOffset, func(name []byte) bool {
		earlier := &shardpb.Item{}
		return s.Load(s.Item(name), earlier) && earlier.RemadeBy > piece.RemadeBy
	})
}

// WholeOf returns the item that a replica has added for all of an incomplete write, or nil.
func (s *Source) WholeOf(piece *shardpb.Item) (whole *shardpb.Item) {
	if !piece.Write.Incomplete {
		return nil
	}
	if IsLostDelete(piece) {
		s.DeletesOf(piece.Write.Tenant, piece.Write.Ops[0].Key, func(other *shardpb.Item) {
			if !other.Write.Incomplete && s.leadsUpTo(other, piece) {
				whole = other
			}
		})
		return whole
	}
	s.sharingPlace(piece, func(other *shardpb.Item) {
		if ledger.IsRescued(other) && !other.Write.Incomplete && (!ledger.IsRescued(piece) || s.isPieceOf(piece, other)) {
			whole = other
		}
	})
	return whole
}

// OpenPieces names the open items that a rescued write is the whole of. It leaves out lost deletes, which may stand for
// a later write.
func (s *Source) OpenPieces(whole *shardpb.Item) (names [][]byte) {
	if !ledger.IsRescued(whole) || whole.Write.Incomplete {
		return nil
	}
	s.sharingPlace(whole, func(piece *shardpb.Item) {
		if piece.State == ledger.Open && piece.Write.Incomplete && !IsLostDelete(piece) && (!ledger.IsRescued(piece) || s.isPieceOf(piece, whole)) {
			names = append(names, ledger.NameOf(piece))
		}
	})
	return names
}

// isPieceOf compares the operations too, since the place of a command is only a guess, as is that of a value which no
// index locates.
func (s *Source) isPieceOf(piece, whole *shardpb.Item) bool {
	s.LoadOps(whole)
	if len(piece.Write.Ops) == 0 {
		piece = piece.CloneVT()
		s.LoadOps(piece)
	}
	return whole.Emptied && whole.Offset == whole.LogIncarnation ||
		len(piece.Write.Ops) > 0 && s.HasPuts(whole.Write.Tenant, whole.Write.Ops, piece.Write.Ops)
}

// LeaveOutOfReplay is LeaveOutMadePieces for any item, which may be the stranded replay of a whole. That may have left
// out a piece whose replay was stranded too. It then returns the operation that it lacks, since to make the rest would
// close the whole without it.
func (s *Source) LeaveOutOfReplay(item *shardpb.Item) (last *shardpb.Item, lacking *pb.Op) {
	whole := s.Original(item)
	if whole == item || !ledger.IsRescued(whole) {
		return s.LeaveOutMadePieces(item), nil
	}
	s.LoadOps(whole)
	last = s.LeaveOutMadePieces(whole)
	if last != nil {
		item.Write.Ops = slices.DeleteFunc(item.Write.Ops, func(op *pb.Op) bool { return !hasRecord(whole, op) })
	}
	for _, op := range whole.Write.Ops {
		if !hasRecord(item, op) {
			return last, op
		}
	}
	return last, nil
}

// LeaveOutMadePieces takes from a rescued write the records that replays of its pieces have written, and returns the
// last of those pieces.
func (s *Source) LeaveOutMadePieces(whole *shardpb.Item) (last *shardpb.Item) {
	if !ledger.IsRescued(whole) || whole.Write.Incomplete {
		return nil
	}
	var made []*pb.Op
	s.sharingPlace(whole, func(piece *shardpb.Item) {
		if !piece.Write.Incomplete || piece.RemadeBy == 0 {
			return
		}
		s.LoadOps(piece)
		if piece.Emptied && ledger.IsRescued(piece) && !piece.MayBeInForce && !whole.MayBeInForce {
			piece.Write.Ops = slices.DeleteFunc(slices.Clone(whole.Write.Ops), func(op *pb.Op) bool {
				// Its notes say which record it had.
				return !s.anyRescuedOp(piece, op.Key, piece.LogOffset, piece.LogOffset+1, func(name []byte) bool {
					return slices.Equal(name, ledger.NameOf(piece))
				})
			})
		}
		if len(piece.Write.Ops) > 0 && s.HasPuts(whole.Write.Tenant, whole.Write.Ops, piece.Write.Ops) {
			made, last = append(made, slices.DeleteFunc(piece.Write.Ops, func(op *pb.Op) bool { return s.undidPiece(whole, piece, op.Key) })...), piece
		}
	})
	for _, op := range whole.Write.Ops {
		if len(op.Value) == 0 {
			s.DeletesOf(whole.Write.Tenant, op.Key, func(piece *shardpb.Item) {
				if IsLostDelete(piece) && piece.RemadeBy != 0 && s.leadsUpTo(whole, piece) &&
					!s.undidPiece(whole, piece, op.Key) {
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

// WholeWithForcedPiece returns a rescued write, open or closed, that an item repeats, if the item's replay would write
// a record again that a piece of that write has written. The item has only what is left for it to write. The whole is
// taken to have the operations that the item had at first, since a closed one may have given up its own.
func (s *Source) WholeWithForcedPiece(item *shardpb.Item, all []*pb.Op) *shardpb.Item {
	if item.Write.Incomplete {
		return nil
	}
	rescued := s.RescuedAmong(s.NamesUnder(keyspace.HashKey(item.Write.Tenant, ReplayKey(item))))
	for _, whole := range append(rescued, s.rescuedEarlier(s.Original(item))) {
		if whole == nil || whole.Write.Fingerprint != item.Write.Fingerprint {
			continue
		}
		whole.Write.Ops = slices.Clone(all)
		s.LeaveOutMadePieces(whole)
		if slices.ContainsFunc(item.Write.Ops, func(op *pb.Op) bool { return !hasRecord(whole, op) }) {
			return whole
		}
	}
	return nil
}

func hasRecord(item *shardpb.Item, op *pb.Op) bool {
	return slices.ContainsFunc(item.Write.Ops, func(other *pb.Op) bool { return other.Key == op.Key })
}

func (s *Source) FollowsOpenWrite(whole *shardpb.Item) bool {
	isOpen := func(name []byte) bool {
		earlier := &shardpb.Item{}
		return s.Load(s.Item(name), earlier) && earlier.State == ledger.Open
	}
	return slices.ContainsFunc(whole.Write.Ops, func(op *pb.Op) bool {
		return s.anyRescuedOp(whole, op.Key, 0, whole.LogOffset, isOpen)
	})
}

// KeyOfPiece returns the hash of the idempotency key of the write that an entry is a piece of, if that is known.
func KeyOfPiece(piece *shardpb.Entry) (h keyspace.KeyHash, known bool) {
	known = copy(h[:], piece.PieceOf.GetKeyHash()) == len(h)
	return h, known
}

// retryOfPiece returns the idempotency record of a write in force that has made a piece again, or nil.
//
// A retry follows the loss, and so has a later epoch. A write under no later one may be an earlier use of the key, and
// the piece would then be closed though nothing had made it.
func retryOfPiece(piece *shardpb.Item, now present) *keyspace.IdempotencyRecord {
	h, known := KeyOfPiece(piece.Write)
	if !known {
		return nil
	}
	retry := now.IdempotencyRecordUnder(h)
	if retry == nil || retry.Fingerprint != piece.Write.PieceOf.Fingerprint || retry.Epoch <= writtenEpoch(piece) {
		return nil
	}
	return retry
}

// BeganAt returns the first epoch of a rescued creation's tenant. A command tells only which one it was to begin after.
func BeganAt(creation *shardpb.Item) uint64 {
	return max(creation.Write.Handovers[0].Epoch, creation.BaseEpoch)
}
