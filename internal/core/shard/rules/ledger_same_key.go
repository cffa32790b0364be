package rules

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
)

// Same-key items are the ledger's items that would be replayed under one idempotency key: a write, and any
// retries and replays of it that were stranded in their turn. They are one write and share one fate:
// making one of them again closes all, and so does discarding one.
//
// The exception is a key that expired and was used again. A region never makes a write twice while it remembers the
// key, so two of a client's writes in one branch are different writes, and so are an item and a write from before its fork.
//
// Every item that is filed asks for them, and so does every write for as long as any item is open,
// which may be weeks. Nearly always there are none, and a Bloom filter says so without the store. They never
// expire, so it has one generation.

// ReplayKey is the idempotency key of an item's write, or one made up for it if it had none.
func ReplayKey(item *shardpb.Item) string {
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
// with no idempotency key, whose two items share no key. In the other order, the rescued one is not filed.
func (s *Source) rescuedEarlier(item *shardpb.Item) *shardpb.Item {
	w := item.Write
	if ledger.IsRescued(item) || w.IdempotencyKey != "" || w.Incomplete {
		return nil
	}
	for _, other := range s.ItemsWithKeyOf(w.Tenant, rescuedKey(w)) {
		if ledger.IsRescued(other) && other.Origin == item.Origin && other.LogOffset == item.Offset && !other.Write.Incomplete {
			return other
		}
	}
	return nil
}

// OtherListing returns the other of those two items, given either or a stranded replay of it, or nil.
func (s *Source) OtherListing(item *shardpb.Item) *shardpb.Item {
	if item = s.Original(item); !ledger.IsRescued(item) {
		return s.rescuedEarlier(item)
	}
	if item.Write.IdempotencyKey != "" || item.Write.Incomplete {
		return nil
	}
	at := ownership.Position{Origin: item.Origin, Incarnation: item.LogIncarnation, Offset: item.LogOffset}
	for _, other := range s.ItemsWithKeyOf(item.Write.Tenant, strandedKey(at)) {
		if rescued := s.rescuedEarlier(other); rescued != nil && bytes.Equal(ledger.NameOf(rescued), ledger.NameOf(item)) {
			return other
		}
	}
	return nil
}

// Original returns the client's own write that a stranded replay descends from, or the item itself if it is no replay.
func (s *Source) Original(item *shardpb.Item) *shardpb.Item {
	for len(item.ReplayOf) > 0 {
		earlier := &shardpb.Item{}
		if !s.Load(s.Item(item.ReplayOf), earlier) {
			break // it was lost to damage
		}
		item = earlier
	}
	return item
}

// Different reports whether two items of one key are known to stand for different writes. Rescued items are
// requests, which may repeat each other, unless they are twins.
func (s *Source) Different(a, b *shardpb.Item) bool {
	a, b = s.Original(a), s.Original(b)
	if s.AreTwins(a, b) {
		return true
	}
	if WrittenBefore(b, a) {
		a, b = b, a
	}
	if ledger.SameBranch(a, b) {
		return apartInBranch(a, b)
	}
	// If b's branch had already made a again, b came after that key had expired.
	return !ledger.IsRescued(a) && slices.ContainsFunc(s.ItemsWithKeyOf(b.Write.Tenant, ReplayKey(b)), func(again *shardpb.Item) bool {
		return apartInBranch(again, b) && WrittenBefore(again, b) && again.Write.Fingerprint == a.Write.Fingerprint && !apartInBranch(s.Original(again), a)
	})
}

func apartInBranch(a, b *shardpb.Item) bool {
	return ledger.SameBranch(a, b) && !ledger.IsRescued(a) && ledger.PlaceOf(a) != ledger.PlaceOf(b)
}

func WrittenBefore(a, b *shardpb.Item) bool {
	return cmp.Or(cmp.Compare(a.Write.Epoch, b.Write.Epoch), cmp.Compare(a.Write.Seq, b.Write.Seq)) < 0
}

func (s *Source) NamesUnder(h keyspace.KeyHash) [][]byte {
	var sameKey shardpb.SameKeyItems
	s.Load(s.SameKeyItems(h), &sameKey)
	return sameKey.Items
}

func (s *Source) ItemsWithKeyOf(tenant, key string) []*shardpb.Item {
	return s.ItemsNamed(s.NamesUnder(keyspace.HashKey(tenant, key)))
}

// RescuedAmong returns those of some items that were rescued.
func (s *Source) RescuedAmong(names [][]byte) (items []*shardpb.Item) {
	for _, name := range names {
		if item := s.PeekItem(name); item != nil && ledger.IsRescued(item) {
			items = append(items, item)
		}
	}
	return items
}

// othersWithKeyOf leaves out the item itself, which is nearly always the only one.
func (s *Source) othersWithKeyOf(item *shardpb.Item) []*shardpb.Item {
	names := s.NamesUnder(keyspace.HashKey(item.Write.Tenant, ReplayKey(item)))
	own := ledger.NameOf(item)
	return s.ItemsNamed(slices.DeleteFunc(names, func(name []byte) bool { return bytes.Equal(name, own) }))
}

// ItemsNamed leaves out those that the ledger lacks.
func (s *Source) ItemsNamed(names [][]byte) (items []*shardpb.Item) {
	for _, name := range names {
		if item := (&shardpb.Item{}); s.Load(s.Item(name), item) {
			items = append(items, item)
		}
	}
	return items
}

// IsOlderUse reports whether a write that is in force had its key before an item used it again. Either it was in force when the item was
// written, or a rival made it, no later than an earlier use of the key in the item's own branch.
// A takeover on old disks may use epochs and seqs again, so it takes the term to tell that a write came after one.
func (s *Source) IsOlderUse(r *keyspace.IdempotencyRecord, item *shardpb.Item, now present) bool {
	w, term := item.Write, uint64(now.Logs().Position(r.Origin, r.Offset).Term)
	if term > w.Term {
		return false
	}
	return r.Epoch <= w.Epoch && r.Precedes(FindFork(s.WatchOf(w.Tenant), item)) ||
		len(item.ReplayOf) == 0 && slices.ContainsFunc(s.ItemsWithKeyOf(w.Tenant, ReplayKey(item)), func(earlier *shardpb.Item) bool {
			return apartInBranch(earlier, item) && WrittenBefore(earlier, item) && term <= earlier.Write.Term && len(earlier.ReplayOf) == 0
		})
}

// judgeRetryOfWrite says whether a write has since been made again, or another has taken its idempotency key.
func (s *Source) judgeRetryOfWrite(item *shardpb.Item, now present) Verdict {
	w, key := item.Write, ReplayKey(item)
	original := s.Original(item)
	if original.RemadeBy != 0 {
		return Verdict{Made: true, MadeBy: original.RemadeBy, Replaced: original.Replaced}
	}
	if rescued := s.rescuedEarlier(original); rescued.GetRemadeBy() != 0 {
		return Verdict{Made: true, MadeBy: rescued.RemadeBy, Replaced: rescued.Replaced}
	}
	if whole := s.WholeOf(item); whole.GetRemadeBy() != 0 {
		return Verdict{Made: true, MadeBy: whole.RemadeBy, Replaced: whole.Replaced}
	}
	if s.IsAnothers(item, now) {
		return Verdict{}
	}
	if retry := retryOfPiece(original, now); retry != nil {
		return Verdict{Made: true, MadeBy: retry.Seq, Replaced: retry.Replaced}
	}
	holder := now.FindIdempotencyRecord(w.Tenant, key)
	retry := holder
	if holder == nil {
		retry = keyspace.ParseIdempotencyRecord(s.Get(s.KeptRetry(w.Tenant, key, w.Fingerprint)))
	} else if holder.Fingerprint != w.Fingerprint {
		retry = cmp.Or(now.FindIdempotencyRecord(w.Tenant, keyspace.SpareKey(key, w.Fingerprint)), keyspace.ParseIdempotencyRecord(s.Get(s.KeptRetry(w.Tenant, key, w.Fingerprint))))
	}
	switch {
	case retry != nil && !s.isOtherUse(retry, item, now):
		if s.UndoneByRestore(w.Tenant, retry, func() []*shardpb.Item { return nil }) {
			// The restore came before the item, and could neither keep nor name it.
			return Verdict{Conflict: ConflictKey}
		}
		return Verdict{Made: true, MadeBy: retry.Seq, Replaced: retry.Replaced}
	case holder != nil && !s.isOtherUse(holder, item, now) && !s.hasLetGo(holder, now):
		return Verdict{Conflict: ConflictKey}
	default:
		return Verdict{}
	}
}

// hasLetGo reports whether a write's key has expired. The regions agree on that, while each drops the record in its own time.
func (s *Source) hasLetGo(holder *keyspace.IdempotencyRecord, now present) bool {
	return s.judgesAs(release.Rolling) && holder.Within(now.WholeState().KeysExpired)
}

// AwaitsExpiredKey reports whether an item's replay would be refused for a key that has expired. Below feature level 4
// a command does that for as long as the key's record is stored.
func (s *Source) AwaitsExpiredKey(item *shardpb.Item, now present) bool {
	if s.Allows(release.Rolling) || ledger.IsCreation(item) {
		return false
	}
	asCommand := *s
	asCommand.Rehearsing, asCommand.Applying = false, now.WholeState()
	refused := asCommand.JudgeRetry(item, now).Conflict == ConflictKey
	s.Check(asCommand.Err)
	return refused && s.JudgeRetry(item, now).Conflict != ConflictKey
}

// isOtherUse reports whether an idempotency record is of a use of an item's key that neither repeats the item nor has taken the key
// from it: a write from before the item, or the replay of a different write of its branch.
func (s *Source) isOtherUse(r *keyspace.IdempotencyRecord, item *shardpb.Item, now present) bool {
	if s.IsOlderUse(r, item, now) || s.replayedTwinAt(r.Seq, item) {
		return true
	}
	return slices.ContainsFunc(s.remadeBy(item.Write.Tenant, r.Seq), func(remade *shardpb.Item) bool {
		return remade.State == ledger.Replayed && s.Different(remade, item) &&
			(r.Fingerprint == item.Write.Fingerprint || WrittenBefore(s.Original(remade), s.Original(item)))
	})
}

// DiscardedOriginal returns the discarded item that a stranded replay descends from, or under which the write was rescued earlier, or nil.
//
// West replays an item and dies. East takes over, finds the item still open, and an operator discards it. The
// replay reaches the ledger only when West returns, and must not outlive the later decision. A client's retry
// that arrives as late stays open: it is the client's own word, and no operator has seen it.
func (s *Source) DiscardedOriginal(item *shardpb.Item) *shardpb.Item {
	if rescued := s.rescuedEarlier(s.Original(item)); rescued.GetState() == ledger.Discarded {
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

// HasDiscardedReplay reports whether a stranded replay of an item was discarded. The item is open only if it was missing then.
func (s *Source) HasDiscardedReplay(item *shardpb.Item) bool {
	defer func(met bool) { s.MetHidden = met }(s.MetHidden) // One that is missing now is no reason to refuse the replay.
	return slices.ContainsFunc(s.othersWithKeyOf(item), func(again *shardpb.Item) bool {
		return again.State == ledger.Discarded && len(again.ReplayOf) > 0 && bytes.Equal(ledger.NameOf(s.Original(again)), ledger.NameOf(s.Original(item)))
	})
}
