package replica

import (
	"math"
	"slices"
	"sync/atomic"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A replica is current while it can prove that it has applied all that its group had committed
// limits.StaleAfter ago. This file alone decides that. Whether a node is ready, whether a replica may serve a
// read, and what operators are told is behind, all follow from it.
//
// Nothing has to notice that a replica is no longer current. The proof is an instant on the node's own
// clock, and whoever relies on it reads the clock. So it runs out by itself, whether the node is paused,
// is cut off, has no leader, or gets entries too slowly.
//
// The proof is Raft's quorum read, made all the time on heartbeats. Each heartbeat says where its sender stands in
// each group, and echoes a reading of the receiver's clock, which shows that it was written after that
// instant. If a majority was still in the leader's term after an instant, then no successor had committed
// anything by that instant. So the commit index that the leader gave after it covers all that was committed.

// currency is a replica's proof that it is current.
type currency struct {
	// currentUntil is an Instant, and zero while the replica is not Ready.
	currentUntil atomic.Int64
	// unapplied has the recent commits that the replica has yet to reach, oldest first.
	unapplied []commitProof
	// linkedUntil is limits.StaleAfter past the last time that the replica was current and had no broken link.
	linkedUntil machine.Instant
	// keptUp says that its lag counts against the node. See health.go.
	keptUp bool
}

// commitProof says that nothing after an index had been committed by an instant.
type commitProof struct {
	index  uint64
	by     machine.Instant
	madeAt machine.Instant
}

// standings is what a peer's latest heartbeat said.
type standings struct {
	clock machine.Instant // the peer's, to be echoed
	// after is an instant, on this node's clock, after which the heartbeat was written.
	after  machine.Instant
	groups map[GroupID]*replicapb.Standing
}

// prover keeps up a replica's proof that it is current.
type prover struct {
	*Group

	currency
}

// Current reports whether the replica is current at an instant. Safe from any goroutine.
func (g *Group) Current(now machine.Instant) bool { return int64(now) < g.prover.currentUntil.Load() }

// CurrentAsOf returns an instant by which its group had committed nothing that the replica has yet to apply, or zero.
// Safe from any goroutine.
func (g *Group) CurrentAsOf() machine.Instant {
	if until := machine.Instant(g.prover.currentUntil.Load()); until != 0 {
		return until.Add(-limits.StaleAfter)
	}
	return 0
}

// Isolated reports whether this node has heard no other that the group is placed on for longer than a busy node is ever silent.
// One that is really cut off stays current for longer than that, so nobody waits for the verdict.
func (g *Group) Isolated() bool { return g.aloneFor(peers.LongestHiccup) }

// Alone reports whether this node hears none of them just now.
func (g *Group) Alone() bool { return g.aloneFor(0) }

func (g *Group) aloneFor(d ticks) bool {
	return !slices.ContainsFunc(g.placement, func(node string) bool {
		p := g.host.peers[raftID(node)]
		return p != nil && (p.Heard() || p.SpokeWithin(d))
	})
}

// Ready reports whether this node can take another's place in every quorum: each group that is placed
// here has a current replica that votes and reaches the others that do, and the disk syncs. Safe from any goroutine.
func (h *Host) Ready() bool { return int64(h.m.Now()) < h.readyUntil.Load() }

func (h *Host) reviewReadiness() {
	until := int64(math.MaxInt64)
	if h.syncer.busySince != 0 {
		until = int64(h.syncer.began.Add(limits.StaleAfter))
	}
	for _, g := range h.sorted {
		if g.prover.needed() {
			until = min(until, g.prover.dependableUntil(), int64(g.prover.linkedUntil))
		}
	}
	h.readyUntil.Store(until)
}

// needed reports whether the group counts on this node, or may.
func (pv *prover) needed() bool {
	return !pv.verifier.unplaced() && (pv.placement != nil || !pv.verifier.outsider)
}

// dependable reports whether the replica is current and votes.
func (pv *prover) dependable() bool { return int64(pv.host.m.Now()) < pv.dependableUntil() }

func (pv *prover) dependableUntil() int64 {
	if !slices.Contains(pv.membership().GetVoters(), pv.host.name) {
		return 0
	}
	return pv.currentUntil.Load()
}

// Behind reports whether the group counts on a replica that is not current, or does not vote yet.
func (g *Group) Behind() bool { return g.prover.needed() && !g.prover.dependable() }

// brokenLinks returns the voters that this replica cannot reach, although a third finds them current.
//
// Two followers that are cut from each other are both current, since both hear the leader. But if the leader were
// stopped, neither could be elected. A voter that is merely dead is no broken link, or it would make its peers unready too.
func (pv *prover) brokenLinks() (nodes []string) {
	voters := pv.membership().GetVoters()
	for _, node := range voters {
		findsCurrent := func(third string) bool {
			return third != node && third != pv.host.name && pv.reportsCurrent(third, node)
		}
		if !pv.host.Up(node) && slices.ContainsFunc(voters, findsCurrent) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// reportsCurrent reports whether one voter has lately said that another is current.
func (pv *prover) reportsCurrent(voter, other string) bool {
	s, after := pv.standingOf(voter)
	return s != nil && !slices.Contains(s.Missing, other) && pv.host.m.Now().Sub(after) < limits.StaleAfter
}

// BrokenLinks names the nodes that this one is not ready for want of a link to.
func (h *Host) BrokenLinks() (nodes []string) {
	for _, g := range h.sorted {
		if g.prover.needed() && g.prover.dependable() && h.m.Now() >= g.prover.linkedUntil {
			nodes = union(nodes, g.prover.brokenLinks())
		}
	}
	return nodes
}

// standing returns nil for a replica that may have forgotten its term.
func (pv *prover) standing() *replicapb.Standing {
	if !pv.verifier.compared || pv.eraser.erasing {
		return nil
	}
	s := &replicapb.Standing{Group: uint32(pv.id), RecoveryGeneration: pv.recoveryGeneration(), Term: pv.term(), RestartId: pv.historian.newestRestartID(), Current: pv.dependable()}
	if pv.lead != nil && pv.status.Leading && pv.status.RaftTerm == pv.term() {
		s.Commit = pv.log.head.Commit
	}
	pv.checker.describe(s)
	return s
}

func (h *Host) standingsFor(p *peer) (list []*replicapb.Standing) {
	for _, g := range h.sorted {
		if _, member := changeFor(g.membership(), p.Name); member {
			if s := g.prover.standing(); s != nil {
				s.Missing = g.prover.missingVoters(p.Name)
				g.checker.tellThirdRelease(s, p.Name)
				list = append(list, s)
			}
		}
	}
	return list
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
	p.standings = standings{clock: machine.Instant(heartbeat.Clock)}
	if heartbeat.Hears != p.host.m.Self().BootID {
		return // it may echo another process's clock
	}
	p.standings.after, p.standings.groups = machine.Instant(heartbeat.Echo), make(map[GroupID]*replicapb.Standing, len(heartbeat.Standings))
	for _, s := range heartbeat.Standings {
		hearThirdRelease(s)
		p.standings.groups[GroupID(s.Group)] = s
		if g := p.host.groups[GroupID(s.Group)]; g != nil {
			g.prover.proveCurrent()
		}
	}
	p.host.reviewReadiness()
}

// standingOf returns where a member stood after some instant, or nil if that is not known. A member whose log has a
// Restart that this one lacks may have gone on without it, and then its term says nothing of this replica's history.
func (pv *prover) standingOf(node string) (_ *replicapb.Standing, after machine.Instant) {
	if node == pv.host.name {
		return pv.standing(), pv.host.m.Now()
	}
	if p := pv.host.peers[raftID(node)]; p != nil {
		if s := p.standings.groups[pv.id]; s != nil && s.RecoveryGeneration == pv.recoveryGeneration() && pv.historian.holdsRestartID(s.RestartId) {
			return s, p.standings.after
		}
	}
	return nil, 0
}

// knownCurrent reports whether a member has lately said that it is a current voter.
func (pv *prover) knownCurrent(node string) bool {
	s, after := pv.standingOf(node)
	return s.GetCurrent() && pv.host.Up(node) && pv.host.m.Now().Sub(after) < limits.StaleAfter
}

// latestCommit makes a proof from the voters' standings. It has no instant if they prove nothing.
func (pv *prover) latestCommit() (proof commitProof) {
	voters := pv.membership().GetVoters()
	instants := make([]machine.Instant, len(voters))
	for i, node := range voters {
		if s, after := pv.standingOf(node); s != nil && s.Term <= pv.term() {
			instants[i] = after
			if s.Term == pv.term() && s.Commit != 0 {
				proof = commitProof{index: s.Commit, by: after, madeAt: pv.host.m.Now()}
			}
		}
	}
	if proof.by != 0 {
		proof.by = min(proof.by, reachedByMost(instants))
	}
	return proof
}

// reachedByMost returns the latest instant that a majority of these have reached. It sorts them.
func reachedByMost(instants []machine.Instant) machine.Instant {
	slices.Sort(instants)
	return instants[(len(instants)-1)/2]
}

// proveCurrent renews the replica's proof, as far as it can.
func (pv *prover) proveCurrent() {
	if pv.status.Ready {
		pv.checker.followLeader()
	}
	if !pv.status.Ready || pv.checker.silenced() {
		pv.currentUntil.Store(0)
		pv.unapplied = nil
		return
	}
	now := pv.host.m.Now()
	pv.unapplied = slices.DeleteFunc(append(pv.unapplied, pv.latestCommit()), func(proof commitProof) bool {
		until := proof.by.Add(limits.StaleAfter)
		if proof.by == 0 || until <= now {
			return true
		}
		if proof.index <= pv.applied.Index {
			pv.currentUntil.Store(max(pv.currentUntil.Load(), int64(until)))
		}
		return proof.index <= pv.applied.Index
	})
	if pv.Current(now) && len(pv.brokenLinks()) == 0 {
		pv.linkedUntil = now.Add(limits.StaleAfter)
	}
}

// Stalled reports whether the replica leads, has entries to commit, and has committed none for limits.StaleAfter.
func (g *Group) Stalled() bool {
	return g.lead != nil && g.lead.waitingSince != 0 && g.host.m.Now().Sub(g.lead.waitingSince) >= limits.StaleAfter
}

func (pv *prover) watchCommits() {
	switch l := pv.lead; {
	case pv.log.head.Commit == pv.log.last().index:
		l.waitingSince = 0
	case l.waitingSince == 0 || pv.log.head.Commit != l.waitingAt:
		l.waitingSince, l.waitingAt = pv.host.m.Now(), pv.log.head.Commit
	}
}

// reviewCurrency runs before each round of heartbeats.
func (h *Host) reviewCurrency() {
	for _, g := range h.sorted {
		g.prover.proveCurrent()
		if g.lead != nil {
			g.prover.watchCommits()
		}
	}
	h.reviewReadiness()
}
