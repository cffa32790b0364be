package shard

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Namesakes are the ledger's items that would be replayed under one idempotency key: a write, and any
// retries and replays of it that were stranded in their turn. They are one write and share one fate:
// making one of them again closes all, and so does discarding one.
//
// The exception is a key that expired and was used again. A region never makes a write twice while it remembers the
// key, so two of a client's writes in one branch are different writes, and so are an item and a write from before its fork.
//
// Every item that is filed asks for them, and so does every write for as long as any item is open,
// which may be weeks. Nearly always there are none, and a Bloom filter says so without the store. They never
// expire, so it has one generation.

// replayKey is the idempotency key of an item's write, or one made up for it if it had none.
func replayKey(item *shardpb.Item) string {
	if key := item.Write.IdempotencyKey; key != "" {
		return key
	}
	if ledger.IsRescued(item) {
		return rescuedKey(item.Write)
	}
	return strandedKey(ledger.PositionOf(item))
}

func strandedKey(p ownership.Position) string { return "stranded:" + p.ETag() }

func rescuedKey(w *shardpb.Entry) string {
	return fmt.Sprintf("rescued:%d:%x", w.UnixMs, w.Fingerprint)
}

// rescuedEarlier returns the item under which a disk had brought back a write before a takeover filed it, or nil. It is for a write
// with no idempotency key, whose two items are no namesakes. In the other order, the rescued one is not filed.
func (s *source) rescuedEarlier(item *shardpb.Item) *shardpb.Item {
	w := item.Write
	if ledger.IsRescued(item) || w.IdempotencyKey != "" || w.Incomplete {
		return nil
	}
	for _, other := range s.namesakesOf(w.Tenant, rescuedKey(w)) {
		if ledger.IsRescued(other) && other.Origin == item.Origin && other.LogOffset == item.Offset && !other.Write.Incomplete {
			return other
		}
	}
	return nil
}

// otherListing returns the other of those two items, given either or a stranded replay of it, or nil.
func (s *source) otherListing(item *shardpb.Item) *shardpb.Item {
	if item = s.original(item); !ledger.IsRescued(item) {
		return s.rescuedEarlier(item)
	}
	if item.Write.IdempotencyKey != "" || item.Write.Incomplete {
		return nil
	}
	at := ownership.Position{Origin: item.Origin, Incarnation: item.LogIncarnation, Offset: item.LogOffset}
	for _, other := range s.namesakesOf(item.Write.Tenant, strandedKey(at)) {
		if rescued := s.rescuedEarlier(other); rescued != nil && bytes.Equal(ledger.NameOf(rescued), ledger.NameOf(item)) {
			return other
		}
	}
	return nil
}

// withOtherListings adds to some resolutions the open items that stand for the same writes, and are no namesakes of theirs.
// A discard leaves a write's pieces open: an operator may want some of its records, or may have taken the whole for their duplicate.
func (l *ledgerWriter) withOtherListings(c *change, resolutions []*shardpb.Resolution) []*shardpb.Resolution {
	for i := 0; i < len(resolutions); i++ { // One that is added may have pieces in its turn.
		r := resolutions[i]
		item := c.peekItem(r.Item)
		if item == nil || c.Err != nil || ledger.IsCreation(item) {
			continue
		}
		var names [][]byte
		if other := c.otherListing(item); other != nil {
			names = l.openRepeats(c, other.Write, replayKey(other), other)
		}
		if r.State == ledger.Superseded && ledger.IsRescued(item) && item.Write.Incomplete { // A takeover may have stranded the piece's replay.
			names = append(names, l.openRepeats(c, item.Write, replayKey(item), item)...)
		}
		state, actor := ledger.Discarded, r.Actor
		if r.State != ledger.Discarded {
			state, actor, names = ledger.Superseded, "", append(names, c.openPieces(item)...)
		}
		for _, name := range names {
			if !resolves(resolutions, name) {
				resolutions = append(resolutions, &shardpb.Resolution{Item: name, State: state, Actor: actor, RemadeBy: r.RemadeBy, Replaced: r.Replaced})
			}
		}
	}
	return resolutions
}

