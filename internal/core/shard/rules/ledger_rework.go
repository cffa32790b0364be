package rules

import (
	"bytes"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// The documents that a stranded commit was worked out to are of records that the survivor never had. To put them would
// undo all that has been added since. So a replay works the commit out again, on the records as they are.
//
// Force overrides a conflict, and never a guard: an operator may decide whose write wins, but not that stock goes
// below its min. The if_match or if_absent of a change is a guard only if its commit has an add. It is often all that
// keeps the add from counting twice, as when both regions cancel one order. In any other commit it makes a later write
// a conflict, and force sets the same values however often they have been set.

// parseAsked returns what a write was asked, as its entry has that. It leaves out the records that the entry no
// longer writes, since their pieces have been made (ledger_pieces.go).
func (s *Source) parseAsked(w *shardpb.Entry) *edit.Commit {
	var kept shardpb.Entry
	s.Check(kept.UnmarshalVTUnsafe(w.Asked.Ops))
	commit, refusal := edit.Parse(kept.Ops)
	if refusal != nil {
		s.Check(refusal)
		return &edit.Commit{}
	}
	written := indexByKey(w.Ops)
	commit.Records = slices.DeleteFunc(commit.Records, func(r *edit.Record) bool {
		_, kept := written[r.Key]
		return r.LastChange() != nil && !kept
	})
	return commit
}

func indexByKey(ops []*pb.Op) map[string]int {
	index := make(map[string]int, len(ops))
	for i, op := range ops {
		index[op.Key] = i
	}
	return index
}

// wholeAsked is parseAsked, and gives each put its document back, and each next its number.
func (s *Source) wholeAsked(w *shardpb.Entry) *edit.Commit {
	commit, written := s.parseAsked(w), indexByKey(w.Ops)
	giveKeptNumbers(commit, w.Asked)
	for _, r := range commit.Records {
		if last := r.LastChange(); last != nil && last.Replaces() {
			last.Op = ledger.WithValue(last.Op, s.Decompress(w.Tenant, w.Ops[written[r.Key]].Value))
		}
	}
	return commit
}

// EditedBy returns the records that a write changes only by adds and merges, by their keys.
func (s *Source) EditedBy(w *shardpb.Entry) map[string]*edit.Record {
	if w.Asked == nil {
		return nil
	}
	edited := map[string]*edit.Record{}
	for _, r := range s.parseAsked(w).Records {
		if r.Edited() {
			edited[r.Key] = r
		}
	}
	return edited
}

// Reworking prepares to work a loaded item out again.
func (j Judging) Reworking(now present) *Working {
	w, logs := j.item.Write, now.Logs()
	commit := j.wholeAsked(w)
	guardsAdd := j.refusesStrictly() && slices.ContainsFunc(commit.Records, Adds)
	return &Working{
		Source: j.Source, Commit: commit, Tenant: w.Tenant, Logs: logs,
		Read: func(r *edit.Record) []byte { return j.Get(j.Record(w.Tenant, r.Key)) },
		Unmet: func(op *edit.Op, stored []byte) error {
			if !op.Check && !guardsAdd {
				return nil
			}
			failure := Unmet(logs, op.Op, stored)
			if failure != nil && NamesETag(op.Op) && j.holdsRemakeOf(op.GetIfMatch(), op.Key, stored) {
				failure = nil
			}
			switch {
			case failure != nil && !op.Check:
				return errWouldAddTwice
			case failure == nil && guardsAdd && j.restsOnOverride(op):
				return errRestsOnOverride
			}
			return failure
		},
	}
}

var errWouldAddTwice = edit.Failf(pb.ReasonETag, "does not meet this write's condition, "+
	"and force does not pass that, since the write's add might count twice")

// AddsUnderCondition reports whether a loaded write has an add, and any condition.
func (s *Source) AddsUnderCondition(w *shardpb.Entry) bool {
	if w.Asked == nil {
		return false
	}
	commit := s.parseAsked(w)
	conditional := func(op edit.Op) bool { return op.Check || op.IfMatch != nil || op.IfAbsent || op.If != nil }
	return slices.ContainsFunc(commit.Records, Adds) && slices.ContainsFunc(commit.Ops, conditional)
}

// ChecksETag reports whether a loaded write has a check that names an ETag.
func (s *Source) ChecksETag(w *shardpb.Entry) bool {
	byETag := func(op edit.Op) bool { return op.Check && NamesETag(op.Op) }
	return w.Asked != nil && slices.ContainsFunc(s.parseAsked(w).Ops, byETag)
}

// holdsRemakeOf reports whether a record is what a stranded write with this ETag left, made again under another.
func (j Judging) holdsRemakeOf(etag, key string, stored []byte) bool {
	tenant, record := j.item.Write.Tenant, keyspace.ParseRecord(stored)
	remade := j.remadeBy(tenant, record.Seq)
	named := slices.IndexFunc(remade, func(r *shardpb.Item) bool { return ledger.PositionOf(r).ETag() == etag })
	if stored == nil || named < 0 || j.beneathEdits(key, record.Seq) > j.fork {
		return false
	}
	if !j.refusesStrictly() {
		return true
	}
	// A put may have been retried over a later write. An edit may have been made without the edits beneath it.
	return j.behind(j.OwnMark(tenant, key, record.Seq).Base) <= j.fork && j.left(remade[named], key, record.Compressed)
}

// left reports whether a stranded write left this document in a record.
func (s *Source) left(outline *shardpb.Item, key string, compressed []byte) bool {
	item := outline.CloneVT()
	s.LoadOps(item)
	tenant := item.Write.Tenant
	return bytes.Equal(s.Decompress(tenant, documentLeft(item.Write, key)), s.Decompress(tenant, compressed))
}

// judgeAsked is judgeRecords for a write that was worked out. It prefers a conflict that force would end to a guard.
func (j Judging) judgeAsked(now present) (v Verdict, made Outcome) {
	w := j.Reworking(now)
	made, refusal := w.WorkOut()
	written := indexByKey(j.item.Write.Ops)
	for _, r := range w.Records[:len(w.Stored)] {
		conflict, stored := NoConflict, w.Stored[r.Key]
		switch {
		case keyspace.IsStandIn(stored):
			conflict = ConflictUnknown
		case r.Edited():
			conflict = j.judgeEdits(written[r.Key], r, stored)
		case r.LastChange() != nil:
			conflict = j.judgeRecord(written[r.Key], stored)
		}
		if conflict == ConflictWritten || conflict == ConflictUnknown {
			return Verdict{Conflict: conflict, record: r.Key}, made
		}
		if conflict == ConflictEarlier && v.Conflict == NoConflict {
			v = Verdict{Conflict: conflict, record: r.Key}
		}
	}
	if refusal != nil && v.Conflict == NoConflict {
		v = Verdict{Conflict: ConflictGuard, record: w.Obstacle}
	}
	return v, made
}

// judgeEdits is judgeRecord for a record that the item only added to or merged into.
func (j Judging) judgeEdits(op int, r *edit.Record, stored []byte) pb.StrandedConflict {
	w, current := j.item.Write, keyspace.ParseRecord(stored)
	asFound := current.Place() == keyspace.ParseRecord(w.Undo.Before[op]).Place()
	if stored == nil || asFound || editsByETag(r) {
		return j.judgeRecord(op, stored)
	}
	own, minded := j.OwnMark(w.Tenant, r.Key, current.Seq), marksMinded(r)
	foreign := func(m FieldMark) bool { return j.lastForeign(j.markOf(w.Tenant, r.Key, m)) > j.fork }
	switch {
	case j.behind(own.Base) > j.fork, slices.ContainsFunc(minded, foreign):
		return ConflictWritten
	case own.UnmarkedMerge > j.fork, own.UnmarkedAdd > j.fork && Merges(r):
		return ConflictUnknown
	case j.followsUnmade(r.Key, minded):
		return ConflictEarlier
	}
	return NoConflict
}

func editsByETag(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return !op.Check && NamesETag(op.Op) })
}

