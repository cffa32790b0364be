package rules

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// An edit is an add or a merge. A stranded edit conflicts only with some of the writes that its record has had since
// the takeover, and the record names just the last. So while a tenant is watched (apply/ledger_watch.go), each edit leaves marks: on
// the fields that it set, on those that it passed on the way, and on the record.
//
//	A stranded    minds the marks
//	add           merged, on its field and on the way there
//	merge         merged and added, likewise; and passed, on the fields that it sets
//	put, delete   the record's own
//
// All of them mind a put. That leaves no mark, so that it costs no more than before: a record whose own mark does not
// name its last write was put by that write. A mark that is missing can therefore only bring a conflict about.
//
// A mark is overwritten, so a counter takes the same room however long the outage. The owner works out the changes, and
// its entry carries them with what they replace. Both regions then keep the same marks, and a retraction can undo them.

type markKind byte

const (
	MarkAdded  markKind = 'a'
	MarkMerged markKind = 'm'
	MarkPassed markKind = 'p'
	markBase   markKind = 'b' // see ledger_earlier_edits.go
	markCommit markKind = 'c' // see apply/ledger_retries.go

	// See ledger_overrides.go.
	markOverridden          markKind = 'o'
	markOverriddenWithin    markKind = 'w'
	markExistenceOverridden markKind = 'e'
	markGuardedAdd          markKind = 'g'
)

// FieldMark names one of a record's marks.
type FieldMark struct {
	Field edit.Field
	Kind  markKind
}

// RecordsOwn is the mark that every edit leaves.
var RecordsOwn = FieldMark{edit.Root, MarkPassed}

func (m FieldMark) Name(tenant, key string) []byte {
	suffix := binary.BigEndian.AppendUint64([]byte{0, byte(m.Kind)}, uint64(m.Field))
	h := keyspace.HashKey(tenant, key+string(suffix))
	return h[:]
}

func Adds(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return op.Add != nil })
}

func Merges(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return op.Sets() })
}

// marksMinded returns those that a record's edits conflict with.
func marksMinded(r *edit.Record) (marks []FieldMark) {
	for _, op := range r.Ops {
		op.Fields(func(f edit.Field, set bool) {
			marks = append(marks, FieldMark{f, MarkMerged})
			if op.Sets() {
				marks = append(marks, FieldMark{f, MarkAdded})
			}
			if op.Sets() && set {
				marks = append(marks, FieldMark{f, MarkPassed})
			}
		})
	}
	for _, f := range r.ReplacedArrays {
		marks = append(marks, FieldMark{f, MarkPassed})
	}
	return Distinct(marks)
}

func Distinct(marks []FieldMark) []FieldMark {
	slices.SortFunc(marks, func(a, b FieldMark) int {
		return cmp.Or(cmp.Compare(a.Field, b.Field), cmp.Compare(a.Kind, b.Kind))
	})
	return slices.Compact(marks)
}

// markOf returns nil if there is none.
func (s *Source) markOf(tenant, key string, m FieldMark) *shardpb.Mark {
	return s.MarkNamed(tenant, m.Name(tenant, key))
}

func (s *Source) MarkNamed(tenant string, name []byte) *shardpb.Mark {
	stored := s.Get(s.Mark(tenant, name))
	if stored == nil {
		return nil
	}
	mark := &shardpb.Mark{}
	s.Check(mark.UnmarshalVT(stored))
	return mark
}

// OwnMark returns that of a record, given its last write. Its base is that write, unless that was an edit.
func (s *Source) OwnMark(tenant, key string, last uint64) *shardpb.Mark {
	return Rebased(s.markOf(tenant, key, RecordsOwn), last)
}

func Rebased(own *shardpb.Mark, last uint64) *shardpb.Mark {
	if own == nil || own.Latest != last {
		return &shardpb.Mark{Base: last}
	}
	return own
}

// WritersOf returns the writes in a mark that may turn out to have made an item again.
func WritersOf(m *shardpb.Mark) []uint64 {
	return append([]uint64{m.GetClient(), m.GetReplay()}, m.GetClientsBefore()...)
}

// lastForeign returns the last write in a mark that the item may not follow, or zero.
func (j Judging) lastForeign(m *shardpb.Mark) (seq uint64) {
	seq = m.GetEarlierClient()
	for _, writer := range WritersOf(m) {
		if writer > seq && !j.MayFollowWrite(writer) {
			seq = writer
		}
	}
	return seq
}

func (j Judging) MayFollowWrite(seq uint64) bool {
	return seq <= j.fork || j.mayFollow(j.remadeBy(j.item.Write.Tenant, seq))
}

// beneathEdits returns the write that counts as replaced (ledger_order.go) if the item is made again over a record's edits, or
// zero if the record's last write was none. An edit replaces no write, so what came before it still shows.
func (j Judging) beneathEdits(key string, last uint64) uint64 {
	if last <= j.fork {
		return 0
	}
	own := j.OwnMark(j.item.Write.Tenant, key, last)
	if own.Base == last {
		return 0
	}
	return max(j.behind(own.Base), j.lastForeign(own))
}

// writesMet returns those that a replay would meet in a record, given its last. A put or a delete has no edits.
func (s *Source) writesMet(tenant, key string, last uint64, edits *edit.Record) []uint64 {
	own := s.OwnMark(tenant, key, last)
	if own.Base == last {
		return []uint64{last}
	}
	minded := []FieldMark{RecordsOwn}
	if edits != nil {
		minded = marksMinded(edits)
	}
	seqs := []uint64{own.Base}
	for _, m := range minded {
		mark := s.markOf(tenant, key, m)
		seqs = append(seqs, WritersOf(mark)...)
	}
	return seqs
}
