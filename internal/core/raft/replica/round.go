package replica

import "time"

// A sync and a packet cost a small machine far more than the writes in them do. So a busy node
// submits the proposals of all the groups that it leads together, in rounds. A round is one sync on
// each machine, and one packet to each follower and back. An idle node starts one at once.
const (
	shortestRound = time.Millisecond
	// A node that is given busyProposals in a speedPeriod, 1,500 a second, has rounds of at least busyRound. A fast
	// machine would otherwise spend its speed on a thousand rounds a second, with three writes in each.
	busyRound     = 2 * time.Millisecond
	busyProposals = 375
	// Rounds lengthen to this as the node slows down, since it is then short of what they cost.
	longestRound = 3 * time.Millisecond
)

// proposalCount counts proposals by speedPeriod.
type proposalCount struct{ thisPeriod, lastPeriod int }

func (h *Host) roundTime() time.Duration {
	least := shortestRound
	if h.proposed.lastPeriod >= busyProposals {
		least = busyRound
	}
	return min(max(least, 5*h.turnaround.mean/2), longestRound)
}

// joinRound sees that the group's proposals are submitted.
func (pl *pipeline) joinRound() {
	h := pl.host
	h.proposing = append(h.proposing, pl.Group)
	h.rounds.Gap = h.roundTime()
	h.rounds.Kick()
}

func (h *Host) round() {
	for _, g := range h.proposing {
		if !h.closed && g.lead != nil {
			g.pipeline.submitProposals()
		}
	}
	h.proposing = h.proposing[:0]
}
