package shard

import (
	"cmp"
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/schema"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// An edit is an add or a merge. A stranded edit conflicts only with some of the writes that its record has had since
// the takeover, and the record names just the last. So while a tenant is watched (watch.go), each edit leaves marks: on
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

// mostMarks bounds the marks of one tenant's fields after one takeover, at about 5 MB. Past it, the record's own mark
// says that some field lacks one. A stranded edit that might have minded that is in doubt, and must be forced.
const mostMarks = 100_000

type markKind byte

const (
	markAdded  markKind = 'a'
	markMerged markKind = 'm'
	markPassed markKind = 'p'
	markBase   markKind = 'b' // see stranded_edits.go
	markCommit markKind = 'c' // see retried.go

	// See overrides.go.
	markOverridden          markKind = 'o'
	markOverriddenWithin    markKind = 'w'
	markExistenceOverridden markKind = 'e'
)

// fieldMark names one of a record's marks.
type fieldMark struct {
	field edit.Field
	kind  markKind
}

// recordsOwn is the mark that every edit leaves.
var recordsOwn = fieldMark{edit.Root, markPassed}

func (m fieldMark) name(tenant, key string) []byte {
	suffix := binary.BigEndian.AppendUint64([]byte{0, byte(m.kind)}, uint64(m.field))
	h := keyspace.HashKey(tenant, key+string(suffix))
	return h[:]
}

func adds(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return op.Add != nil })
}

func merges(r *edit.Record) bool {
	return slices.ContainsFunc(r.Ops, func(op *edit.Op) bool { return op.Merge })
}

// marksLeft returns those that a record's edits leave on its fields.
func marksLeft(r *edit.Record) (marks []fieldMark) {
	for _, op := range r.Ops {
		op.Fields(func(f edit.Field, set bool) {
			switch {
			case set && op.Merge:
				marks = append(marks, fieldMark{f, markMerged})
			case set:
				marks = append(marks, fieldMark{f, markAdded})
			case f != edit.Root:
				marks = append(marks, fieldMark{f, markPassed})
			}
		})
	}
	return distinct(marks)
}

// marksMinded returns those that a record's edits conflict with.
func marksMinded(r *edit.Record) (marks []fieldMark) {
	for _, op := range r.Ops {
		op.Fields(func(f edit.Field, set bool) {
			marks = append(marks, fieldMark{f, markMerged})
			if op.Merge {
				marks = append(marks, fieldMark{f, markAdded})
			}
			if op.Merge && set {
				marks = append(marks, fieldMark{f, markPassed})
			}
		})
	}
	for _, f := range r.ReplacedArrays {
		marks = append(marks, fieldMark{f, markPassed})
	}
	return distinct(marks)
}

func distinct(marks []fieldMark) []fieldMark {
	slices.SortFunc(marks, func(a, b fieldMark) int {
		return cmp.Or(cmp.Compare(a.field, b.field), cmp.Compare(a.kind, b.kind))
	})
	return slices.Compact(marks)
}

// markOf returns nil if there is none.
func (s *source) markOf(tenant, key string, m fieldMark) *shardpb.Mark {
	return s.markNamed(tenant, m.name(tenant, key))
}

func (s *source) markNamed(tenant string, name []byte) *shardpb.Mark {
	stored := s.Get(s.Mark(tenant, name))
	if stored == nil {
		return nil
	}
	mark := &shardpb.Mark{}
	s.Check(mark.UnmarshalVT(stored))
	return mark
}

// ownMark returns that of a record, given its last write. Its base is that write, unless that was an edit.
func (s *source) ownMark(tenant, key string, last uint64) *shardpb.Mark {
	return rebased(s.markOf(tenant, key, recordsOwn), last)
}

func rebased(own *shardpb.Mark, last uint64) *shardpb.Mark {
	if own == nil || own.Latest != last {
		return &shardpb.Mark{Base: last}
	}
	return own
}

// writersOf returns the writes in a mark that may turn out to have made an item again.
func writersOf(m *shardpb.Mark) []uint64 {
	return append([]uint64{m.GetClient(), m.GetReplay()}, m.GetClientsBefore()...)
}

// lastForeign returns the last write in a mark that the item may not follow, or zero.
func (j judging) lastForeign(m *shardpb.Mark) (seq uint64) {
	seq = m.GetEarlierClient()
	for _, writer := range writersOf(m) {
		if writer > seq && !j.mayFollowWrite(writer) {
			seq = writer
		}
	}
	return seq
}

func (j judging) mayFollowWrite(seq uint64) bool {
	return seq <= j.fork || j.mayFollow(j.remadeBy(j.item.Write.Tenant, seq))
}

// beneathEdits returns the write that counts as replaced (order.go) if the item is made again over a record's edits, or
// zero if the record's last write was none. An edit replaces no write, so what came before it still shows.
func (j judging) beneathEdits(key string, last uint64) uint64 {
	if last <= j.fork {
		return 0
	}
	own := j.ownMark(j.item.Write.Tenant, key, last)
	if own.Base == last {
		return 0
	}
	return max(j.behind(own.Base), j.lastForeign(own))
}

// writesMet returns those that a replay would meet in a record, given its last. A put or a delete has no edits.
func (s *source) writesMet(tenant, key string, last uint64, edits *edit.Record) []uint64 {
	own := s.ownMark(tenant, key, last)
	if own.Base == last {
		return []uint64{last}
	}
	minded := []fieldMark{recordsOwn}
	if edits != nil {
		minded = marksMinded(edits)
	}
	seqs := []uint64{own.Base}
	for _, m := range minded {
		mark := s.markOf(tenant, key, m)
		seqs = append(seqs, writersOf(mark)...)
	}
	return seqs
}

