package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

// Raft takes two logs for the same up to any entry of one index and term. Two histories can break that:
//
//  1. a and b are started elsewhere, and go on with c. Their leader commits a Lossy Restart in term 10.
//  2. The originals restart too, and elect a in term 10. It appends an entry, and then hears c, which leads by now.
//  3. c has an entry of that index and term. So a would keep all of its own before that, and follow with other records.
//
// So an append also names the history of the entry that it follows. That misses the empty entry with which each leader
// begins its term, before its Restart. Either log may have one there, so every append names an anchor too.

// anchor describes what precedes an entry: the terms of all those from the last one that begins no term.
type anchor struct{ index, terms uint64 }

// anchorOf returns zero if nothing is known of what precedes the entry.
func (hs *historian) anchorOf(index uint64) anchor {
	if index == 0 || hs.termAt(index-1) == 0 {
		return anchor{}
	}
	from := index - 1
	for hs.beginsTerm(from) {
		from--
	}
	return anchor{from, hs.termsBetween(from, index)}
}

// termsBetween returns a hash of the terms from one index to just before another, or zero if one is not known.
func (hs *historian) termsBetween(from, end uint64) (hash uint64) {
	const multiplier = 1_000_003
	for index := from; index < end; index++ {
		term := hs.termAt(index)
		if term == 0 {
			return 0
		}
		hash = hash*multiplier + term
	}
	return hash
}

func (hs *historian) beginsTerm(index uint64) bool {
	before := hs.termAt(index - 1)
	return before != 0 && before != hs.termAt(index)
}

// lacksAnchor reports whether other entries precede an index here than its anchor describes.
func (hs *historian) lacksAnchor(a anchor, index uint64) bool {
	terms := hs.termsBetween(a.index, index)
	return a.index != 0 && terms != 0 && terms != a.terms
}

// termAt returns zero unless the entry is in the log, or was trimmed and is remembered as the last of its term.
func (hs *historian) termAt(index uint64) uint64 {
	if index >= hs.log.head.BaseIndex {
		term, _ := hs.log.Term(index)
		return term
	}
	for _, end := range hs.applied.TermEnds {
		if end.Index == index {
			return end.Term
		}
	}
	return 0
}

// historyAt returns the ID of the last Lossy Restart up to an index, or zero if that is not known.
func (hs *historian) historyAt(index uint64) uint64 {
	for _, r := range slices.Backward(hs.log.restarts) {
		if r.index <= index {
			return r.restartID
		}
	}
	lineage, indexes := hs.applied.Lineage, hs.applied.LineageIndexes
	for back := 1; back <= min(len(lineage), len(indexes)); back++ {
		if indexes[len(indexes)-back] <= index {
			return lineage[len(lineage)-back]
		}
	}
	return 0
}

// matchesFalsely reports whether the last entry that Raft would find in both an append and the log is of two histories.
func (hs *historian) matchesFalsely(m *raftpb.Message, history uint64, a anchor) bool {
	matched := position{m.GetLogTerm(), m.GetIndex()}
	unreadable := hs.holder.held != nil || hs.log.hasGap() // it may not know of all its Restarts
	if unreadable || m.GetTerm() < hs.term() || !hs.log.holds(matched) {
		return false
	}
	if hs.lacksAnchor(a, matched.index) {
		return true
	}
	for _, e := range m.Entries {
		next := position{e.GetTerm(), e.GetIndex()}
		if !hs.log.holds(next) {
			break
		}
		matched = next
		if r := restartIn(e); r != nil && r.Lossy {
			history = r.restartID()
		}
	}
	own := hs.historyAt(matched.index)
	if own == 0 && len(hs.applied.Lineage) > len(hs.applied.LineageIndexes) {
		return !hs.holdsRestartID(history) // Release 0.1.0 recorded which Restarts it applied, but not where.
	}
	return history != 0 && own != 0 && history != own
}
