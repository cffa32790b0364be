package replica

import (
	"cmp"
	"time"
)

// Machines that are meant to be alike are not, and one that is three times slower than its cell
// makes the whole cluster's slowest percent. A commit can do without a slow follower but not without
// its leader, so a node that is much slower than a peer gives that peer its leaderships, one at a time.
const (
	speedPeriod = second / 4
	// A period with fewer syncs says nothing: the node is idle, or it is stalled and dealt with as such.
	fewestSyncs = 8
	// Slow is this much, and this many times a peer's.
	slowTurnaround = 1500 * time.Microsecond
	slowFactor     = 2.5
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

func muchSlower(a, b time.Duration) bool {
	return b > 0 && a > slowTurnaround && float64(a) > slowFactor*float64(b)
}

func (p *peer) compareSpeed(theirs time.Duration) {
	now := p.host.now
	if p.turnaround = theirs; p.stalled || !muchSlower(theirs, p.host.turnaround.mean) {
		return
	}
	switch {
	case p.rest == 0 || now > p.slowUntil+probation:
		p.rest = shortestRest
	case now > p.slowUntil:
		p.rest = min(4*p.rest, longestRest)
	}
	p.slowUntil = now + p.rest
}

// watchSpeed runs once a tick.
func (h *Host) watchSpeed() {
	if h.now%speedPeriod != 0 {
		return
	}
	if h.turnaround.endPeriod(); h.turnaround.mean <= slowTurnaround {
		return
	}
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
		if muchSlower(g.host.turnaround.mean, p.turnaround) && !g.moreHandicapped(p) && (fastest == nil || p.turnaround < fastest.turnaround) {
			fastest = p
		}
	}
	return fastest
}
