package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// A replay or a retry comes late in its tenant's order, but stands for a write that a client made earlier. A stranded
// write may be replayed over it without force only if two things hold:
//
//   - The write that it stands for came before the stranded one (mayFollow).
//   - It did not itself replace a write that came later. Say a=1 and a delete of a are stranded, a client writes a=3,
//     and a=1 is then forced or retried. The delete is still older than a=3, and nobody has looked at it.
//
// For the second, an entry says what it replaced: the highest seq among the writes that had last touched its records.
// Where such a write stood for an earlier one in its turn, what that replaced counts in its place, so a run replays in
// order.
//
// Replays that were forced out of order count as replaced. But they are all older than a write of a later epoch, which
// may follow them. So a replay also says what lies beneath all the replays that it replaced, and how late an epoch
// those came from.

// mayFollow reports whether the item may come after a write that made these items again.
//
// One takeover strands East's put of a record, and the next strands West's delete of it. The put's replay comes after
// the delete in the tenant's order, but it stands for a write that came before, so the delete may follow it.
// That does not hold if the put was also made after the delete: if its client retried it, or if West replayed it
// over the delete. A replay that some other branch lost never saw the delete, and says nothing of their order.
// Nor does that of a rescued item, which belongs to no branch and has the epoch in which it was filed.
func (j Judging) mayFollow(remade []*shardpb.Item) bool {
	byOperator, ofOtherBranch := false, false
	for _, r := range remade {
		byOperator = byOperator || r.State == ledger.Replayed && !ledger.IsRescued(r)
		if !ledger.SameBranch(r, j.item) && (len(r.ReplayOf) > 0 || j.retriesEarlier(r, remade)) {
			continue
		}
		if earlier := r.Write.Epoch < j.item.Write.Epoch || j.earlierInBranch(r); !earlier {
			return false
		}
		ofOtherBranch = ofOtherBranch || !j.earlierInBranch(r)
	}
	return byOperator || !ofOtherBranch && slices.ContainsFunc(remade, j.earlierInBranch)
}

// earlierInBranch reports whether another item is known to precede this one in its branch. A rescued item has no seq,
// and may stand for any write: if it counted as the first, the retry of a later write would pass for that of an earlier
// one, and a replay could undo it.
func (j Judging) earlierInBranch(other *shardpb.Item) bool {
	o, w := other.Write, j.item.Write
	return o.Seq != 0 && o.Seq < w.Seq && (o.Epoch == w.Epoch || ledger.SameBranch(other, j.item))
}

// replacedBy returns what the write that made these items again replaced, as far as this item need care.
func (j Judging) replacedBy(remade []*shardpb.Item) uint64 {
	noted := j.notedAsReplaced(remade)
	if noted > j.fork && j.passesRetries() {
		if seq, ok := j.behindRetries(remade); ok {
			return seq
		}
	}
	return noted
}

// notedAsReplaced is replacedBy, as far as the items themselves have noted it.
func (j Judging) notedAsReplaced(remade []*shardpb.Item) uint64 {
	remade = j.attemptsFollowed(remade)
	if len(remade) == 0 {
		return anyWrite
	}
	if b := beneath(remade); b != nil && b.Epoch < j.item.Write.Epoch {
		return min(b.Seq, highestReplaced(remade))
	}
	return highestReplaced(remade)
}

// beneath returns nil unless the write that made these items again was the replay of one that had a place in its
// tenant's order.
func beneath(remade []*shardpb.Item) *shardpb.Beneath {
	if i := slices.IndexFunc(remade, func(r *shardpb.Item) bool { return r.State == ledger.Replayed && !ledger.IsRescued(r) }); i >= 0 {
		return remade[i].Beneath
	}
	return nil
}

func highestReplaced(remade []*shardpb.Item) (seq uint64) {
	for _, r := range remade {
		seq = max(seq, r.Replaced)
	}
	return seq
}

// behind returns the write that counts as replaced, when the item is made again over the write at a seq.
func (j Judging) behind(seq uint64) uint64 {
	if seq > j.fork {
		if remade := j.remadeBy(j.item.Write.Tenant, seq); j.mayFollow(remade) {
			return j.replacedBy(remade)
		}
	}
	return seq
}

// ReplacedByReplay returns what a write replaces as the replay of an item, given its operations' stored records.
func (s *Source) ReplacedByReplay(
	item *shardpb.Item, w *shardpb.Entry, records [][]byte,
) (seq uint64, under *shardpb.Beneath) {
	under = &shardpb.Beneath{OverridesMarked: s.Allows(release.EveryOverrideMarked)}
	j := s.Judging(s.Original(item), s.WatchOf(w.Tenant))
	edited := s.EditedBy(w)
	for i, op := range w.Ops {
		if edited[op.Key] != nil { // It replaces nothing, and its marks show what lies beneath it.
			continue
		}
		last := s.LastWrite(w.Tenant, op.Key, records[i], j.deletesKnown)
		hidden := j.beneathEdits(op.Key, last)
		seq, under.Seq = max(seq, hidden), max(under.Seq, hidden)
		seq = max(seq, j.behind(last))
		remade := s.remadeBy(w.Tenant, last)
		if b := beneath(remade); b != nil {
			last, under.Epoch = b.Seq, max(under.Epoch, b.Epoch)
			for _, r := range remade {
				under.Epoch = max(under.Epoch, r.Write.Epoch)
			}
		}
		under.Seq = max(under.Seq, last)
	}
	return seq, under
}

// ReplacedByRetry looks behind the writes that an item's retry replaced, given the last of them. If there may have been
// several, that takes the retry's mark.
func (s *Source) ReplacedByRetry(item *shardpb.Item, replaced uint64) uint64 {
	if mark := s.markOfRetry(item, replaced); mark != nil {
		return s.notingFor(item).behindAll(mark)
	}
	if replaced == 0 || len(item.Write.Ops) != 1 { // A large item has its operations apart, and they are not read for this.
		return replaced
	}
	if s.wasEdit(item.Write.Tenant, replaced) { // What lay beneath that is no longer known.
		return replaced
	}
	return s.notingFor(item).behind(replaced)
}

func (s *Source) notingFor(item *shardpb.Item) Judging {
	j := s.Judging(s.Original(item), s.WatchOf(item.Write.Tenant))
	j.noting = true
	return j
}

// wasEdit reports whether a write made an item again that had an add or a merge.
func (s *Source) wasEdit(tenant string, seq uint64) bool {
	return slices.ContainsFunc(s.remadeBy(tenant, seq), (*shardpb.Item).GetEdits)
}

// anyWrite stands for a write whose seq is not known, and which may be later than any stranded write.
const anyWrite = 1 << 62

// LastWrite returns the seq of the write that last put or deleted a record, or zero if that was before its tenant was
// watched.
func (s *Source) LastWrite(tenant, key string, stored []byte, deletesKnown bool) uint64 {
	switch {
	case keyspace.IsStandIn(stored), stored == nil && !deletesKnown:
		return anyWrite
	case stored == nil:
		return s.lastDelete(tenant, key)
	default:
		return keyspace.ParseRecord(stored).Seq
	}
}
