package replica

import (
	"cmp"
	"math"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
	"tidewell.dev/homeport/internal/release"
)

// The entries beyond a gap that nobody can fill cannot be applied: a condition or a quota in any of them may have
// depended on what is missing, so they could get other answers than their clients were given. The group goes on without
// them. But they may be acknowledged writes, and they are intact. So before a replica lets go of entries that it gave
// up (kept.go), it sends their writes to the leader, whose state machine files those that the group lacks.
//
// The writes go newest first, a piece at a time, and stop at the first that the group turns out to have: it then has
// all the earlier ones too. Every replica sends its own, and starts over after a restart, so filing must be idempotent.

// Rescuer is a state machine that can take in writes which its log has lost.
type Rescuer interface {
	// Extract yields the clients' writes in some proposals, in order, each in a form that needs no other entry. It
	// blocks, and may run beside any other method. It must not need the state, which an erased replica may never have
	// again. The level is the data folder's.
	Extract(proposals []Proposal, level release.Level, yield func(Extracted)) error
	// Rescue runs on the leader's loop, and is given some of those, oldest first. It calls done once: with ok if the
	// state now has each of them for good, and with hadFirst if the first had reached it by some other way than this
	// log.
	Rescue(writes [][]byte, done func(ok, hadFirst bool))
}

// Proposal is one that was given up. Order rises along the log, and is the same on every replica.
type Proposal struct {
	Order uint64
	Data  []byte
}

// Extracted is one write of a Proposal.
type Extracted struct {
	Proposal int
	// HistoryTag is what Group.HistoryTag returned as the proposal was made, or zero if that is not known.
	HistoryTag uint32
	Write      []byte
	// Relayed says that another group made the write, and may have acknowledged it whatever became of the proposal.
	Relayed bool
}

const (
	// placeBits is enough for the proposals of one entry.
	placeBits = 20
	// rememberedTerms bounds Applied.TermEnds. The writes of an older term are filed whether or not the group has them.
	rememberedTerms = 32
	rescueBytes     = 256 << 10
	rescueWait      = 10 * time.Second
	// rereadAfter is how long a replica waits to try again what the disk failed to read.
	rereadAfter = 30 * second
)

// rescue is how far a replica has come with the stretches that it gave up.
type rescue struct {
	busy bool
	at   ticks // no sooner
	of   []*replicapb.Kept
	// unsent has the writes of each fragment, oldest first. whole says that the disk returned all their bytes.
	unsent [][]*replicapb.GivenUp
	whole  bool
}

// HistoryTag names the history that a proposal made now would be part of. A Rescuer keeps it in each of its proposals,
// because damage may take all else that could say so: the log's heads, its Restarts, and the record around the
// proposal.
func (g *Group) HistoryTag() uint32 { return historyTag(g.historian.newestRestartID()) }

// endTerm runs before the first entry of another term is applied.
func endTerm(a *replicapb.Applied) {
	ends := slices.Clone(a.TermEnds[max(0, len(a.TermEnds)+1-rememberedTerms):])
	a.TermEnds = append(ends, &replicapb.Source{HistoryTag: lastHistoryTag(a.Lineage), Term: a.Term, Index: a.Index})
}

// inHistory reports whether a write's entry is known to be one of those that a leader has applied, or will. A group
// that has gone back to older disks, or has formed afresh, uses the same terms again. So a term counts only if it came
// under a Restart of the entry's own history.
func inHistory(a *replicapb.Applied, w *replicapb.GivenUp) bool {
	var tags []uint32
	for _, restartID := range a.Lineage {
		tags = append(tags, historyTag(restartID))
	}
	p, shared := w.Entry, tags[:slices.Index(tags, w.HistoryTag)+1]
	current := &replicapb.Source{HistoryTag: lastHistoryTag(a.Lineage), Term: a.Term, Index: math.MaxUint64}
	return p != nil && slices.ContainsFunc(append(slices.Clip(a.TermEnds), current), func(end *replicapb.Source) bool {
		return end.Term == p.Term && end.Index >= p.Index && slices.Contains(shared, end.HistoryTag)
	})
}

// rescued reports whether the group has all the writes that this replica gave up. If not, it takes the next step.
func (lm *logMender) rescued(leader string) bool {
	r, stretches := &lm.rescue, keptFor(lm.log.head.Kept, needRescue...)
	state, can := lm.state.(Rescuer)
	beforeALoss := func(k *replicapb.Kept) bool {
		return wal.LastRestartID(k.Lineage) != wal.LastRestartID(lm.applied.Lineage)
	}
	switch {
	case !lm.filed(leader): // Those are the older writes, and their places are known.
	case len(stretches) == 0:
		return true
	case r.busy || lm.host.now < r.at:
	case !can || lm.status.Ready && !slices.ContainsFunc(stretches, beforeALoss):
		lm.finishRescue()
	case !slices.Equal(r.of, stretches):
		lm.readGivenUp(state, stretches)
	case len(r.unsent) > 0:
		lm.sendGivenUp(leader)
	case r.whole:
		lm.finishRescue()
	default:
		lm.logger().Error("the disk fails to read entries that were given up; see docs/runbooks/damaged-data.md")
		*r = rescue{at: lm.host.now + rereadAfter}
	}
	return false
}

