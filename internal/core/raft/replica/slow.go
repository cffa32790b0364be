package replica

import (
	"cmp"
	"slices"
	"time"
)

// Machines that are meant to be alike are not, and one that is three times slower than its cell makes the whole
// cluster's slowest percent. A commit can do without a slow follower but not without its leader. So a node
// that is much slower than a peer says so, which is part of its handicap (package succession).
//
// Callers must not be able to make a node say so. Their load falls mostly on the leader, and wherever its time is
// measured, the mean includes waiting for a core or for the loop. But load delays most syncs, whereas a slow disk
// delays all of them. So a node is slow only if even its quickest sync takes much longer than a peer's do on average.
const (
	speedPeriod = second / 4
	// A period with fewer syncs says nothing: the node is idle, or it is stalled and dealt with as such.
	fewestSyncs  = 8
	quietSyncing = 50 * time.Millisecond
	// Slow is this much, and this many times a peer's mean.
	slowSyncTime = 1500 * time.Microsecond
	slowFactor   = 2.5
	// A handover costs the group's writes more than a slow moment does, so slowness must last.
	slowTimeout = 2 * second
	// A node looks faster once it leads nothing, so only leading again can show whether it has recovered. Under load
	// each try costs two handovers a group, so it comes after minutes, and four times later after each relapse.
	shortestRest = 4 * 60 * second
	longestRest  = 16 * shortestRest
	// A handover delays nobody in a quiet cell, so there a rest passes this many times faster: the shortest in 2 s.
	quietHaste = 120
	// probation is how long a successor must have been quick before any slowness counts as its own.
	probation = 15 * second
)

// turnaround is how long a sync takes to come back to the loop.
type turnaround struct {
	mean time.Duration // a moving average, and zero while there are few syncs

	// Of this period.
	sum      time.Duration
	syncs    int
	quickest time.Duration // without its wait for the loop
}

func (t *turnaround) add(atDisk, whole time.Duration) {
	if t.syncs == 0 || atDisk < t.quickest {
		t.quickest = atDisk
	}
	t.sum, t.syncs = t.sum+whole, t.syncs+1
}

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

// respite is the time for which a node that was slow as a leader goes on saying so.
type respite struct {
	// left counts down from length, and on below zero once the rest is over.
	left, length ticks
	slowFor      ticks
	// burdenedUntil is how long slowness is put down to the groups that a slow peer has handed over.
	burdenedUntil ticks
}

func (r *respite) pass(d ticks) { r.left -= d }

// extend starts a rest, or starts the present one again. A node relapses if it was well for less time than it last
// rested.
func (r *respite) extend() {
	if r.left <= 0 {
		relapsed := -r.left < r.length
		r.length = min(4*r.length, longestRest)
		if !relapsed {
			r.length = shortestRest
		}
	}
	r.left = r.length
}

func (h *Host) resting() bool { return h.respite.left > 0 }

func (h *Host) slow() bool { return h.resting() || h.respite.slowFor >= slowTimeout }

// noteHandOver notes that a peer has handed this node the group.
func (el *elector) noteHandOver(from *peer) {
	if el.candidateOn(from).Slow {
		el.host.respite.burdenedUntil = el.host.now + probation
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
	outpaced := h.outpaced()
	h.turnaround.endPeriod()
	switch {
	case !outpaced:
		r.slowFor = 0
	case h.now < r.burdenedUntil:
		// On some machines every sync may be slowest on whichever node leads. If a hands its groups to b, then b soon
		// finds c much faster, and c would find the same of a. Slowness that came with the groups would go with them,
		// so they stay.
		r.burdenedUntil = h.now + probation
	default:
		r.slowFor += speedPeriod
		if h.resting() || h.slow() && slices.ContainsFunc(h.sorted, func(g *Group) bool { return g.elector.leadsShard() }) {
			r.extend()
		}
	}
}

func (el *elector) leadsShard() bool { return el.lead != nil && el.id != DirectoryGroup }

// outpaced reports whether, in this period, a voter of one of the node's shards has been much faster. The directory's
// voters do not count, since they may be in other cells.
func (h *Host) outpaced() bool {
	ours := h.turnaround.quickest
	return h.turnaround.syncs >= fewestSyncs && ours > slowSyncTime && slices.ContainsFunc(h.sorted, func(g *Group) bool {
		return g.id != DirectoryGroup && slices.ContainsFunc(g.elector.placedVoters(), func(p *peer) bool {
			c := g.elector.candidateOn(p)
			return !c.Unable && !c.Slow && p.turnaround > 0 && float64(ours) > slowFactor*float64(p.turnaround)
		})
	})
}
