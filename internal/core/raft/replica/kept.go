package replica

import (
	"iter"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// An entry can leave a log before any checkpoint has replaced it: it lies beyond a gap, its store is too old for it, a
// start could not read it, or its replica is erased. It may be the only sound copy of a write. One rule covers them
// all:
//
//	An entry that leaves a log stays where it is on the disk, and can be asked for, until its replica is sound.
//
// The log's head lists the stretches of the disk that hold such entries, so a restart forgets none. A segment that a
// head lists is retired like any other, but is then neither deleted nor used again. Keeping therefore needs no room on
// a full disk, and a replica that is stuck holds a few segments, however much the node's other groups write.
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
	// unreadable entries are damaged, and fill no gap either. Some of their proposals may be intact (wal/labels.go).
	unreadable = replicapb.Kept_UNREADABLE
)

// needRescue are the kept entries whose writes the group may lack.
var needRescue = []replicapb.Kept_Reason{givenUp, overtaken, unreadable}

// fillGaps are the kept entries that other replicas may be sent. The fragments are in memory.
var fillGaps = []replicapb.Kept_Reason{replaced, givenUp}

// keep must come before any record that drops the fragments' entries.
func (l *raftLog) keep(why replicapb.Kept_Reason, fragments ...*wal.Fragment) {
	if stretches := l.stretchesOf(why, fragments); len(stretches) > 0 {
		l.setKept(slices.Concat(l.head.Kept, stretches))
	}
}

// keepFragments must follow every change to the log's fragments.
func (l *raftLog) keepFragments() {
	if others := keptFor(l.head.Kept, replaced, givenUp, overtaken, unreadable); l.hasGap() ||
		len(others) < len(l.head.Kept) {
		l.setKept(append(others, l.stretchesOf(beyondGap, l.fragments)...))
	}
}

// setKept lists each stretch once, since every start may find the same damage.
func (l *raftLog) setKept(stretches []*replicapb.Kept) {
	l.head.Kept = nil
	for _, k := range stretches {
		covers := func(old *replicapb.Kept) bool {
			return (old.Reason == k.Reason || old.Reason == overtaken && k.Reason != beyondGap) && old.From <= k.From &&
				k.To <= old.To
		}
		if !slices.ContainsFunc(l.head.Kept, covers) {
			l.head.Kept = append(l.head.Kept, k)
		}
	}
	l.saveHead()
}

func (l *raftLog) stretchesOf(why replicapb.Kept_Reason, fragments []*wal.Fragment) (stretches []*replicapb.Kept) {
	for _, f := range fragments {
		var k *replicapb.Kept
		for i := range f.Slots {
			if f.Slots[i].At.Segment == 0 { // it came from another replica, or was put together
				f.Slots[i].At = l.store.WriteKept(l.id.inLog(), f.Entries[i], f.TermFollowedBy(f.First+uint64(i)))
			}
			k = wal.Extend(k, f.Slots[i].At)
		}
		if k != nil {
			k.Reason, k.Lineage = why, wal.LineageOf(l.head, l.state)
			stretches = append(stretches, k)
		}
	}
	return stretches
}

func keptFor(kept []*replicapb.Kept, reasons ...replicapb.Kept_Reason) []*replicapb.Kept {
	return slices.DeleteFunc(slices.Clone(kept), func(k *replicapb.Kept) bool { return !slices.Contains(reasons, k.Reason) })
}

// recoverFragments gives a log that was just opened the fragments that it had when its node stopped. It blocks.
// Their segments may have been retired since, and a replay leaves those out.
func (l *raftLog) recoverFragments() {
	for k, found := range l.keptEntries(beyondGap) {
		if damaged, _ := l.store.Salvage(l.id.inLog(), k, found); len(damaged) > 0 {
			l.setKept(append(l.head.Kept, &replicapb.Kept{Reason: unreadable, From: k.From, To: k.To, Lineage: k.Lineage}))
		}
		// Joining takes fragments that are all read, or none.
		l.store.Reader().Fill(l.fragments...)
		l.keepUnreadable(l.fragments...)
		l.fragments = wal.Readable(l.fragments)
		for _, f := range found {
			covers := func(known *wal.Fragment) bool {
				return known.First <= f.First && known.TermAt(f.LastIndex()) == f.LastTerm()
			}
			if !slices.ContainsFunc(l.fragments, covers) {
				l.fragments = append(l.fragments, f)
			}
		}
	}
}

// keptEntries returns what is kept of a log now, a stretch at a time. Ranging over it blocks.
func (l *raftLog) keptEntries(reasons ...replicapb.Kept_Reason) iter.Seq2[*replicapb.Kept, []*wal.Fragment] {
	reader, kept := l.store.Reader(), keptFor(l.head.Kept, reasons...)
	return func(yield func(*replicapb.Kept, []*wal.Fragment) bool) {
		for _, k := range kept {
			if found, _ := reader.ReadKept(l.id.inLog(), k); !yield(k, found) {
				return
			}
		}
	}
}

// tendKept runs once a tick. A replica that is ready has a leader with all that the group has, so no gap is left to
// fill.
func (lm *logMender) tendKept() {
	l := lm.log
	if len(l.head.Kept) == 0 && len(lm.host.unfiled[lm.id]) == 0 || !lm.status.Ready || !lm.rescued(lm.status.Leader) {
		return
	}
	sought := max(lm.repairer.progress.Damaged, lm.keys.DamageCount())
	if lm.purger.purging != nil { // The entries have been searched for those, and must not keep a deleted tenant's.
		sought -= lm.writtenOffCount()
	}
	if sought > 0 {
		return
	}
	l.setKept(nil)
	lm.host.syncer.request()
	lm.host.turnSoon()
}

// keepUnreadable must come between reading some fragments and dropping the entries that could not be read.
func (l *raftLog) keepUnreadable(fragments ...*wal.Fragment) {
	var stretches []*replicapb.Kept
	for _, f := range fragments {
		for i, e := range f.Entries {
			if e == nil {
				stretches = wal.WithUnreadable(stretches, f.Slots[i].At, wal.LineageOf(l.head, l.state))
			}
		}
	}
	if len(stretches) > 0 {
		l.setKept(slices.Concat(l.head.Kept, stretches))
	}
}

// logOfUnseen returns a log for a group of which the start read no record. All of them may lie where the disk refused
// to read.
func logOfUnseen(id GroupID, s *wal.Log) *raftLog {
	l := newRaftLog(id, s)
	if len(s.AtOpen.Unread) > 0 {
		l.setKept(s.AtOpen.Unread)
	}
	return l
}
