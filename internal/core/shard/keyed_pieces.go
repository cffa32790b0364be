package shard

import (
	"bytes"
	"slices"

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

// writePlace is all that a record and an idempotency record both say of their write.
type writePlace struct {
	origin pb.Region
	itemPlace
}

// requestsByPlace has what some idempotency records of one replica say.
type requestsByPlace map[writePlace]*shardpb.KeyedRequest

// add takes a key and a value of the table, and keeps them if their entry is wanted.
func (m requestsByPlace) add(key, value []byte, wanted func(origin pb.Region, offset uint64) bool) {
	r := parseIdempotencyRecord(value)
	if r == nil || !r.origin.Valid() || !wanted(r.origin, r.offset) {
		return
	}
	m[writePlace{r.origin, itemPlace{r.epoch, r.seq, r.offset}}] = &shardpb.KeyedRequest{
		KeyHash:     bytes.Clone(key[len(key)-len(keyHash{}):]),
		Fingerprint: r.fingerprint,
	}
}

// of returns the request that put a record, or nil if it had no key or that has expired.
func (m requestsByPlace) of(r record) *shardpb.KeyedRequest {
	return m[writePlace{r.origin, r.place()}]
}

// requestOfRecord reads the idempotency records when it is first asked.
func (a *audit) requestOfRecord(r record) *shardpb.KeyedRequest {
	if a.requests == nil {
		a.requests = requestsByPlace{}
		owed := func(origin pb.Region, offset uint64) bool {
			return offset > a.own.Log(origin).End || a.owes(a.own.Position(origin, offset))
		}
		a.scanPastDamage(schema.IdempotencyRecords, func(key, value []byte) { a.requests.add(key, value, owed) })
	}
	return a.requests.of(r)
}

// givePiecesTheirKeys does the same for the writes that a salvage has made up, which are given by their offsets.
func (r *reading) givePiecesTheirKeys(of pb.Region, writes map[uint64]*shardpb.Entry) {
	if len(writes) == 0 {
		return
	}
	requests := requestsByPlace{}
	madeUp := func(origin pb.Region, offset uint64) bool { return origin == of && writes[offset] != nil }
	start, end := r.table(schema.IdempotencyRecords)
	err := storage.ScanPastDamage(r.shard.group.Store(), start, end, func(key, value []byte, d *engine.Damage) bool {
		if d == nil {
			requests.add(key, value, madeUp)
		}
		return true
	})
	if !isDamage(err) { // Damage to the keys must not cost the writes.
		r.check(err)
	}
	for offset, e := range writes {
		e.PieceOf = requests.of(record{origin: of, offset: offset, epoch: e.Epoch, seq: e.Seq})
	}
}

// keyOfPiece returns the hash of the idempotency key of the write that an entry is a piece of, if that is known.
func keyOfPiece(piece *shardpb.Entry) (h keyHash, known bool) {
	known = copy(h[:], piece.PieceOf.GetKeyHash()) == len(h)
	return h, known
}

// forPieces returns the hash under which a key's pieces are listed among the namesakes.
// They are no namesakes of each other, since each is decided apart.
func (h keyHash) forPieces() keyHash {
	h[len(h)-1] = ^h[len(h)-1]
	return h
}

// listPiece is for an item that has just been filed, or been given its key.
func (l *ledger) listPiece(c *change, item *shardpb.Item) {
	if h, known := keyOfPiece(item.Write); known {
		l.addNamesake(c, h.forPieces(), nameOf(item))
	}
}

// piecesUnder returns the pieces of the write that had this key and fingerprint.
func (l *ledger) piecesUnder(c *change, h keyHash, fingerprint uint64) []*shardpb.Item {
	return slices.DeleteFunc(c.itemsNamed(l.findNamesakes(c, h.forPieces())), func(piece *shardpb.Item) bool {
		return piece.Write.GetPieceOf().GetFingerprint() != fingerprint
	})
}

// hasForcedPiece reports whether an operator has lately made a piece of a write, or is still working through them.
func (l *ledger) hasForcedPiece(c *change, h keyHash, fingerprint uint64) bool {
	pieces := l.piecesUnder(c, h, fingerprint)
	someAre := func(state pb.StrandedState) bool {
		return slices.ContainsFunc(pieces, func(piece *shardpb.Item) bool { return piece.State == state })
	}
	return someAre(replayed) && someAre(open) || slices.ContainsFunc(pieces, c.remembersReplayOf)
}

// retryOfPiece returns the idempotency record of a write in force that has made a piece again, or nil.
//
// A retry follows the loss, and so has a later epoch. A write under no later one may be an earlier use of the key, and
// the piece would then be closed though nothing had made it.
func retryOfPiece(piece *shardpb.Item, now present) *idempotencyRecord {
	h, known := keyOfPiece(piece.Write)
	if !known {
		return nil
	}
	retry := now.idempotencyRecordUnder(h)
	if retry == nil || retry.fingerprint != piece.Write.PieceOf.Fingerprint || retry.epoch <= writtenEpoch(piece) {
		return nil
	}
	return retry
}
