package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Damage to the log costs only the records that it hits. A start reads on past it (replay.go), and so finds each group's
// entries in fragments. Most join up again by themselves, since what was hit was another group's, or is in a checkpoint
// already. For the rest, the replica asks the group's other replicas for the entries in the gap, before it tells
// anyone how long its log is. Were it to cut its log off at the gap instead, three replicas that were each hit
// in a different entry would together lose all that came after the last of those.
//
// Any replica may be asked, whatever state it is in. Two logs that have an entry of the same index and term are the
// same up to there, so the first entry after the gap is all that is needed to tell whose entries are the right ones.

// fragment is consecutive entries of a log.
type fragment struct {
	first uint64
	slots []slot
	// entries has them in memory, once the fragment has proved to lie beyond a gap.
	entries []*raftpb.Entry
}

func (f *fragment) last() position {
	return position{f.slots[len(f.slots)-1].term, f.first + uint64(len(f.slots)) - 1}
}

// termAt returns zero for an index that the fragment lacks.
func (f *fragment) termAt(index uint64) uint64 {
	if i := index - f.first; i < uint64(len(f.slots)) {
		return f.slots[i].term
	}
	return 0
}

// continuation returns the index from which a fragment is known to carry the log on, or zero.
//
// That an entry has the next index is not enough. The log may end in an entry that a later leader replaced, and the
// record that replaced it may be the one that is damaged.
func (l *raftLog) continuation(f *fragment) uint64 {
	commit := min(l.head.Commit, l.last().index)
	for i := min(l.last().index, f.last().index); i >= max(f.first, l.head.BaseIndex); i-- {
		if l.holds(position{f.termAt(i), i}) {
			if i < commit {
				return 0
			}
			return i + 1
		}
	}
	before, first := f.first-1, f.slots[0].term
	if term, err := l.Term(before); err == nil && (before == commit && term <= first || before > commit && term == first) {
		return f.first
	}
	return 0
}

// join adds to the log whatever fragments carry it on, and drops those that would not make it any better.
func (l *raftLog) join() {
	for i := 0; i < len(l.fragments); i++ {
		f := l.fragments[i]
		if l.last().before(f.last()) {
			from := l.continuation(f)
			if from == 0 {
				continue
			}
			if l.cut(from); f.entries != nil {
				l.append(f.entries[from-f.first:])
			} else {
				l.slots = append(l.slots, f.slots[from-f.first:]...)
			}
			l.adoptTerm(l.last().term)
		}
		l.fragments, i = slices.Delete(l.fragments, i, i+1), -1
	}
}

// load reads the entries after applied into memory, so that applying never waits for the disk, and those of the
// fragments, whose segments may be retired while they wait. It reports whether it could. An entry that cannot be read
// makes a gap.
func (l *raftLog) load(applied *replicapb.Applied) (whole bool) {
	if applied.Index < l.head.BaseIndex {
		l.restartAt(position{applied.Term, applied.Index})
		return false
	}
	unapplied := l.from(applied.Index + 1)
	pieces := l.read(unapplied)
	l.recent, l.rosters, l.restarts = nil, nil, nil
	if len(pieces) > 0 && pieces[0].first == unapplied.first {
		l.remember(pieces[0].entries)
		pieces = pieces[1:]
	}
	l.slots = l.slots[:len(l.slots)-len(unapplied.slots)+len(l.recent)]
	l.head.Commit = min(l.head.Commit, l.last().index)
	for _, f := range l.fragments {
		pieces = append(pieces, l.read(f)...)
	}
	l.fragments = pieces
	return len(l.recent) == len(unapplied.slots)
}

// read returns the stretches of a fragment that can be read.
func (l *raftLog) read(f *fragment) (pieces []*fragment) {
	var piece *fragment
	for i, s := range f.slots {
		e := l.entryOf(f, f.first+uint64(i))
		if e == nil {
			piece = nil
			continue
		}
		if piece == nil {
			piece = &fragment{first: e.GetIndex()}
			pieces = append(pieces, piece)
		}
		piece.slots, piece.entries = append(piece.slots, s), append(piece.entries, e)
	}
	return pieces
}

func (l *raftLog) hasGap() bool { return len(l.fragments) > 0 }

// gapSearch is how far a replica has come in asking for what lies before its first fragment.
type gapSearch struct {
	busy    bool
	lacking []string // nodes that have answered without it
	turn    int
}

