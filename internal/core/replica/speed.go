package replica

import (
	"cmp"
	"slices"
	"time"
)

// Machines that are meant to be alike are not, and one that is three times slower than its cell
// makes the whole cluster's slowest percent. A commit can do without a slow follower but not without
// its leader, so a node that is much slower than a peer gives that peer its leaderships, one at a time,
// and rests. It alone decides, and says so in its pulses; peers that judged for themselves would disagree.
const (
	speedPeriod = second / 4
	// A period with fewer syncs says nothing: the node is idle, or it is stalled and dealt with as such.
	fewestSyncs = 8
	// Slow is this much, and this many times a peer's.
	slowTurnaround = 1500 * time.Microsecond
	slowFactor     = 2.5
	// A handover costs the group's writes more than a slow moment does, so slowness must last.
	slowPatience = 2 * second
	// A node looks faster once it leads nothing. So it is soon tried again, in case it was only a bad
	// moment, but four times later after each try that fails within probation.
	shortestRest = 2 * second
	longestRest  = 128 * second
	probation    = 15 * second
)

// turnaround is how long a sync takes to come back to the loop. It grows with a slow disk and with
// too few cores alike.
type turnaround struct {
	mean  time.Duration
	sum   time.Duration
	syncs int
}

func (t *turnaround) add(d time.Duration) { t.sum, t.syncs = t.sum+d, t.syncs+1 }

func (t *turnaround) endPeriod() {
	mean := time.Duration(0)
	if t.syncs >= fewestSyncs {
		// It starts from the first period's, or a node too slow for many syncs would look fast after each lull.
		latest := t.sum / time.Duration(t.syncs)
		mean = (3*cmp.Or(t.mean, latest) + latest) / 4
	}
	*t = turnaround{mean: mean}
}

// respite is a time in which leadership does not return to this node.
type respite struct {
	until, length ticks
	slowFor       ticks
}

func (r *respite) extend(now ticks) {
	switch {
	case r.length == 0 || now > r.until+probation:
		r.length = shortestRest
	case now > r.until:
		r.length = min(4*r.length, longestRest)
	}
	r.until = now + r.length
}

func (h *Host) resting() bool { return h.now < h.respite.until }

// watchSpeed runs once a tick.
func (h *Host) watchSpeed() {
	if h.now%speedPeriod != 0 {
		return
	}
	h.turnaround.endPeriod()
	if !slices.ContainsFunc(h.peerList, (*peer).muchFaster) {
		h.respite.slowFor = 0
		return
	}
	h.respite.slowFor += speedPeriod
	announced := h.resting() // or a peer would give the group straight back
	if h.respite.slowFor >= slowPatience || announced {
		h.respite.extend(h.now)
	}
	if announced {
		h.shedOneGroup()
	}
}

func (p *peer) muchFaster() bool {
	ours := p.host.turnaround.mean
	return p.fit() && !p.resting && p.turnaround > 0 && ours > slowTurnaround && float64(ours) > slowFactor*float64(p.turnaround)
}

func (h *Host) shedOneGroup() {
	for _, g := range h.sorted {
		// The directory stays: its leader has little to do, and a new one costs the region a lease's renewal.
		if g.lead == nil || g.lead.successor != nil || h.now < g.lead.handOverAt || g.id == DirectoryGroup {
			continue
		}
		if p := g.muchFasterVoter(); p != nil {
			h.m.Log().Info("this node is slow; handing over a group", "group", g.id, "to", p.name, "here", h.turnaround.mean, "there", p.turnaround)
			p.pulse() // or it would hand the group straight back, not having heard that this node is slow
			g.beginHandOver(p)
			return
		}
	}
}

func (g *Group) muchFasterVoter() (fastest *peer) {
	for _, p := range g.successors() {
		if p.muchFaster() && !g.moreHandicapped(p) && (fastest == nil || p.turnaround < fastest.turnaround) {
			fastest = p
		}
	}
	return fastest
}
