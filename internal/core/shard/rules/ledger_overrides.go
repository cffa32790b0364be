package rules

import (
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A condition keeps an add from counting twice only while its record tells what has happened. Say West has cancelled an
// order and restocked. If force then makes East's stranded "packed", the order no longer tells of the restock, and East's
// "cancel if packed" would restock again.
//
// A replay *overrides* if it puts, deletes or merges into a record that is not as its write found it, or if one of its
// conditions rests on an override. It then leaves marks (ledger_marks.go) on all that it puts, deletes and merges. A condition
// that looks at such a mark does not hold for an earlier stranded commit that has an add, whatever has been written
// since. An add overrides nothing, because it is worked out on the record as it is.

var errRestsOnOverride = edit.Failf(pb.ReasonIf, "has had an earlier stranded write made again, perhaps over other contents than it found, "+
	"so this write's condition cannot tell whether its add would count twice; send a commit in its place")

// The marks of an override on a whole record. A put or a delete leaves the first two, and the third if it changes
// whether the record exists.
var (
	recordOverridden    = FieldMark{edit.Root, markOverridden}
	somePartOverridden  = FieldMark{edit.Root, markOverriddenWithin}
	existenceOverridden = FieldMark{edit.Root, markExistenceOverridden}
)

// overridesMinded returns the marks that an operation's conditions look at.
func overridesMinded(op *edit.Op) (marks []FieldMark) {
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

// restsOnOverride reports whether an operation of the item has a condition on something that was overridden after the
// item's branch left its tenant's order.
func (j Judging) restsOnOverride(op *edit.Op) bool {
	return slices.ContainsFunc(overridesMinded(op), func(m FieldMark) bool {
		return j.markOf(j.item.Write.Tenant, op.Key, m).GetReplay() > j.fork
	}) || predatesOverrideMarks(j.item) && j.restsOnRemake(op)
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

// replayedAt returns the item that a write since the fork is the replay of, or nil. A client's retry overrides nothing.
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
	return w.Asked != nil && slices.ContainsFunc(j.parseAsked(w).Ops, func(op edit.Op) bool { return j.restsOnOverride(&op) })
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

// ReplayOverrides is overrides for any item. The replay of a stranded replay overrides if the client's own write would.
func (s *Source) ReplayOverrides(item *shardpb.Item, records [][]byte) bool {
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

// MarksOfOverride returns those that a replay leaves, given the seq that it will have and the records that it replaces.
func (s *Source) MarksOfOverride(w *shardpb.Entry, seq uint64, before [][]byte) (changes []*shardpb.MarkChange) {
	edited := s.EditedBy(w)
	for i, op := range w.Ops {
		marks := []FieldMark{recordOverridden, somePartOverridden}
		if r := edited[op.Key]; r != nil {
			marks = fieldsOverridden(r)
		} else if IsDelete(op) != (before[i] == nil) {
			marks = append(marks, existenceOverridden)
		}
		for _, m := range marks {
			name := m.Name(w.Tenant, op.Key)
			changes = append(changes, &shardpb.MarkChange{Name: name, Was: s.MarkNamed(w.Tenant, name), Now: &shardpb.Mark{Replay: seq}})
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
