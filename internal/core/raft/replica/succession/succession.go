// Package succession alone decides which replica should lead a group. It reads no clock and changes nothing: package
// replica tells it what is known (handover.go, election.go), and acts on its answer.
//
// Each replica declares its own Handicap, and its heartbeats carry that to the others, which see it as a Candidate.
// A follower that would lead better has a Claim. ChooseSuccessor grants a claim once it has stood for as long as the
// leader's Backoff asks. With no leader, replicas campaign in the order of BestFirst.
//
// # Invariants
//
//   - All replicas compare the same values in the same order.
//   - A leader gives way only to a replica with a smaller handicap, or to the first of the placement if theirs are
//     equal. Every handover thus goes one way along one order, and leadership rests as soon as the handicaps do.
//   - A fault that all replicas share, such as a cut, moves nothing.
//   - A successor has the leader's log.
package succession

import (
	"cmp"
	"slices"
	"time"
)

// Handicap is what makes a replica a poor leader. The gravest fault comes first.
type Handicap struct {
	// Unable says that its disk or its workers hang, or that it is no longer placed.
	Unable bool
	// DiskFull says that it would refuse every client's write.
	DiskFull bool
	// NearlyFull says that it would refuse all but deletes.
	NearlyFull bool
	// LinkFaults counts its troubles in reaching the other region and the directory.
	LinkFaults uint32
	// Slow says that it delivers much later than a peer, or did when it last led. See package health.
	Slow bool
}

func (h Handicap) compare(other Handicap) int {
	return cmp.Or(
		compareFaults(h.Unable, other.Unable),
		compareFaults(h.DiskFull, other.DiskFull),
		compareFaults(h.NearlyFull, other.NearlyFull),
		cmp.Compare(h.LinkFaults, other.LinkFaults),
		compareFaults(h.Slow, other.Slow),
	)
}

func compareFaults(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return 1
	default:
		return -1
	}
}

// Candidate is a voter that is placed and up. Lists of them are in the order of the placement.
type Candidate struct {
	Name string
	Handicap
	// First says that the placement names it first.
	First bool
	// Lagging says that it is behind in applying, so that clients would have to wait if it led now. That is
	// no handicap, because callers' load makes a leader lag too.
	Lagging bool
	// CaughtUp says that it has the leader's log.
	CaughtUp bool
	// ClaimedFor is how long its present claim has stood.
	ClaimedFor time.Duration
}

// Claim is a follower's reason to lead in place of the leader.
type Claim string

// The claims, of which a rescue is the most urgent.
const (
	NoClaim     Claim = ""
	ClaimRescue Claim = "the leader cannot go on"
	ClaimFitter Claim = "it has a smaller handicap"
	ClaimFirst  Claim = "it is first in the placement"
)

// ClaimAgainst returns the reason, if any, for which the candidate should replace a leader.
func (c Candidate) ClaimAgainst(leader Handicap) Claim {
	switch order := c.compare(leader); {
	case c.Unable || order > 0:
		return NoClaim
	case leader.Unable:
		return ClaimRescue
	case order < 0:
		return ClaimFitter
	case c.First && !c.Lagging:
		return ClaimFirst
	default:
		return NoClaim
	}
}

const (
	// shortestWait is how long a claim must stand. Replicas notice a shared fault, or its end, a little apart.
	shortestWait = 2 * time.Second
	// A handover delays nobody in an idle group, and a fitter replica is worth trying for. So those waits stay short.
	longestShortWait = 8 * shortestWait
	// LongestWait bounds the wait of a busy group.
	LongestWait = 512 * shortestWait
	// steadyWait outlasts the longest write. It is a bound, since such writes may follow each other for ever.
	steadyWait = 40 * time.Second
)

// Backoff is what a leader remembers of its own handovers.
type Backoff struct {
	Failures int // in a row
	Returns  int // to the first of the placement, lately
	Idle     bool
	Steady   bool // something is under way that a handover would cut short
}

// wait returns how long a claim must stand. Each try refuses proposals for a while, so the wait doubles with each
// failure.
//
// It also doubles with each return. Suppose that a's link fails for three seconds in every six. Leadership has to
// leave a, but nothing needs it to come back, and without the doubling it would move twenty times a minute for ever.
func (b Backoff) wait(c Claim) time.Duration {
	const mostDoublings = 16 // against overflow
	doubled := func(times int) time.Duration { return shortestWait << min(times, mostDoublings) }
	switch {
	case c == ClaimRescue:
		return 0
	case c == ClaimFitter:
		return min(doubled(b.Failures), longestShortWait)
	case b.Steady:
		b.Steady = false
		return b.wait(c) + steadyWait
	case b.Idle:
		return min(doubled(b.Failures+b.Returns), longestShortWait)
	default:
		return min(doubled(b.Failures+b.Returns), LongestWait)
	}
}

// ChooseSuccessor returns the follower to which a leader should hand over now, if there is one.
func ChooseSuccessor(leader Handicap, followers []Candidate, b Backoff) (successor Candidate, why Claim) {
	for _, c := range BestFirst(followers) {
		if why := c.ClaimAgainst(leader); why != NoClaim && c.CaughtUp && c.ClaimedFor >= b.wait(why) {
			return c, why
		}
	}
	return Candidate{}, NoClaim
}

// BestFirst is the order in which candidates are offered the lead, and in which they campaign when there is no leader.
// Among equals it is the placement's, so the groups of a cell all choose the same node and go on sharing its packets.
func BestFirst(candidates []Candidate) []Candidate {
	return slices.SortedStableFunc(slices.Values(candidates), func(a, b Candidate) int { return a.compare(b.Handicap) })
}
