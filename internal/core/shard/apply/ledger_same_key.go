package apply

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// withOtherListings adds to some resolutions the open items that stand for the same writes, and have other keys.
// A discard leaves a write's pieces open: an operator may want some of its records, or may have taken the whole for their duplicate.
func (l *ledgerWriter) withOtherListings(c *Change, resolutions []*shardpb.Resolution) []*shardpb.Resolution {
	for i := 0; i < len(resolutions); i++ { // One that is added may have pieces in its turn.
		r := resolutions[i]
		item := c.PeekItem(r.Item)
		if item == nil || c.Err != nil || ledger.IsCreation(item) {
			continue
		}
		var names [][]byte
		if other := c.OtherListing(item); other != nil {
			names = l.openRepeats(c, other.Write, rules.ReplayKey(other), other)
		}
		if r.State == ledger.Superseded && ledger.IsRescued(item) && item.Write.Incomplete { // A takeover may have stranded the piece's replay.
			names = append(names, l.openRepeats(c, item.Write, rules.ReplayKey(item), item)...)
		}
		state, actor := ledger.Discarded, r.Actor
		if r.State != ledger.Discarded {
			state, actor, names = ledger.Superseded, "", append(names, c.OpenPieces(item)...)
		}
		for _, name := range names {
			if !resolves(resolutions, name) {
				resolutions = append(resolutions, &shardpb.Resolution{Item: name, State: state, Actor: actor, RemadeBy: r.RemadeBy, Replaced: r.Replaced})
			}
		}
	}
	return resolutions
}

func (l *ledgerWriter) findSameKeyItems(c *Change, h keyspace.KeyHash) (names [][]byte) {
	if !l.filed.MayHold(0, h) {
		return nil
	}
	return c.NamesUnder(h)
}

func (l *ledgerWriter) listUnderKey(c *Change, h keyspace.KeyHash, name []byte) {
	names := append(l.findSameKeyItems(c, h), name)
	c.store(c.SameKeyItems(h), &shardpb.SameKeyItems{Items: names})
	l.filed.Add(0, h)
}

// SiftSameKeyItems takes what follows the table in a key.
func SiftSameKeyItems(s *cache.BloomFilter, key, _ []byte) {
	if len(key) == len(keyspace.KeyHash{}) {
		s.Add(0, keyspace.KeyHash(key))
	}
}

// openRepeats returns the names of the open items that a write under that key, or a creation, repeats. If the write
// is that of an item, of is the item.
func (l *ledgerWriter) openRepeats(c *Change, e *shardpb.Entry, key string, of *shardpb.Item) [][]byte {
	return l.openLike(c, e, key, func(item *shardpb.Item) bool {
		if of == nil {
			return !c.IsAnothers(item, c)
		}
		return c.SurelySame(item, of) && c.OfOneTenant(item, of, c)
	})
}

