package replica

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica/peers"
	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/selfcheck"
)

// A leader cannot know that it still leads: it may have been paused, or cut off just as it invited a
// successor. It can only know that it led at some moment in the past. A roll call finds such a moment
// for all of a node's groups, with one question to each peer.
//
// The argument is that of Raft's quorum read. A successor needs the votes of a majority, and a voter's
// term rises with its vote. So if a majority is still in the leader's term after the question was
// asked, nobody had succeeded it before then. That rests on no timeout and on no clock's rate.
//
// A roll call travels by the same connection as entries do, so it also shows when that one is stuck
// while heartbeats still arrive by theirs. Such a peer counts as down, and is told so. Otherwise a leader
// that can commit nothing would keep its followers for ever, and what it had proposed would take
// effect whenever the connection recovered, long after the client had given up.
//
// Lastly it tells a leader that it has been replaced, when nobody else will. The others may have removed it from the
// group while it slept, and ignore all that it sends because it may be a rival (lineage.go). They are up, and follow
// another.

// CallRoll asks the followers of the groups that this node leads whether they still follow it.
func (h *Host) CallRoll() {
	if h.closed {
		return
	}
	for _, p := range h.peerList {
		follows := func(g *Group) bool { return g.lead != nil && slices.Contains(g.membership().GetVoters(), p.Name) }
		if p.InTouch() && (p.OwesAnswer() || slices.ContainsFunc(h.sorted, follows)) {
			p.callRoll()
		}
	}
}

func (p *peer) callRoll() {
	h, asked := p.host, p.host.m.Now()
	if !p.OwesAnswer() {
		p.askedAt = asked
	}
	p.Ask()
	deadline := asked.Add(time.Duration(peers.CloggedAfter) * tick)
	h.rollCalls.Ask(p.Address(), &replicapb.RollCall{}, deadline, func(a *replicapb.RollAnswer) {
		if a != nil && !h.closed {
			p.Answered()
			h.judge.Answered(h.m.Now().Sub(asked))
			p.answeredRoll(a, asked)
		}
	})
}

func (h *Host) answerRoll(from machine.Sender, _ *replicapb.RollCall, answer func(*replicapb.RollAnswer)) {
	p := h.peers[raftID(from.Name)]
	if p == nil || p.BootID() != from.BootID {
		answer(&replicapb.RollAnswer{})
		return
	}
	p.NoteMessage()
	if p.rollAnswer == nil {
		p.rollAnswer = p.listFollowed()
	} else if selfcheck.On() && !sameAnswer(p.rollAnswer, p.listFollowed()) {
		panic("an invariant is violated: a group's leader or term has changed, and the answer to a roll call has not")
	}
	answer(p.rollAnswer)
}

// listFollowed lists the groups in which this node follows the peer.
func (p *peer) listFollowed() *replicapb.RollAnswer {
	a := &replicapb.RollAnswer{}
	for _, g := range p.host.sorted {
		if g.leader == p {
			a.Groups = append(a.Groups, uint32(g.id))
			a.Terms = append(a.Terms, g.term())
		}
	}
	return a
}

// forgetRollAnswers must follow any change of a group's leader or term.
func (h *Host) forgetRollAnswers() {
	for _, p := range h.peerList {
		p.rollAnswer = nil
	}
}

func (g *Group) setLeader(p *peer) {
	g.leader = p
	g.host.forgetRollAnswers()
}

func sameAnswer(a, b *replicapb.RollAnswer) bool {
	return slices.Equal(a.Groups, b.Groups) && slices.Equal(a.Terms, b.Terms)
}

// roll is a peer's answer to one or more roll calls.
type roll struct {
	*replicapb.RollAnswer
	// asked is when the latest of them was made.
	asked machine.Instant
}

// askedAt allows for nil.
func (r *roll) askedAt() machine.Instant {
	if r == nil {
		return 0
	}
	return r.asked
}

// lists reports whether the peer followed this node in a group's present term.
func (r *roll) lists(g *Group) bool {
	i, found := slices.BinarySearch(r.Groups, uint32(g.id))
	return found && i < len(r.Terms) && r.Terms[i] == g.term()
}

// answeredRoll need not visit the resting groups if the answer is the same as the last, since they point to that.
func (p *peer) answeredRoll(a *replicapb.RollAnswer, asked machine.Instant) {
	groups := p.host.rota.Due()
	if p.roll == nil || !sameAnswer(a, p.roll.RollAnswer) {
		p.roll = &roll{RollAnswer: a}
		groups = p.host.sorted
	}
	p.roll.asked = max(p.roll.asked, asked)
	for _, g := range groups {
		if g.lead == nil {
			continue
		}
		if f := g.lead.followers[p.Name]; f != nil && f.followed == p.roll {
			continue
		}
		if p.roll.lists(g) {
			if f := g.replicator.follower(p.Name); f.followed.askedAt() <= asked {
				f.followed = p.roll
			}
		} else if slices.Contains(g.membership().GetVoters(), p.Name) {
			f := g.replicator.follower(p.Name)
			f.askedAt = max(f.askedAt, asked)
			g.stir()
			if g.replicator.strays(f) {
				g.wake()
			}
		}
	}
}

// strays reports whether a voter has long answered roll calls without following this leader. One that is
// being sent a snapshot is out of Raft until it has installed that, and must not cost its sender the lead.
func (rep *replicator) strays(f *follower) bool {
	return f.askedAt.Sub(max(f.followed.askedAt(), rep.lead.began)) > time.Duration(peers.CloggedAfter)*tick && f.outgoing == nil &&
		!f.sentWhole
}

// deserted reports whether so many voters stray that the rest are no majority.
func (rep *replicator) deserted() bool {
	voters, straying := rep.membership().GetVoters(), 0
	for _, node := range voters {
		if f := rep.lead.followers[node]; f != nil && rep.strays(f) {
			straying++
		}
	}
	return 2*straying >= len(voters)
}

// LedAt returns the latest instant at which this replica is known to have had no successor. It returns
// zero if the replica does not lead, or if no roll call has shown that it does.
func (g *Group) LedAt() machine.Instant { return g.Mandate().LedAt(g.host.m.Now()) }

// Mandate is the answers to roll calls that show a replica to lead. It may be kept: its date moves for as long as
// those answers are repeated, and is always true. Groups with the same voters mostly have equal ones.
type Mandate struct {
	voters int
	votes  bool     // the leader is one of them
	rolls  [4]*roll // of the others. A group never has more, and any further one would count as silent.
}

// Mandate returns the zero one if the replica does not lead.
func (g *Group) Mandate() (m Mandate) {
	if g.lead == nil || !g.status.Leading {
		return m
	}
	others := m.rolls[:0]
	for _, node := range g.membership().GetVoters() {
		m.voters++
		if node == g.host.name {
			m.votes = true
		} else if len(others) < len(m.rolls) {
			others = append(others, g.replicator.follower(node).followed)
		}
	}
	return m
}

// LedAt is the Group's.
func (m Mandate) LedAt(now machine.Instant) machine.Instant {
	if m.voters == 0 {
		return 0
	}
	instants := make([]machine.Instant, 0, len(m.rolls)+1)
	if m.votes {
		instants = append(instants, now)
	}
	for i := 0; len(instants) < m.voters; i++ {
		var r *roll
		if i < len(m.rolls) {
			r = m.rolls[i]
		}
		instants = append(instants, r.askedAt())
	}
	return reachedByMost(instants)
}

// endRolls stops the dates of all mandates, since a majority of a group's former voters proves nothing of later times.
func (h *Host) endRolls() {
	for _, p := range h.peerList {
		p.roll = nil
	}
}
