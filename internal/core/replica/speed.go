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
	fewestSyncs  = 8
	quietSyncing = 50 * time.Millisecond
	// Slow is this much, and this many times a peer's.
	slowTurnaround = 1500 * time.Microsecond
	slowFactor     = 2.5
	// A handover costs the group's writes more than a slow moment does, so slowness must last.
	slowPatience = 2 * second
	// A node looks faster once it leads nothing, so only leading again can show whether it has recovered. Under load
	// each try costs two handovers a group, so it comes after minutes, and four times later after each relapse.
	shortestRest = 4 * 60 * second
	longestRest  = 16 * shortestRest
	// A handover delays nobody in a quiet cell, so there a rest passes this many times faster: the shortest in 2 s.
	quietHaste = 120
	// probation is how long a successor must have been quick before any slowness counts as its own.
	probation = 15 * second
)

// turnaround is how long a sync takes to come back to the loop. It grows with a slow disk and with
// too few cores alike.
type turnaround struct {
	mean  time.Duration
	sum   time.Duration
	syncs int
}

func (t *turnaround) add(d time.Duration) { t.sum, t.syncs = t.sum+d, t.syncs+1 }

// quiet reports whether the node has had little to sync in this period. Few syncs alone do not show that,
// since a very slow node has time for only a few.
func (t *turnaround) quiet() bool { return t.syncs < fewestSyncs && t.sum < quietSyncing }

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
	// left counts down from length, and on below zero once the rest is over.
	left, length ticks
	slowFor      ticks
	// successor has been given groups in this rest.
	successor *peer
	// burdenedUntil is how long slowness is put down to the groups that a resting peer has handed over.
	burdenedUntil ticks
}

func (r *respite) pass(d ticks) { r.left -= d }

// extend starts a rest, or starts the present one again. A node relapses if it was well for less time than it last rested.
func (r *respite) extend() {
	if r.left <= 0 {
		relapsed := -r.left < r.length
		r.length, r.successor = min(4*r.length, longestRest), nil
		if !relapsed {
			r.length = shortestRest
		}
	}
	r.left = r.length
}

func (h *Host) resting() bool { return h.respite.left > 0 }

// noteHandOver notes that a peer has handed this node a group.
func (h *Host) noteHandOver(from *peer) {
	if from.resting {
		h.respite.burdenedUntil = h.now + probation
	}
}

// watchSpeed runs once a tick.
func (h *Host) watchSpeed() {
	if h.now%speedPeriod != 0 {
		return
	}
	r := &h.respite
	r.pass(speedPeriod)
	if h.resting() && h.turnaround.quiet() {
		r.pass(min(r.left, quietHaste*speedPeriod))
	}
	h.turnaround.endPeriod()
	h.proposed = proposalCount{lastPeriod: h.proposed.thisPeriod}
	switch {
	case !slices.ContainsFunc(h.peerList, (*peer).muchFaster) || !h.resting() && !slices.ContainsFunc(h.sorted, (*Group).sheddable):
		r.slowFor = 0
	case h.resting():
		r.extend()
		h.shedOneGroup()
	case h.now < r.burdenedUntil:
		// In an overloaded cell whoever leads is slow. If a hands its groups to b, then b soon finds c much faster,
		// and c would find the same of a. Slowness that came with the groups would go with them, so they stay.
		r.burdenedUntil = h.now + probation
	default:
		// The first group goes a period later, when pulses have announced the rest. Otherwise a peer would give it straight back.
		if r.slowFor += speedPeriod; r.slowFor >= slowPatience {
			r.extend()
		}
	}
}

func (p *peer) muchFaster() bool {
	ours := p.host.turnaround.mean
	return p.fit() && !p.resting && p.turnaround > 0 && ours > slowTurnaround && float64(ours) > slowFactor*float64(p.turnaround)
}

// sheddable leaves out the directory: its leader has little to do, and a new one costs the region a lease's renewal.
func (g *Group) sheddable() bool { return g.lead != nil && g.id != DirectoryGroup }

func (h *Host) shedOneGroup() {
	for _, g := range h.sorted {
		if !g.sheddable() || g.lead.successor != nil || h.now < g.lead.handOverAt {
			continue
		}
		if p := g.muchFasterVoter(); p != nil {
			h.m.Log().Info("this node is slow; handing over a group", "group", g.id, "to", p.name, "here", h.turnaround.mean, "there", p.turnaround)
			p.pulse() // or it would hand the group straight back, not having heard that this node is slow
			h.respite.successor = p
			g.beginHandOver(p)
			return
		}
	}
}

// muchFasterVoter keeps to one successor if it can, because each further leader in a cell adds packets and syncs for all.
func (g *Group) muchFasterVoter() (fastest *peer) {
	voters := g.successors()
	if chosen := g.host.respite.successor; slices.Contains(g.candidates(), chosen) && !chosen.resting {
		voters = slices.DeleteFunc(voters, func(p *peer) bool { return p != chosen })
	}
	for _, p := range voters {
		if p.muchFaster() && !g.moreHandicapped(p) && (fastest == nil || p.turnaround < fastest.turnaround) {
			fastest = p
		}
	}
	return fastest
}