func (l *ledgerWriter) findNamesakes(c *change, h keyspace.KeyHash) (names [][]byte) {
	if !l.filed.mayHold(0, h) {
		return nil
	}
	return c.namesUnder(h)
}

func (l *ledgerWriter) addNamesake(c *change, h keyspace.KeyHash, name []byte) {
	names := append(l.findNamesakes(c, h), name)
	c.store(c.Namesakes(h), &shardpb.Namesakes{Items: names})
	l.filed.add(0, h)
}

// siftNamesakes takes what follows the table in a key.
func siftNamesakes(s *bloomFilter, key, _ []byte) {
	if len(key) == len(keyspace.KeyHash{}) {
		s.add(0, keyspace.KeyHash(key))
	}
}

// openRepeats returns the names of the open items that a write under that key, or a creation, repeats. If the write
// is that of an item, of is the item.
func (l *ledgerWriter) openRepeats(c *change, e *shardpb.Entry, key string, of *shardpb.Item) [][]byte {
	return l.openLike(c, e, key, func(item *shardpb.Item) bool {
		if of == nil {
			return !c.isAnothers(item, c)
		}
		return c.surelySame(item, of) && c.ofOneTenant(item, of, c)
	})
}

// openLike is the same, but leaves it to a test whether a write with that key and fingerprint counts.
func (l *ledgerWriter) openLike(c *change, e *shardpb.Entry, key string, counts func(*shardpb.Item) bool) [][]byte {
	var names, candidates [][]byte
	same := func(item *shardpb.Item) bool { return item.Write.Fingerprint == e.Fingerprint && counts(item) }
	if e.Kind == shardpb.Kind_KIND_CREATION {
		candidates, same = c.WatchOf(e.Handovers[0].Tenant).Creations, func(item *shardpb.Item) bool { return keyspace.IdentityOf(item.Write) == keyspace.IdentityOf(e) }
	} else {
		candidates = l.findNamesakes(c, keyspace.HashKey(e.Tenant, key))
	}
	for _, name := range candidates {
		var item shardpb.Item
		if !resolves(e.Resolutions, name) && c.Load(c.Item(name), &item) && item.State == ledger.Open && same(&item) {
			names = append(names, name)
		}
	}
	return names
}

// supersedeRepeats makes a write or a creation close the open items that it repeats.
func (l *ledgerWriter) supersedeRepeats(c *change, e *shardpb.Entry) {
	if c.state.StrandedOpen == 0 || e.Kind == shardpb.Kind_KIND_WRITE && e.IdempotencyKey == "" {
		return
	}
	var of *shardpb.Item
	if ledger.IsReplay(e) {
		of = c.peekItem(e.Resolutions[0].Item)
	}
	for _, name := range append(l.openRepeats(c, e, e.IdempotencyKey, of), l.piecesMadeBy(c, e)...) {
		e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: ledger.Superseded, RemadeBy: e.Seq, Replaced: e.Replaced})
	}
	e.Resolutions = l.withOtherListings(c, e.Resolutions)
}

// discard closes an open item, and with it every other that would make the same write. If that has been made again, and the owner has
// yet to notice, the item is superseded: to call it discarded would tell the operator that the write is not in force.
func (rs *resolver) discard(c *change, item *shardpb.Item, actor string) {
	c.MetHidden = false
	if v := c.judgeRetry(item, c); v.made && !c.MetHidden {
		rs.close(c, v.superseding(ledger.NameOf(item), actor))
		return
	}
	var discards []*shardpb.Resolution
	for _, name := range rs.ledger.openRepeats(c, item.Write, replayKey(item), item) {
		discards = append(discards, &shardpb.Resolution{Item: name, State: ledger.Discarded, Actor: actor})
	}
	rs.close(c, discards...)
}

// original returns the client's own write that a stranded replay descends from, or the item itself if it is no replay.
func (s *source) original(item *shardpb.Item) *shardpb.Item {
	for len(item.ReplayOf) > 0 {
		earlier := &shardpb.Item{}
		if !s.Load(s.Item(item.ReplayOf), earlier) {
			break // it was lost to damage
		}
		item = earlier
	}
	return item
}