// markedWatch returns a tenant's watch if its edits leave marks, and otherwise nil.
func (c *change) markedWatch(tenant string) *shardpb.Watch {
	if !c.state.Watching {
		return nil
	}
	if w := c.WatchOf(tenant); len(w.Periods) > 0 || w.Open > 0 {
		return w
	}
	return nil
}

// marker works out the marks of an entry that has its seq.
type marker struct {
	*source
	entry *shardpb.Entry
	watch *shardpb.Watch
	room  int64 // for more marks of fields
	// replayOf has the places in its tenant's order of the write that the entry replays.
	replayOf []judging
	follows  map[uint64]bool
}

// workOutMarks takes the stored records that a write replaces.
func (c *change) workOutMarks(e *shardpb.Entry, before [][]byte) {
	if !c.state.Watching || e.Asked == nil && !slices.ContainsFunc(e.Ops, isDelete) {
		return
	}
	watch := c.markedWatch(e.Tenant)
	if watch == nil {
		return
	}
	m := marker{source: &c.source, entry: e, watch: watch}
	m.room = mostMarks*int64(max(len(watch.Periods), 1)) - watch.Marks
	if e.Asked != nil && ledger.IsReplay(e) {
		m.noteReplay(watch)
	}
	edited := c.editedBy(e)
	for i, op := range e.Ops {
		if r := edited[op.Key]; r != nil {
			m.markEdits(r, keyspace.ParseRecord(before[i]).Seq)
		} else if isDelete(op) {
			m.unmark(op.Key)
		}
	}
}

func (m *marker) noteReplay(watch *shardpb.Watch) {
	m.follows = map[uint64]bool{}
	for i, r := range m.entry.Resolutions {
		if i > 0 && r.Beneath == nil { // Only the earlier attempts have that.
			continue
		}
		item := &shardpb.Item{}
		found := m.Load(m.Item(r.Item), item)
		item = m.original(item)
		if found && !ledger.IsRescued(item) {
			m.replayOf = append(m.replayOf, m.judging(item, watch))
		}
	}
}

// unmark drops a deleted record's own mark, so that those are no more than the records.
func (m *marker) unmark(key string) {
	if change := m.changeOf(key, recordsOwn); change.Was != nil {
		m.entry.Marks = append(m.entry.Marks, change)
	}
}

func (m *marker) changeOf(key string, mark fieldMark) *shardpb.MarkChange {
	name := mark.name(m.entry.Tenant, key)
	return &shardpb.MarkChange{Name: name, Was: m.markNamed(m.entry.Tenant, name)}
}

func (m *marker) markEdits(r *edit.Record, last uint64) {
	e := m.entry
	own := m.changeOf(r.Key, recordsOwn)
	own.Now = m.signed(rebased(own.Was, last))
	own.Now.Latest = e.Seq
	e.Marks = append(e.Marks, own)
	unmarked := false
	for _, mark := range marksLeft(r) {
		change := m.changeOf(r.Key, mark)
		// The ledger bounds what replays can mark, and they must not leave the items after them in doubt.
		change.Counted = change.Was == nil && !ledger.IsReplay(e)
		if change.Counted && m.room <= 0 {
			unmarked = true
			continue
		}
		if change.Counted {
			m.room--
		}
		change.Now = m.signed(change.Was)
		e.Marks = append(e.Marks, change)
	}
	if unmarked && merges(r) {
		own.Now.UnmarkedMerge = e.Seq
	} else if unmarked {
		own.Now.UnmarkedAdd = e.Seq
	}
}

// signed returns a mark with the entry's write added. Adds may be replayed in any order, and whatever may follow the
// latest of them may follow all. But if one of two has several places (attempts.go), neither may be the latest. The new
// one is then listed, as a retry is.
func (m *marker) signed(was *shardpb.Mark) *shardpb.Mark {
	now := cmp.Or(was.CloneVT(), &shardpb.Mark{})
	if m.replayOf == nil {
		m.addClient(now)
		return now
	}
	if _, known := m.follows[now.Replay]; !known {
		precedes := func(j judging) bool { return !j.mayFollowWrite(now.Replay) }
		m.follows[now.Replay] = !slices.ContainsFunc(m.replayOf, precedes)
	}
	if m.follows[now.Replay] {
		now.Replay = m.entry.Seq
	} else if len(m.replayOf) > 1 || m.replayOf[0].followsAnAttemptAt(now.Replay) {
		m.addClient(now)
	}
	return now
}

// keepMarks makes an entry's changes of marks, or with a sign of -1 takes them back.
func (c *change) keepMarks(e *shardpb.Entry, sign int64) {
	if len(e.Marks) == 0 {
		return
	}
	watch := c.markedWatch(e.Tenant)
	counted := int64(0)
	for _, change := range e.Marks {
		mark := change.Now
		if sign < 0 {
			mark = change.Was
		}
		if mark == nil || watch == nil { // Each region ends a watch in its own time.
			c.delete(c.Mark(e.Tenant, change.Name))
		} else {
			c.set(c.Mark(e.Tenant, change.Name), codec.Encode(mark))
		}
		if change.Counted {
			counted += sign
		}
	}
	if watch != nil && counted != 0 {
		watch.Marks += counted
		c.set(c.Named(schema.Watches, e.Tenant), codec.Encode(watch))
	}
}
