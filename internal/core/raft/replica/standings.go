package replica

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
)

// Each heartbeat says where its sender stands in the groups that it shares with the receiver. current.go makes proofs of
// that. A heartbeat leaves out the groups that rest (rest.go), and what was last said of those still holds, with its
// own date.

// standingLasts is for how many heartbeats a standing holds if it is not renewed, as that of a replica which has left.
const standingLasts = uint64(2 * restBeats)

// standings is what a peer's heartbeats have said. The standings themselves are kept by their groups.
type standings struct {
	clock machine.Instant // the peer's, to be echoed
	// heartbeats counts those that were heard. What the first voidThrough of them said no longer holds.
	heartbeats, voidThrough uint64
}

// heardStanding is where another member last said that it stood.
type heardStanding struct {
	*replicapb.Standing
	from      *peer
	heartbeat uint64
	// after is an instant, on this node's clock, after which the heartbeat was written.
	after machine.Instant
}

func (s heardStanding) void() bool { return s.heartbeat <= s.from.standings.voidThrough }

// ownStanding leaves out what differs by receiver. It reports false for a replica that may have forgotten its term.
func (pv *prover) ownStanding() (term, commit uint64, known bool) {
	if pv.lead != nil && pv.status.Leading && pv.status.RaftTerm == pv.term() {
		commit = pv.log.head.Commit
	}
	return pv.term(), commit, pv.verifier.compared && !pv.eraser.erasing
}

// standing returns nil if ownStanding is not known.
func (pv *prover) standing() *replicapb.Standing {
	term, commit, known := pv.ownStanding()
	if !known {
		return nil
	}
	s := &replicapb.Standing{
		Group: uint32(pv.id), RecoveryGeneration: pv.recoveryGeneration(), Term: term, Commit: commit,
		RestartId: pv.historian.newestRestartID(), Current: pv.dependable(),
	}
	pv.checker.describe(s)
	return s
}

func (p *peer) tellStandings(heartbeat *replicapb.NodeHeartbeat) {
	h := p.host
	heartbeat.Echo, heartbeat.LeavesOutResting = int64(p.standings.clock), h.rota.Rests()
	for _, g := range h.rota.Due() {
		var s *replicapb.Standing
		if _, member := changeFor(g.membership(), p.Name); member {
			s = g.prover.standing()
		}
		if s != nil {
			s.Missing = g.prover.missingVoters(p.Name)
			heartbeat.Standings = append(heartbeat.Standings, s)
		} else if heartbeat.LeavesOutResting && !g.seat.Resting() {
			heartbeat.Withdrawn = append(heartbeat.Withdrawn, uint32(g.id))
		}
	}
}

// missingVoters returns the voters that are not known to be current, apart from this replica and the one that is to be told.
func (pv *prover) missingVoters(told string) (nodes []string) {
	for _, node := range pv.membership().GetVoters() {
		if node != pv.host.name && node != told && !pv.knownCurrent(node) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (p *peer) hearStandings(heartbeat *replicapb.NodeHeartbeat) {
	h, all := p.host, &p.standings
	all.clock = machine.Instant(heartbeat.Clock)
	all.heartbeats++
	switch {
	case heartbeat.Hears != h.m.Self().BootID: // It may echo another process's clock.
		p.voidStandings()
		return
	case heartbeat.LeavesOutResting:
		all.voidThrough = max(all.voidThrough, all.heartbeats-min(all.heartbeats, standingLasts))
	default:
		all.voidThrough = all.heartbeats - 1
	}
	for _, id := range heartbeat.Withdrawn {
		if g := h.groups[GroupID(id)]; g != nil && g.prover.dropStanding(p) != nil {
			g.stir()
		}
	}
	for _, s := range heartbeat.Standings {
		if g := h.groups[GroupID(s.Group)]; g != nil {
			g.prover.keepStanding(heardStanding{s, p, all.heartbeats, machine.Instant(heartbeat.Echo)})
			g.prover.proveCurrent()
		}
	}
	h.reviewReadiness()
}

func (p *peer) voidStandings() { p.standings.voidThrough = p.standings.heartbeats }

func (pv *prover) keepStanding(s heardStanding) {
	if isNews(pv.dropStanding(s.from), s.Standing) {
		pv.stir()
	}
	pv.standings = append(pv.standings, s)
}

// dropStanding returns the one that the replica had of a peer, if any. It drops the void ones too.
func (pv *prover) dropStanding(of *peer) (dropped *replicapb.Standing) {
	pv.standings = slices.DeleteFunc(pv.standings, func(s heardStanding) bool {
		if s.from == of {
			dropped = s.Standing
		}
		return s.from == of || s.void()
	})
	return dropped
}

// isNews reports whether a standing differs from the last in more than ordinary writes would make it.
func isNews(last, s *replicapb.Standing) bool {
	return last == nil || last.Term != s.Term || last.RecoveryGeneration != s.RecoveryGeneration ||
		last.RestartId != s.RestartId || last.Current != s.Current || (last.Commit == 0) != (s.Commit == 0) ||
		!slices.Equal(last.Missing, s.Missing) || last.WantsComparison != s.WantsComparison || last.Diverged != s.Diverged ||
		last.Comparison != s.Comparison && !proto.Equal(last.Comparison, s.Comparison)
}

// standingOf returns where a member stood after some instant, or nil if that is not known. A member whose log has a
// Restart that this one lacks may have gone on without it, and then its term says nothing of this replica's history.
func (pv *prover) standingOf(node string) (_ *replicapb.Standing, after machine.Instant) {
	if node == pv.host.name {
		return pv.standing(), pv.host.m.Now()
	}
	for _, s := range pv.standings {
		if s.from.Name == node && !s.void() &&
			s.RecoveryGeneration == pv.recoveryGeneration() && pv.historian.holdsRestartID(s.RestartId) {
			return s.Standing, s.after
		}
	}
	return nil, 0
}
