package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"tidewell.dev/homeport/internal/limits"
)

const (
	// rankGap separates the voters' first tries, so that votes are rarely split.
	rankGap = 3 // ticks
	// preVoteEvery is short because a pre-vote disturbs no one, and is often refused only because
	// the other voter has yet to miss the leader.
	preVoteEvery = 2 // ticks
	electionTime = ticks(limits.ElectionRound / tick)
)

// changeRole follows Raft after its term, its role or its leader has changed.
func (g *Group) changeRole(newTerm bool) {
	s := g.node.BasicStatus()
	leads := s.RaftState == raft.StateLeader
	hadLeader := g.leader != nil || g.lead != nil
	if !leads || newTerm {
		g.endLeadership()
	}
	g.leader = g.host.peers[s.Lead]
	switch {
	case leads && g.lead == nil:
		g.beginLeadership()
		g.campaigns = 0
	case g.leader != nil:
		g.host.want(g.leader.name)
		g.campaigns = 0
	case newTerm:
		wait := electionTime << min(g.campaigns, 4)
		g.campaigns++
		g.awaitElection(wait + g.host.jitter(wait))
	case hadLeader:
		g.awaitElection(0)
	}
	g.wake()
}

func (g *Group) forgetLeader() {
	_ = g.node.ForgetLeader()
	g.leader = nil
	g.awaitElection(0)
	g.touch()
}

// awaitElection sets this replica's next campaign: after wait, and after those that would lead better have had their try.
func (g *Group) awaitElection(wait ticks) {
	h := g.host
	var candidates []candidate
	for _, node := range union(g.placement, g.membership().GetVoters()) {
		if p := h.peers[raftID(node)]; p != nil && p.up() {
			candidates = append(candidates, g.candidateOn(p))
		} else if node == h.name {
			candidates = append(candidates, candidate{name: node, handicap: g.ownHandicap()})
		}
	}
	rank := max(0, slices.IndexFunc(bestFirst(candidates), func(c candidate) bool { return c.name == h.name }))
	if g.held != nil {
		rank += len(candidates) // its peers do not know that it should come last
	}
	g.campaignAt = h.now + wait + ticks(rank)*rankGap
	g.wake()
}

func (g *Group) maybeCampaign() {
	h := g.host
	if g.node == nil || g.leader != nil || h.now < g.campaignAt || g.log.last().before(g.bestLog) {
		return
	}
	// Its own vote may still be on its way to the disk.
	if !g.quorumUp() || g.wrote > h.syncer.durable {
		return
	}
	g.campaignAt = h.now + preVoteEvery<<min(g.campaigns, 3) + h.jitter(preVoteEvery)
	_ = g.node.Campaign()
	g.touch()
}

func (g *Group) quorumUp() bool {
	voters, up := g.membership().GetVoters(), 0
	for _, node := range voters {
		if g.host.Up(node) {
			up++
		}
	}
	return 2*up > len(voters)
}

func (h *Host) jitter(below ticks) ticks { return ticks(h.m.Random() % uint64(below)) }
