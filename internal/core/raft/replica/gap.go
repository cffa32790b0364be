package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Damage to the log costs only the records that it hits. A start reads on past it (replay.go), and so finds each group's
// entries in fragments. Most join up again by themselves, since what was hit was another group's, or is in a checkpoint
// already. For the rest, the replica asks the group's other replicas for the entries in the gap, before it tells
// anyone how long its log is. Were it to cut its log off at the gap instead, three replicas that were each hit
// in a different entry would together lose all that came after the last of those.
//
// Any replica may be asked, whatever state it is in. Two logs of one history that have an entry of the same index and term are the
// same up to there, so the first entry after the gap is all that is needed to tell whose entries are the right ones.
//
// The others may have the gap's entries only in their checkpoints, and then it cannot be filled. But this replica may have
// the only copy of the last entries beyond it. So it sends those along, and a replica whose log they carry on takes them.
// What is still beyond a gap after that is given up, and its writes go to the ledger (rescue.go).

// fragment is consecutive entries of a log.
type fragment struct {
	first uint64
	slots []slot
	// entries is nil as the log is replayed. Later it has one for each slot, which is nil if that has not been read.
	entries []*raftpb.Entry
	// termBefore is that of the entry that the first one followed, or zero if that is not known.
	termBefore uint64
}

