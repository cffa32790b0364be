package replica

import (
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/raft/replica/repair"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/machine"
)

// Damage to the log costs only the records that it hits. A start reads on past it (package wal), and so finds each
// group's entries in fragments. Most join up again by themselves, since what was hit was another group's, or is in a
// checkpoint already. For the rest, the replica asks the group's other replicas for the entries in the gap, before it
// tells anyone how long its log is. Were it to cut its log off at the gap instead, three replicas that were each hit in
// a different entry would together lose all that came after the last of those.
//
// Any replica may be asked, whatever state it is in. Two logs of one history that have an entry of the same index and
// term are the same up to there, so the first entry after the gap is all that is needed to tell whose entries are the
// right ones.
//
// The others may have the gap's entries only in their checkpoints, and then it cannot be filled. But this replica may
// have the only copy of the last entries beyond it. So it sends those along, and a replica whose log they carry on
// takes them. What is still beyond a gap after that is given up, and its writes go to the ledger (rescue.go).

// logMender fills the gaps in a replica's log, and rescues the writes in entries that the log has given up.
type logMender struct {
	*Group

	gapSearch gapSearch
	rescue    rescue
	filing    filing
}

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
// The damage may have taken every membership too. The replica cannot wait for its placement to name the others: that
// comes from the directory, which after a restart waits for this node's report if it is a voter. So it asks those that
// wait for it.
func (lm *logMender) gapDonors() []string {
	if known := lm.repairer.fellows(); len(known) > 0 {
		return known
	}
	return without(lm.gapSearch.overheard.GetVoters(), lm.host.name)
}

// fillGap runs once a tick while the log has a gap. It waits for the nodes that a comparison of logs would wait for.
func (lm *logMender) fillGap() {
	h := lm.host
	s := &lm.gapSearch
	f := lm.log.fragments[0]
	others := without(lm.gapDonors(), s.lacking...)
	up := slices.DeleteFunc(slices.Clone(others), func(node string) bool { return !h.want(node).Up() })
	switch {
	case s.busy:
	case len(up) > 0:
		s.busy = true
		s.turn++
		node := up[s.turn%len(up)]
		request := &replicapb.GapRequest{
			Group: uint32(lm.id), Index: f.First, Term: f.Slots[0].Term, Commit: lm.log.head.Commit,
			RestartIds: lm.restartIDs(),
		}
		request.TailIndex, request.Tail = tailOf(f)
		request.TermBefore, request.TailTermBefore = f.TermBefore, f.TermFollowedBy(request.TailIndex)
		h.gaps.Ask(h.peer(node).Address(), request, h.m.Now().Add(repair.AnswerWait), func(reply *replicapb.GapReply) {
			s.busy = false
			if reply != nil && !h.closed && !lm.eraser.erasing {
				lm.receiveGap(node, f, reply)
			}
		})
	case len(others) == 0 && len(s.lacking) > 0 && s.rivals == len(s.lacking):
		lm.dropFragments(lm.log.fragments...)
	case len(others) == 0 && (len(s.lacking) > 0 || lm.placement != nil) || lm.Vouched() || lm.verifier.unplaced() ||
		lm.mayDropTorn(f):
		lm.dropFragments(f)
	}
}

// restartIDs returns that of the log's last Restart before its fragments, or zero, and then those of the Restarts in
// them. Only a log whose last Restart is one of these may fill a gap in this one, or take its last entries. To share an
// earlier one is not enough:
//
//  1. The group goes back to older disks, makes a Restart, and uses term 6 again.
//  2. A newer disk returns with a gap, and beyond it acknowledged writes of the former term 6.
//  3. The group fills the gap, Restart and all. Those writes now pass for its own: they are never filed, and may even
//     be applied.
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
func lineageIn(lineage []uint64, fragments []*wal.Fragment) []uint64 {
	for _, e := range entriesOf(fragments) {
		if r := restartIn(e); r != nil && !slices.Contains(lineage, r.restartID()) {
			lineage = extendLineage(lineage, r)
		}
	}
	return lineage
}

// dropFragments gives up entries that cannot be applied, since no replica has those before them in its log.
func (lm *logMender) dropFragments(all ...*wal.Fragment) {
	lm.logger().Warn("no other replica's log can fill a gap in this one; going on as from an old disk", "first",
		all[0].First, "last", all[len(all)-1].LastIndex())
	lm.gapSearch = gapSearch{turn: lm.gapSearch.turn}
	lm.log.giveUp(all...)
}

// tailOf encodes as many of the last entries as one message may carry.
func tailOf(f *wal.Fragment) (first uint64, encoded [][]byte) {
	n := len(f.Entries)
	for size := 0; n > 0 && size < inflightBytes; n-- {
		size += len(f.Entries[n-1].GetData())
	}
	for _, e := range f.Entries[n:] {
		encoded = append(encoded, wal.AppendEntry(nil, e))
	}
	return f.First + uint64(n), encoded
}