// finishRescue leaves the intact entries for the search of the logs.
func (lm *logMender) finishRescue() {
	kept := keptFor(lm.log.head.Kept, replaced, beyondGap)
	for _, k := range keptFor(lm.log.head.Kept, givenUp, overtaken) {
		kept = append(kept, &replicapb.Kept{Reason: replaced, From: k.From, To: k.To, Lineage: k.Lineage})
	}
	lm.log.setKept(kept)
	lm.rescue = rescue{}
	lm.host.syncer.request() // which frees the segments, if nothing is left to keep
	lm.host.turnSoon()
}

func (lm *logMender) readGivenUp(state Rescuer, stretches []*replicapb.Kept) {
	reader, read := lm.host.logs.Reader(), rescue{of: stretches, whole: true}
	lm.rescue.busy = true
	level := lm.host.Level()
	lm.host.offLoop(func() (err error) {
		var found []*wal.Fragment
		for _, k := range keptFor(stretches, givenUp, overtaken) {
			more, whole := reader.ReadKept(lm.id.inLog(), k)
			found, read.whole = append(found, more...), read.whole && whole
		}
		intact := slices.Clip(found)
		for _, k := range stretches {
			more, whole := reader.Salvage(lm.id.inLog(), k, intact)
			found, read.whole = append(found, more...), read.whole && whole
		}
		var history uint32
		if level >= release.GivenUpSources {
			history = soleHistory(stretches, intact)
		}
		read.unsent, err = extractWrites(state, found, history, level)
		return err
	}, func(err error) {
		lm.rescue = read
		if err != nil {
			lm.rescue = rescue{at: lm.host.now + second}
		}
	})
}

// extractWrites returns the writes of each run of consecutive entries that has any. Those that were proposed in the
// given history name their sources, so that the leader can tell if they were overruled. It blocks.
func extractWrites(
	state Rescuer, fragments []*wal.Fragment, history uint32, level release.Level,
) (unsent [][]*replicapb.GivenUp, err error) {
	slices.SortStableFunc(fragments, func(a, b *wal.Fragment) int { return cmp.Compare(a.First, b.First) })
	type source struct {
		fragment int
		entry    *replicapb.Position
	}
	var proposals []Proposal
	var sources []source
	run := 0
	for i, f := range fragments {
		if i > 0 && endOf(fragments[i-1]) != (position{f.TermBefore, f.First - 1}) {
			run = i
		}
		for _, e := range f.Entries {
			order := e.GetIndex() << placeBits
			from := source{run, &replicapb.Position{Term: e.GetTerm(), Index: e.GetIndex()}}
			wal.YieldProposals(e, func(data []byte) bool {
				if len(data) > 0 { // or else it is lost
					proposals, sources = append(proposals, Proposal{order, data}), append(sources, from)
				}
				order++
				return true
			})
		}
	}
	unsent = make([][]*replicapb.GivenUp, len(fragments))
	err = state.Extract(proposals, level, func(x Extracted) {
		from := sources[x.Proposal]
		w := &replicapb.GivenUp{Entry: from.entry, Write: x.Write, HistoryTag: x.HistoryTag}
		if history != 0 && x.HistoryTag == history && !x.Relayed {
			w.Source = &replicapb.Source{HistoryTag: history, Term: from.entry.Term, Index: from.entry.Index}
		}
		unsent[from.fragment] = append(unsent[from.fragment], w)
	})
	return slices.DeleteFunc(unsent, func(writes []*replicapb.GivenUp) bool { return len(writes) == 0 }), err
}

func (lm *logMender) sendGivenUp(leader string) {
	h, r := lm.host, &lm.rescue
	writes := r.unsent[0]
	n := len(writes) - 1
	for size := len(writes[n].Write); n > 0 && size+len(writes[n-1].Write) <= rescueBytes; n-- {
		size += len(writes[n-1].Write)
	}
	answered := func(reply *replicapb.GapReply) {
		switch r.busy = false; {
		case !reply.GetRescued():
			r.at = h.now + second/2
		case n == 0 || reply.HadFirst:
			r.unsent = r.unsent[1:]
		default:
			r.unsent[0] = writes[:n]
		}
	}
	r.busy = leader != ""
	if r.busy {
		lm.handOver(leader, writes[n:], answered)
	}
}

func (lm *logMender) handOver(leader string, writes []*replicapb.GivenUp, answered func(*replicapb.GapReply)) {
	if h := lm.host; leader == h.name {
		lm.answerRescue(writes, answered)
	} else {
		h.gaps.Ask(h.want(leader).Address(), &replicapb.GapRequest{Group: uint32(lm.id), GivenUp: writes},
			h.m.Now().Add(rescueWait), answered)
	}
}

func (lm *logMender) answerRescue(given []*replicapb.GivenUp, answer func(*replicapb.GapReply)) {
	state, can := lm.state.(Rescuer)
	var lost [][]byte
	for _, w := range given {
		if !inHistory(lm.applied, w) && !overruled(lm.applied, w.Source) {
			lost = append(lost, w.Write)
		}
	}
	if !can || !lm.status.Leading || len(lost) == 0 {
		answer(&replicapb.GapReply{Rescued: lm.status.Leading, HadFirst: true})
		return
	}
	state.Rescue(lost, func(ok, hadFirst bool) {
		answer(&replicapb.GapReply{Rescued: ok, HadFirst: hadFirst || len(lost) < len(given)})
	})
}
