package shard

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
func (s *source) sharingPlace(item *shardpb.Item, visit func(other *shardpb.Item)) {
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
func (s *source) ledgerEpochs(tenant string) (epochs []uint64) {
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

// noteRescuedOps is for a new item. The notes order the rescued writes of one record. A lost delete has no place of its
// own among them.
func (c *change) noteRescuedOps(item *shardpb.Item) {
	if ledger.IsPlaced(item) && !isLostDelete(item) {
		for _, op := range item.Write.Ops {
			c.set(append(c.RescuedOps(item, op.Key, item.LogOffset), ledger.NameOf(item)...), nil)
		}
	}
}

// anyRescuedOp reports whether a record is written by a rescued item that passes a test, from one offset of an item's
// log and before another.
func (s *source) anyRescuedOp(item *shardpb.Item, key string, from, to uint64, test func(name []byte) bool) (found bool) {
	start := s.RescuedOps(item, key, from)
	s.Scan(start, s.RescuedOps(item, key, to), func(note, _ []byte) bool {
		found = test(note[len(start):])
		return !found && s.Err == nil
	})
	return found
}

// leadsUpTo reports whether a rescued write lies in the entries that a lost delete stands for, and is the last of those
// that is known to write the record.
func (s *source) leadsUpTo(whole, lostDelete *shardpb.Item) bool {
	return ledger.IsPlaced(whole) && whole.Origin == lostDelete.Origin &&
		whole.LogIncarnation == lostDelete.LogIncarnation && whole.LogOffset <= lostDelete.LogOffset &&
		!s.anyRescuedOp(whole, lostDelete.Write.Ops[0].Key, whole.LogOffset+1, lostDelete.LogOffset+1,
			func([]byte) bool { return true })
}

// undidPiece reports whether a write from before a whole one has been replayed over the record that its piece had made.
// That happens if an operator forces, in order, the writes that a later disk brings. The whole must then be made after
// all.
func (s *source) undidPiece(whole, piece *shardpb.Item, key string) bool {
	return s.anyRescuedOp(whole, key, 0, whole.LogOffset, func(name []byte) bool {
		earlier := &shardpb.Item{}
		return s.Load(s.Item(name), earlier) && earlier.RemadeBy > piece.RemadeBy
	})
}

// wholeOf returns the item that a replica has added for all of an incomplete write, or nil.
func (s *source) wholeOf(piece *shardpb.Item) (whole *shardpb.Item) {
	if !piece.Write.Incomplete {
		return nil
	}
	if isLostDelete(piece) {
		s.deletesOf(piece.Write.Tenant, piece.Write.Ops[0].Key, func(other *shardpb.Item) {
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

// openPieces names the open items that a rescued write is the whole of. It leaves out lost deletes, which may stand for
// a later write.
func (s *source) openPieces(whole *shardpb.Item) (names [][]byte) {
	if !ledger.IsRescued(whole) || whole.Write.Incomplete {
		return nil
	}
	s.sharingPlace(whole, func(piece *shardpb.Item) {
		if piece.State == ledger.Open && piece.Write.Incomplete && !isLostDelete(piece) && (!ledger.IsRescued(piece) || s.isPieceOf(piece, whole)) {
			names = append(names, ledger.NameOf(piece))
		}
	})
	return names
}

// isPieceOf compares the operations too, since the place of a command is only a guess, as is that of a value which no
// index locates.
func (s *source) isPieceOf(piece, whole *shardpb.Item) bool {
	s.LoadOps(whole)
	if len(piece.Write.Ops) == 0 {
		piece = piece.CloneVT()
		s.LoadOps(piece)
	}
	return whole.Emptied && whole.Offset == whole.LogIncarnation ||
		len(piece.Write.Ops) > 0 && s.HasPuts(whole.Write.Tenant, whole.Write.Ops, piece.Write.Ops)
}

// leaveOutOfReplay is leaveOutMadePieces for any item, which may be the stranded replay of a whole. That may have left
// out a piece whose replay was stranded too. It then returns the operation that it lacks, since to make the rest would
// close the whole without it.
func (s *source) leaveOutOfReplay(item *shardpb.Item) (last *shardpb.Item, lacking *pb.Op) {
	whole := s.original(item)
	if whole == item || !ledger.IsRescued(whole) {
		return s.leaveOutMadePieces(item), nil
	}
	s.LoadOps(whole)
	last = s.leaveOutMadePieces(whole)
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

// leaveOutMadePieces takes from a rescued write the records that replays of its pieces have written, and returns the
// last of those pieces.
func (s *source) leaveOutMadePieces(whole *shardpb.Item) (last *shardpb.Item) {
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
			s.deletesOf(whole.Write.Tenant, op.Key, func(piece *shardpb.Item) {
				if isLostDelete(piece) && piece.RemadeBy != 0 && s.leadsUpTo(whole, piece) &&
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

// wholeWithForcedPiece returns a rescued write, open or closed, that an item repeats, if the item's replay would write
// a record again that a piece of that write has written. The item has only what is left for it to write. The whole is
// taken to have the operations that the item had at first, since a closed one may have given up its own.
func (s *source) wholeWithForcedPiece(item *shardpb.Item, all []*pb.Op) *shardpb.Item {
	if item.Write.Incomplete {
		return nil
	}
	rescued := s.rescuedAmong(s.namesUnder(keyspace.HashKey(item.Write.Tenant, replayKey(item))))
	for _, whole := range append(rescued, s.rescuedEarlier(s.original(item))) {
		if whole == nil || whole.Write.Fingerprint != item.Write.Fingerprint {
			continue
		}
		whole.Write.Ops = slices.Clone(all)
		s.leaveOutMadePieces(whole)
		if slices.ContainsFunc(item.Write.Ops, func(op *pb.Op) bool { return !hasRecord(whole, op) }) {
			return whole
		}
	}
	return nil
}

func errForcedPiece(whole *shardpb.Item) *pb.Error {
	advice := "replay that item instead, which writes what is left and closes this one"
	if whole.State != ledger.Open {
		advice = "that item is closed, so put any records that you still want yourself, and discard this one"
	}
	return pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
		"this write is also listed as item %s and in pieces, and a piece has been made again; %s",
		ledger.IDSpelling.EncodeToString(ledger.NameOf(whole)), advice)
}

func hasRecord(item *shardpb.Item, op *pb.Op) bool {
	return slices.ContainsFunc(item.Write.Ops, func(other *pb.Op) bool { return other.Key == op.Key })
}

// rescuedUnder returns the rescued writes that a commit with this key and fingerprint repeats.
func (l *ledgerWriter) rescuedUnder(c *change, h keyspace.KeyHash, fingerprint uint64) []*shardpb.Item {
	return slices.DeleteFunc(c.ownAmong(c.rescuedAmong(l.findNamesakes(c, h))), func(item *shardpb.Item) bool {
		return item.Write.GetFingerprint() != fingerprint
	})
}

// piecesMadeBy names the open pieces of a write that an entry makes again, though they have no whole item, or that was
// discarded.
func (l *ledgerWriter) piecesMadeBy(c *change, e *shardpb.Entry) (names [][]byte) {
	h := keyspace.HashKey(e.Tenant, e.IdempotencyKey)
	add := func(name []byte) {
		added := slices.ContainsFunc(names, func(other []byte) bool { return slices.Equal(other, name) })
		if !added && !resolves(e.Resolutions, name) {
			names = append(names, name)
		}
	}
	for _, whole := range l.rescuedUnder(c, h, e.Fingerprint) {
		if whole.State != ledger.Discarded {
			continue
		}
		for _, name := range c.openPieces(whole) {
			add(name)
		}
	}
	for _, piece := range l.piecesUnder(c, h, e.Fingerprint) {
		if piece.State == ledger.Open {
			add(ledger.NameOf(piece))
		}
	}
	return names
}

// repeatsForcedPiece reports whether a commit would write a record again that a piece of it has written. It is refused
// then. To leave that record out would lose it silently if the commit were no retry, but a new use of the key. Once the
// whole is closed, the refusal ends as any replay's key expires.
func (l *ledgerWriter) repeatsForcedPiece(c *change, r *pb.CommitRequest, fingerprint uint64) bool {
	if r.GetIdempotencyKey() == "" || c.state.StrandedStates == 0 {
		return false
	}
	h := keyspace.HashKey(r.Tenant, r.GetIdempotencyKey())
	if l.hasForcedPiece(c, h, fingerprint) {
		return true
	}
	return slices.ContainsFunc(l.rescuedUnder(c, h, fingerprint), func(whole *shardpb.Item) bool {
		metBefore := c.MetHidden
		c.MetHidden = false
		c.LoadOps(whole)
		piece := c.leaveOutMadePieces(whole)
		if c.MetHidden && c.state.PartsSetAside { // Only the lost operations could show that it does not.
			return true
		}
		c.MetHidden = c.MetHidden || metBefore
		if piece == nil || whole.State == ledger.Open {
			return piece != nil
		}
		return c.remembersReplayOf(piece)
	})
}

// remembersReplayOf reports whether the key that a piece was replayed under has yet to expire.
func (c *change) remembersReplayOf(piece *shardpb.Item) bool {
	replay := c.findIdempotencyRecord(piece.Write.Tenant, replayKey(piece))
	return replay != nil && !c.hasExpired(piece.Write.Tenant, replay)
}

// closeWholeOf follows the replay of a piece, and supersedes the whole write if nothing of it is left to make.
//
// The whole stays open behind an earlier write to one of its records. Say a piece a=2 is forced, and then, in the order
// of the ledger, a=1 and the whole a=2 that a later disk has brought. Only that last replay leaves a as it should be.
func (rs *resolver) closeWholeOf(c *change, piece *shardpb.Item) {
	c.MetHidden = false
	whole := c.wholeOf(c.original(piece))
	if whole.GetState() != ledger.Open {
		return
	}
	c.LoadOps(whole)
	if c.followsOpenWrite(whole) {
		return
	}
	last := c.leaveOutMadePieces(whole)
	if last != nil && len(whole.Write.Ops) == 0 && !c.MetHidden {
		rs.supersedeByPieces(c, whole, last, "")
	}
}

func (s *source) followsOpenWrite(whole *shardpb.Item) bool {
	isOpen := func(name []byte) bool {
		earlier := &shardpb.Item{}
		return s.Load(s.Item(name), earlier) && earlier.State == ledger.Open
	}
	return slices.ContainsFunc(whole.Write.Ops, func(op *pb.Op) bool {
		return s.anyRescuedOp(whole, op.Key, 0, whole.LogOffset, isOpen)
	})
}

func errRetryOfPiece() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key was lost, and an operator has made some or all of it again from the ledger. "+
		"Read the records, and use a new key if you still want the write; or try again once an operator has replayed the rest")
}
