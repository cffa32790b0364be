package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
	"tidewell.dev/homeport/internal/core/raft/replica/succession"
	"tidewell.dev/homeport/internal/machine"
)

// This file gathers what package succession needs to choose a leader, and carries out its choice.

const (
	handOverTime = second / 2
	handOverRest = 3 * second // after a failure, whatever the claim
	// returnsLast is how long a replica remembers its returns, after the latest.
	returnsLast = 4 * ticks(succession.LongestWait/tick)
)

// fitness is what a replica has last declared of itself.
type fitness struct {
	handicap succession.Handicap
	lagging  bool
	commit   uint64 // at that time
}

// reviewFitness runs before each round of heartbeats. A replica lags if it has not applied what was committed at the
// round before.
func (h *Host) reviewFitness(groups []*Group) {
	verdict := h.Health()
	for _, g := range groups {
		// The directory's leader has little to do, and a new one costs the region a lease's renewal. So it may be Slow.
		own := succession.Handicap{DiskFull: h.pressure.Load().OnReserve}
		own.Slow = verdict.Sick || verdict.Slow && g.id != DirectoryGroup
		own.NearlyFull = h.pressure.Load().DiskFull && g.id != DirectoryGroup
		if h.config.Handicap != nil {
			own.LinkFaults = h.config.Handicap(g.id)
		}
		if own != g.elector.fitness.handicap {
			h.rota.StirAll() // What hinders one group mostly hinders all.
		}
		g.elector.fitness = fitness{handicap: own, lagging: g.applied.Index < g.elector.fitness.commit, commit: g.log.head.Commit}
		if own != (succession.Handicap{}) {
			h.handicapped = true
			if g.lead != nil {
				g.wake()
			}
		}
	}
}

// handicapsFor lists what a peer should know. While all is well that is nothing.
func (h *Host) handicapsFor(p *peer) (list []*replicapb.Handicap) {
	groups := h.rota.Stirred() // One that lags does not rest.
	if h.handicapped {
		groups, h.handicapped = h.sorted, false
	}
	for _, g := range groups {
		own := g.elector.fitness.handicap
		h.handicapped = h.handicapped || own != succession.Handicap{}
		if (own != succession.Handicap{} || g.elector.fitness.lagging) && slices.Contains(g.placement, p.Name) {
			declared := &replicapb.Handicap{
				Group: uint32(g.id), DiskFull: own.DiskFull, NearlyFull: own.NearlyFull, LinkFaults: own.LinkFaults,
				Slow: own.Slow, Lagging: g.elector.fitness.lagging,
			}
			list = append(list, declared)
		}
	}
	return list
}

func (p *peer) hearHandicaps(list []*replicapb.Handicap) {
	clear(p.handicaps)
	for _, h := range list {
		p.handicaps[GroupID(h.Group)] = h
		if g := p.host.groups[GroupID(h.Group)]; g != nil && h.Lagging {
			g.stir() // It measures its lag by this replica's standings.
		}
	}
}

func (el *elector) ownHandicap() succession.Handicap {
	own := el.fitness.handicap
	own.Unable = el.host.cannotLead() || el.verifier.unplaced()
	return own
}

// candidateOn describes a peer's replica as its heartbeats do.
func (el *elector) candidateOn(p *peer) succession.Candidate {
	declared := p.handicaps[el.id]
	return succession.Candidate{
		Name: p.Name, First: slices.Index(el.placement, p.Name) == 0, Lagging: declared.GetLagging(),
		Handicap: succession.Handicap{
			Unable: p.stalled, DiskFull: declared.GetDiskFull(), NearlyFull: declared.GetNearlyFull(),
			LinkFaults: declared.GetLinkFaults(), Slow: declared.GetSlow(),
		},
	}
}

// placedVoters lists the other voters that are placed and up, in the placement's order.
func (el *elector) placedVoters() (peers []*peer) {
	for _, node := range el.placement {
		if p := el.host.peers[raftID(node)]; p != nil && p.Up() && slices.Contains(el.membership().GetVoters(), node) {
			peers = append(peers, p)
		}
	}
	return peers
}

