package replica

import (
	"math"
	"slices"
	"sync/atomic"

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
}

// commitProof says that nothing after an index had been committed by an instant.
type commitProof struct {
	index uint64
	by    machine.Instant
}

// standings is what a peer's latest heartbeat said.
type standings struct {
	clock machine.Instant // the peer's, to be echoed
	// after is an instant, on this node's clock, after which the heartbeat was written.
	after  machine.Instant
	groups map[GroupID]*replicapb.Standing
}

// Current reports whether the replica is current at an instant. Safe from any goroutine.
func (g *Group) Current(now machine.Instant) bool { return int64(now) < g.currentUntil.Load() }

// Isolated reports whether this node has heard no other that the group is placed on for longer than a busy node is ever silent.
// One that is really cut off stays current for longer than that, so nobody waits for the verdict.
func (g *Group) Isolated() bool {
	return !slices.ContainsFunc(g.placement, func(node string) bool {
		p := g.host.peers[raftID(node)]
		return p != nil && (p.heard || p.lastHeard != 0 && g.host.now-p.lastHeard <= longestHiccup)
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
		if g.needed() {
			until = min(until, g.dependableUntil(), int64(g.linkedUntil))
		}
	}
	h.readyUntil.Store(until)
}

// needed reports whether the group counts on this node, or may.
func (g *Group) needed() bool { return !g.unplaced() && (g.placement != nil || !g.outsider) }

// dependable reports whether the replica is current and votes.
func (g *Group) dependable() bool { return int64(g.host.m.Now()) < g.dependableUntil() }

func (g *Group) dependableUntil() int64 {
	if !slices.Contains(g.membership().GetVoters(), g.host.name) {
		return 0
	}
	return g.currentUntil.Load()
}

// Behind reports whether the group counts on a replica that is not current, or does not vote yet.
func (g *Group) Behind() bool { return g.needed() && !g.dependable() }

// brokenLinks returns the voters that this replica cannot reach, although a third finds them current.
//
// Two followers that are cut from each other are both current, since both hear the leader. But if the leader were
// stopped, neither could be elected. A voter that is merely dead is no broken link, or it would make its peers unready too.
func (g *Group) brokenLinks() (nodes []string) {
	voters := g.membership().GetVoters()
	for _, node := range voters {
		findsCurrent := func(third string) bool {
			return third != node && third != g.host.name && g.reportsCurrent(third, node)
		}
		if !g.host.Up(node) && slices.ContainsFunc(voters, findsCurrent) {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

// reportsCurrent reports whether one voter has lately said that another is current.
func (g *Group) reportsCurrent(voter, other string) bool {
	s, after := g.standingOf(voter)
	return s != nil && !slices.Contains(s.Missing, other) && g.host.m.Now().Sub(after) < limits.StaleAfter
}

// BrokenLinks names the nodes that this one is not ready for want of a link to.
func (h *Host) BrokenLinks() (nodes []string) {
	for _, g := range h.sorted {
		if g.needed() && g.dependable() && h.m.Now() >= g.linkedUntil {
			nodes = union(nodes, g.brokenLinks())
		}
	}
	return nodes
}

// standing returns nil for a replica that may have forgotten its term.
func (g *Group) standing() *replicapb.Standing {
	if !g.compared || g.erasing {
		return nil
	}
	s := &replicapb.Standing{Group: uint32(g.id), RecoveryGeneration: g.recoveryGeneration(), Term: g.term(), RestartId: g.newestRestartID(), Current: g.dependable()}
	if g.lead != nil && g.status.Leading && g.status.RaftTerm == g.term() {
		s.Commit = g.log.head.Commit
	}
	return s
}

func (h *Host) standingsFor(p *peer) (list []*replicapb.Standing) {
	for _, g := range h.sorted {
		if _, member := changeFor(g.membership(), p.name); member {
			if s := g.standing(); s != nil {
				s.Missing = g.missingVoters(p.name)
				list = append(list, s)
			}
		}
	}
	return list
}

// missingVoters returns the voters that are not known to be current, apart from this replica and the one that is to be told.
func (g *Group) missingVoters(told string) (nodes []string) {
	for _, node := range g.membership().GetVoters() {
		if node != g.host.name && node != told && !g.knownCurrent(node) {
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
		p.standings.groups[GroupID(s.Group)] = s
		if g := p.host.groups[GroupID(s.Group)]; g != nil {
			g.proveCurrent()
		}
	}
	p.host.reviewReadiness()
}

// standingOf returns where a member stood after some instant, or nil if that is not known. A member whose log has a
// Restart that this one lacks may have gone on without it, and then its term says nothing of this replica's history.
func (g *Group) standingOf(node string) (_ *replicapb.Standing, after machine.Instant) {
	if node == g.host.name {
		return g.standing(), g.host.m.Now()
	}
	if p := g.host.peers[raftID(node)]; p != nil {
		if s := p.standings.groups[g.id]; s != nil && s.RecoveryGeneration == g.recoveryGeneration() && g.holdsRestartID(s.RestartId) {
			return s, p.standings.after
		}
	}
	return nil, 0
}

// knownCurrent reports whether a member has lately said that it is a current voter.
func (g *Group) knownCurrent(node string) bool {
	s, after := g.standingOf(node)
	return s.GetCurrent() && g.host.Up(node) && g.host.m.Now().Sub(after) < limits.StaleAfter
}

// latestCommit makes a proof from the voters' standings. It has no instant if they prove nothing.
func (g *Group) latestCommit() (proof commitProof) {
	voters := g.membership().GetVoters()
	instants := make([]machine.Instant, len(voters))
	for i, node := range voters {
		if s, after := g.standingOf(node); s != nil && s.Term <= g.term() {
			instants[i] = after
			if s.Term == g.term() && s.Commit != 0 {
				proof = commitProof{s.Commit, after}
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
func (g *Group) proveCurrent() {
	if !g.status.Ready {
		g.currentUntil.Store(0)
		g.unapplied = nil
		return
	}
	now := g.host.m.Now()
	g.unapplied = slices.DeleteFunc(append(g.unapplied, g.latestCommit()), func(proof commitProof) bool {
		until := proof.by.Add(limits.StaleAfter)
		if proof.by == 0 || until <= now {
			return true
		}
		if proof.index <= g.applied.Index {
			g.currentUntil.Store(max(g.currentUntil.Load(), int64(until)))
		}
		return proof.index <= g.applied.Index
	})
	if g.Current(now) && len(g.brokenLinks()) == 0 {
		g.linkedUntil = now.Add(limits.StaleAfter)
	}
}

// Stalled reports whether the replica leads, has entries to commit, and has committed none for limits.StaleAfter.
func (g *Group) Stalled() bool {
	return g.lead != nil && g.lead.waitingSince != 0 && g.host.m.Now().Sub(g.lead.waitingSince) >= limits.StaleAfter
}

func (g *Group) watchCommits() {
	switch l := g.lead; {
	case g.log.head.Commit == g.log.last().index:
		l.waitingSince = 0
	case l.waitingSince == 0 || g.log.head.Commit != l.waitingAt:
		l.waitingSince, l.waitingAt = g.host.m.Now(), g.log.head.Commit
	}
}

// reviewCurrency runs before each round of heartbeats.
func (h *Host) reviewCurrency() {
	for _, g := range h.sorted {
		g.proveCurrent()
		if g.lead != nil {
			g.watchCommits()
		}
	}
	h.reviewReadiness()
}
