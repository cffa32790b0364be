package rules

import (
	"bytes"
	"slices"

	"github.com/zeebo/xxh3"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A guard keeps an add from counting twice only while its record tells what has happened. Say West has cancelled an
// order and restocked. If East's stranded "packed" is then replayed, the order no longer tells of the restock, and
// East's "cancel if packed" would restock again. So there is one rule:
//
//	No guard of a stranded commit with an add holds on what a replay wrote over something that its write never saw.
//
// A guard is any condition: a check, an `if`, an ETag, a `*`, a min or a max. A replay *overrides* a record unless that
// is just as its write found it, whatever the fields, the branch or the force. It then marks what it writes there
// (ledger_marks.go), and a mark stays whatever is written later.
//
// What a commit puts, deletes and merges may follow from anything that it read. So if it overrides one such record, or
// if one of its guards looks at a mark, it overrides them all. An add follows from nothing: it is worked out on the
// number as it is. It spoils no other record, and what it has brought may be taken away again under a min or a max.

var errRestsOnOverride = edit.Failf(pb.ReasonIf, "has had an earlier stranded write made again, perhaps over other "+
	"contents than it found, so this write's guard cannot tell whether its add would count twice; "+
	"send a commit in its place")

// The marks of an override on a whole record. A put or a delete leaves the first two, and the third if it changes
// whether the record exists.
var (
	recordOverridden    = FieldMark{edit.Root, markOverridden}
	somePartOverridden  = FieldMark{edit.Root, markOverriddenWithin}
	existenceOverridden = FieldMark{edit.Root, markExistenceOverridden}
)

// marksGuarded returns the marks that an operation's guards look at.
func marksGuarded(op *edit.Op) []FieldMark {
	marks := marksOfConditions(op)
	op.Bounded(func(f edit.Field, _ bool) { marks = append(marks, FieldMark{f, markOverridden}) })
	return Distinct(marks)
}

// marksOfConditions is marksGuarded for all but a min and a max.
func marksOfConditions(op *edit.Op) (marks []FieldMark) {
	if NamesETag(op.Op) {
		marks = append(marks, somePartOverridden)
	} else if op.IfMatch != nil || op.IfAbsent || op.Check {
		marks = append(marks, existenceOverridden)
	}
	op.Compared(func(f edit.Field, last bool) {
		marks = append(marks, FieldMark{f, markOverridden})
		if last {
			marks = append(marks, FieldMark{f, markOverriddenWithin})
		}
	})
	return Distinct(marks)
}

// marksWritten returns those that an override leaves, given the record's edits, or nil for a put or a delete.
func marksWritten(edits *edit.Record, changesExistence bool) (marks []FieldMark) {
	switch {
	case edits == nil && changesExistence:
		return []FieldMark{recordOverridden, somePartOverridden, existenceOverridden}
	case edits == nil:
		return []FieldMark{recordOverridden, somePartOverridden}
	}
	for _, op := range edits.Ops {
		op.Fields(func(f edit.Field, set bool) {
			marks = append(marks, FieldMark{f, markOverriddenWithin})
			if set && op.Sets() {
				marks = append(marks, FieldMark{f, markOverridden})
			}
		})
	}
	return Distinct(marks)
}

// GuardsAdd reports whether a loaded write has an add, and any guard.
func (s *Source) GuardsAdd(w *shardpb.Entry) bool {
	if w.Asked == nil {
		return false
	}
	commit := s.parseAsked(w)
	guarded := func(op edit.Op) bool { return len(marksGuarded(&op)) > 0 }
	return slices.ContainsFunc(commit.Records, Adds) && slices.ContainsFunc(commit.Ops, guarded)
}

// asFirstMade returns the judging of the client's own write, if the item is a stranded replay of that.
func (j Judging) asFirstMade() Judging {
	original := j.Original(j.item)
	if original != j.item {
		j = j.Judging(original, j.WatchOf(original.Write.Tenant))
	}
	if ledger.IsRescued(original) { // It left no branch at a takeover, whichever of those a region still watches for.
		j.fork = 0
	}
	return j
}

// isMarked reports whether a record has got a mark since the item's branch left its tenant's order.
func (j Judging) isMarked(key string, m FieldMark) bool {
	return j.markOf(j.item.Write.Tenant, key, m).GetReplay() > j.fork
}

// restsOnOverride reports whether a guard of one of the item's operations looks at anything that was overridden.
// Below the rule's level a leader still rehearses it, and proposes no replay that it refuses.
func (j Judging) restsOnOverride(op *edit.Op) bool {
	if !j.Allows(release.EveryOverrideMarked) {
		refusedAtLevel4 := j.restsOnOverrideAtLevel4(op)
		if refusedAtLevel4 || !j.judgesAs(release.EveryOverrideMarked) {
			return refusedAtLevel4
		}
	}
	marks := marksGuarded(op)
	if len(marks) == 0 {
		return false
	}
	first := j.asFirstMade()
	return slices.ContainsFunc(marks, func(m FieldMark) bool { return first.isMarked(op.Key, m) }) ||
		first.restsOnUnmarked(op, marks)
}

// isAsFound reports whether an operation's record is just as the item's write found it: it has that document, and
// nothing has written it since the fork but the writes before this one, each over what it had found in its turn.
// Without the item's undo that cannot be told: a salvaged item's is lost, and force does not read a large one's.
func (j Judging) isAsFound(op int, records [][]byte) bool {
	w := j.item.Write
	if len(w.Undo.GetBefore()) != len(w.Ops) || len(records) != len(w.Ops) {
		return false
	}
	key, stored := w.Ops[op].Key, records[op]
	existed := len(w.Undo.Before[op]) > 0
	if existed != (stored != nil) || keyspace.IsStandIn(stored) || j.isMarked(key, somePartOverridden) {
		return false
	}
	if existed && !j.foundDocument(op, keyspace.ParseRecord(stored).Compressed) {
		return false
	}
	last := j.LastWrite(w.Tenant, key, stored, j.deletesKnown)
	if last <= j.fork {
		return true
	}
	return j.isOwnBranch(last) && j.judgeRecord(op, stored) == NoConflict && !j.mayHaveOverriddenUnmarked(last, key)
}

// isOwnBranch reports whether a write made again one that precedes the item in its branch.
func (j Judging) isOwnBranch(seq uint64) bool {
	return slices.ContainsFunc(j.remadeBy(j.item.Write.Tenant, seq), j.earlierInBranch)
}

// isAnothers reports whether a write came after the fork, and not from the item's branch.
func (j Judging) isAnothers(seq uint64) bool { return seq > j.fork && !j.isOwnBranch(seq) }

// MarksOfReplay returns those that a loaded item's replay leaves, given its seq and the records that it replaces.
func (s *Source) MarksOfReplay(item *shardpb.Item, seq uint64, before [][]byte) (changes []*shardpb.MarkChange) {
	if !s.Allows(release.EveryOverrideMarked) {
		return s.marksAtLevel4(item, seq, before)
	}
	w := item.Write
	watch := s.WatchOf(w.Tenant)
	first := s.Judging(item, watch).asFirstMade()
	if first.item != item {
		s.LoadParts(first.item)
	}
	edited := s.EditedBy(w)
	overridden := make([]bool, len(w.Ops))
	all := w.Asked != nil && slices.ContainsFunc(s.parseAsked(w).Ops, func(op edit.Op) bool {
		return first.restsOnOverride(&op)
	})
	for i, op := range w.Ops {
		overridden[i] = !first.isAsFound(i, before)
		all = all || overridden[i] && !onlyAdds(edited[op.Key])
	}
	leave := func(key string, m FieldMark) {
		change := s.marking(w.Tenant, key, m, seq)
		if change.Was.GetReplay() <= TakenOverAt(watch) { // A later one already counts for every branch.
			changes = append(changes, change)
		}
	}
	for i, op := range w.Ops {
		if !all && !overridden[i] {
			continue
		}
		for _, m := range marksWritten(edited[op.Key], IsDelete(op) != (before[i] == nil)) {
			leave(op.Key, m)
		}
	}
	if s.GuardsAdd(w) {
		for _, r := range s.parseAsked(w).Records {
			leave(r.Key, guardedIn(ledger.BranchOf(first.item)))
		}
	}
	return changes
}

func (s *Source) marking(tenant, key string, m FieldMark, seq uint64) *shardpb.MarkChange {
	name := m.Name(tenant, key)
	return &shardpb.MarkChange{Name: name, Was: s.MarkNamed(tenant, name), Now: &shardpb.Mark{Replay: seq}}
}

func onlyAdds(edits *edit.Record) bool { return edits != nil && !Merges(edits) }

// A later branch may follow the replays of an earlier one (ledger_order.go). But a "packed" that followed a replayed
// cancellation would leave the order open with its goods restocked, for any client to cancel again. So the replay of a
// guarded add marks its records, also those that it only checks, and to other branches it is a later write.

// guardedIn is the mark of a branch's guarded adds.
func guardedIn(branch []byte) FieldMark {
	return FieldMark{edit.Field(xxh3.Hash(branch)), markGuardedAdd}
}

// isGuardedInOtherBranch reports whether a guarded add of another branch has been replayed on a record.
func (j Judging) isGuardedInOtherBranch(key string) bool {
	own := ledger.BranchOf(j.item)
	return slices.ContainsFunc(j.WatchOf(j.item.Write.Tenant).Forks, func(f *shardpb.Fork) bool {
		return !bytes.Equal(f.Branch, own) && j.isMarked(key, guardedIn(f.Branch))
	})
}

// undoesGuardedAdd names a record in which the item's replay would overwrite what such an add has left.
func (j Judging) undoesGuardedAdd(records [][]byte) (key string, undoes bool) {
	w := j.item.Write
	if !j.judgesAs(release.EveryOverrideMarked) || len(j.WatchOf(w.Tenant).Forks) < 2 || len(w.Ops) != len(records) ||
		j.Original(j.item) != j.item {
		return "", false
	}
	edited := j.EditedBy(w)
	for i, op := range w.Ops {
		edits := edited[op.Key]
		if onlyAdds(edits) || j.isAsFound(i, records) {
			continue
		}
		last := j.LastWrite(w.Tenant, op.Key, records[i], j.deletesKnown)
		meetsAnothers := slices.ContainsFunc(j.writesMet(w.Tenant, op.Key, last, edits), j.isAnothers)
		overwrites := edits == nil || meetsAnothers
		if overwrites && j.isGuardedInOtherBranch(op.Key) || meetsAnothers && j.mayHaveUnmarkedGuardedAdd() {
			return op.Key, true
		}
	}
	return "", false
}
