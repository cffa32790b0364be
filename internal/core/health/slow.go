package health

import (
	"cmp"
	"slices"
	"time"
)

// Machines that are meant to be alike are not, and one that is three times slower than its cell makes the whole
// cluster's slowest percent. A commit can do without a slow follower but not without its leader. So a node is Slow
// long before it is Sick: as soon as even its quickest sync takes much longer than a peer's do on average. A leader
// whose waits would make a follower Sick is Slow too.
const (
	// A period with fewer syncs says nothing: the node is idle, or it is Hung.
	fewestSyncs  = 8
	quietSyncing = 50 * time.Millisecond
	// Slow is this much, and this many times a peer's mean.
	slowSyncTime = 1500 * time.Microsecond
	slowFactor   = 2.5
	// A handover costs the group's writes more than a slow moment does, so slowness must last.
	slowTimeout = 2 * time.Second
	// A good period makes up for so many bad ones. It must not for all, since a node whose waits vary has one now and then.
	goodWeight = 2
	// A node looks faster once it leads nothing, so only leading again can show whether it has recovered. Under load
	// each try costs two handovers a group, so it comes after minutes, and four times later after each relapse.
	shortestRest = 4 * time.Minute
	longestRest  = 16 * shortestRest
	// A handover delays nobody in a quiet cell, so there a rest passes this many times faster: the shortest in 2 s.
	quietHaste = 120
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
	t.sum += whole
	t.syncs++
}

// quiet reports whether the node has had little to sync in this period. Few syncs alone do not show that,
// since a very slow node has time for only a few.
func (t *turnaround) quiet() bool { return t.syncs < fewestSyncs && t.sum < quietSyncing }

// outpaced reports whether a peer that could lead has been much faster in this period.
func (t *turnaround) outpaced(peers []Peer) bool {
	ours := t.quickest
	return t.syncs >= fewestSyncs && ours > slowSyncTime && slices.ContainsFunc(peers, func(p Peer) bool {
		return p.Able && !p.Slow && p.SyncTime > 0 && float64(ours) > slowFactor*float64(p.SyncTime)
	})
}

func (t *turnaround) endPeriod() {
	mean := time.Duration(0)
	if t.syncs >= fewestSyncs {
		// It starts from the first period's, or a node too slow for many syncs would look fast after each lull.
		latest := t.sum / time.Duration(t.syncs)
		mean = (3*cmp.Or(t.mean, latest) + latest) / 4
	}
	*t = turnaround{mean: mean}
}

// rest is a time for which a verdict outlasts its evidence.
type rest struct {
	// left counts down from length, and on below zero once the rest is over.
	left, length time.Duration
}

func (r *rest) resting() bool { return r.left > 0 }

// extend starts a rest, or starts the present one again. After a relapse, which is a new rest within a time of the
// last one's end, it is four times as long.
func (r *rest) extend(shortest, longest, relapseWithin time.Duration) {
	if !r.resting() {
		relapsed := r.length > 0 && -r.left < relapseWithin
		r.length = min(4*r.length, longest)
		if !relapsed {
			r.length = shortest
		}
	}
	r.left = r.length
}

// slowness decides whether a node is Slow.
type slowness struct {
	rest
	slowFor time.Duration
}

func (s *slowness) slow() bool { return s.resting() || s.slowFor >= slowTimeout }

func (s *slowness) beginRest() { s.extend(shortestRest, longestRest, s.length) }

// review takes in one period.
func (s *slowness) review(elapsed time.Duration, behind, leads, quiet bool) {
	s.left -= elapsed
	if s.resting() && quiet {
		s.left -= min(s.left, quietHaste*elapsed)
	}
	if !behind {
		s.slowFor = max(min(s.slowFor, slowTimeout)-goodWeight*elapsed, 0)
		return
	}
	s.slowFor += elapsed
	if s.resting() || s.slow() && leads {
		s.beginRest()
	}
}