// fillGap runs once a tick while the log has a gap. It waits for the nodes that a comparison of logs would wait for.
func (g *Group) fillGap() {
	h, s, f := g.host, &g.gapSearch, g.log.fragments[0]
	others := without(g.fellows(), s.lacking...)
	up := slices.DeleteFunc(slices.Clone(others), func(node string) bool { return !h.want(node).up() })
	switch {
	case s.busy:
	case len(up) > 0:
		s.busy = true
		s.turn++
		node := up[s.turn%len(up)]
		request := &replicapb.GapRequest{
			Group: uint32(g.id), Index: f.first, Term: f.slots[0].term, Commit: g.log.head.Commit, Mark: lastMark(g.applied.Lineage),
		}
		h.gaps.Ask(h.peer(node).address, request, h.m.Now().Add(repairWait), func(reply *replicapb.GapReply) {
			if s.busy = false; reply != nil && !h.closed && !g.erasing {
				g.receiveGap(node, f, reply)
			}
		})
	case len(others) == 0 && (len(s.lacking) > 0 || g.placement != nil) || h.Vouched() || g.unplaced():
		g.dropFragment()
	}
}

func (g *Group) receiveGap(from string, f *fragment, reply *replicapb.GapReply) {
	var found []*raftpb.Entry
	var slots []slot
	for i, encoded := range slices.Backward(reply.Entries) {
		d := decoder{rest: encoded}
		e := d.entry(f.first - 1 - uint64(i))
		if d.bad {
			return
		}
		found, slots = append(found, e), append(slots, slot{term: e.GetTerm()})
	}
	switch {
	case len(found) > 0:
		f.first, f.slots, f.entries = found[0].GetIndex(), append(slots, f.slots...), append(found, f.entries...)
		g.gapSearch.lacking = nil
		if g.log.join(); !g.log.hasGap() {
			g.logger().Info("filled the gap in the log", "from", from, "last", g.log.last().index)
		}
	case reply.Leading: // it has all that was ever committed, and will send that
		g.dropFragment()
	default:
		g.gapSearch.lacking = append(g.gapSearch.lacking, from)
	}
}

// dropFragment gives up entries that cannot be applied, since no replica has those before them in its log.
func (g *Group) dropFragment() {
	f := g.log.fragments[0]
	g.logger().Warn("no other replica's log can fill a gap in this one; going on as from an old disk", "first", f.first, "last", f.last().index)
	g.log.fragments, g.gapSearch.lacking = g.log.fragments[1:], nil
}

func (h *Host) answerGap(_ machine.Sender, request *replicapb.GapRequest, answer func(*replicapb.GapReply)) {
	reply := &replicapb.GapReply{}
	defer answer(reply)
	g := h.groups[GroupID(request.Group)]
	if g == nil || h.closed || g.erasing {
		return
	}
	if reply.Leading = g.status.Leading; !g.holdsMark(request.Mark) && !g.stateless {
		return // a rival history may have used the same terms
	}
	l := g.log
	for _, f := range append([]*fragment{l.from(l.head.BaseIndex + 1)}, l.fragments...) {
		// Entries of one term are all one leader's, so the one before will also do if it is of that term.
		if f.termAt(request.Index) != request.Term && f.termAt(request.Index-1) != request.Term {
			continue
		}
		for i, size := request.Index-1, 0; i >= f.first && i > request.Commit && size < repairBytes; i-- {
			e := l.entryOf(f, i)
			if e == nil {
				break
			}
			reply.Entries, size = append(reply.Entries, appendEntry(nil, e)), size+len(e.GetData())
		}
		if len(reply.Entries) > 0 {
			return
		}
	}
}

// entryOf returns an entry of a fragment, or nil if it cannot be read.
func (l *raftLog) entryOf(f *fragment, index uint64) *raftpb.Entry {
	if f.entries != nil {
		return f.entries[index-f.first]
	}
	if s := f.slots[index-f.first]; index < l.firstRecent() || index > l.last().index || l.slot(index) != s {
		return l.store.readEntry(s.at)
	}
	return l.recent[index-l.firstRecent()]
}

// from returns the log's own entries from an index on, as a fragment.
func (l *raftLog) from(index uint64) *fragment {
	return &fragment{first: index, slots: l.slots[index-l.head.BaseIndex-1:]}
}
