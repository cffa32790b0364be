package replica

import "time"

// A sync and a packet cost a small machine far more than the writes in them do. So a busy node
// submits the proposals of all the groups that it leads together, in rounds. A round is one sync on
// each machine, and one packet to each follower and back. An idle node starts one at once.
const (
	shortestRound = time.Millisecond
	// Rounds lengthen to this as the node slows down, since it is then short of what they cost.
	longestRound = 3 * time.Millisecond
)

func (h *Host) roundTime() time.Duration {
	return min(max(shortestRound, 5*h.turnaround.mean/2), longestRound)
}

// joinRound sees that the group's proposals are submitted.
func (g *Group) joinRound() {
	h := g.host
	h.proposing = append(h.proposing, g)
	h.rounds.Gap = h.roundTime()
	h.rounds.Kick()
}

func (h *Host) round() {
	for _, g := range h.proposing {
		if !h.closed && g.lead != nil {
			g.submitProposals()
		}
	}
	h.proposing = h.proposing[:0]
}
