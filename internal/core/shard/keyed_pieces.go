package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A piece (pieces.go) is made up from a record, which does not have its write's idempotency key. Without that:
//
//  1. A write of a is lost, and a returning disk gives the ledger the record. No disk has the entry.
//  2. An operator forces the piece, and another client overwrites a.
//  3. The first client retries, and undoes that.
//
// But the same disk has the write's idempotency record, which names the same entry as the record does. So a piece is
// given the hash of the key and the fingerprint. A retry then supersedes it, or is refused if it has been forced.

// givePiecesTheirKeys does the same for the writes that a salvage has made up, which are given by their offsets.
func (r *reading) givePiecesTheirKeys(of pb.Region, writes map[uint64]*shardpb.Entry) {
	if len(writes) == 0 {
		return
	}
	requests := salvage.RequestsByPlace{}
	madeUp := func(origin pb.Region, offset uint64) bool { return origin == of && writes[offset] != nil }
	start, end := r.Table(schema.IdempotencyRecords)
	err := storage.ScanPastDamage(r.shard.group.Store(), start, end, func(key, value []byte, d *engine.Damage) bool {
		if d == nil {
			requests.Add(key, value, madeUp)
		}
		return true
	})
	if !isDamage(err) { // Damage to the keys must not cost the writes.
		r.Check(err)
	}
	for offset, e := range writes {
		e.PieceOf = requests.Of(keyspace.Record{Origin: of, Offset: offset, Epoch: e.Epoch, Seq: e.Seq})
	}
}

// keyOfPiece returns the hash of the idempotency key of the write that an entry is a piece of, if that is known.
func keyOfPiece(piece *shardpb.Entry) (h keyspace.KeyHash, known bool) {
	known = copy(h[:], piece.PieceOf.GetKeyHash()) == len(h)
	return h, known
}

// listPiece is for an item that has just been filed, or been given its key.
func (l *ledgerWriter) listPiece(c *change, item *shardpb.Item) {
	if h, known := keyOfPiece(item.Write); known {
		l.addNamesake(c, h.ForPieces(), ledger.NameOf(item))
	}
}

// piecesUnder returns the pieces of the write that had this key and fingerprint.
func (l *ledgerWriter) piecesUnder(c *change, h keyspace.KeyHash, fingerprint uint64) []*shardpb.Item {
	pieces := c.ownAmong(c.itemsNamed(l.findNamesakes(c, h.ForPieces())))
	return slices.DeleteFunc(pieces, func(piece *shardpb.Item) bool {
		return piece.Write.GetPieceOf().GetFingerprint() != fingerprint
	})
}

// hasForcedPiece reports whether an operator has lately made a piece of a write, or is still working through them.
func (l *ledgerWriter) hasForcedPiece(c *change, h keyspace.KeyHash, fingerprint uint64) bool {
	pieces := l.piecesUnder(c, h, fingerprint)
	someAre := func(state pb.StrandedState) bool {
		return slices.ContainsFunc(pieces, func(piece *shardpb.Item) bool { return piece.State == state })
	}
	return someAre(ledger.Replayed) && someAre(ledger.Open) || slices.ContainsFunc(pieces, c.remembersReplayOf)
}

// retryOfPiece returns the idempotency record of a write in force that has made a piece again, or nil.
//
// A retry follows the loss, and so has a later epoch. A write under no later one may be an earlier use of the key, and
// the piece would then be closed though nothing had made it.
func retryOfPiece(piece *shardpb.Item, now present) *keyspace.IdempotencyRecord {
	h, known := keyOfPiece(piece.Write)
	if !known {
		return nil
	}
	retry := now.idempotencyRecordUnder(h)
	if retry == nil || retry.Fingerprint != piece.Write.PieceOf.Fingerprint || retry.Epoch <= writtenEpoch(piece) {
		return nil
	}
	return retry
}
