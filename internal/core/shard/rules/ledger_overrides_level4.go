package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// This file is how release 0.4.0 judged overrides. It decides only what a command does below the feature level
// release.EveryOverrideMarked, where every replica must do what that release does. Change nothing here: the rule is in
// ledger_overrides.go.

// restsOnOverrideAtLevel4 is restsOnOverride for every guard but a min and a max.
func (j Judging) restsOnOverrideAtLevel4(op *edit.Op) bool {
	return slices.ContainsFunc(marksOfConditions(op), func(m FieldMark) bool { return j.isMarked(op.Key, m) }) ||
		predatesOverrideMarks(j.item) && j.restsOnRemake(op)
}

// predatesOverrideMarks reports whether an item was written below feature level 4, which is when writes began to name their
// authors. Earlier items of its branch may then have overridden, and left no mark.
func predatesOverrideMarks(item *shardpb.Item) bool { return item.Write.By == "" }

// restsOnRemake reports whether a condition looks at anything that a replay has put, deleted or merged. An ETag matches
// only the very document that it names (holdsRemakeOf), so it rests on nothing but the other records of its commit.
func (j Judging) restsOnRemake(op *edit.Op) bool {
	tenant := j.item.Write.Tenant
	if NamesETag(op.Op) && j.lastReplayReachedBeyond(op.Key) {
		return true
	}
	var writers []uint64
	op.Compared(func(f edit.Field, last bool) {
		writers = append(writers, WritersOf(j.markOf(tenant, op.Key, FieldMark{f, MarkMerged}))...)
		if last {
			writers = append(writers, WritersOf(j.markOf(tenant, op.Key, FieldMark{f, MarkPassed}))...)
		}
	})
	if op.If != nil || !NamesETag(op.Op) && (op.IfMatch != nil || op.IfAbsent || op.Check) {
		last := j.LastWrite(tenant, op.Key, j.Get(j.Record(tenant, op.Key)), j.deletesKnown)
		writers = append(writers, j.OwnMark(tenant, op.Key, last).Base)
	}
	return slices.ContainsFunc(writers, func(seq uint64) bool { return j.replayedAt(seq) != nil })
}

// lastReplayReachedBeyond reports whether a record was last written by a replay that did more than add to some other.
func (j Judging) lastReplayReachedBeyond(key string) bool {
	tenant := j.item.Write.Tenant
	outline := j.replayedAt(keyspace.ParseRecord(j.Get(j.Record(tenant, key))).Seq)
	if outline == nil {
		return false
	}
	item := outline.CloneVT()
	j.LoadOps(item)
	if item.Write.Asked == nil {
		return slices.ContainsFunc(item.Write.Ops, func(op *pb.Op) bool { return op.Key != key })
	}
	return slices.ContainsFunc(j.parseAsked(item.Write).Ops, func(op edit.Op) bool { return op.Key != key && op.Add == nil })
}

// overrides reports whether the item's replay would override, given the stored record of each operation. It is taken to
// if the item's undo is not at hand: that of a salvaged item is lost, and force does not read that of a large one.
func (j Judging) overrides(records [][]byte) bool {
	w := j.item.Write
	if len(w.Undo.GetBefore()) != len(w.Ops) || len(records) != len(w.Ops) {
		return true
	}
	edited := j.EditedBy(w)
	for i, op := range w.Ops {
		if j.overridesRecord(i, edited[op.Key], records[i]) {
			return true
		}
	}
	rests := func(op edit.Op) bool { return j.restsOnOverrideAtLevel4(&op) }
	return w.Asked != nil && slices.ContainsFunc(j.parseAsked(w).Ops, rests)
}

// overridesRecord takes the record's edits, or nil if the item puts or deletes it.
func (j Judging) overridesRecord(op int, edits *edit.Record, stored []byte) bool {
	switch {
	case edits != nil && !Merges(edits):
		return false
	case edits != nil && !editsByETag(edits):
		return j.judgeEdits(op, edits, stored) != NoConflict
	case j.judgeRecord(op, stored) != NoConflict:
		return true
	case stored == nil || len(j.item.Write.Undo.Before[op]) == 0:
		return stored != nil || len(j.item.Write.Undo.Before[op]) > 0
	default: // The write before it has been made again, but an edit beneath that may not have been.
		return !j.foundDocument(op, keyspace.ParseRecord(stored).Compressed)
	}
}

// replayOverrides is overrides for any item. The replay of a stranded replay overrides if the client's own write would.
func (s *Source) replayOverrides(item *shardpb.Item, records [][]byte) bool {
	if !s.Allows(release.Rolling) {
		return false
	}
	watch := s.WatchOf(item.Write.Tenant)
	original := s.Original(item)
	if original != item {
		s.LoadParts(original)
	}
	return s.Judging(item, watch).overrides(records) || original != item && s.Judging(original, watch).overrides(records)
}

// marksAtLevel4 is MarksOfReplay.
func (s *Source) marksAtLevel4(item *shardpb.Item, seq uint64, before [][]byte) (changes []*shardpb.MarkChange) {
	if !s.replayOverrides(item, before) {
		return nil
	}
	w := item.Write
	edited := s.EditedBy(w)
	for i, op := range w.Ops {
		marks := marksWritten(nil, IsDelete(op) != (before[i] == nil))
		if r := edited[op.Key]; r != nil {
			marks = fieldsOverridden(r)
		}
		for _, m := range marks {
			changes = append(changes, s.marking(w.Tenant, op.Key, m, seq))
		}
	}
	return changes
}

// fieldsOverridden returns the marks for the fields that a record's merges set, and for those on the way there.
func fieldsOverridden(r *edit.Record) (marks []FieldMark) {
	for _, op := range r.Ops {
		if !op.Sets() {
			continue
		}
		op.Fields(func(f edit.Field, set bool) {
			marks = append(marks, FieldMark{f, markOverriddenWithin})
			if set {
				marks = append(marks, FieldMark{f, markOverridden})
			}
		})
	}
	return Distinct(marks)
}
