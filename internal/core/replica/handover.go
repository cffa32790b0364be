package replica

import "slices"

const (
	// steadyFor is how long a node must have been well before leadership returns to it.
	steadyFor    = 2 * second
	handOverTime = second / 2
	handOverRest = 3 * second // after a failure, since each try refuses proposals for a while
)

// tendHandOver moves leadership to where it should be, and reports whether it is not there yet.
func (g *Group) tendHandOver() bool {
	h, l := g.host, g.lead
	if l.successor != nil {
		if h.now > l.handOverBy {
			g.node.TransferLeader(raftID(h.name)) // calls it off
			l.successor, l.handOverAt = nil, h.now+handOverRest
			l.branched = false // the successor may yet be elected, without what follows
			g.touch()
		}
		return true
	}
	mustLeave := h.syncer.stalled() || g.unplaced()
	if !mustLeave && (g.placement == nil || g.placement[0] == h.name) {
		return false
	}
	if p := g.successor(mustLeave); p != nil && h.now >= l.handOverAt {
		g.beginHandOver(p)
	}
	return true
}

func (g *Group) beginHandOver(to *peer) {
	g.lead.successor, g.lead.handOverBy = to, g.host.now+handOverTime
	g.wake()
	g.touch()
}

func (g *Group) successor(mustLeave bool) *peer {
	h := g.host
	candidates := g.placement[:min(1, len(g.placement))]
	if mustLeave {
		candidates = g.placement
	}
	for _, node := range candidates {
		p := h.peers[raftID(node)]
		if p != nil && p.fit() && slices.Contains(g.roster().GetVoters(), node) && g.caughtUp(node) &&
			(mustLeave || h.now-p.steadySince >= steadyFor && h.now >= p.slowUntil) {
			return p
		}
	}
	return nil
}

// handOver lets the successor campaign once every proposal has been applied here, so that a planned
// change of leader leaves no outcome unknown.
func (g *Group) handOver() {
	l := g.lead
	if l != nil && l.successor != nil && len(l.proposals)+len(l.barriers) == 0 && g.applied.Index == g.log.last().index {
		g.node.TransferLeader(l.successor.id)
	}
}