// different reports whether two namesakes are known to stand for different writes. Rescued items are requests, which may repeat each other.
func (s *source) different(a, b *shardpb.Item) bool {
	a, b = s.original(a), s.original(b)
	if writtenBefore(b, a) {
		a, b = b, a
	}
	if ledger.SameBranch(a, b) {
		return apartInBranch(a, b)
	}
	// If b's branch had already made a again, b came after that key had expired.
	return !ledger.IsRescued(a) && slices.ContainsFunc(s.namesakesOf(b.Write.Tenant, replayKey(b)), func(again *shardpb.Item) bool {
		return apartInBranch(again, b) && writtenBefore(again, b) && again.Write.Fingerprint == a.Write.Fingerprint && !apartInBranch(s.original(again), a)
	})
}

func apartInBranch(a, b *shardpb.Item) bool {
	return ledger.SameBranch(a, b) && !ledger.IsRescued(a) && ledger.PlaceOf(a) != ledger.PlaceOf(b)
}

func writtenBefore(a, b *shardpb.Item) bool {
	return cmp.Or(cmp.Compare(a.Write.Epoch, b.Write.Epoch), cmp.Compare(a.Write.Seq, b.Write.Seq)) < 0
}

func (s *source) namesUnder(h keyspace.KeyHash) [][]byte {
	var namesakes shardpb.Namesakes
	s.Load(s.Namesakes(h), &namesakes)
	return namesakes.Items
}

func (s *source) namesakesOf(tenant, key string) []*shardpb.Item {
	return s.itemsNamed(s.namesUnder(keyspace.HashKey(tenant, key)))
}

// rescuedAmong returns those of some items that were rescued.
func (s *source) rescuedAmong(names [][]byte) (items []*shardpb.Item) {
	for _, name := range names {
		if item := s.peekItem(name); item != nil && ledger.IsRescued(item) {
			items = append(items, item)
		}
	}
	return items
}

// otherNamesakes leaves out the item itself, which is nearly always the only one.
func (s *source) otherNamesakes(item *shardpb.Item) []*shardpb.Item {
	names := s.namesUnder(keyspace.HashKey(item.Write.Tenant, replayKey(item)))
	own := ledger.NameOf(item)
	return s.itemsNamed(slices.DeleteFunc(names, func(name []byte) bool { return bytes.Equal(name, own) }))
}

// itemsNamed leaves out those that the ledger lacks.
func (s *source) itemsNamed(names [][]byte) (items []*shardpb.Item) {
	for _, name := range names {
		if item := (&shardpb.Item{}); s.Load(s.Item(name), item) {
			items = append(items, item)
		}
	}
	return items
}

// isOlderUse reports whether a write that is in force had its key before an item used it again. Either it was in force when the item was
// written, or a rival made it, no later than an earlier use of the key in the item's own branch.
// A takeover on old disks may use epochs and seqs again, so it takes the term to tell that a write came after one.
func (s *source) isOlderUse(r *keyspace.IdempotencyRecord, item *shardpb.Item, now present) bool {
	w, term := item.Write, uint64(now.logs().Position(r.Origin, r.Offset).Term)
	if term > w.Term {
		return false
	}
	return r.Epoch <= w.Epoch && r.Precedes(findFork(s.WatchOf(w.Tenant), item)) ||
		len(item.ReplayOf) == 0 && slices.ContainsFunc(s.namesakesOf(w.Tenant, replayKey(item)), func(earlier *shardpb.Item) bool {
			return apartInBranch(earlier, item) && writtenBefore(earlier, item) && term <= earlier.Write.Term && len(earlier.ReplayOf) == 0
		})
}