// logMender fills the gaps in a replica's log, and rescues the writes in entries that the log has given up.
type logMender struct {
	*Group

	gapSearch gapSearch
	rescue    rescue
	filing    filing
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

// termFollowedBy returns the term of the entry before an index, or zero if that is not known.
func (f *fragment) termFollowedBy(index uint64) uint64 {
	if index == f.first {
		return f.termBefore
	}
	return f.termAt(index - 1)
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
	if term, err := l.Term(before); err == nil && (before == commit && term <= first || before > commit && (term == first || term == f.termBefore)) {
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

// load makes the entries after applied the unapplied ones. It is given those from there or earlier that are no longer in
// memory, and reports whether none is missing. One that could not be read makes a gap.
func (l *raftLog) load(applied *replicapb.Applied, older *fragment) (whole bool) {
	if applied.Index < l.head.BaseIndex {
		l.alignWith(applied)
		return false
	}
	all := l.from(max(min(older.first, applied.Index+1), l.head.BaseIndex+1))
	for i, e := range all.entries {
		if index := all.first + uint64(i); e == nil && older.termAt(index) == all.slots[i].term {
			all.entries[i] = older.entries[index-older.first]
		}
	}
	before, unapplied := all.split(applied.Index + 1)
	l.setRecent(nil)
	l.memberships, l.restarts, l.voids = nil, nil, nil
	if pieces := before.readable(); len(pieces) > 0 && pieces[len(pieces)-1].last().index == applied.Index {
		l.setRecent(slices.Clone(pieces[len(pieces)-1].entries))
	}
	l.keepUnreadable(append([]*fragment{unapplied}, l.fragments...)...)
	pieces, kept := unapplied.readable(), 0
	if len(pieces) > 0 && pieces[0].first == unapplied.first {
		l.remember(pieces[0].entries)
		pieces, kept = pieces[1:], len(pieces[0].slots)
	}
	l.slots = l.slots[:len(l.slots)-len(unapplied.slots)+kept]
	l.head.Commit = min(l.head.Commit, l.last().index)
	l.fragments = append(pieces, readable(l.fragments)...)
	l.keepFragments()
	return kept == len(unapplied.slots)
}

// readAtStart reads what load needs, and the fragments. It blocks.
func (l *raftLog) readAtStart(applied uint64) (unapplied *fragment) {
	unapplied = l.from(applied + 1)
	l.store.reader().fill(append([]*fragment{unapplied}, l.fragments...)...)
	return unapplied
}

// fill reads the entries that some fragments lack, as far as it can, and closes the reader. It blocks.
func (s *logStore) fill(fragments ...*fragment) {
	defer func() { _ = s.close() }()
	for _, f := range fragments {
		if f.entries == nil {
			f.entries = make([]*raftpb.Entry, len(f.slots))
		}
		for i, e := range f.entries {
			if e == nil {
				f.entries[i] = s.openAndRead(f.slots[i].at)
			}
		}
	}
}

// split returns the entries before an index, which is from the first to one past the last, and the rest.
func (f *fragment) split(index uint64) (before, rest *fragment) {
	n := index - f.first
	return &fragment{f.first, f.slots[:n:n], f.entries[:n:n], f.termBefore}, &fragment{index, f.slots[n:], f.entries[n:], f.termFollowedBy(index)}
}

// readable returns the stretches of a fragment that have been read.
func (f *fragment) readable() (pieces []*fragment) {
	for len(f.slots) > 0 {
		n := slices.Index(f.entries, nil)
		if n < 0 {
			return append(pieces, f)
		}
		if piece, _ := f.split(f.first + uint64(n)); n > 0 {
			pieces = append(pieces, piece)
		}
		_, f = f.split(f.first + uint64(n) + 1)
	}
	return pieces
}

func readable(fragments []*fragment) (pieces []*fragment) {
	for _, f := range fragments {
		pieces = append(pieces, f.readable()...)
	}
	return pieces
}

func (l *raftLog) hasGap() bool { return len(l.fragments) > 0 }

// gapSearch is how far a replica has come in asking for what lies before its first fragment.
type gapSearch struct {
	busy    bool
	lacking []string // nodes that have answered without it
	scraps  [][]byte // what those sent instead
	rivals  int      // how many of those are of another history
	turn    int
	// overheard is the newest membership that another replica has reported meanwhile.
	overheard *replicapb.Membership
}

// overhear takes all that a replica with a gap can use of a report, which it may not answer yet.
func (s *gapSearch) overhear(r *replicapb.Report) {
	if r.GetMembership().GetIndex() > s.overheard.GetIndex() {
		s.overheard = r.Membership
	}
}

// gapDonors lists the nodes to ask for a gap's entries.
//
// The damage may have taken every membership too. The replica cannot wait for its placement to name the others: that comes
// from the directory, which after a restart waits for this node's report if it is a voter. So it asks those that wait for it.
func (lm *logMender) gapDonors() []string {
	if known := lm.repairer.fellows(); len(known) > 0 {
		return known
	}
	return without(lm.gapSearch.overheard.GetVoters(), lm.host.name)
}

// fillGap runs once a tick while the log has a gap. It waits for the nodes that a comparison of logs would wait for.
func (lm *logMender) fillGap() {
	h, s, f := lm.host, &lm.gapSearch, lm.log.fragments[0]
	others := without(lm.gapDonors(), s.lacking...)
	up := slices.DeleteFunc(slices.Clone(others), func(node string) bool { return !h.want(node).up() })
	switch {
	case s.busy:
	case len(up) > 0:
		s.busy = true
		s.turn++
		node := up[s.turn%len(up)]
		request := &replicapb.GapRequest{
			Group: uint32(lm.id), Index: f.first, Term: f.slots[0].term, Commit: lm.log.head.Commit, RestartIds: lm.restartIDs(),
		}
		request.TailIndex, request.Tail = f.tail()
		request.TermBefore, request.TailTermBefore = f.termBefore, f.termFollowedBy(request.TailIndex)
		h.gaps.Ask(h.peer(node).address, request, h.m.Now().Add(repairWait), func(reply *replicapb.GapReply) {
			if s.busy = false; reply != nil && !h.closed && !lm.eraser.erasing {
				lm.receiveGap(node, f, reply)
			}
		})
	case len(others) == 0 && len(s.lacking) > 0 && s.rivals == len(s.lacking):
		lm.dropFragments(lm.log.fragments...)
	case len(others) == 0 && (len(s.lacking) > 0 || lm.placement != nil) || h.Vouched() || lm.verifier.unplaced() || lm.mayDropTorn(f):
		lm.dropFragments(f)
	}
}

// restartIDs returns that of the log's last Restart before its fragments, or zero, and then those of the Restarts in them.
// Only a log whose last Restart is one of these may fill a gap in this one, or take its last entries. To share an earlier one is not enough:
//
//  1. The group goes back to older disks, makes a Restart, and uses term 6 again.
//  2. A newer disk returns with a gap, and beyond it acknowledged writes of the former term 6.
//  3. The group fills the gap, Restart and all. Those writes now pass for its own: they are never filed, and may even be applied.
func (lm *logMender) restartIDs() []uint64 {
	l, inFragments := lm.log, lineageIn(nil, lm.log.fragments)
	committed, pending := lm.historian.lineage()
	var ids []uint64
	for _, id := range slices.Concat([]uint64{0}, l.state.GetLineage(), committed, pending, inFragments, []uint64{l.head.RestartId}) {
		if !slices.Contains(ids, id) {
			ids = append(ids, id)
		}
	}
	first := len(ids) - 1
	for first > 0 && slices.Contains(inFragments, ids[first]) {
		first--
	}
	return ids[first:]
}

// lineageIn extends a lineage by the Restarts in some fragments that it lacks.
func lineageIn(lineage []uint64, fragments []*fragment) []uint64 {
	for _, e := range entriesOf(fragments) {
		if r := restartIn(e); r != nil && !slices.Contains(lineage, r.restartID()) {
			lineage = extendLineage(lineage, r)
		}
	}
	return lineage
}

// dropFragments gives up entries that cannot be applied, since no replica has those before them in its log.
func (lm *logMender) dropFragments(all ...*fragment) {
	lm.logger().Warn("no other replica's log can fill a gap in this one; going on as from an old disk", "first", all[0].first, "last", all[len(all)-1].last().index)
	lm.gapSearch = gapSearch{turn: lm.gapSearch.turn}
	lm.log.giveUp(all...)
}

// tail encodes as many of the last entries as one message may carry.
func (f *fragment) tail() (first uint64, encoded [][]byte) {
	n := len(f.entries)
	for size := 0; n > 0 && size < inflightBytes; n-- {
		size += len(f.entries[n-1].GetData())
	}
	for _, e := range f.entries[n:] {
		encoded = append(encoded, appendEntry(nil, e))
	}
	return f.first + uint64(n), encoded
}

// decodeFragment returns nil if there are no entries, or if one is malformed.
func decodeFragment(first, termBefore uint64, encoded [][]byte) *fragment {
	f := &fragment{first: first, termBefore: termBefore}
	for i, bytes := range encoded {
		d := decoder{rest: bytes}
		e := d.entry(first + uint64(i))
		if d.bad {
			return nil
		}
		f.slots, f.entries = append(f.slots, slot{e.GetTerm(), location{size: uint32(len(bytes))}}), append(f.entries, e)
	}
	if len(f.slots) == 0 {
		return nil
	}
	return f
}

// adoptTail lengthens the log of a replica that has yet to compare logs, as an append from the entries' leader would have.
func (lm *logMender) adoptTail(f *fragment) {
	if l := lm.log; f != nil && !lm.verifier.compared && !lm.snapshotter.installing && l.last().before(f.last()) && l.continuation(f) != 0 {
		l.fragments = append(l.fragments, f)
		l.join()
		l.keepFragments()
	}
}

func (lm *logMender) receiveGap(from string, f *fragment, reply *replicapb.GapReply) {
	slices.Reverse(reply.Entries)
	switch found := decodeFragment(f.first-uint64(len(reply.Entries)), reply.TermBefore, reply.Entries); {
	case found != nil:
		lm.extendFragment(from, f, found)
	case reply.Leading && reply.OtherHistory:
		lm.dropFragments(lm.log.fragments...)
	case reply.Leading: // it has all that was ever committed, and will send that
		lm.dropFragments(f)
	default:
		if reply.OtherHistory {
			lm.gapSearch.rivals++
		}
		lm.gapSearch.lacking = append(lm.gapSearch.lacking, from)
		if len(reply.Scraps) > 0 {
			for _, body := range reply.Scraps {
				lm.gapSearch.scraps = append(lm.gapSearch.scraps, slices.Clone(body))
			}
			lm.combineScraps(from, f)
		}
	}
}

// extendFragment puts the entries that were found just before a fragment at its front.
func (lm *logMender) extendFragment(from string, f, found *fragment) {
	f.first, f.slots, f.entries = found.first, append(found.slots, f.slots...), append(found.entries, f.entries...)
	f.termBefore, lm.gapSearch = found.termBefore, gapSearch{turn: lm.gapSearch.turn}
	lm.log.join()
	lm.log.head.Commit = min(max(lm.log.head.Commit, foundingIndex), lm.log.last().index)
	lm.log.keepFragments()
	if !lm.log.hasGap() {
		lm.logger().Info("filled the gap in the log", "from", from, "last", lm.log.last().index)
	}
}

func (h *Host) answerGap(_ machine.Sender, request *replicapb.GapRequest, answer func(*replicapb.GapReply)) {
	g := h.groups[GroupID(request.Group)]
	if g == nil || h.closed || g.eraser.erasing {
		answer(&replicapb.GapReply{})
		return
	}
	if len(request.GivenUp) > 0 {
		g.logMender.answerRescue(request.GivenUp, answer)
		return
	}
	ofAskersHistory := func(lineage []uint64) bool { return slices.Contains(request.RestartIds, lastRestartID(lineage)) }
	reply, reader := &replicapb.GapReply{Leading: g.status.Leading}, h.logs.reader()
	var found []*fragment
	var scraps []scrap
	l, kept := g.log, g.log.keptEntries(fillGaps...)
	if reply.OtherHistory = !ofAskersHistory(g.logMender.restartIDs()); !reply.OtherHistory {
		scraps = l.scraps
		g.logMender.adoptTail(decodeFragment(request.TailIndex, request.TailTermBefore, request.Tail))
		found = leadingUpTo(append([]*fragment{l.from(l.head.BaseIndex + 1)}, l.fragments...), request)
	}
	if g.verifier.sound {
		kept = l.keptEntries() // the group has gone on, perhaps in the same terms
	}
	h.offLoop(func() error {
		reader.fill(found...)
		supply(reply, found)
		for k, found := range kept {
			if len(reply.Entries) > 0 {
				break
			} else if ofAskersHistory(lineageIn(k.Lineage, found)) {
				supply(reply, leadingUpTo(found, request))
			}
		}
		if len(reply.Entries) == 0 {
			for _, s := range scraps {
				reply.Scraps = append(reply.Scraps, s.body())
			}
		}
		return nil
	}, func(error) { answer(reply) })
}

// supply fills a reply with the longest run of entries that some fragments have between them. They all end at the same index.
func supply(reply *replicapb.GapReply, found []*fragment) {
	for _, f := range found {
		for i := len(f.entries) - 1 - len(reply.Entries); i >= 0 && f.entries[i] != nil; i-- {
			reply.Entries = append(reply.Entries, appendEntry(nil, f.entries[i]))
			reply.TermBefore = f.termFollowedBy(f.first + uint64(i))
		}
	}
}

// leadingUpTo returns copies of what some fragments have of the asker's gap, back from its end, up to a reply's worth.
func leadingUpTo(fragments []*fragment, gap *replicapb.GapRequest) (found []*fragment) {
	next, termBefore, after := position{gap.Term, gap.Index}, gap.TermBefore, gap.Commit
	for _, f := range fragments {
		// Entries of one term are all one leader's, so the one before will also do if it is of that term.
		// So will one of the term that the asker knows it to have.
		if before := f.termAt(next.index - 1); before == 0 || before != next.term && before != termBefore && f.termAt(next.index) != next.term {
			continue
		}
		first := next.index
		for size := 0; first > max(f.first, after+1) && size < repairBytes; first-- {
			size += int(f.slots[first-1-f.first].at.size)
		}
		f, _ = f.split(next.index)
		_, f = f.split(first)
		found = append(found, &fragment{first: first, slots: slices.Clone(f.slots), entries: slices.Clone(f.entries), termBefore: f.termBefore})
	}
	return found
}

func entriesOf(fragments []*fragment) (entries []*raftpb.Entry) {
	for _, f := range fragments {
		entries = append(entries, f.entries...)
	}
	return entries
}

// from returns a copy of the log from an index on, with the entries that are in memory.
func (l *raftLog) from(index uint64) *fragment {
	f := &fragment{first: index, slots: slices.Clone(l.slots[index-l.head.BaseIndex-1:])}
	f.termBefore, _ = l.Term(index - 1) // it is the base or later
	f.entries = make([]*raftpb.Entry, len(f.slots))
	n := min(len(f.slots), len(l.recent))
	copy(f.entries[len(f.slots)-n:], l.recent[len(l.recent)-n:])
	return f
}
