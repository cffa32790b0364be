package replica

import (
	"slices"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// position names an entry.
type position struct{ term, index uint64 }

// before is Raft's order of logs, by their last entries.
func (p position) before(q position) bool {
	return p.term < q.term || p.term == q.term && p.index < q.index
}

// raftLog is one replica's log. What is written to it can be read at once, and is durable after the
// host's next sync.
type raftLog struct {
	id    GroupID
	store *wal.Log
	head  *replicapb.Head

	slots       []wal.Slot              // one for each entry after the base
	recent      []*raftpb.Entry         // the last entries, at least all that are not applied or not written
	recentBytes int                     // of their data
	memberships []*replicapb.Membership // in entries that are not applied
	restarts    []loggedRestart         // likewise
	voids       []void                  // likewise
	// state has the membership, the lineage and the summary that were last saved. See saveHeadWith.
	state *replicapb.Applied
	// scraps are damaged records, which may have been this log's. They are kept until the replica is sound. See
	// scraps.go.
	scraps []wal.Scrap
	// fragments lie beyond a gap. See gap.go.
	fragments []*wal.Fragment
	// unreadable is the last entry that Raft has failed to read. A follower that needs it is sent a snapshot.
	unreadable uint64
}

func newRaftLog(id GroupID, store *wal.Log) *raftLog {
	return &raftLog{id: id, store: store, head: &replicapb.Head{}}
}

func (l *raftLog) last() position {
	if len(l.slots) == 0 {
		return position{l.head.BaseTerm, l.head.BaseIndex}
	}
	return position{l.slots[len(l.slots)-1].Term, l.head.BaseIndex + uint64(len(l.slots))}
}

func (l *raftLog) slot(index uint64) wal.Slot { return l.slots[index-l.head.BaseIndex-1] }

func (l *raftLog) holds(p position) bool {
	term, err := l.Term(p.index)
	return err == nil && term == p.term
}

// append writes entries, in place of any that it holds from their first index on.
func (l *raftLog) append(entries []*raftpb.Entry) {
	l.cut(entries[0].GetIndex())
	for _, e := range entries {
		l.slots = append(l.slots, wal.Slot{Term: e.GetTerm(), At: l.store.WriteEntry(l.id.inLog(), e, l.last().term)})
	}
	unapplied := len(l.restarts)
	l.remember(entries)
	if len(l.restarts) > unapplied {
		l.noteLastRestart()
	}
}

// noteLastRestart has every later head name the log's last Restart, applied or not. If damage took that entry, the
// entries after it would otherwise pass for those of the history before, which may have used the same terms (restartIDs
// in gap.go).
func (l *raftLog) noteLastRestart() {
	if l.head.RestartId = wal.LastRestartID(l.state.GetLineage()); len(l.restarts) > 0 {
		l.head.RestartId = l.restarts[len(l.restarts)-1].restartID
	}
}

func (l *raftLog) remember(entries []*raftpb.Entry) {
	l.recent, l.recentBytes = append(l.recent, entries...), l.recentBytes+dataBytes(entries)
	for _, e := range entries {
		if r := membershipIn(e); r != nil {
			l.memberships = append(l.memberships, r)
		} else if r := restartIn(e); r != nil && r.Lossy {
			l.restarts = append(l.restarts, loggedRestart{e.GetIndex(), r.restartID()})
		} else if v := voidIn(e); v != nil {
			l.voids = append(l.voids, *v)
		}
	}
}

// cut forgets the entries from index on.
func (l *raftLog) cut(index uint64) {
	if index > l.last().index {
		return
	}
	keep := index - l.head.BaseIndex - 1
	l.setRecent(l.recent[:max(0, len(l.recent)-len(l.slots[keep:]))])
	l.slots = l.slots[:keep]
	l.memberships = slices.DeleteFunc(l.memberships, func(r *replicapb.Membership) bool { return r.Index >= index })
	unapplied := len(l.restarts)
	l.restarts = slices.DeleteFunc(l.restarts, func(r loggedRestart) bool { return r.index >= index })
	if len(l.restarts) < unapplied {
		l.noteLastRestart()
	}
	l.voids = slices.DeleteFunc(l.voids, func(v void) bool { return v.index >= index })
}

// release notes what is applied, and lets go of the memory of the entries up to unneeded that can be read back.
func (l *raftLog) release(applied, unneeded uint64) {
	for i := l.firstRecent(); i <= unneeded && l.store.Readable(l.slot(i).At); i++ {
		l.recentBytes -= len(l.recent[0].GetData())
		l.recent[0], l.recent = nil, l.recent[1:]
	}
	l.memberships = slices.DeleteFunc(l.memberships, func(r *replicapb.Membership) bool { return r.Index <= applied })
	l.restarts = slices.DeleteFunc(l.restarts, func(r loggedRestart) bool { return r.index <= applied })
	l.voids = slices.DeleteFunc(l.voids, func(v void) bool { return v.index <= applied })
}

// backlogOver reports whether the committed entries after applied hold more than so many bytes.
//
// It is asked for every append, so it must not visit the backlog itself. A follower with 8 MiB of small entries to
// apply would spend more of its time on that than on applying them. It visits the few entries before and after the
// backlog instead.
func (l *raftLog) backlogOver(applied uint64, bytes int) bool {
	first, committed := l.firstRecent(), min(l.head.Commit, l.last().index)
	if l.recentBytes <= bytes || committed <= applied {
		return false
	}
	return l.recentBytes-dataBytes(l.recent[:applied+1-first])-dataBytes(l.recent[committed+1-first:]) > bytes
}

func (l *raftLog) setRecent(entries []*raftpb.Entry) {
	l.recent, l.recentBytes = entries, dataBytes(entries)
}

func (l *raftLog) firstRecent() uint64 { return l.last().index + 1 - uint64(len(l.recent)) }

// restartAt drops every entry, and has the log go on after base.
func (l *raftLog) restartAt(base *replicapb.Applied) {
	l.giveUp(l.fragments...)
	l.store.Clear(l.id.inLog())
	l.rebase(base)
}

// giveUp drops some of the log's fragments. If the group does not have their writes, they go to its ledger (rescue.go).
func (l *raftLog) giveUp(fragments ...*wal.Fragment) {
	for _, f := range fragments {
		l.adoptTerm(f.LastTerm()) // so that no entry which takes the place of one of them has its term
	}
	l.keep(givenUp, fragments...)
	l.fragments = slices.DeleteFunc(slices.Clone(l.fragments), func(f *wal.Fragment) bool {
		return slices.Contains(fragments, f)
	})
	l.keepFragments()
}

// rebase is restartAt for a log whose fragments may yet carry it on. The entries that are dropped may have been all
// that the log had of the membership and the lineage, so those are saved in the same record as the new base.
func (l *raftLog) rebase(base *replicapb.Applied) {
	l.cut(l.head.BaseIndex + 1)
	l.unreadable = 0
	l.head.BaseIndex = base.Index
	l.head.BaseTerm = base.Term
	l.head.Commit = base.Index
	l.saveHeadWith(base)
}

// alignWith makes a log that was just opened fit the state. Either may be ahead: checkpoints come
// in their own time, and a crash may fall between the steps of installing a snapshot or erasing a replica.
func (l *raftLog) alignWith(applied *replicapb.Applied) {
	at := position{applied.Term, applied.Index}
	l.adoptTerm(max(at.term, l.last().term))
	switch {
	case l.holds(at):
	case l.hasGap() && at.index > l.head.BaseIndex:
		l.skipGapTo(applied)
	case at.index < l.head.BaseIndex: // the store is too old for the log
		l.keep(givenUp, &wal.Fragment{Slots: l.slots})
		l.restartAt(applied)
	default:
		l.keep(replaced, &wal.Fragment{Slots: l.slots})
		l.restartAt(applied)
	}
	l.head.Commit = max(l.head.Commit, at.index)
	l.join()
	l.head.Commit = min(max(l.head.Commit, foundingIndex), l.last().index)
}

// skipGapTo has the log go on from a checkpoint that lies beyond a gap. The checkpoint may be damaged too, and the
// entries that it replaces may be the only other replica. So the log keeps those that are known to lead up to it, which
// a follower can then be sent, and the search of the logs (rebuild.go) takes in the rest.
func (l *raftLog) skipGapTo(checkpoint *replicapb.Applied) {
	base, kept := position{checkpoint.Term, checkpoint.Index}, []wal.Slot(nil)
	for base.index > l.head.BaseIndex+1 {
		i := slices.IndexFunc(l.fragments, func(f *wal.Fragment) bool {
			// One that has been read has been waiting, and its segments may be gone.
			return f.Entries == nil && f.TermAt(base.index) == base.term && f.TermFollowedBy(base.index) != 0
		})
		if i < 0 {
			break
		}
		f := l.fragments[i]
		kept = append(kept, f.Slots[base.index-f.First])
		base = position{f.TermFollowedBy(base.index), base.index - 1}
	}
	slices.Reverse(kept)
	l.keep(replaced, append(slices.Clip(l.fragments), &wal.Fragment{Slots: l.slots})...)
	l.rebase(&replicapb.Applied{
		Term: base.term, Index: base.index, Membership: checkpoint.Membership, Lineage: checkpoint.Lineage,
	})
	l.slots = kept
}

// adoptTerm raises the term to at least term. The replica may have voted in it and forgotten, so it
// gives no vote in it.
func (l *raftLog) adoptTerm(term uint64) {
	if term > l.head.Term || term == l.head.Term && l.head.Vote == raft.None {
		l.head.Term, l.head.Vote = term, nobody
	}
}

func (l *raftLog) saveHead() { l.store.WriteHead(l.id.inLog(), l.head) }

// saveHeadWith also saves which members and which history the log belongs to. That is in the store, but a replica
// that could not read it there would be taken for a stranger, and its log erased. Few heads have it,
// so it is written twice, a sector apart.
func (l *raftLog) saveHeadWith(applied *replicapb.Applied) {
	keys := applied
	if len(keys.Summary) == 0 { // They cannot be read or are abandoned, and are still there.
		keys = l.state
	}
	l.state = &replicapb.Applied{
		Membership: applied.Membership, Lineage: applied.Lineage, Summary: keys.GetSummary(),
		Reassembled: keys.GetReassembled(),
	}
	l.head.State = l.state
	if !l.hasGap() { // The last Restart may lie in the gap.
		l.noteLastRestart()
	}
	l.saveHead()
	l.store.WritePadding()
	l.saveHead()
	l.head.State = nil
}

// erase removes the log from the disk. If the head is kept, no crash can lose it before its successor's is written.
func (l *raftLog) erase(keepHead bool) {
	l.head.CaughtUp = false
	l.restartAt(&replicapb.Applied{})
	if !keepHead {
		l.store.Erase(l.id.inLog())
	}
}

// Entries implements raft.Storage, as do the methods below.
func (l *raftLog) Entries(lo, hi, maxSize uint64) ([]*raftpb.Entry, error) {
	if lo <= l.head.BaseIndex {
		return nil, raft.ErrCompacted
	}
	firstRecent := l.firstRecent()
	var entries []*raftpb.Entry
	for i, size := lo, uint64(0); i < hi; i++ {
		size += uint64(l.slot(i).At.Size)
		if size > maxSize && i > lo {
			break
		}
		if i >= firstRecent {
			entries = append(entries, l.recent[i-firstRecent])
			continue
		}
		e := l.store.ReadEntry(l.slot(i).At)
		if e == nil {
			l.unreadable = max(l.unreadable, i)
			return nil, raft.ErrCompacted // the one error that Raft survives
		}
		entries = append(entries, e)
	}
	return entries, nil
}

func (l *raftLog) Term(index uint64) (uint64, error) {
	switch {
	case index < l.head.BaseIndex:
		return 0, raft.ErrCompacted
	case index == l.head.BaseIndex:
		return l.head.BaseTerm, nil
	case index > l.last().index:
		return 0, raft.ErrUnavailable
	}
	return l.slot(index).Term, nil
}

func (l *raftLog) FirstIndex() (uint64, error) { return l.head.BaseIndex + 1, nil }
func (l *raftLog) LastIndex() (uint64, error)  { return l.last().index, nil }

// Snapshot never has one: snapshots are streamed beside Raft, not through it.
func (l *raftLog) Snapshot() (*raftpb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
