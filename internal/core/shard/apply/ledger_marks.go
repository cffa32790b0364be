package apply

import (
	"cmp"
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/rules"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/edit"
)

// MostMarks bounds the marks of one tenant's fields after one takeover, at about 5 MB. Past it, the record's own mark
// says that some field lacks one. A stranded edit that might have minded that is in doubt, and must be forced.
const MostMarks = 100_000

// marksLeft returns those that a record's edits leave on its fields.
func marksLeft(r *edit.Record) (marks []rules.FieldMark) {
	for _, op := range r.Ops {
		op.Fields(func(f edit.Field, set bool) {
			switch {
			case set && op.Sets():
				marks = append(marks, rules.FieldMark{Field: f, Kind: rules.MarkMerged})
			case set:
				marks = append(marks, rules.FieldMark{Field: f, Kind: rules.MarkAdded})
			case f != edit.Root:
				marks = append(marks, rules.FieldMark{Field: f, Kind: rules.MarkPassed})
			}
		})
	}
	return rules.Distinct(marks)
}

// markedWatch returns a tenant's watch if its edits leave marks, and otherwise nil.
func (c *Change) markedWatch(tenant string) *shardpb.Watch {
	if !c.State.Watching {
		return nil
	}
	if w := c.WatchOf(tenant); len(w.Periods) > 0 || w.Open > 0 {
		return w
	}
	return nil
}

// marker works out the marks of an entry that has its seq.
type marker struct {
	*rules.Source
	entry *shardpb.Entry
	watch *shardpb.Watch
	room  int64 // for more marks of fields
	// replayOf has the places in its tenant's order of the write that the entry replays.
	replayOf []rules.Judging
	follows  map[uint64]bool
}

// workOutMarks takes the stored records that a write replaces.
func (c *Change) workOutMarks(e *shardpb.Entry, before [][]byte) {
	if !c.State.Watching || e.Asked == nil && !slices.ContainsFunc(e.Ops, rules.IsDelete) {
		return
	}
	watch := c.markedWatch(e.Tenant)
	if watch == nil {
		return
	}
	m := marker{Source: &c.Source, entry: e, watch: watch}
	m.room = MostMarks*int64(max(len(watch.Periods), 1)) - watch.Marks
	if e.Asked != nil && ledger.IsReplay(e) {
		m.noteReplay(watch)
	}
	edited := c.EditedBy(e)
	for i, op := range e.Ops {
		if r := edited[op.Key]; r != nil {
			m.markEdits(r, keyspace.ParseRecord(before[i]).Seq)
		} else if rules.IsDelete(op) {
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
		item = m.Original(item)
		if found && !ledger.IsRescued(item) {
			m.replayOf = append(m.replayOf, m.Judging(item, watch))
		}
	}
}

// unmark drops a deleted record's own mark, so that those are no more than the records.
func (m *marker) unmark(key string) {
	if change := m.changeOf(key, rules.RecordsOwn); change.Was != nil {
		m.entry.Marks = append(m.entry.Marks, change)
	}
}

func (m *marker) changeOf(key string, mark rules.FieldMark) *shardpb.MarkChange {
	name := mark.Name(m.entry.Tenant, key)
	return &shardpb.MarkChange{Name: name, Was: m.MarkNamed(m.entry.Tenant, name)}
}

func (m *marker) markEdits(r *edit.Record, last uint64) {
	e := m.entry
	own := m.changeOf(r.Key, rules.RecordsOwn)
	own.Now = m.signed(rules.Rebased(own.Was, last))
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
	if unmarked && rules.Merges(r) {
		own.Now.UnmarkedMerge = e.Seq
	} else if unmarked {
		own.Now.UnmarkedAdd = e.Seq
	}
}

// signed returns a mark with the entry's write added. Adds may be replayed in any order, and whatever may follow the
// latest of them may follow all. But if one of two has several places (rules/ledger_attempts.go), neither may be the latest. The new
// one is then listed, as a retry is.
func (m *marker) signed(was *shardpb.Mark) *shardpb.Mark {
	now := cmp.Or(was.CloneVT(), &shardpb.Mark{})
	if m.replayOf == nil {
		m.addClient(now)
		return now
	}
	if _, known := m.follows[now.Replay]; !known {
		precedes := func(j rules.Judging) bool { return !j.MayFollowWrite(now.Replay) }
		m.follows[now.Replay] = !slices.ContainsFunc(m.replayOf, precedes)
	}
	if m.follows[now.Replay] {
		now.Replay = m.entry.Seq
	} else if len(m.replayOf) > 1 || m.replayOf[0].FollowsAnAttemptAt(now.Replay) {
		m.addClient(now)
	}
	return now
}

// keepMarks makes an entry's changes of marks, or with a sign of -1 takes them back.
func (c *Change) keepMarks(e *shardpb.Entry, sign int64) {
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
			c.Set(c.Mark(e.Tenant, change.Name), codec.Encode(mark))
		}
		if change.Counted {
			counted += sign
		}
	}
	if watch != nil && counted != 0 {
		watch.Marks += counted
		c.storeWatch(e.Tenant, watch)
	}
}

// listEdits is for a new item.
func (c *Change) listEdits(item *shardpb.Item) {
	w, own := item.Write, ledger.PlaceOf(item)
	if w.Asked == nil || w.Seq == 0 {
		return
	}
	edited := c.EditedBy(w)
	for i, op := range w.Ops {
		if edited[op.Key] == nil {
			continue
		}
		listing := func(m rules.FieldMark, p keyspace.WritePlace) []byte {
			return c.StrandedMark(w.Tenant, m.Name(w.Tenant, op.Key), p)
		}
		for _, m := range append(marksLeft(edited[op.Key]), rules.RecordsOwn) {
			c.Set(listing(m, own), listed)
		}
		if asBase := listing(rules.RecordsBase, own); c.Get(asBase) != nil { // The next edit was filed first.
			c.delete(asBase)
		}
		if i >= len(w.Undo.GetBefore()) {
			continue
		}
		if found := keyspace.ParseRecord(w.Undo.Before[i]).Place(); c.Get(listing(rules.RecordsOwn, found)) == nil {
			c.Set(listing(rules.RecordsBase, found), listed)
		}
	}
}

// listed is not empty, so that a get can tell it from nothing.
var listed = []byte{1}
