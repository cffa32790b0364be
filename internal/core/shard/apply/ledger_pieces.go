package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// noteRescuedOps is for a new item. The notes order the rescued writes of one record. A lost delete has no place of its
// own among them.
func (c *Change) noteRescuedOps(item *shardpb.Item) {
	if ledger.IsPlaced(item) && !rules.IsLostDelete(item) {
		for _, op := range item.Write.Ops {
			c.Set(append(c.RescuedOps(item, op.Key, item.LogOffset), ledger.NameOf(item)...), nil)
		}
	}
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

// rescuedUnder returns the rescued writes that a commit with this key and fingerprint repeats.
func (l *ledgerWriter) rescuedUnder(c *Change, h keyspace.KeyHash, fingerprint uint64) []*shardpb.Item {
	return slices.DeleteFunc(c.ownAmong(c.RescuedAmong(l.findSameKeyItems(c, h))), func(item *shardpb.Item) bool {
		return item.Write.GetFingerprint() != fingerprint
	})
}

// piecesMadeBy names the open pieces of a write that an entry makes again, though they have no whole item, or that was
// discarded.
func (l *ledgerWriter) piecesMadeBy(c *Change, e *shardpb.Entry) (names [][]byte) {
	h := c.hashKey(e.Tenant, e.IdempotencyKey)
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
		for _, name := range c.OpenPieces(whole) {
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
func (l *ledgerWriter) repeatsForcedPiece(c *Change, r *pb.CommitRequest, fingerprint uint64) bool {
	if r.GetIdempotencyKey() == "" || c.State.StrandedStates == 0 {
		return false
	}
	h := c.hashKey(r.Tenant, r.GetIdempotencyKey())
	if l.hasForcedPiece(c, h, fingerprint) {
		return true
	}
	return slices.ContainsFunc(l.rescuedUnder(c, h, fingerprint), func(whole *shardpb.Item) bool {
		metBefore := c.MetHidden
		c.MetHidden = false
		c.LoadOps(whole)
		piece := c.LeaveOutMadePieces(whole)
		if c.MetHidden && c.State.PartsSetAside { // Only the lost operations could show that it does not.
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
func (c *Change) remembersReplayOf(piece *shardpb.Item) bool {
	replay := c.FindIdempotencyRecord(piece.Write.Tenant, rules.ReplayKey(piece))
	return replay != nil && !c.hasExpired(piece.Write.Tenant, replay)
}

// closeWholeOf follows the replay of a piece, and supersedes the whole write if nothing of it is left to make.
//
// The whole stays open behind an earlier write to one of its records. Say a piece a=2 is forced, and then, in the order
// of the ledger, a=1 and the whole a=2 that a later disk has brought. Only that last replay leaves a as it should be.
func (rs *resolver) closeWholeOf(c *Change, piece *shardpb.Item) {
	c.MetHidden = false
	whole := c.WholeOf(c.Original(piece))
	if whole.GetState() != ledger.Open {
		return
	}
	c.LoadOps(whole)
	if c.FollowsOpenWrite(whole) {
		return
	}
	last := c.LeaveOutMadePieces(whole)
	if last != nil && len(whole.Write.Ops) == 0 && !c.MetHidden {
		rs.supersedeByPieces(c, whole, last, "")
	}
}

func errRetryOfPiece() *pb.Error {
	return pb.Unknownf(pb.Code_CODE_UNAVAILABLE, "a write with this idempotency key was lost, and an operator has made some or all of it again from the ledger. "+
		"Read the records, and use a new key if you still want the write; or try again once an operator has replayed the rest")
}

// listPiece is for an item that has just been filed, or been given its key.
func (l *ledgerWriter) listPiece(c *Change, item *shardpb.Item) {
	if h, known := rules.KeyOfPiece(item.Write); known {
		l.listUnderKey(c, h.ForPieces(), ledger.NameOf(item))
	}
}

// piecesUnder returns the pieces of the write that had this key and fingerprint.
func (l *ledgerWriter) piecesUnder(c *Change, h keyspace.KeyHash, fingerprint uint64) []*shardpb.Item {
	pieces := c.ownAmong(c.ItemsNamed(l.findSameKeyItems(c, h.ForPieces())))
	return slices.DeleteFunc(pieces, func(piece *shardpb.Item) bool {
		return piece.Write.GetPieceOf().GetFingerprint() != fingerprint
	})
}

// hasForcedPiece reports whether an operator has lately made a piece of a write, or is still working through them.
func (l *ledgerWriter) hasForcedPiece(c *Change, h keyspace.KeyHash, fingerprint uint64) bool {
	pieces := l.piecesUnder(c, h, fingerprint)
	someAre := func(state pb.StrandedState) bool {
		return slices.ContainsFunc(pieces, func(piece *shardpb.Item) bool { return piece.State == state })
	}
	return someAre(ledger.Replayed) && someAre(ledger.Open) || slices.ContainsFunc(pieces, c.remembersReplayOf)
}
