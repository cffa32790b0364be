package rules

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// Two kinds of write make a stranded one again and do not mark what they override (ledger_overrides.go): a client's
// retry, which nobody knows for one when it is made, and a replay below the rule's feature level. Such a write counts
// as an override unless its branch is all that has written its records since the fork.
//
// A later write may hide such a write. And a write of the branch that was never made again leaves no mark at all,
// though another's write may have set the same. So a guard never holds on something that both the item's own branch and
// somebody else since the fork have written, unless the branch's write has had a replay that marks its overrides.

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
	othersWrote := foreign > j.fork || slices.ContainsFunc(writers, j.isAnothers)
	if othersWrote && j.branchWroteUnmarked(op, edits) {
		return true
	}
	// An ETag matches only the very document that it names (holdsRemakeOf).
	belowLevel4 := func(seq uint64) bool {
		item := j.replayedAt(seq)
		return item != nil && !marksOverrides(item) && predatesOverrideMarks(item) && !NamesETag(op.Op)
	}
	overrode := func(seq uint64) bool {
		return j.mayHaveOverriddenUnmarked(seq, op.Key) && j.wouldMark(seq, op.Key, guarded)
	}
	return slices.ContainsFunc(writers, overrode) || slices.ContainsFunc(writers, belowLevel4)
}

// wouldMark reports whether a write that made an item again would have left one of some marks on a record, as an
// override. An edit from before its tenant was watched passes for a put until its item is read.
func (j Judging) wouldMark(seq uint64, key string, marks []FieldMark) bool {
	item := j.remadeBy(j.item.Write.Tenant, seq)[0].CloneVT()
	j.LoadOps(item)
	edits := j.EditedBy(item.Write)[key]
	isAmong := func(m FieldMark) bool { return slices.Contains(marks, m) }
	return edits == nil || slices.ContainsFunc(marksWritten(edits, false), isAmong)
}

// branchWroteUnmarked reports whether a write before the item in its branch put or deleted a record, or left one of
// some marks of edits, and has had no replay that marks its overrides.
func (j Judging) branchWroteUnmarked(op *edit.Op, edits []FieldMark) (wrote bool) {
	w, key := j.item.Write, op.Key
	branch := FindFork(j.WatchOf(w.Tenant), j.item)
	if branch == nil || ledger.IsRescued(j.item) {
		return false
	}
	isUnmarked := func(other *shardpb.Item) bool {
		return j.earlierInBranch(other) && !j.markedAll(j.remadeBy(w.Tenant, other.RemadeBy))
	}
	isUnmarkedAt := func(p keyspace.WritePlace) bool {
		if p.Seq <= branch.AfterSeq {
			return false
		}
		unmarked := p.Epoch == w.Epoch // If the ledger lacks the write, only its epoch says whose it was.
		j.scanItemsAt(p, func(other *shardpb.Item) bool {
			unmarked = isUnmarked(other)
			return !unmarked
		})
		return unmarked
	}
	listed := func(m FieldMark) bool { return isUnmarkedAt(j.lastListed(key, m)) }
	if slices.ContainsFunc(edits, listed) || listed(RecordsBase) {
		return true
	}
	j.DeletesOf(w.Tenant, key, func(other *shardpb.Item) { wrote = wrote || isUnmarked(other) })
	if wrote || op.IfAbsent { // Such a guard found no record, so only a delete can have met it.
		return wrote
	}
	found, known := j.foundIn(key)
	if !known {
		return w.Seq-1 > branch.AfterSeq
	}
	lastEdit := j.lastListed(key, RecordsOwn)
	wasEdit := lastEdit.Epoch == found.Epoch && lastEdit.Seq == found.Seq
	return !wasEdit && isUnmarkedAt(found)
}

// foundIn returns the write that the item's own found in a record, which is zero if there was no record.
func (j Judging) foundIn(key string) (found keyspace.WritePlace, known bool) {
	item := j.item
	if len(item.Write.Undo.GetBefore()) == 0 { // Force does not read a large item's undo, and must not change the item.
		item = item.CloneVT()
		j.LoadParts(item)
	}
	w := item.Write
	op := slices.IndexFunc(w.Ops, func(op *pb.Op) bool { return op.Key == key })
	if op >= 0 && op < len(w.Undo.GetBefore()) {
		return keyspace.ParseRecord(w.Undo.Before[op]).Place(), true
	}
	if op >= 0 || w.Asked == nil {
		return found, false
	}
	checked := slices.Index(keysOnlyChecked(j.parseAsked(w)), key)
	if checked < 0 || checked >= len(w.Asked.CheckedSeqs) {
		return found, false
	}
	return keyspace.WritePlace{Epoch: w.Epoch, Seq: w.Asked.CheckedSeqs[checked]}, true
}

// editsBehind gives the marks of the edits that would have left each mark of an override.
var editsBehind = map[markKind][]markKind{
	markOverridden:       {MarkMerged},
	markOverriddenWithin: {MarkPassed, MarkAdded},
}

func marksOverrides(item *shardpb.Item) bool { return item.Beneath.GetOverridesMarked() }

// markedAll reports whether the write that made some items again has marked all that it overrode. The replay of a
// stranded retry has marked only what it wrote over since the retry.
func (j Judging) markedAll(remade []*shardpb.Item) bool {
	isRetry := func(r *shardpb.Item) bool { return j.isLaterAttempt(r, remade) }
	return slices.ContainsFunc(remade, marksOverrides) && !slices.ContainsFunc(remade, isRetry)
}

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
	if len(remade) == 0 || j.markedAll(remade) {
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

// mayHaveUnmarkedGuardedAdd reports whether a guarded add may have been replayed since the fork, below the rule's
// level. Nothing then says on which records. The level only rises, so the first replay tells of all.
func (j Judging) mayHaveUnmarkedGuardedAdd() (may bool) {
	tenant := j.item.Write.Tenant
	_, end := j.OfTenant(schema.Watched, tenant)
	if !j.HasKeys(j.StrandedMarks(tenant), end) { // No stranded write has an add.
		return false
	}
	var names [][]byte
	start := j.Remake(tenant, j.fork+1, nil)
	j.Scan(start, j.Remake(tenant, anyWrite, nil), func(key, _ []byte) bool {
		names = append(names, bytes.Clone(key[len(start):]))
		return len(names) < mostRetriesPassed
	})
	for _, name := range names {
		if item := j.PeekItem(name); item.GetState() == ledger.Replayed {
			return !marksOverrides(item)
		}
	}
	return len(names) == mostRetriesPassed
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
