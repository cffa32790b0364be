package replica

import (
	"cmp"
	"slices"
)

// This file alone decides which replica should lead a group. It reads no clock and changes nothing:
// handover.go and election.go tell it what is known, and act on its answer.
//
// Each replica declares its own handicap, and its heartbeats carry that to the others. So all of them compare the
// same values in the same order. A leader gives way only to a replica with a smaller handicap, or to the first
// of the placement if theirs are equal. Every handover thus goes one way along one order, and leadership
// comes to rest as soon as the handicaps do. A fault that all replicas share, such as a cut, moves nothing.

// handicap is what makes a replica a poor leader. The gravest fault comes first.
type handicap struct {
	// unable says that its disk or its workers hang (sync.go, busy.go), or that it is no longer placed.
	unable bool
	// diskFull says that it would refuse every client's write (reserve.go).
	diskFull bool
	// nearlyFull says that it would refuse all but deletes (pressure.go).
	nearlyFull bool
	// linkFaults counts its troubles in reaching the other region and the directory (Config.Handicap).
	linkFaults uint32
	// slow says that its syncs take much longer than a peer's, or did when it last led (slow.go).
	slow bool
}

func (h handicap) compare(other handicap) int {
	return cmp.Or(
		compareFaults(h.unable, other.unable),
		compareFaults(h.diskFull, other.diskFull),
		compareFaults(h.nearlyFull, other.nearlyFull),
		cmp.Compare(h.linkFaults, other.linkFaults),
		compareFaults(h.slow, other.slow),
	)
}

func compareFaults(a, b bool) int { return cmp.Compare(flagIf(a, 1), flagIf(b, 1)) }

// candidate is a voter that is placed and up. Lists of them are in the order of the placement.
type candidate struct {
	name string
	handicap
	// first says that the placement names it first.
	first bool
	// lagging says that it is behind in applying, so that clients would have to wait if it led now. That is
	// no handicap, because callers' load makes a leader lag too.
	lagging bool
	// caughtUp says that it has the leader's log.
	caughtUp bool
	// claimedFor is how long its present claim has stood.
	claimedFor ticks
}

// claim is a follower's reason to lead in place of the leader.
type claim string

const (
	noClaim     claim = ""
	claimRescue claim = "the leader cannot go on"
	claimFitter claim = "it has a smaller handicap"
	claimFirst  claim = "it is first in the placement"
)

func (c candidate) claimAgainst(leader handicap) claim {
	switch order := c.compare(leader); {
	case c.unable || order > 0:
		return noClaim
	case leader.unable:
		return claimRescue
	case order < 0:
		return claimFitter
	case c.first && !c.lagging:
		return claimFirst
	default:
		return noClaim
	}
}

const (
	// shortestWait is how long a claim must stand. Replicas notice a shared fault, or its end, a little apart.
	shortestWait = 2 * second
	// A handover delays nobody in an idle group, and a fitter replica is worth trying for. So those waits stay short.
	longestShortWait = 8 * shortestWait
	longestWait      = 512 * shortestWait
	// steadyWait outlasts the longest write. It is a bound, since such writes may follow each other for ever.
	steadyWait = 40 * second
)

// backoff is what a leader remembers of its own handovers.
type backoff struct {
	failures int // in a row
	returns  int // to the first of the placement, lately
	idle     bool
	steady   bool // something is under way that a handover would cut short
}

// wait returns how long a claim must stand. Each try refuses proposals for a while, so the wait doubles with each
// failure.
//
// It also doubles with each return. Suppose that a's link fails for three seconds in every six. Leadership has to
// leave a, but nothing needs it to come back, and without the doubling it would move twenty times a minute for ever.
func (b backoff) wait(c claim) ticks {
	const mostDoublings = 16 // against overflow
	doubled := func(times int) ticks { return shortestWait << min(times, mostDoublings) }
	switch {
	case c == claimRescue:
		return 0
	case c == claimFitter:
		return min(doubled(b.failures), longestShortWait)
	case b.steady:
		b.steady = false
		return b.wait(c) + steadyWait
	case b.idle:
		return min(doubled(b.failures+b.returns), longestShortWait)
	default:
		return min(doubled(b.failures+b.returns), longestWait)
	}
}

// chooseSuccessor returns the follower to which a leader should hand over now, if there is one.
func chooseSuccessor(leader handicap, followers []candidate, b backoff) (successor candidate, why claim) {
	for _, c := range bestFirst(followers) {
		if why := c.claimAgainst(leader); why != noClaim && c.caughtUp && c.claimedFor >= b.wait(why) {
			return c, why
		}
	}
	return candidate{}, noClaim
}

// bestFirst is the order in which candidates are offered the lead, and in which they campaign when there is no leader.
// Among equals it is the placement's, so the groups of a cell all choose the same node and go on sharing its packets.
func bestFirst(candidates []candidate) []candidate {
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b candidate) int { return a.compare(b.handicap) })
}
