package replica

import (
	"slices"

	"go.etcd.io/raft/v3"

	"tidewell.dev/homeport/internal/core/raft/replica/succession"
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

// elector decides when a replica campaigns, and when a leader hands over to another.
type elector struct {
	*Group

	campaignAt ticks
	// abstainUntil is when a replica that stepped down for lack of progress may campaign again.
	abstainUntil ticks
	campaigns    int    // terms gone by without a leader
	invitedTo    uint64 // the term that a leader last handed over to it
	fitness      fitness
	returns      int // of leadership to the first of the placement. See succession.Backoff.
	returnedAt   ticks
}

// changeRole follows Raft after its term, its role or its leader has changed.
func (el *elector) changeRole(newTerm bool) {
	s := el.node.BasicStatus()
	leads := s.RaftState == raft.StateLeader
	hadLeader := el.leader != nil || el.lead != nil
	if !leads || newTerm {
		el.replicator.endLeadership()
	}
	el.setLeader(el.host.peers[s.Lead])
	switch {
	case leads && el.lead == nil:
		el.replicator.beginLeadership()
		el.campaigns = 0
	case el.leader != nil:
		el.host.want(el.leader.Name)
		el.campaigns = 0
	case newTerm:
		wait := electionTime << min(el.campaigns, 4)
		el.campaigns++
		el.awaitElection(wait + el.host.jitter(wait))
	case hadLeader:
		el.awaitElection(0)
	}
	el.wake()
}

func (el *elector) forgetLeader() {
	_ = el.node.ForgetLeader()
	el.setLeader(nil)
	el.awaitElection(0)
	el.pipeline.touch()
}

// leaderReturned reports whether Raft has heard from the leader that this replica forgot. If both happen within one
// turn, Raft reports no change. It would then refuse every vote for the sake of a leader that nobody watches, until
// this replica campaigned, which a learner never does.
func (el *elector) leaderReturned() bool {
	return el.leader == nil && el.lead == nil && el.node.BasicStatus().Lead != raft.None
}

// awaitElection sets this replica's next campaign: after wait, and after those that would lead better have had their
// try.
func (el *elector) awaitElection(wait ticks) {
	h := el.host
	var candidates []succession.Candidate
	for _, node := range union(el.placement, el.membership().GetVoters()) {
		if p := h.peers[raftID(node)]; p != nil && p.Up() {
			candidates = append(candidates, el.candidateOn(p))
		} else if node == h.name {
			candidates = append(candidates, succession.Candidate{Name: node, Handicap: el.ownHandicap()})
		}
	}
	own := func(c succession.Candidate) bool { return c.Name == h.name }
	rank := max(0, slices.IndexFunc(succession.BestFirst(candidates), own))
	if el.holder.held != nil {
		rank += len(candidates) // its peers do not know that it should come last
	}
	el.campaignAt = h.now + wait + ticks(rank)*rankGap
	el.wake()
}

// outrank has a replica with no leader stop waiting for the try of a candidate whose log is worse, as a standby's is.
func (el *elector) outrank(candidate position) {
	if el.leader == nil && el.lead == nil && el.campaigns == 0 && el.holder.held == nil && candidate.before(el.log.last()) {
		el.campaignAt = min(el.campaignAt, el.host.now)
	}
}

func (el *elector) maybeCampaign() {
	h := el.host
	if el.node == nil || el.leader != nil || h.now < el.campaignAt || el.log.last().before(el.verifier.bestLog) {
		return
	}
	if h.now < el.abstainUntil {
		return
	}
	// Its own vote may still be on its way to the disk.
	if !el.quorumUp() || el.pipeline.wrote > h.syncer.durable {
		return
	}
	el.campaignAt = h.now + preVoteEvery<<min(el.campaigns, 3) + h.jitter(preVoteEvery)
	_ = el.node.Campaign()
	el.pipeline.touch()
}

func (el *elector) quorumUp() bool {
	voters, up := el.membership().GetVoters(), 0
	for _, node := range voters {
		if el.host.Up(node) {
			up++
		}
	}
	return 2*up > len(voters)
}

func (h *Host) jitter(below ticks) ticks { return ticks(h.m.Random() % uint64(below)) }
