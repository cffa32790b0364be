package wal

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Slot is what memory keeps of an entry that is on the disk.
type Slot struct {
	Term uint64
	At   Location
}

// Fragment is consecutive entries of a log.
type Fragment struct {
	First uint64
	Slots []Slot
	// Entries is nil as the log is replayed. Later it has one for each slot, which is nil if that has not been read.
	Entries []*raftpb.Entry
	// TermBefore is that of the entry that the first one followed, or zero if that is not known.
	TermBefore uint64
}

// LastIndex returns the index of the last entry.
func (f *Fragment) LastIndex() uint64 { return f.First + uint64(len(f.Slots)) - 1 }

// LastTerm returns the term of the last entry, which must exist.
func (f *Fragment) LastTerm() uint64 { return f.Slots[len(f.Slots)-1].Term }

// TermAt returns zero for an index that the fragment lacks.
func (f *Fragment) TermAt(index uint64) uint64 {
	if i := index - f.First; i < uint64(len(f.Slots)) {
		return f.Slots[i].Term
	}
	return 0
}

// TermFollowedBy returns the term of the entry before an index, or zero if that is not known.
func (f *Fragment) TermFollowedBy(index uint64) uint64 {
	if index == f.First {
		return f.TermBefore
	}
	return f.TermAt(index - 1)
}

// Split returns the entries before an index, which is from the first to one past the last, and the rest.
func (f *Fragment) Split(index uint64) (before, rest *Fragment) {
	n := index - f.First
	before = &Fragment{f.First, f.Slots[:n:n], f.Entries[:n:n], f.TermBefore}
	rest = &Fragment{index, f.Slots[n:], f.Entries[n:], f.TermFollowedBy(index)}
	return before, rest
}

// Readable returns the stretches of a fragment that have been read.
func (f *Fragment) Readable() (pieces []*Fragment) {
	for len(f.Slots) > 0 {
		n := slices.Index(f.Entries, nil)
		if n < 0 {
			return append(pieces, f)
		}
		if piece, _ := f.Split(f.First + uint64(n)); n > 0 {
			pieces = append(pieces, piece)
		}
		_, f = f.Split(f.First + uint64(n) + 1)
	}
	return pieces
}

// Readable returns the stretches of some fragments that have been read.
func Readable(fragments []*Fragment) (pieces []*Fragment) {
	for _, f := range fragments {
		pieces = append(pieces, f.Readable()...)
	}
	return pieces
}

func holdsEntry(fragments []*Fragment, term, index uint64) bool {
	return slices.ContainsFunc(fragments, func(f *Fragment) bool { return f.TermAt(index) == term })
}

// withEntry adds an entry to the fragment that it begins or carries on, unless some fragment has it.
func withEntry(fragments []*Fragment, e *raftpb.Entry, termBefore uint64, at Location) []*Fragment {
	if holdsEntry(fragments, e.GetTerm(), e.GetIndex()) {
		return fragments
	}
	i := slices.IndexFunc(fragments, func(f *Fragment) bool {
		return f.LastTerm() == termBefore && f.LastIndex() == e.GetIndex()-1
	})
	if i < 0 {
		i, fragments = len(fragments), append(fragments, &Fragment{First: e.GetIndex(), TermBefore: termBefore})
	}
	f := fragments[i]
	f.Slots, f.Entries = append(f.Slots, Slot{e.GetTerm(), at}), append(f.Entries, e)
	return fragments
}