// openLike is the same, but leaves it to a test whether a write with that key and fingerprint counts.
func (l *ledgerWriter) openLike(c *Change, e *shardpb.Entry, key string, counts func(*shardpb.Item) bool) [][]byte {
	var names, candidates [][]byte
	same := func(item *shardpb.Item) bool { return item.Write.Fingerprint == e.Fingerprint && counts(item) }
	if e.Kind == shardpb.Kind_KIND_CREATION {
		candidates, same = c.WatchOf(e.Handovers[0].Tenant).Creations, func(item *shardpb.Item) bool { return keyspace.IdentityOf(item.Write) == keyspace.IdentityOf(e) }
	} else {
		candidates = l.findSameKeyItems(c, c.hashKey(e.Tenant, key))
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
func (l *ledgerWriter) supersedeRepeats(c *Change, e *shardpb.Entry) {
	if c.State.StrandedOpen == 0 || e.Kind == shardpb.Kind_KIND_WRITE && e.IdempotencyKey == "" {
		return
	}
	var of *shardpb.Item
	if ledger.IsReplay(e) {
		of = c.PeekItem(e.Resolutions[0].Item)
	}
	for _, name := range append(l.openRepeats(c, e, e.IdempotencyKey, of), l.piecesMadeBy(c, e)...) {
		e.Resolutions = append(e.Resolutions, &shardpb.Resolution{Item: name, State: ledger.Superseded, RemadeBy: e.Seq, Replaced: e.Replaced})
	}
	e.Resolutions = l.withOtherListings(c, e.Resolutions)
}

// discard closes an open item, and with it every other that would make the same write. If that has been made again, and the owner has
// yet to notice, the item is superseded: to call it discarded would tell the operator that the write is not in force.
func (rs *resolver) discard(c *Change, item *shardpb.Item, actor string) {
	c.MetHidden = false
	if v := c.JudgeRetry(item, c); v.Made && !c.MetHidden {
		rs.close(c, v.Superseding(ledger.NameOf(item), actor))
		return
	}
	var discards []*shardpb.Resolution
	for _, name := range rs.ledger.openRepeats(c, item.Write, rules.ReplayKey(item), item) {
		discards = append(discards, &shardpb.Resolution{Item: name, State: ledger.Discarded, Actor: actor})
	}
	rs.close(c, discards...)
}

// outlived reports whether a commit repeats an item that is not in force, and was written after the write which has its key here. The other
// region had let the key expire, so the commit is the retry of the item, and must not get the answer of the older write or of its replay.
func (l *ledgerWriter) outlived(c *Change, r *pb.CommitRequest, fingerprint uint64, first *keyspace.IdempotencyRecord) bool {
	if !l.filed.MayHold(0, c.hashKey(r.Tenant, r.GetIdempotencyKey())) {
		return false
	}
	sameKey := c.ownAmong(c.ItemsWithKeyOf(r.Tenant, r.GetIdempotencyKey()))
	return slices.ContainsFunc(sameKey, func(item *shardpb.Item) bool {
		if item.Write.Fingerprint != fingerprint || item.State != ledger.Open && item.State != ledger.Discarded {
			return false
		}
		return item.State == ledger.Open && c.IsOlderUse(first, item, c) || slices.ContainsFunc(sameKey, func(older *shardpb.Item) bool {
			return older.State == ledger.Replayed && older.RemadeBy == first.Seq && rules.WrittenBefore(c.Original(older), c.Original(item)) && c.Different(older, item)
		})
	})
}

// Only a tenant's owner closes an item, and the entry that does so may never arrive, or be stranded. So wherever an open item
// and its retry meet, the retry's idempotency record is kept for as long as the tenant is watched. Otherwise a region that
// takes over after the key has expired would find the item open, and the write could be made twice.

// keepRetry is for a write that has just been given its idempotency record. One that closes an item is kept too, since a
// stranded retry of that item may reach the ledger long afterwards. So is one that is like another tenant's item, since
// an operator may yet declare the two tenants to be one.
func (l *ledgerWriter) keepRetry(c *Change, e *shardpb.Entry) {
	anybodys := func(*shardpb.Item) bool { return true }
	if remakes(e) || c.State.StrandedOpen > 0 && len(l.openLike(c, e, e.IdempotencyKey, anybodys)) > 0 ||
		l.mayRepeatHidden(c, e.Tenant, e.IdempotencyKey) {
		if r := c.FindIdempotencyRecord(e.Tenant, idempotencyRecordKey(e)); r != nil {
			c.SetKeptRetry(e.Tenant, e.IdempotencyKey, r)
		}
	}
}

// keepEarlierRetry is for an item that has just been filed. A later write may have taken the key from its retry.
func (l *ledgerWriter) keepEarlierRetry(c *Change, item *shardpb.Item) {
	w, key := item.Write, rules.ReplayKey(item)
	h := c.hashKey(w.Tenant, key)
	for generation := range c.BloomFilter.GenerationsWith(h, c.State) {
		r := c.unlessOfDeleted(w.Tenant, keyspace.ParseIdempotencyRecord(c.Get(c.IdempotencyRecord(generation, h))))
		if r != nil && r.Fingerprint == w.Fingerprint {
			c.SetKeptRetry(w.Tenant, key, r)
			return
		}
	}
}

// SetKeptRetry puts aside the retry of an earlier use of the key, which counts again if this one is undone.
func (c *Change) SetKeptRetry(tenant, key string, r *keyspace.IdempotencyRecord) {
	kept := c.KeptRetry(tenant, key, r.Fingerprint)
	if earlier := keyspace.ParseIdempotencyRecord(c.Get(kept)); earlier != nil && earlier.Seq < r.Seq {
		c.Set(c.KeptRetry(tenant, keyspace.SpareKey(key, r.Seq), r.Fingerprint), earlier.AppendTo(c.scratch()))
	}
	c.Set(kept, r.AppendTo(c.scratch()))
}

// dropRetry is the inverse of both, for a write that is undone.
func (l *ledgerWriter) dropRetry(c *Change, e *shardpb.Entry) {
	kept := func(key string) []byte { return c.KeptRetry(e.Tenant, key, e.Fingerprint) }
	if r := keyspace.ParseIdempotencyRecord(c.Get(kept(e.IdempotencyKey))); r == nil || r.Seq != e.Seq {
		return
	}
	c.delete(kept(e.IdempotencyKey))
	if earlier := keyspace.ParseIdempotencyRecord(c.Get(kept(keyspace.SpareKey(e.IdempotencyKey, e.Seq)))); earlier != nil {
		c.Set(kept(e.IdempotencyKey), earlier.AppendTo(c.scratch()))
		c.delete(kept(keyspace.SpareKey(e.IdempotencyKey, e.Seq)))
	}
}

// ownAmong leaves those out.
func (c *Change) ownAmong(writes []*shardpb.Item) []*shardpb.Item {
	return slices.DeleteFunc(writes, func(write *shardpb.Item) bool { return c.IsAnothers(write, c) })
}