// decodeFragment returns nil if there are no entries, or if one is malformed.
func decodeFragment(first, termBefore uint64, encoded [][]byte) *wal.Fragment {
	f := &wal.Fragment{First: first, TermBefore: termBefore}
	for i, bytes := range encoded {
		d := codec.Decoder{Rest: bytes}
		e := wal.DecodeEntry(&d, first+uint64(i))
		if d.Bad {
			return nil
		}
		f.Slots = append(f.Slots, wal.Slot{Term: e.GetTerm(), At: wal.Location{Size: uint32(len(bytes))}})
		f.Entries = append(f.Entries, e)
	}
	if len(f.Slots) == 0 {
		return nil
	}
	return f
}

// adoptTail lengthens the log of a replica that has yet to compare logs, as an append from the entries' leader would
// have.
func (lm *logMender) adoptTail(f *wal.Fragment) {
	if l := lm.log; f != nil && !lm.verifier.compared && !lm.snapshotter.installing && l.last().before(endOf(f)) &&
		l.continuation(f) != 0 {
		l.fragments = append(l.fragments, f)
		l.join()
		l.keepFragments()
	}
}

func (lm *logMender) receiveGap(from string, f *wal.Fragment, reply *replicapb.GapReply) {
	slices.Reverse(reply.Entries)
	switch found := decodeFragment(f.First-uint64(len(reply.Entries)), reply.TermBefore, reply.Entries); {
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
func (lm *logMender) extendFragment(from string, f, found *wal.Fragment) {
	f.First = found.First
	f.Slots = append(found.Slots, f.Slots...)
	f.Entries = append(found.Entries, f.Entries...)
	f.TermBefore, lm.gapSearch = found.TermBefore, gapSearch{turn: lm.gapSearch.turn}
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
	ofAskersHistory := func(lineage []uint64) bool { return slices.Contains(request.RestartIds, wal.LastRestartID(lineage)) }
	reply, reader := &replicapb.GapReply{Leading: g.status.Leading}, h.logs.Reader()
	var found []*wal.Fragment
	var scraps []wal.Scrap
	l, kept := g.log, g.log.keptEntries(fillGaps...)
	if reply.OtherHistory = !ofAskersHistory(g.logMender.restartIDs()); !reply.OtherHistory {
		scraps = l.scraps
		g.logMender.adoptTail(decodeFragment(request.TailIndex, request.TailTermBefore, request.Tail))
		found = leadingUpTo(append([]*wal.Fragment{l.from(l.head.BaseIndex + 1)}, l.fragments...), request)
	}
	if g.verifier.sound {
		kept = l.keptEntries() // the group has gone on, perhaps in the same terms
	}
	h.offLoop(func() error {
		reader.Fill(found...)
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
				reply.Scraps = append(reply.Scraps, s.Body())
			}
		}
		return nil
	}, func(error) { answer(reply) })
}

// supply fills a reply with the longest run of entries that some fragments have between them. They all end at the same
// index.
func supply(reply *replicapb.GapReply, found []*wal.Fragment) {
	for _, f := range found {
		for i := len(f.Entries) - 1 - len(reply.Entries); i >= 0 && f.Entries[i] != nil; i-- {
			reply.Entries = append(reply.Entries, wal.AppendEntry(nil, f.Entries[i]))
			reply.TermBefore = f.TermFollowedBy(f.First + uint64(i))
		}
	}
}

// leadingUpTo returns copies of what some fragments have of the asker's gap, back from its end, up to a reply's worth.
func leadingUpTo(fragments []*wal.Fragment, gap *replicapb.GapRequest) (found []*wal.Fragment) {
	next := position{gap.Term, gap.Index}
	termBefore := gap.TermBefore
	after := gap.Commit
	for _, f := range fragments {
		// Entries of one term are all one leader's, so the one before will also do if it is of that term.
		// So will one of the term that the asker knows it to have.
		if before := f.TermAt(next.index - 1); before == 0 ||
			before != next.term && before != termBefore && f.TermAt(next.index) != next.term {
			continue
		}
		first := next.index
		for size := 0; first > max(f.First, after+1) && size < repair.ReplyBytes; first-- {
			size += int(f.Slots[first-1-f.First].At.Size)
		}
		f, _ = f.Split(next.index)
		_, f = f.Split(first)
		found = append(found, &wal.Fragment{
			First: first, Slots: slices.Clone(f.Slots), Entries: slices.Clone(f.Entries), TermBefore: f.TermBefore,
		})
	}
	return found
}

func entriesOf(fragments []*wal.Fragment) (entries []*raftpb.Entry) {
	for _, f := range fragments {
		entries = append(entries, f.Entries...)
	}
	return entries
}

// mayDropTorn reports whether the standing word lets a replica stop waiting for silent nodes to fill a gap. That is so
// if the fragment beyond it was all in a torn write, and the nodes have been waited for as long as a comparison of logs
// would.
func (lm *logMender) mayDropTorn(f *wal.Fragment) bool {
	last, after := f.Slots[len(f.Slots)-1].At, lm.host.config.VouchAfter
	at := lm.host.logs.AtOpen.TornAt(last.Segment)
	return at != 0 && uint64(last.Offset) >= at && lm.log.head.CaughtUp && after > 0 &&
		time.Duration(lm.host.now-lm.verifier.suspectSince)*tick >= after
}
