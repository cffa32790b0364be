package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Two kinds of write make a stranded one again and do not mark what they override (ledger_overrides.go): a client's
// retry, which nobody knows for one when it is made, and a replay below the rule's feature level. Such a write counts
// as an override unless its branch is all that has written its records since the fork.
//
// A later write may hide such a write. So a guard on something that the item's own branch wrote, and that somebody else
// has written since the fork, never holds: that may be the branch's write, made again over the other.

// restsOnUnmarked reports whether such a write may have overridden what a guard looks at.
func (j Judging) restsOnUnmarked(op *edit.Op, guarded []FieldMark) bool {
	tenant := j.item.Write.Tenant
	base := j.ownMarkNow(op.Key).Base
	writers, foreign := []uint64{base}, j.behind(base)
	var edits []FieldMark
	for _, m := range guarded {
		for _, kind := range editsBehind[m.Kind] {
			edits = append(edits, FieldMark{m.Field, kind})
			mark := j.markOf(tenant, op.Key, FieldMark{m.Field, kind})
			writers = append(writers, WritersOf(mark)...)
			foreign = max(foreign, j.lastForeign(mark))
		}
	}
	if foreign > j.fork && j.branchWrote(op.Key, edits) {
		return true
	}
	// An ETag matches only the very document that it names (holdsRemakeOf).
	belowLevel4 := func(seq uint64) bool {
		item := j.replayedAt(seq)
		return item != nil && !marksOverrides(item) && predatesOverrideMarks(item) && !NamesETag(op.Op)
	}
	overrode := func(seq uint64) bool { return j.mayHaveOverriddenUnmarked(seq, op.Key) }
	return slices.ContainsFunc(writers, overrode) || slices.ContainsFunc(writers, belowLevel4)
}

// branchWrote reports whether a write before the item in its branch put or deleted a record, or left one of some marks
// of edits. A put of a record that the item only checks is known only if an edit has followed it.
func (j Judging) branchWrote(key string, edits []FieldMark) (wrote bool) {
	branch := FindFork(j.WatchOf(j.item.Write.Tenant), j.item)
	if branch == nil || ledger.IsRescued(j.item) {
		return false
	}
	listed := func(m FieldMark) bool { return j.lastListed(key, m).Seq > branch.AfterSeq }
	if slices.ContainsFunc(edits, listed) || listed(RecordsBase) {
		return true
	}
	j.DeletesOf(j.item.Write.Tenant, key, func(other *shardpb.Item) { wrote = wrote || j.earlierInBranch(other) })
	w := j.item.Write
	op := slices.IndexFunc(w.Ops, func(op *pb.Op) bool { return op.Key == key })
	if wrote || op < 0 {
		return wrote
	}
	if len(w.Undo.GetBefore()) == 0 { // Force does not read the undo of a large item, and must not change the item.
		item := j.item.CloneVT()
		j.LoadParts(item)
		w = item.Write
	}
	if op >= len(w.Undo.GetBefore()) {
		return false
	}
	found := keyspace.ParseRecord(w.Undo.Before[op]).Place()
	return found.Seq > branch.AfterSeq && j.lastListed(key, RecordsOwn).Seq != found.Seq
}

// editsBehind gives the marks of the edits that would have left each mark of an override.
var editsBehind = map[markKind][]markKind{
	markOverridden:       {MarkMerged},
	markOverriddenWithin: {MarkPassed, MarkAdded},
}

func marksOverrides(item *shardpb.Item) bool { return item.Beneath.GetOverridesMarked() }

func (j Judging) ownMarkNow(key string) *shardpb.Mark {
	tenant := j.item.Write.Tenant
	return j.OwnMark(tenant, key, j.LastWrite(tenant, key, j.Get(j.Record(tenant, key)), j.deletesKnown))
}

// mayHaveOverriddenUnmarked reports whether the write at a seq is such a write, and counts as overriding a record.
func (j Judging) mayHaveOverriddenUnmarked(seq uint64, key string) bool {
	if seq <= j.fork {
		return false
	}
	remade := j.remadeBy(j.item.Write.Tenant, seq)
	// The replay of a stranded retry has marked only what it wrote over since the retry.
	isRetry := func(r *shardpb.Item) bool { return j.isLaterAttempt(r, remade) }
	if len(remade) == 0 || slices.ContainsFunc(remade, marksOverrides) && !slices.ContainsFunc(remade, isRetry) {
		return false
	}
	// It may have followed the replays of an earlier branch, of which no sign is then left.
	if j.mayHaveEarlierBranch() || j.behind(seq) > j.fork {
		return true
	}
	item := remade[0].CloneVT()
	j.LoadOps(item)
	return item.Write.Asked != nil && slices.ContainsFunc(j.parseAsked(item.Write).Records, func(r *edit.Record) bool {
		replaced := slices.ContainsFunc(r.Ops, (*edit.Op).Replaces)
		if replaced || r.Key != key && !slices.ContainsFunc(r.Ops, looksOrSets) {
			return false
		}
		own := j.ownMarkNow(r.Key)
		return max(j.behind(own.Base), j.lastForeign(own)) > j.fork
	})
}

func (j Judging) mayHaveEarlierBranch() bool {
	watch := j.WatchOf(j.item.Write.Tenant)
	own := FindFork(watch, j.item)
	return slices.ContainsFunc(watch.Forks, func(f *shardpb.Fork) bool {
		return f != own && f.Term <= j.item.Write.Term
	})
}

// isUnmarkedGuardedAdd reports whether the write at a seq is the replay of a guarded add, from below the rule's level.
func (j Judging) isUnmarkedGuardedAdd(seq uint64) bool {
	outline := j.replayedAt(seq)
	if outline == nil || marksOverrides(outline) {
		return false
	}
	item := outline.CloneVT()
	j.LoadOps(item)
	return j.GuardsAdd(item.Write)
}

// looksOrSets is false only for an add with no condition but its min and max.
func looksOrSets(op *edit.Op) bool { return op.Add == nil || len(marksOfConditions(op)) > 0 }

// replayedAt returns the item that a write since the fork is the replay of, or nil.
func (j Judging) replayedAt(seq uint64) *shardpb.Item {
	if seq <= j.fork {
		return nil
	}
	for _, item := range j.remadeBy(j.item.Write.Tenant, seq) {
		if item.State == ledger.Replayed {
			return item
		}
	}
	return nil
}