// judgeRetryOfWrite says whether a write has since been made again, or another has taken its idempotency key.
func (s *source) judgeRetryOfWrite(item *shardpb.Item, now present) verdict {
	w, key := item.Write, replayKey(item)
	original := s.original(item)
	if original.RemadeBy != 0 {
		return verdict{made: true, madeBy: original.RemadeBy, replaced: original.Replaced}
	}
	if rescued := s.rescuedEarlier(original); rescued.GetRemadeBy() != 0 {
		return verdict{made: true, madeBy: rescued.RemadeBy, replaced: rescued.Replaced}
	}
	if whole := s.wholeOf(item); whole.GetRemadeBy() != 0 {
		return verdict{made: true, madeBy: whole.RemadeBy, replaced: whole.Replaced}
	}
	if s.isAnothers(item, now) {
		return verdict{}
	}
	if retry := retryOfPiece(original, now); retry != nil {
		return verdict{made: true, madeBy: retry.Seq, replaced: retry.Replaced}
	}
	holder := now.findIdempotencyRecord(w.Tenant, key)
	retry := holder
	if holder == nil {
		retry = keyspace.ParseIdempotencyRecord(s.Get(s.KeptRetry(w.Tenant, key, w.Fingerprint)))
	} else if holder.Fingerprint != w.Fingerprint {
		retry = cmp.Or(now.findIdempotencyRecord(w.Tenant, keyspace.SpareKey(key, w.Fingerprint)), keyspace.ParseIdempotencyRecord(s.Get(s.KeptRetry(w.Tenant, key, w.Fingerprint))))
	}
	switch {
	case retry != nil && !s.isOtherUse(retry, item, now):
		return verdict{made: true, madeBy: retry.Seq, replaced: retry.Replaced}
	case holder != nil && !s.isOtherUse(holder, item, now) && !s.hasLetGo(holder, now):
		return verdict{conflict: conflictKey}
	default:
		return verdict{}
	}
}

// hasLetGo reports whether a write's key has expired. The regions agree on that, while each drops the record in its own time.
func (s *source) hasLetGo(holder *keyspace.IdempotencyRecord, now present) bool {
	return s.Allows(release.Rolling) && holder.Within(now.wholeState().KeysExpired)
}

// isOtherUse reports whether an idempotency record is of a use of an item's key that neither repeats the item nor has taken the key
// from it: a write from before the item, or the replay of a different write of its branch.
func (s *source) isOtherUse(r *keyspace.IdempotencyRecord, item *shardpb.Item, now present) bool {
	return s.isOlderUse(r, item, now) || slices.ContainsFunc(s.remadeBy(item.Write.Tenant, r.Seq), func(remade *shardpb.Item) bool {
		return remade.State == ledger.Replayed && s.different(remade, item) &&
			(r.Fingerprint == item.Write.Fingerprint || writtenBefore(s.original(remade), s.original(item)))
	})
}

// outlived reports whether a commit repeats an item that is not in force, and was written after the write which has its key here. The other
// region had let the key expire, so the commit is the retry of the item, and must not get the answer of the older write or of its replay.
func (l *ledgerWriter) outlived(c *change, r *pb.CommitRequest, fingerprint uint64, first *keyspace.IdempotencyRecord) bool {
	if !l.filed.mayHold(0, keyspace.HashKey(r.Tenant, r.GetIdempotencyKey())) {
		return false
	}
	namesakes := c.ownAmong(c.namesakesOf(r.Tenant, r.GetIdempotencyKey()))
	return slices.ContainsFunc(namesakes, func(item *shardpb.Item) bool {
		if item.Write.Fingerprint != fingerprint || item.State != ledger.Open && item.State != ledger.Discarded {
			return false
		}
		return item.State == ledger.Open && c.isOlderUse(first, item, c) || slices.ContainsFunc(namesakes, func(older *shardpb.Item) bool {
			return older.State == ledger.Replayed && older.RemadeBy == first.Seq && writtenBefore(c.original(older), c.original(item)) && c.different(older, item)
		})
	})
}

// Only a tenant's owner closes an item, and the entry that does so may never arrive, or be stranded. So wherever an open item
// and its retry meet, the retry's idempotency record is kept for as long as the tenant is watched. Otherwise a region that
// takes over after the key has expired would find the item open, and the write could be made twice.