// MayHaveAdded is for an item that was rescued from damage. A put may be made twice, but an add may not. The record has
// the add if the write is in force after all, or if it was put as the damaged shard's records had it.
func (s *Source) MayHaveAdded(item *shardpb.Item, key string, stored []byte) bool {
	w := item.Write
	if item.MayBeInForce {
		return true
	}
	if !ledger.IsRescued(item) || !slices.ContainsFunc(w.Ops, IsUnknownOutcome) {
		return false
	}
	base := s.OwnMark(w.Tenant, key, keyspace.ParseRecord(stored).Seq).Base
	isPiece := func(other *shardpb.Item) bool { return other.Write.Incomplete }
	return slices.ContainsFunc(s.remadeBy(w.Tenant, base), isPiece)
}

func IsUnknownOutcome(op *pb.Op) bool { return op.Merge }

// describeAsked returns a loaded write's operations as its client sent them, in memory of their own, and their size.
func (s *Source) describeAsked(w *shardpb.Entry) (ops []*pb.Op, size int) {
	if w.Asked == nil {
		return nil, 0
	}
	for _, op := range s.wholeAsked(w).Ops {
		described := op.CloneVT()
		if op.Sum != nil {
			described.Next.Number = uint64(*op.Sum)
		}
		ops = append(ops, described)
		size += described.SizeVT()
	}
	return ops, size
}
