package rules

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
)

// Clients retry in any order. Say a=1, a=2 and a=3 are stranded, a=2 is retried, and then a=1. The item of a=1 notes
// that its retry replaced a later write (ledger_order.go). That write is earlier than a=3 all the same, and no conflict for
// it. So an item looks behind a retry for itself, through the marks that list all that each retry replaced
// (apply/ledger_retries.go).

// mostRetriesPassed bounds that search. Past it the item has a conflict.
const mostRetriesPassed = 256

// passesRetries reports whether the item looks behind retries. What both regions note in an item never does, since
// they reach a feature level at different entries.
func (j Judging) passesRetries() bool { return !j.noting && j.Allows(release.Rolling) }

// behindRetries returns the last write beneath the retry that made some items again. It reports false unless the item
// may follow every write since its fork that lies beneath that retry.
func (j Judging) behindRetries(remade []*shardpb.Item) (seq uint64, ok bool) {
	tenant := j.item.Write.Tenant
	seen := map[uint64]bool{}
	for pending := [][]*shardpb.Item{remade}; len(pending) > 0; pending = pending[1:] {
		noted := j.notedAsReplaced(pending[0])
		if noted <= j.fork {
			seq = max(seq, noted)
			continue
		}
		if !j.MayFollowWrite(noted) {
			return 0, false
		}
		mark := j.MarkNamed(tenant, CommitsMark(tenant, pending[0][0].RemadeBy))
		seq = max(seq, j.lastForeign(mark))
		if mark == nil || seq > j.fork {
			return 0, false
		}
		for _, base := range mark.Bases {
			if base <= j.fork {
				seq = max(seq, base)
				continue
			}
			if seen[base] {
				continue
			}
			seen[base] = true
			beneath := j.remadeBy(tenant, base)
			if !j.mayFollow(beneath) || len(seen) > mostRetriesPassed {
				return 0, false
			}
			pending = append(pending, beneath)
		}
	}
	return seq, true
}

// foundWasRetried reports whether the write that left what an operation found has been made again, and a retry of a yet
// earlier one has then replaced it. It takes the items that the record's last write made again.
func (j Judging) foundWasRetried(op int, remade []*shardpb.Item) bool {
	if len(remade) == 0 || !j.passesRetries() || j.notedAsReplaced(remade) <= j.fork {
		return false
	}
	w := j.item.Write
	if before := w.Undo.Before[op]; len(before) > 0 {
		return !j.AwaitsReplay(w.Tenant, keyspace.ParseRecord(before).Place())
	}
	var deletes []*shardpb.Item
	j.DeletesOf(w.Tenant, w.Ops[op].Key, func(other *shardpb.Item) {
		if j.earlierInBranch(other) {
			deletes = append(deletes, other)
		}
	})
	bySeq := func(a, b *shardpb.Item) int { return cmp.Compare(a.Write.Seq, b.Write.Seq) }
	return len(deletes) > 0 && !j.AwaitsReplay(w.Tenant, ledger.PlaceOf(slices.MaxFunc(deletes, bySeq)))
}

func CommitsMark(tenant string, seq uint64) []byte {
	return FieldMark{edit.Field(seq), markCommit}.Name(tenant, "")
}

// markOfRetry returns that of the commit which has superseded an item, if the commit replaced that write last. A rescued
// item may be filed when only one region has ended the watch, and with it the marks, so it goes without.
func (s *Source) markOfRetry(item *shardpb.Item, replaced uint64) *shardpb.Mark {
	if replaced == 0 || s.BeforeThirdRelease || ledger.IsRescued(item) {
		return nil
	}
	mark := s.MarkNamed(item.Write.Tenant, CommitsMark(item.Write.Tenant, item.RemadeBy))
	if mark.GetLatest() != replaced {
		return nil
	}
	return mark
}

// behindAll is behind for all the writes in a commit's mark.
func (j Judging) behindAll(mark *shardpb.Mark) uint64 {
	seq := j.lastForeign(mark)
	for _, base := range mark.Bases {
		seq = max(seq, j.behind(base))
	}
	return seq
}
