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
	if !mustLeave && g.handicap == 0 && (g.placement == nil || g.placement[0] == h.name) {
		return false
	}
	if p := g.chooseSuccessor(mustLeave); p != nil && h.now >= l.handOverAt {
		if g.lessHandicapped(p) {
			g.logger().Info("handing over to a copy that is better placed to lead",
				"to", p.name, "handicap", g.handicap, "theirs", p.handicaps[g.id])
		}
		g.beginHandOver(p)
	}
	return true
}

func (g *Group) beginHandOver(to *peer) {
	g.lead.successor, g.lead.handOverBy = to, g.host.now+handOverTime
	g.wake()
	g.touch()
}

// candidates lists the other voters that are placed, in their order, and well.
func (g *Group) candidates() (peers []*peer) {
	for _, node := range g.placement {
		if p := g.host.peers[raftID(node)]; p != nil && p.fit() && slices.Contains(g.roster().GetVoters(), node) {
			peers = append(peers, p)
		}
	}
	return peers
}

// successors lists the candidates that could lead at once.
func (g *Group) successors() []*peer {
	return slices.DeleteFunc(g.candidates(), func(p *peer) bool { return !g.caughtUp(p.name) })
}

func (g *Group) chooseSuccessor(mustLeave bool) *peer {
	now := g.host.now
	for _, p := range g.successors() {
		returns := p.name == g.placement[0] && now-p.steadySince >= steadyFor && !p.resting && !g.moreHandicapped(p)
		if mustLeave || returns || g.lessHandicapped(p) {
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
		if g.node.BasicStatus().LeadTransferee != l.successor.id {
			// Under load most of the time has gone on those proposals. To give up now and take new ones would race with the election.
			l.handOverBy = g.host.now + handOverTime
		}
		g.node.TransferLeader(l.successor.id)
	}
}
