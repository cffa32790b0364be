package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/health"
)

// This file measures what a replica has yet to do with its entries while its peers stand ready. Package health judges
// that. A leader that is found Hung hands over in the usual way if it can, and otherwise steps down.

const (
	// stepDownAfter is how long a Hung leader may leave an entry unanswered before it steps down. A handover begins by
	// applying all that was proposed, so it cannot succeed meanwhile.
	stepDownAfter = 3 * health.HungAfter
	// abstainFor is how long it then leaves the election to the others. Its log may be the longest, so it would win.
	abstainFor = 2 * second
)

// owedEntry is a committed entry that a replica had yet to apply at a tick. The zero value is none.
type owedEntry struct {
	index uint64
	since ticks
}

// addOwed runs once a tick, unless the replica rests.
func (g *Group) addOwed(owed *health.Owed) {
	owed.Applying = max(owed.Applying, g.applier.owedFor())
	// The directory's voters may be in other cells, whose waits the judge does not know.
	if g.lead != nil && (g.id != DirectoryGroup || g.Stalled()) {
		age := max(g.lead.stopwatch.uncommittedFor(g.host.m.Now()), g.replicator.rollOpenFor())
		if age > max(owed.Committing, tick) && g.elector.othersCouldCommit() {
			owed.Committing = age
		}
	}
}

// rollOpenFor returns how long every follower has left a roll call unanswered. One goes the way of entries, so it
// stands in for those that never reach the leader, or whose writers are still waiting for an earlier answer.
func (rep *replicator) rollOpenFor() time.Duration {
	var open []time.Duration
	for _, node := range rep.others() {
		p := rep.host.peers[raftID(node)]
		if p == nil || !p.OwesAnswer() {
			return 0
		}
		open = append(open, rep.host.m.Now().Sub(p.askedAt))
	}
	if len(open) == 0 {
		return 0
	}
	return slices.Min(open)
}

// owedFor returns how long the replica has been kept from an entry that a peer has applied. A leader owes all that is
// committed, since clients wait for it. A follower may be catching up, and owes only its next entry.
func (ap *applier) owedFor() time.Duration {
	commit := ap.log.head.Commit
	switch {
	case ap.applied.Index >= commit || ap.node == nil || !ap.usable() || ap.holder.stopAt != 0:
		ap.owed = owedEntry{}
	case !slices.ContainsFunc(ap.elector.placedVoters(), ap.elector.standsReady):
		ap.owed = owedEntry{}
	case ap.applied.Index < ap.owed.index:
		ap.stir()
	case ap.lead != nil:
		ap.owed = owedEntry{commit, ap.host.now}
	default:
		ap.owed = owedEntry{ap.applied.Index + 1, ap.host.now}
	}
	return ap.host.since(ap.owed.since)
}

// standsReady reports whether a peer's replica has done all that it was given, and would take more.
func (el *elector) standsReady(p *peer) bool {
	c := el.candidateOn(p)
	if c.Unable || c.Lagging {
		return false
	}
	if el.lead == nil {
		return el.prover.knownCurrent(p.Name)
	}
	f := el.replicator.follower(p.Name)
	return f.sound && !f.wantsSnapshot && f.outgoing == nil
}

// othersCouldCommit reports whether a majority of the voters stands ready without the leader, and could replace it.
func (el *elector) othersCouldCommit() bool {
	ready := 0
	for _, p := range el.placedVoters() {
		if el.standsReady(p) && !el.candidateOn(p).NearlyFull {
			ready++
		}
	}
	return 2*ready > len(el.membership().GetVoters()) && el.replaceable()
}

// stepDownIfStuck runs once a tick. The node's heartbeats go on, so its peers would never notice.
func (el *elector) stepDownIfStuck() {
	h, l := el.host, el.lead
	if l == nil || el.node == nil {
		return
	}
	waited := max(l.stopwatch.unansweredFor(h.m.Now()), h.since(el.busySince))
	// The invitation may be what does not get through. With nothing under way, to step down leaves no outcome unknown.
	uninvited := l.invited && l.successor != nil && h.now > l.handOverBy
	if (waited > stepDownAfter || uninvited) && el.replaceable() {
		el.abstainUntil = h.now + abstainFor
		el.replicator.stepDown("its entries do not get committed and applied")
	}
}
