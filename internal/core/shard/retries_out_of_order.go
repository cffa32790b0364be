package shard

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
)

// Clients retry in any order. Say a=1, a=2 and a=3 are stranded, a=2 is retried, and then a=1. The item of a=1 notes
// that its retry replaced a later write (order.go). That write is earlier than a=3 all the same, and no conflict for
// it. So an item looks behind a retry for itself, through the marks that list all that each retry replaced
// (retried.go).

// mostRetriesPassed bounds that search. Past it the item has a conflict.
const mostRetriesPassed = 256

// passesRetries reports whether the item looks behind retries. What both regions note in an item never does, since
// they reach a feature level at different entries.
func (j judging) passesRetries() bool { return !j.noting && j.Allows(release.Rolling) }

// behindRetries returns the last write beneath the retry that made some items again. It reports false unless the item
// may follow every write since its fork that lies beneath that retry.
func (j judging) behindRetries(remade []*shardpb.Item) (seq uint64, ok bool) {
	tenant := j.item.Write.Tenant
	seen := map[uint64]bool{}
	for pending := [][]*shardpb.Item{remade}; len(pending) > 0; pending = pending[1:] {
		noted := j.notedAsReplaced(pending[0])
		if noted <= j.fork {
			seq = max(seq, noted)
			continue
		}
		if !j.mayFollowWrite(noted) {
			return 0, false
		}
		mark := j.markNamed(tenant, commitsMark(tenant, pending[0][0].RemadeBy))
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
func (j judging) foundWasRetried(op int, remade []*shardpb.Item) bool {
	if len(remade) == 0 || !j.passesRetries() || j.notedAsReplaced(remade) <= j.fork {
		return false
	}
	w := j.item.Write
	if before := w.Undo.Before[op]; len(before) > 0 {
		return !j.AwaitsReplay(w.Tenant, keyspace.ParseRecord(before).Place())
	}
	var deletes []*shardpb.Item
	j.deletesOf(w.Tenant, w.Ops[op].Key, func(other *shardpb.Item) {
		if j.earlierInBranch(other) {
			deletes = append(deletes, other)
		}
	})
	bySeq := func(a, b *shardpb.Item) int { return cmp.Compare(a.Write.Seq, b.Write.Seq) }
	return len(deletes) > 0 && !j.AwaitsReplay(w.Tenant, ledger.PlaceOf(slices.MaxFunc(deletes, bySeq)))
}