// keepRetry is for a write that has just been given its idempotency record. One that closes an item is kept too, since a
// stranded retry of that item may reach the ledger long afterwards. So is one that is like another tenant's item, since
// an operator may yet declare the two tenants to be one.
func (l *ledgerWriter) keepRetry(c *change, e *shardpb.Entry) {
	anybodys := func(*shardpb.Item) bool { return true }
	if remakes(e) || c.state.StrandedOpen > 0 && len(l.openLike(c, e, e.IdempotencyKey, anybodys)) > 0 ||
		l.mayRepeatHidden(c, e.Tenant, e.IdempotencyKey) {
		if r := c.findIdempotencyRecord(e.Tenant, idempotencyRecordKey(e)); r != nil {
			c.setKeptRetry(e.Tenant, e.IdempotencyKey, r)
		}
	}
}

// keepEarlierRetry is for an item that has just been filed. A later write may have taken the key from its retry.
func (l *ledgerWriter) keepEarlierRetry(c *change, item *shardpb.Item) {
	w, key := item.Write, replayKey(item)
	h := keyspace.HashKey(w.Tenant, key)
	for generation := range c.bloomFilter.generationsWith(h, c.state) {
		r := c.unlessOfDeleted(w.Tenant, keyspace.ParseIdempotencyRecord(c.Get(c.IdempotencyRecord(generation, h))))
		if r != nil && r.Fingerprint == w.Fingerprint {
			c.setKeptRetry(w.Tenant, key, r)
			return
		}
	}
}

// setKeptRetry puts aside the retry of an earlier use of the key, which counts again if this one is undone.
func (c *change) setKeptRetry(tenant, key string, r *keyspace.IdempotencyRecord) {
	kept := c.KeptRetry(tenant, key, r.Fingerprint)
	if earlier := keyspace.ParseIdempotencyRecord(c.Get(kept)); earlier != nil && earlier.Seq < r.Seq {
		c.set(c.KeptRetry(tenant, keyspace.SpareKey(key, r.Seq), r.Fingerprint), earlier.AppendTo(c.scratch()))
	}
	c.set(kept, r.AppendTo(c.scratch()))
}

// dropRetry is the inverse of both, for a write that is undone.
func (l *ledgerWriter) dropRetry(c *change, e *shardpb.Entry) {
	kept := func(key string) []byte { return c.KeptRetry(e.Tenant, key, e.Fingerprint) }
	if r := keyspace.ParseIdempotencyRecord(c.Get(kept(e.IdempotencyKey))); r == nil || r.Seq != e.Seq {
		return
	}
	c.delete(kept(e.IdempotencyKey))
	if earlier := keyspace.ParseIdempotencyRecord(c.Get(kept(keyspace.SpareKey(e.IdempotencyKey, e.Seq)))); earlier != nil {
		c.set(kept(e.IdempotencyKey), earlier.AppendTo(c.scratch()))
		c.delete(kept(keyspace.SpareKey(e.IdempotencyKey, e.Seq)))
	}
}

// discardedOriginal returns the discarded item that a stranded replay descends from, or under which the write was rescued earlier, or nil.
//
// West replays an item and dies. East takes over, finds the item still open, and an operator discards it. The
// replay reaches the ledger only when West returns, and must not outlive the later decision. A client's retry
// that arrives as late stays open: it is the client's own word, and no operator has seen it.
func (s *source) discardedOriginal(item *shardpb.Item) *shardpb.Item {
	if rescued := s.rescuedEarlier(s.original(item)); rescued.GetState() == ledger.Discarded {
		return rescued
	}
	for len(item.ReplayOf) > 0 {
		original := &shardpb.Item{}
		if s.Load(s.Item(item.ReplayOf), original); original.State == ledger.Discarded {
			return original
		}
		item = original
	}
	return nil
}

// hasDiscardedReplay reports whether a stranded replay of an item was discarded. The item is open only if it was missing then.
func (s *source) hasDiscardedReplay(item *shardpb.Item) bool {
	defer func(met bool) { s.MetHidden = met }(s.MetHidden) // One that is missing now is no reason to refuse the replay.
	return slices.ContainsFunc(s.otherNamesakes(item), func(again *shardpb.Item) bool {
		return again.State == ledger.Discarded && len(again.ReplayOf) > 0 && bytes.Equal(ledger.NameOf(s.original(again)), ledger.NameOf(s.original(item)))
	})
}
