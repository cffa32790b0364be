package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/wal"
)

// pollEvery is how often a replica that knows no leader, or should be leaving, asks for reports.
const pollEvery = second / 4

func (vf *verifier) report() *replicapb.Report {
	last := vf.log.last()
	membership, pending := vf.memberKeeper.committedMembership()
	lineage, pendingLineage := vf.historian.lineage()
	if vf.historian.lostAllButLineage() {
		lineage = nil
	}
	return &replicapb.Report{
		Nonce: vf.nonce, RecoveryGeneration: vf.log.head.RecoveryGeneration, Term: vf.term(), LastIndex: last.index,
		LastTerm:   last.term,
		Membership: membership, Pending: pending, Placement: vf.placement, Lineage: lineage, PendingLineage: pendingLineage,
		Suspect: !vf.compared, Sound: vf.sound, Leading: vf.status.Leading, Intact: vf.intact && !vf.eraser.erasing,
		PresumedIntact: vf.host.config.VouchAfter > 0 && vf.log.head.CaughtUp,
		Elected:        vf.lead != nil, MembershipAnnounced: vf.memberKeeper.membershipAnnounced(),
		Damaged: vf.repairer.lacksValues(),
		Renamed: vf.renamed, ForkedSince: vf.forkedSince,
		Forked: vf.log.head.Forked && vf.unplaced(),
		Stuck:  vf.holder.held != nil && vf.repairer.stuck(),
	}
}

func (vf *verifier) sendReport(to *peer, ask bool) {
	if vf.log.hasGap() {
		return // it does not know yet how long its log is
	}
	r := vf.report()
	r.Ask, r.Echo = ask, vf.reports[to.Name].GetNonce()
	if r.Leading && !isMember(r.Membership, to.Name) {
		r.Holdings, r.MayBeReplaced = vf.eraser.holdings(), !vf.historian.ledSinceFork(to.Name)
		r.VoterUninformed = vf.memberKeeper.voterUninformed()
	}
	vf.pipeline.acked = position{} // the receiver may start counting afresh
	to.send(envelope{group: vf.id, report: r})
	vf.host.turnSoon()
}

func (vf *verifier) ask(p *peer) { vf.sendReport(p, true) }

// poll asks one peer, unless the replica has asked lately.
func (vf *verifier) poll(p *peer) {
	if vf.host.now >= vf.nextPoll {
		vf.nextPoll = vf.host.now + pollEvery
		vf.ask(p)
	}
}

// checkLeader asks the node that this replica follows whether it still leads. It must be called
// whenever another node is refused for that leader's sake.
//
// An idle leader sends nothing, so a follower believes in it for as long as its node is up, and learns
// of a successor only from the successor's messages. Suppose that the group drops c, then b takes over
// from a, and then the group wants c back. b sends c nothing but the offer of a snapshot, which c
// refuses because it follows a. Without this question it would refuse for ever.
func (vf *verifier) checkLeader() {
	if vf.leader != nil {
		vf.poll(vf.leader)
	}
}

// checkFounding has a founder ask for the report of a leader that it follows. See foundedOtherVoters.
func (vf *verifier) checkFounding() {
	vf.founded = vf.founded && !vf.status.Leading
	if vf.founded {
		vf.checkLeader()
	}
}

func (vf *verifier) pollAll() {
	if vf.host.now < vf.nextPoll {
		return
	}
	vf.nextPoll = vf.host.now + pollEvery
	for _, name := range vf.consulted() {
		vf.ask(vf.host.want(name))
	}
	vf.compare()
}

// consulted lists the other nodes that may know of the group.
func (vf *verifier) consulted() []string {
	return without(union(union(vf.placement, vf.picture().voters), vf.leftOutOf.GetHeirs()), vf.host.name)
}

// reportNoReplica answers for a group that this node has no replica of. It may be a voter that was wiped.
func (h *Host) reportNoReplica(to *peer, question envelope) {
	if question.report.GetAsk() {
		r := &replicapb.Report{
			Echo: question.report.Nonce, RecoveryGeneration: question.report.RecoveryGeneration, Suspect: true,
		}
		to.send(envelope{group: question.group, report: r})
		h.turnSoon()
	}
}

func (vf *verifier) receiveReport(from *peer, r *replicapb.Report) {
	vf.stir()
	vf.historian.followRecoveryGeneration(r.RecoveryGeneration)
	known := vf.reports[from.Name]
	if r.Echo == vf.nonce || known.GetEcho() != vf.nonce || known.GetNonce() != r.Nonce {
		vf.reports[from.Name] = r
	}
	if r.Ask {
		vf.sendReport(from, !vf.compared && r.Echo != vf.nonce)
	}
	switch {
	case vf.lead != nil:
		vf.replicator.hearReport(from, r)
		vf.historian.hearOfFork(from.Name, r)
	case r.Leading && r.Echo == vf.nonce && r.RecoveryGeneration.GetNumber() == vf.recoveryGeneration():
		vf.hearLeader(from, r)
	case from == vf.leader && (r.Suspect || !r.Elected && r.Term >= vf.term() || vf.historian.mayBeRival(from.Name)):
		vf.elector.forgetLeader()
	}
	if !vf.eraser.erasing {
		vf.memberKeeper.learnMembership(r)
		vf.compare()
	}
}

// hearLeader learns from a leader's report whether this replica still belongs to the group.
func (vf *verifier) hearLeader(from *peer, r *replicapb.Report) {
	vf.founded = false
	switch {
	case isMember(r.Membership, vf.host.name):
		if vf.compared && vf.historian.givesWayTo(from.Name, r) {
			vf.historian.noteFork(r)
			vf.eraser.erase("its leader has another history")
		} else if from == vf.leader && vf.historian.mayBeRival(from.Name) {
			// It was elected by copies of the other voters. While this one believed in it, those could elect nobody.
			vf.elector.forgetLeader()
		}
	case !r.MembershipAnnounced:
		// The others may still need this replica, should the leader die now.
	case vf.unplaced() && vf.log.last().index != 0 && !vf.historian.holdsRestartID(wal.LastRestartID(r.Lineage)):
		// Its log may have writes that the group went on without. They are rescued only once they have been given up,
		// and the leader's report may come before those that compare needs to do that.
		vf.historian.noteFork(r)
		vf.eraser.eraseOutdated("the group has restarted since this disk was part of it")
	case vf.unplaced() && vf.historian.forkIsListed(r) &&
		vf.eraser.hasSetAside(r.Holdings) && vf.logMender.rescued(from.Name) && !r.Damaged && !r.VoterUninformed:
		vf.eraser.eraseKeysToo("it has moved away", r.Holdings)
	case vf.compared && r.Term >= vf.term() && r.Membership.GetIndex() >= vf.membership().GetIndex():
		// It gets no more entries, so it must stop answering. If it is wanted again it will be sent whole.
		vf.suspect()
		vf.publish()
	}
}

func isMember(m *replicapb.Membership, node string) bool {
	return slices.Contains(m.GetVoters(), node) || slices.Contains(m.GetLearners(), node)
}

// MovedAway reports whether the group is placed elsewhere, so that this replica stays only for the others' sake.
func (g *Group) MovedAway() bool { return g.verifier.unplaced() }

func (vf *verifier) unplaced() bool {
	return vf.placement != nil && !slices.Contains(vf.placement, vf.host.name)
}
