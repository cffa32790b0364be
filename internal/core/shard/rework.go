package shard

import (
	"bytes"
	"errors"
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
// longer writes, since their pieces have been made (pieces.go).
func (s *source) parseAsked(w *shardpb.Entry) *edit.Commit {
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

// wholeAsked is parseAsked, and gives each put its document back.
func (s *source) wholeAsked(w *shardpb.Entry) *edit.Commit {
	commit, written := s.parseAsked(w), indexByKey(w.Ops)
	for _, r := range commit.Records {
		if last := r.LastChange(); last != nil && last.Replaces() {
			last.Op = ledger.WithValue(last.Op, s.Decompress(w.Tenant, w.Ops[written[r.Key]].Value))
		}
	}
	return commit
}

// editedBy returns the records that a write changes only by adds and merges, by their keys.
func (s *source) editedBy(w *shardpb.Entry) map[string]*edit.Record {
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

// reworking prepares to work a loaded item out again.
func (j judging) reworking(now present) *working {
	w, logs := j.item.Write, now.logs()
	commit := j.wholeAsked(w)
	guardsAdd := j.refusesStrictly() && slices.ContainsFunc(commit.Records, adds)
	return &working{
		source: j.source, Commit: commit, tenant: w.Tenant, logs: logs,
		read: func(r *edit.Record) []byte { return j.Get(j.Record(w.Tenant, r.Key)) },
		unmet: func(op *edit.Op, stored []byte) error {
			if !op.Check && !guardsAdd {
				return nil
			}
			failure := unmet(logs, op.Op, stored)
			if failure != nil && namesETag(op.Op) && j.holdsRemakeOf(op.GetIfMatch(), op.Key, stored) {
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

var errWouldAddTwice = errors.New("does not meet this write's condition, " +
	"and force does not pass that, since the write's add might count twice")

// addsUnderCondition reports whether a loaded write has an add, and a change with if_match or if_absent.
func (s *source) addsUnderCondition(w *shardpb.Entry) bool {
	if w.Asked == nil {
		return false
	}
	commit := s.parseAsked(w)
	conditional := func(op edit.Op) bool { return !op.Check && (op.IfMatch != nil || op.IfAbsent) }
	return slices.ContainsFunc(commit.Records, adds) && slices.ContainsFunc(commit.Ops, conditional)
}

// holdsRemakeOf reports whether a record is what a stranded write with this ETag left, made again under another.
func (j judging) holdsRemakeOf(etag, key string, stored []byte) bool {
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
	return j.behind(j.ownMark(tenant, key, record.Seq).Base) <= j.fork && j.left(remade[named], key, record.Compressed)
}

// left reports whether a stranded write left this document in a record.
func (s *source) left(outline *shardpb.Item, key string, compressed []byte) bool {
	item := outline.CloneVT()
	s.LoadOps(item)
	tenant := item.Write.Tenant
	return bytes.Equal(s.Decompress(tenant, documentLeft(item.Write, key)), s.Decompress(tenant, compressed))
}

// judgeAsked is judgeRecords for a write that was worked out. It prefers a conflict that force would end to a guard.
func (j judging) judgeAsked(now present) (v verdict, made outcome) {
	w := j.reworking(now)
	made, refusal := w.workOut()
	written := indexByKey(j.item.Write.Ops)
	for _, r := range w.Records[:len(w.stored)] {
		conflict, stored := noConflict, w.stored[r.Key]
		switch {
		case keyspace.IsStandIn(stored):
			conflict = conflictUnknown
		case r.Edited():
			conflict = j.judgeEdits(written[r.Key], r, stored)
		case r.LastChange() != nil:
			conflict = j.judgeRecord(written[r.Key], stored)
		}
		if conflict == conflictWritten || conflict == conflictUnknown {
			return verdict{conflict: conflict, record: r.Key}, made
		}
		if conflict == conflictEarlier && v.conflict == noConflict {
			v = verdict{conflict: conflict, record: r.Key}
		}
	}
	if refusal != nil && v.conflict == noConflict {
		v = verdict{conflict: conflictGuard, record: w.obstacle}
	}
	return v, made
}

// judgeEdits is judgeRecord for a record that the item only added to or merged into.
func (j judging) judgeEdits(op int, r *edit.Record, stored []byte) pb.StrandedConflict {
	w, current := j.item.Write, keyspace.ParseRecord(stored)
	asFound := current.Place() == keyspace.ParseRecord(w.Undo.Before[op]).Place()
	if stored == nil || asFound || editsByETag(r) {
		return j.judgeRecord(op, stored)
	}
	own, minded := j.ownMark(w.Tenant, r.Key, current.Seq), marksMinded(r)
	foreign := func(m fieldMark) bool { return j.lastForeign(j.markOf(w.Tenant, r.Key, m)) > j.fork }
	switch {
	case j.behind(own.Base) > j.fork, slices.ContainsFunc(minded, foreign):
		return conflictWritten
	case own.UnmarkedMerge > j.fork, own.UnmarkedAdd > j.fork && merges(r):
		return conflictUnknown
	case j.followsUnmade(r.Key, minded):
		return conflictEarlier
	}
	return noConflict
}

func editsByETag(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return !op.Check && namesETag(op.Op) })
}

// workOutAgain returns what the replay of a loaded item writes.
func (c *change) workOutAgain(item *shardpb.Item) (outcome, *pb.Error) {
	w := c.judging(item, c.WatchOf(item.Write.Tenant)).reworking(c)
	made, refusal := w.workOut()
	if refusal != nil {
		return outcome{}, refusal
	}
	for _, r := range w.Records {
		if r.Edited() && adds(r) && c.mayHaveAdded(item, r.Key, w.stored[r.Key]) {
			return outcome{}, pb.Errorf(pb.Code_CODE_PRECONDITION_FAILED,
				"record %q may have this write's add already, and a replay would count it twice; "+
					"look at the record, make the write yourself if need be, and discard this", r.Key)
		}
	}
	return c.forEntry(w, made), nil
}

// mayHaveAdded is for an item that was rescued from damage. A put may be made twice, but an add may not. The record has
// the add if the write is in force after all, or if it was put as the damaged shard's records had it.
func (s *source) mayHaveAdded(item *shardpb.Item, key string, stored []byte) bool {
	w := item.Write
	if item.MayBeInForce {
		return true
	}
	if !ledger.IsRescued(item) || !slices.ContainsFunc(w.Ops, isUnknownOutcome) {
		return false
	}
	base := s.ownMark(w.Tenant, key, keyspace.ParseRecord(stored).Seq).Base
	isPiece := func(other *shardpb.Item) bool { return other.Write.Incomplete }
	return slices.ContainsFunc(s.remadeBy(w.Tenant, base), isPiece)
}

func isUnknownOutcome(op *pb.Op) bool { return op.Merge }

// describeAsked returns a loaded write's operations as its client sent them, in memory of their own, and their size.
func (s *source) describeAsked(w *shardpb.Entry) (ops []*pb.Op, size int) {
	if w.Asked == nil {
		return nil, 0
	}
	for _, op := range s.wholeAsked(w).Ops {
		ops = append(ops, op.CloneVT())
		size += op.SizeVT()
	}
	return ops, size
}
