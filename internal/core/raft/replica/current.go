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
	// arrivingUntil is a little after a shard was placed on this node while it was ready, or zero. See spare.
	arrivingUntil machine.Instant
	// keptUp says that its lag counts against the node. See health.go.
	keptUp bool
}

// commitProof says that nothing after an index had been committed by an instant.
type commitProof struct {
	index  uint64
	by     machine.Instant
	madeAt machine.Instant
}

// prover keeps up a replica's proof that it is current.
type prover struct {
	*Group

	currency
	standings []heardStanding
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
	for _, its := range h.readyUntils {
		until = min(until, its)
	}
	h.readyUntil.Store(until)
}

// noteReadiness must follow any change to what it reads, before the host's next review.
func (pv *prover) noteReadiness() {
	until := int64(math.MaxInt64)
	if pv.needed() {
		until = min(pv.dependableUntil(), int64(pv.linkedUntil))
	}
	if i := pv.seat.Index(); i >= 0 {
		pv.host.readyUntils[i] = until
	}
}

// needed reports whether the group counts on this node, or may.
func (pv *prover) needed() bool {
	return !pv.verifier.unplaced() && (pv.placement != nil || !pv.verifier.outsider) && !pv.spare()
}

// Spare reports whether the replica is moving here from a node that still serves. Its state then says nothing of its
// node or its region.
func (g *Group) Spare() bool { return g.prover.spare() }

// usualVoters is the fewest of which one can be stopped.
const usualVoters = 3

// spare reports whether the replica is moving here, while the group still has all the current voters that it should.
// They cannot say so until the leader has made it a learner, so at first a move to a working node is taken to be that.
func (pv *prover) spare() bool {
	if slices.Contains(pv.membership().GetVoters(), pv.host.name) {
		return false
	}
	now, current := pv.host.m.Now(), 0
	for _, s := range pv.standings {
		if !s.void() && s.Current && now.Sub(s.after) < limits.StaleAfter {
			current++
		}
	}
	return current >= max(len(pv.placement), usualVoters) || now < pv.arrivingUntil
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
	now := h.m.Now()
	for _, g := range h.restless() {
		if now >= g.prover.linkedUntil && g.prover.needed() && g.prover.dependable() {
			nodes = union(nodes, g.prover.brokenLinks())
		}
	}
	return nodes
}

// knownCurrent reports whether a member has lately said that it is a current voter.
func (pv *prover) knownCurrent(node string) bool {
	s, after := pv.standingOf(node)
	return s.GetCurrent() && pv.host.Up(node) && pv.host.m.Now().Sub(after) < limits.StaleAfter
}

// latestCommit makes a proof from the voters' standings. It has no instant if they prove nothing.
func (pv *prover) latestCommit(now machine.Instant) (proof commitProof) {
	voters := pv.membership().GetVoters()
	instants := make([]machine.Instant, 0, 4)
	for _, node := range voters {
		term, commit, known := pv.ownStanding()
		after := now
		if node != pv.host.name {
			var s *replicapb.Standing
			s, after = pv.standingOf(node)
			term, commit, known = s.GetTerm(), s.GetCommit(), s != nil
		}
		if !known || term > pv.term() {
			after = 0
		} else if term == pv.term() && commit != 0 {
			proof = commitProof{index: commit, by: after, madeAt: now}
		}
		instants = append(instants, after)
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
	defer pv.noteReadiness()
	if pv.status.Ready {
		pv.checker.followLeader()
	}
	if !pv.status.Ready || pv.checker.silenced() {
		pv.currentUntil.Store(0)
		pv.unapplied = nil
		return
	}
	now := pv.host.m.Now()
	pv.unapplied = append(pv.unapplied, pv.latestCommit(now))
	pv.useProofs(now)
	if len(pv.unapplied) > 0 {
		pv.seat.Stir() // It must not wait a whole rest to use the proof, and its lag counts meanwhile.
	}
	if pv.Current(now) && len(pv.brokenLinks()) == 0 {
		pv.linkedUntil = now.Add(limits.StaleAfter)
	}
}

// useProofs makes the replica current by those that it has applied the commits of.
func (pv *prover) useProofs(now machine.Instant) {
	pv.unapplied = slices.DeleteFunc(pv.unapplied, func(proof commitProof) bool {
		until := proof.by.Add(limits.StaleAfter)
		if proof.by == 0 || until <= now {
			return true
		}
		if proof.index <= pv.applied.Index {
			pv.currentUntil.Store(max(pv.currentUntil.Load(), int64(until)))
		}
		return proof.index <= pv.applied.Index
	})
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

// testDirectory runs once a second. The directory commits little, so nothing would show that it has become unable to.
// While most of its voters are Hung its leader therefore appends an empty entry, and is Stalled if that is not
// committed.
func (h *Host) testDirectory() {
	g := h.groups[DirectoryGroup]
	if g == nil || g.lead == nil || !g.status.Leading || g.log.head.Commit < g.log.last().index {
		return
	}
	voters, hung := g.membership().GetVoters(), 0
	for _, node := range voters {
		p := h.peers[raftID(node)]
		if node == h.name && h.Health().Hung || p != nil && (p.stalled || !p.Up()) {
			hung++
		}
	}
	if 2*hung >= len(voters) {
		_ = g.node.Propose(nil)
		g.pipeline.touch()
		g.wake()
	}
}

// reviewCurrency runs before each round of heartbeats.
func (h *Host) reviewCurrency(groups []*Group) {
	for _, g := range groups {
		g.prover.proveCurrent()
		if g.lead != nil {
			g.prover.watchCommits()
		}
	}
	h.reviewReadiness()
}
