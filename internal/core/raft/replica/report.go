package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// pollEvery is how often a replica that knows no leader, or should be leaving, asks for reports.
const pollEvery = second / 4

func (g *Group) report() *replicapb.Report {
	last := g.log.last()
	membership, pending := g.committedMembership()
	lineage, pendingLineage := g.lineage()
	if g.lostAllButLineage() {
		lineage = nil
	}
	return &replicapb.Report{
		Nonce: g.nonce, RecoveryGeneration: g.log.head.RecoveryGeneration, Term: g.term(), LastIndex: last.index, LastTerm: last.term,
		Membership: membership, Pending: pending, Placement: g.placement, Lineage: lineage, PendingLineage: pendingLineage,
		Suspect: !g.compared, Sound: g.sound, Leading: g.status.Leading, Intact: g.intact && !g.erasing,
		PresumedIntact: g.host.config.VouchAfter > 0 && g.log.head.CaughtUp,
		Elected:        g.lead != nil, MembershipAnnounced: g.membershipAnnounced(), Damaged: g.repair.damaged > 0,
	}
}

func (g *Group) sendReport(to *peer, ask bool) {
	if g.log.hasGap() {
		return // it does not know yet how long its log is
	}
	r := g.report()
	r.Ask, r.Echo = ask, g.reports[to.name].GetNonce()
	g.acked = position{} // the receiver may start counting afresh
	to.send(envelope{group: g.id, report: r})
	g.host.turnSoon()
}

func (g *Group) ask(p *peer) { g.sendReport(p, true) }

// poll asks one peer, unless the replica has asked lately.
func (g *Group) poll(p *peer) {
	if g.host.now >= g.nextPoll {
		g.nextPoll = g.host.now + pollEvery
		g.ask(p)
	}
}

// checkLeader asks the node that this replica follows whether it still leads. It must be called
// whenever another node is refused for that leader's sake.
//
// An idle leader sends nothing, so a follower believes in it for as long as its node is up, and learns
// of a successor only from the successor's messages. Suppose that the group drops c, then b takes over
// from a, and then the group wants c back. b sends c nothing but the offer of a snapshot, which c
// refuses because it follows a. Without this question it would refuse for ever.
func (g *Group) checkLeader() {
	if g.leader != nil {
		g.poll(g.leader)
	}
}

func (g *Group) pollAll() {
	if g.host.now < g.nextPoll {
		return
	}
	g.nextPoll = g.host.now + pollEvery
	for _, name := range g.consulted() {
		g.ask(g.host.want(name))
	}
	g.compare()
}

// consulted lists the other nodes that may know of the group.
func (g *Group) consulted() []string {
	return without(union(union(g.placement, g.picture().voters), g.leftOutOf.GetHeirs()), g.host.name)
}

// reportNoReplica answers for a group that this node has no replica of. It may be a voter that was wiped.
func (h *Host) reportNoReplica(to *peer, question envelope) {
	if question.report.GetAsk() {
		r := &replicapb.Report{Echo: question.report.Nonce, RecoveryGeneration: question.report.RecoveryGeneration, Suspect: true}
		to.send(envelope{group: question.group, report: r})
		h.turnSoon()
	}
}

func (g *Group) receiveReport(from *peer, r *replicapb.Report) {
	g.followRecoveryGeneration(r.RecoveryGeneration)
	known := g.reports[from.name]
	if r.Echo == g.nonce || known.GetEcho() != g.nonce || known.GetNonce() != r.Nonce {
		g.reports[from.name] = r
	}
	if r.Ask {
		g.sendReport(from, !g.compared && r.Echo != g.nonce)
	}
	switch {
	case g.lead != nil:
		g.hearReport(from, r)
	case r.Leading && r.Echo == g.nonce && r.RecoveryGeneration.GetNumber() == g.recoveryGeneration():
		g.hearLeader(from, r)
	case from == g.leader && (r.Suspect || !r.Elected && r.Term >= g.term()):
		g.forgetLeader()
	}
	if !g.erasing {
		g.learnMembership(r)
		g.compare()
	}
}

// hearLeader learns from a leader's report whether this replica still belongs to the group.
func (g *Group) hearLeader(from *peer, r *replicapb.Report) {
	name := g.host.name
	member := slices.Contains(r.Membership.GetVoters(), name) || slices.Contains(r.Membership.GetLearners(), name)
	switch {
	case member:
		if g.compared && r.Term >= g.term() && !holdsRestartID(r, lastRestartID(g.applied.Lineage)) && (!g.mayBeRival(from.name) || g.outvoted(r.Term)) {
			g.noteFork(r)
			g.erase("its leader has another history")
		}
	case !r.MembershipAnnounced:
		// The others may still need this replica, should the leader die now.
	case g.unplaced() && g.rescued(from.name) && !r.Damaged:
		g.eraseKeysToo("it has moved away")
	case g.compared && r.Term >= g.term() && r.Membership.GetIndex() >= g.membership().GetIndex():
		// It gets no more entries, so it must stop answering. If it is wanted again it will be sent whole.
		g.suspect()
		g.publish()
	}
}

// MovedAway reports whether the group is placed elsewhere, so that this replica stays only for the others' sake.
func (g *Group) MovedAway() bool { return g.unplaced() }

func (g *Group) unplaced() bool {
	return g.placement != nil && !slices.Contains(g.placement, g.host.name)
}
