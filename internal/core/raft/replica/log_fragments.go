package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// endOf returns the position of a fragment's last entry.
func endOf(f *wal.Fragment) position {
	return position{f.LastTerm(), f.LastIndex()}
}

// continuation returns the index from which a fragment is known to carry the log on, or zero.
//
// That an entry has the next index is not enough. The log may end in an entry that a later leader replaced, and the
// record that replaced it may be the one that is damaged.
func (l *raftLog) continuation(f *wal.Fragment) uint64 {
	commit := min(l.head.Commit, l.last().index)
	for i := min(l.last().index, f.LastIndex()); i >= max(f.First, l.head.BaseIndex); i-- {
		if l.holds(position{f.TermAt(i), i}) {
			if i < commit {
				return 0
			}
			return i + 1
		}
	}
	before, first := f.First-1, f.Slots[0].Term
	if term, err := l.Term(before); err == nil && (before == commit && term <= first || before > commit && (term == first || term == f.TermBefore)) {
		return f.First
	}
	return 0
}

// join adds to the log whatever fragments carry it on, and drops those that would not make it any better.
func (l *raftLog) join() {
	for i := 0; i < len(l.fragments); i++ {
		f := l.fragments[i]
		if l.last().before(endOf(f)) {
			from := l.continuation(f)
			if from == 0 {
				continue
			}
			l.cut(from)
			if f.Entries != nil {
				l.append(f.Entries[from-f.First:])
			} else {
				l.slots = append(l.slots, f.Slots[from-f.First:]...)
			}
			l.adoptTerm(l.last().term)
		}
		l.fragments, i = slices.Delete(l.fragments, i, i+1), -1
	}
}

// load makes the entries after applied the unapplied ones. It is given those from there or earlier that are no longer
// in memory, and reports whether none is missing. One that could not be read makes a gap.
func (l *raftLog) load(applied *replicapb.Applied, older *wal.Fragment) (whole bool) {
	if applied.Index < l.head.BaseIndex {
		l.alignWith(applied)
		return false
	}
	all := l.from(max(min(older.First, applied.Index+1), l.head.BaseIndex+1))
	for i, e := range all.Entries {
		if index := all.First + uint64(i); e == nil && older.TermAt(index) == all.Slots[i].Term {
			all.Entries[i] = older.Entries[index-older.First]
		}
	}
	before, unapplied := all.Split(applied.Index + 1)
	l.setRecent(nil)
	l.memberships = nil
	l.restarts = nil
	l.voids = nil
	if pieces := before.Readable(); len(pieces) > 0 && pieces[len(pieces)-1].LastIndex() == applied.Index {
		l.setRecent(slices.Clone(pieces[len(pieces)-1].Entries))
	}
	l.keepUnreadable(append([]*wal.Fragment{unapplied}, l.fragments...)...)
	pieces, kept := unapplied.Readable(), 0
	if len(pieces) > 0 && pieces[0].First == unapplied.First {
		l.remember(pieces[0].Entries)
		pieces, kept = pieces[1:], len(pieces[0].Slots)
	}
	l.slots = l.slots[:len(l.slots)-len(unapplied.Slots)+kept]
	l.head.Commit = min(l.head.Commit, l.last().index)
	l.fragments = append(pieces, wal.Readable(l.fragments)...)
	l.keepFragments()
	return kept == len(unapplied.Slots)
}

// readAtStart reads what load needs, and the fragments. It blocks.
func (l *raftLog) readAtStart(applied uint64) (unapplied *wal.Fragment) {
	unapplied = l.from(applied + 1)
	l.store.Reader().Fill(append([]*wal.Fragment{unapplied}, l.fragments...)...)
	return unapplied
}

func (l *raftLog) hasGap() bool { return len(l.fragments) > 0 }

// from returns a copy of the log from an index on, with the entries that are in memory.
func (l *raftLog) from(index uint64) *wal.Fragment {
	f := &wal.Fragment{First: index, Slots: slices.Clone(l.slots[index-l.head.BaseIndex-1:])}
	f.TermBefore, _ = l.Term(index - 1) // it is the base or later
	f.Entries = make([]*raftpb.Entry, len(f.Slots))
	n := min(len(f.Slots), len(l.recent))
	copy(f.Entries[len(f.Slots)-n:], l.recent[len(l.recent)-n:])
	return f
}