// replaceable reports whether a follower could lead at once.
func (el *elector) replaceable() bool {
	return slices.ContainsFunc(el.placedVoters(), func(p *peer) bool { return !p.stalled && el.replicator.caughtUp(p.Name) })
}

// standingClaim is a follower's claim, and when it began.
type standingClaim struct {
	claim succession.Claim
	since machine.Instant // not ticks, since those of a starved leader are few
}

// reviewClaims returns the followers that have a claim to lead. Any other's starts anew when it next has one.
func (el *elector) reviewClaims(own succession.Handicap) (claimants []succession.Candidate) {
	l, now := el.lead, el.host.m.Now()
	before := l.claims
	l.claims = map[string]standingClaim{}
	for _, p := range el.placedVoters() {
		c := el.candidateOn(p)
		if why := c.ClaimAgainst(own); why != succession.NoClaim {
			standing := before[p.Name]
			if standing.claim != why {
				standing = standingClaim{why, now}
			}
			l.claims[p.Name] = standing
			c.ClaimedFor = now.Sub(standing.since)
			c.CaughtUp = el.replicator.caughtUp(p.Name)
			claimants = append(claimants, c)
		}
	}
	return claimants
}

// tendHandOver moves leadership to where it should be, and reports whether it may have to move yet.
func (el *elector) tendHandOver() bool {
	h, l, own := el.host, el.lead, el.ownHandicap()
	if l.successor != nil {
		if h.now > l.handOverBy {
			el.callOffHandOver()
		}
		return true
	}
	if own == (succession.Handicap{}) && (el.placement == nil || el.placement[0] == h.name) {
		l.claims, l.failures = nil, 0
		return false
	}
	if h.now-el.returnedAt > returnsLast {
		el.returns = 0
	}
	next, why := succession.ChooseSuccessor(own, el.reviewClaims(own), succession.Backoff{
		Failures: l.failures, Returns: el.returns, Idle: h.judge.Report().SyncTime == 0,
		Steady: h.config.NeedsSteadyLead != nil && h.config.NeedsSteadyLead(),
	})
	if why == succession.NoClaim || h.now < l.handOverAt {
		return true
	}
	if why == succession.ClaimFirst && l.failures == 0 {
		el.returns, el.returnedAt = el.returns+1, h.now
	}
	el.logger().Info("handing over", "to", next.Name, "because", string(why),
		"disk_full", own.DiskFull || own.NearlyFull, "link_faults", own.LinkFaults, "slow", own.Slow)
	el.beginHandOver(h.peer(next.Name))
	return true
}

func (el *elector) callOffHandOver() {
	h, l := el.host, el.lead
	el.node.TransferLeader(raftID(h.name))
	l.successor, l.handOverAt = nil, h.now+handOverRest
	l.claims, l.failures = nil, l.failures+1
	l.branched = false // the successor may yet be elected, without what follows
	el.pipeline.touch()
}

func (el *elector) beginHandOver(to *peer) {
	el.lead.successor = to
	to.promptUntil = max(to.promptUntil, el.host.m.Now().Add(lumpTime)) // Writes wait until it has the whole log.
	el.lead.handOverBy = el.host.now + handOverTime
	el.lead.invited = false
	el.wake()
	el.pipeline.touch()
}

// handOver lets the successor campaign once every proposal has been applied here, so that a planned
// change of leader leaves no outcome unknown.
func (el *elector) handOver() {
	l := el.lead
	if l != nil && l.successor != nil && len(l.proposals)+len(l.barriers) == 0 && el.applied.Index == el.log.last().index {
		if !l.invited {
			// Under load most of the time has gone on those proposals. To give up now and take new ones would race with
			// the election. The time is renewed only once. Raft forgets the transfer at each resetProgress, and those
			// may repeat until the leader appends an entry, which it cannot do while it hands over.
			l.handOverBy, l.invited = el.host.now+handOverTime, true
		}
		el.node.TransferLeader(l.successor.id)
	}
}
