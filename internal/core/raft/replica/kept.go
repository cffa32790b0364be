package replica

import (
	"cmp"
	"iter"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// An entry can leave a log before any checkpoint has replaced it: it lies beyond a gap, its store is too old for it, a
// start could not read it, or its replica is erased. It may be the only sound copy of a write. One rule covers them all:
//
//	An entry that leaves a log stays where it is on the disk, and can be asked for, until its replica is sound.
//
// The log's head lists the stretches of the disk that hold such entries, so a restart forgets none. A segment that a head
// lists is retired like any other, but is then neither deleted nor used again. Keeping therefore needs no room on a full
// disk, and a replica that is stuck holds a few segments, however much the node's other groups write.
//
// Nothing else is kept in memory. A worker reads the stretches for whoever needs them: a replica with a gap (gap.go),
// the search for a damaged value (rebuild.go), a start, and the ledger (rescue.go).

// Why entries are kept.
const (
	// replaced entries made way for a snapshot or a checkpoint.
	replaced = replicapb.Kept_REPLACED
	// beyondGap are the log's fragments.
	beyondGap = replicapb.Kept_BEYOND_GAP
	// givenUp entries may be acknowledged writes that the group has gone on without.
	givenUp = replicapb.Kept_GIVEN_UP
	// overtaken entries are given up too, and fill no gap. The log has gone on since, perhaps in the same terms.
	overtaken = replicapb.Kept_OVERTAKEN
	// unreadable entries are damaged, and fill no gap either. Some of their proposals may be intact (salvage.go).
	unreadable = replicapb.Kept_UNREADABLE
)

// needRescue are the kept entries whose writes the group may lack.
var needRescue = []replicapb.Kept_Reason{givenUp, overtaken, unreadable}

// fillGaps are the kept entries that other replicas may be sent. The fragments are in memory.
var fillGaps = []replicapb.Kept_Reason{replaced, givenUp}

func locationAt(position uint64) location {
	return location{segment: uint32(position >> 32), offset: uint32(position)}
}

// keep must come before any record that drops the fragments' entries.
func (l *raftLog) keep(why replicapb.Kept_Reason, fragments ...*fragment) {
	if stretches := l.stretchesOf(why, fragments); len(stretches) > 0 {
		l.setKept(slices.Concat(l.head.Kept, stretches))
	}
}

// keepFragments must follow every change to the log's fragments.
func (l *raftLog) keepFragments() {
	if others := keptFor(l.head.Kept, replaced, givenUp, overtaken, unreadable); l.hasGap() || len(others) < len(l.head.Kept) {
		l.setKept(append(others, l.stretchesOf(beyondGap, l.fragments)...))
	}
}

// setKept lists each stretch once, since every start may find the same damage.
func (l *raftLog) setKept(stretches []*replicapb.Kept) {
	l.head.Kept = nil
	for _, k := range stretches {
		covers := func(old *replicapb.Kept) bool {
			return (old.Reason == k.Reason || old.Reason == overtaken && k.Reason != beyondGap) && old.From <= k.From && k.To <= old.To
		}
		if !slices.ContainsFunc(l.head.Kept, covers) {
			l.head.Kept = append(l.head.Kept, k)
		}
	}
	l.saveHead()
}

func (l *raftLog) stretchesOf(why replicapb.Kept_Reason, fragments []*fragment) (stretches []*replicapb.Kept) {
	for _, f := range fragments {
		var k *replicapb.Kept
		for i := range f.slots {
			if f.slots[i].at.segment == 0 { // it came from another replica, or was put together
				f.slots[i].at = l.store.writeEntryAs(recordKept, l.id, f.entries[i], f.termFollowedBy(f.first+uint64(i)))
			}
			k = widen(k, f.slots[i].at)
		}
		if k != nil {
			k.Reason, k.Lineage = why, lineageOf(l.head, l.state)
			stretches = append(stretches, k)
		}
	}
	return stretches
}

// lineageOf returns the history of a log's entries. If damage has taken every head that had the state, its last restart ID is
// still known. Without that the entries would seem to be from before a loss, and writes that were never committed would be filed.
func lineageOf(head *replicapb.Head, state *replicapb.Applied) []uint64 {
	if id := head.GetRestartId(); id != 0 && !slices.Contains(state.GetLineage(), id) {
		return append(slices.Clip(state.GetLineage()), id)
	}
	return state.GetLineage()
}

// widen returns a stretch that takes in a record too. It may be given nil.
func widen(k *replicapb.Kept, at location) *replicapb.Kept {
	k = cmp.Or(k, &replicapb.Kept{From: at.position()})
	k.From, k.To = min(k.From, at.position()), max(k.To, at.position()+uint64(at.size))
	return k
}

func keptFor(kept []*replicapb.Kept, reasons ...replicapb.Kept_Reason) []*replicapb.Kept {
	return slices.DeleteFunc(slices.Clone(kept), func(k *replicapb.Kept) bool { return !slices.Contains(reasons, k.Reason) })
}

// recoverFragments gives a log that was just opened the fragments that it had when its node stopped. It blocks.
// Their segments may have been retired since, and a replay leaves those out.
func (l *raftLog) recoverFragments() {
	for k, found := range l.keptEntries(beyondGap) {
		if damaged, _ := l.store.salvage(l.id, k, found); len(damaged) > 0 {
			l.setKept(append(l.head.Kept, &replicapb.Kept{Reason: unreadable, From: k.From, To: k.To, Lineage: k.Lineage}))
		}
		// Joining takes fragments that are all read, or none.
		l.store.reader().fill(l.fragments...)
		l.keepUnreadable(l.fragments...)
		l.fragments = readable(l.fragments)
		for _, f := range found {
			covers := func(known *fragment) bool {
				return known.first <= f.first && known.termAt(f.last().index) == f.last().term
			}
			if !slices.ContainsFunc(l.fragments, covers) {
				l.fragments = append(l.fragments, f)
			}
		}
	}
}

// keeps reports whether some head lists a part of a segment.
func (s *logStore) keeps(segment uint32) bool {
	for _, kept := range s.kept {
		for _, k := range kept {
			if locationAt(k.From).segment <= segment && segment <= locationAt(k.To).segment {
				return true
			}
		}
	}
	return false
}

// readStretch gives use each segment of a stretch up to the stretch's end, and the place in it where the stretch begins.
// It reports whether the disk returned all their bytes. It blocks.
func (s *logStore) readStretch(k *replicapb.Kept, use func(data []byte, from location, salt uint64)) (whole bool) {
	whole = true
	for number := locationAt(k.From).segment; number <= locationAt(k.To).segment; number++ {
		data, salt, read := s.readFile(number)
		start := location{segment: number}.position()
		from, to := max(k.From, start)-start, min(k.To-start, uint64(len(data)))
		whole = whole && read
		use(data[:to], location{segment: number, offset: uint32(min(from, to))}, salt)
	}
	return whole
}

// readKept returns a group's intact entries in a stretch, and whether the disk returned all of its bytes. It blocks.
func (s *logStore) readKept(id GroupID, k *replicapb.Kept) (found []*fragment, whole bool) {
	whole = s.readStretch(k, func(data []byte, from location, salt uint64) {
		for at, body := range intactRecords(data, from, salt) {
			d := decoder{rest: body}
			if kind, group := d.number(), GroupID(d.number()); group == id && (kind == recordEntry || kind == recordKept) {
				found = withEntry(found, d.storedEntry(), d.number(), at)
			}
		}
	})
	return found, whole
}

func holdsEntry(fragments []*fragment, p position) bool {
	return slices.ContainsFunc(fragments, func(f *fragment) bool { return f.termAt(p.index) == p.term })
}

// withEntry adds an entry to the fragment that it begins or carries on, unless some fragment has it.
func withEntry(fragments []*fragment, e *raftpb.Entry, termBefore uint64, at location) []*fragment {
	if holdsEntry(fragments, position{e.GetTerm(), e.GetIndex()}) {
		return fragments
	}
	i := slices.IndexFunc(fragments, func(f *fragment) bool { return f.last() == position{termBefore, e.GetIndex() - 1} })
	if i < 0 {
		i, fragments = len(fragments), append(fragments, &fragment{first: e.GetIndex(), termBefore: termBefore})
	}
	f := fragments[i]
	f.slots, f.entries = append(f.slots, slot{e.GetTerm(), at}), append(f.entries, e)
	return fragments
}

// keptEntries returns what is kept of a log now, a stretch at a time. Ranging over it blocks.
func (l *raftLog) keptEntries(reasons ...replicapb.Kept_Reason) iter.Seq2[*replicapb.Kept, []*fragment] {
	reader, kept := l.store.reader(), keptFor(l.head.Kept, reasons...)
	return func(yield func(*replicapb.Kept, []*fragment) bool) {
		for _, k := range kept {
			if found, _ := reader.readKept(l.id, k); !yield(k, found) {
				return
			}
		}
	}
}

// tendKept runs once a tick. A replica that is ready has a leader with all that the group has, so no gap is left to fill.
func (lm *logMender) tendKept() {
	l := lm.log
	if len(l.head.Kept) == 0 && len(lm.host.unfiled[lm.id]) == 0 || !lm.status.Ready || !lm.rescued(lm.status.Leader) || lm.repairer.repair.damaged > 0 || len(lm.keys.Damage()) > 0 {
		return
	}
	l.setKept(nil)
	lm.host.syncer.request()
	lm.host.turnSoon()
}
