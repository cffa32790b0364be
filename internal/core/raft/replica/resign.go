package replica

import "slices"

// Resign has the node hand over every group that it leads, and be offered no other. It is for a planned stop.
// To stop as a leader would leave unknown the outcome of each write that its peers had passed to it.
func (h *Host) Resign() {
	h.resigned = true
	for _, p := range h.peerList {
		p.Heartbeat()
	}
	for _, g := range h.sorted {
		if g.lead != nil {
			g.wake()
		}
	}
}

// cannotLead is what the node's heartbeats call stalled.
func (h *Host) cannotLead() bool { return h.resigned || h.Health().Hung }

// HandingOver reports whether the node still leads a group that a peer could lead.
func (h *Host) HandingOver() bool {
	able := func(p *peer) bool { return !p.stalled }
	return slices.ContainsFunc(h.sorted, func(g *Group) bool {
		return g.lead != nil && slices.ContainsFunc(g.elector.placedVoters(), able)
	})
}
