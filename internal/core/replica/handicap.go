package replica

import (
	"slices"

	"tidewell.dev/homeport/internal/core/replica/replicapb"
)

// A copy may be sound and still make a poor leader: for a full disk (reserve.go), or for reasons that
// only its host's user knows (Config.Handicap). Pulses carry those handicaps, and leadership moves to
// a copy that has less.
//
// Only differences count, so what hinders all copies alike moves nothing. And leadership never
// returns to a copy that has more, so it comes to rest as soon as the handicaps do.

// betterFor is how long a difference must last. Copies notice a common fault, or its end, a little apart.
const betterFor = 2 * second

// rivalry is how a follower's handicap has compared with its leader's.
type rivalry struct {
	betterSince ticks // zero unless it has less
	worseUntil  ticks // it counts as having more until then
}

// weighHandicaps runs before each round of pulses.
func (h *Host) weighHandicaps() {
	for _, g := range h.sorted {
		g.handicap = h.handicapOf(g.id)
		if g.lead != nil {
			g.compareHandicaps()
		}
	}
}

func (h *Host) handicapOf(id GroupID) (points uint32) {
	if h.config.Handicap != nil {
		points = h.config.Handicap(id)
	}
	if h.pressure.Load().OnReserve {
		points += onReserveHandicap
	}
	return points
}

func (g *Group) compareHandicaps() {
	now := g.host.now
	for _, p := range g.candidates() {
		r, theirs := &g.follower(p.name).rivalry, p.handicaps[g.id]
		if theirs > g.handicap {
			r.worseUntil = now + betterFor
		}
		switch {
		case theirs >= g.handicap:
			r.betterSince = 0
		case r.betterSince == 0:
			r.betterSince = now
		default:
			g.wake()
		}
	}
}

func (g *Group) lessHandicapped(p *peer) bool {
	since := g.follower(p.name).betterSince
	return p.handicaps[g.id] < g.handicap && since != 0 && g.host.now-since >= betterFor
}

func (g *Group) moreHandicapped(p *peer) bool {
	return p.handicaps[g.id] > g.handicap || g.host.now < g.follower(p.name).worseUntil
}

// handicapsFor lists what a peer should know. While all is well that is nothing.
func (h *Host) handicapsFor(p *peer) (list []*replicapb.Handicap) {
	for _, g := range h.sorted {
		if g.handicap != 0 && slices.Contains(g.placement, p.name) {
			list = append(list, &replicapb.Handicap{Group: uint32(g.id), Points: g.handicap})
		}
	}
	return list
}

func (p *peer) hearHandicaps(list []*replicapb.Handicap) {
	clear(p.handicaps)
	for _, h := range list {
		p.handicaps[GroupID(h.Group)] = h.Points
	}
}
