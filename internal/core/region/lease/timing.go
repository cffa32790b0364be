package lease

import (
	"fmt"
	"time"

	"tidewell.dev/homeport/internal/core/region/directory"
	"tidewell.dev/homeport/internal/limits"
)

// Length is how long a lease lasts, from when it was asked for. Every wait that depends on it is derived here.
//
// It is a setting of each node, and nodes need not agree. A directory's leader asks for leases of its own
// length and says so in each ask. Whoever grants one notes when it will surely be over. Whoever cannot
// know what was granted, such as a new leader or a new boot of the witness, waits out the Longest.
type Length time.Duration

// The lengths that may be set. journal/decisions/the-length-of-a-lease.md has the measurements behind them.
const (
	// Shortest still outlasts one election in a directory.
	Shortest = Length(limits.ShortestLease)
	// Longest outlasts two failed ones. Safety rests on it, so it can never be raised on a running cluster.
	Longest = Length(limits.LongestLease)
	// Default is the longest with which a dead region's tenants are writable within 4.5 s: see journal/decisions/a-quicker-takeover.md.
	Default = Length(limits.DefaultLease)
)

// Check says why a length cannot be set, if it cannot.
func (l Length) Check() error {
	if !l.inRange() {
		return fmt.Errorf("%v is not from %v to %v", l, Shortest, Longest)
	}
	for _, r := range l.relations() {
		if r.shorter >= r.longer {
			return fmt.Errorf("at %v it is not so that %s: %v is not below %v", l, r.why, r.shorter, r.longer)
		}
	}
	return nil
}

func (l Length) inRange() bool { return Shortest <= l && l <= Longest }

// relation says that one wait must be shorter than another, and why.
type relation struct {
	why             string
	shorter, longer time.Duration
}

// relations lists what must hold between the waits at this length. internal/limits/timeouts.go has those between constants.
func (l Length) relations() []relation {
	const roundTrip = limits.RoundTrip
	return []relation{
		{"a grantor outwaits the holder, though their clocks drift 1% each way", l.lasts() * 100 / 99, l.WaitOut() * 100 / 101},
		{"a region that is taken over unasked has stopped writing", l.WaitOut(), l.Silence()},
		{"a region that was heard all along waits no more for its vote", l.Steady() + l.Gap(), l.Silence()},
		{"a judge that is awake for half of the time can decide", l.Woken(), l.Gap()},
		{"an answer is not overdue before it can arrive", l.beat() + roundTrip, l.overdue()},
		{"other peers are tried before contact counts as lost", l.overdue() + l.beat() + roundTrip, l.Gap()},
		{"a region at any length is heard while one is steady", Longest.overdue() + Longest.beat() + roundTrip, l.Steady()},
		{"a node's share outlasts an election", l.beat() + roundTrip + l.slowestShare() + l.beat()/2 + limits.LeaderChange, discount(l.lasts())},
		{"a survivor that wakes renews before its lease ends", listen + 2*l.beat(), l.lasts()},
		{"an order's vote arrives before it is given up", limits.VoteWait, l.lasts()},
		{"a takeover comes before clients and gateways stop waiting for one", l.Silence() + limits.VoteWait, limits.TakeoverWait},
	}
}

// Announced returns the length that an ask names. One that could not have been set counts as the longest.
func Announced(nanoseconds int64) Length {
	if l := Length(nanoseconds); l.inRange() {
		return l
	}
	return Longest
}

func (l Length) String() string { return l.lasts().String() }

func (l Length) lasts() time.Duration { return time.Duration(l) }

// WaitOut is how long a grantor waits to be sure that a lease is over. Its clock may be 1% fast
// and the holder's 1% slow, which takes a little over 2%. Safety rests on it.
func (l Length) WaitOut() time.Duration { return stretch(l.lasts()) }

// stretch lengthens what one clock has measured, so that it is no shorter on any other.
func stretch(d time.Duration) time.Duration { return d + d/20 }

// discount shortens what is left of a lease as it passes from a clock that may be 1% fast to one
// that may be 1% slow. Safety rests on it too. All that follows decides only how soon things happen.
func discount(remaining time.Duration) time.Duration { return remaining - remaining/50 }

// Silence is how long both the other region and the witness must have missed every node of a region before it is
// taken over unasked. It exceeds WaitOut, so that region has stopped writing by then anyway.
func (l Length) Silence() time.Duration { return l.lasts() + l.lasts()/5 }

// Lost reports whether a region is to be taken over unasked, given how long ago its directory was heard, and how long ago
// any of its nodes was. While some node still runs, the directory has probably only stalled, and gets as long as it
// would with the longest lease. The region that asks for the vote and the witness each apply this rule to what they have heard.
func (l Length) Lost(directorySilent, nodesSilent time.Duration) bool {
	return min(directorySilent, nodesSilent) >= l.Silence() || directorySilent >= Longest.Silence()
}

// Steady is how long the witness must have heard the region that asks for its vote, before it agrees unasked. Breaks do
// not count, since it may itself have been away.
func (l Length) Steady() time.Duration { return l.Silence() / 2 }

// Woken is how long after such a break, or a sleep of its own, either judge of a silence waits for the suspect region
// to be heard again. What it had heard before the break still counts, or a judge that often stalls would never decide.
func (l Length) Woken() time.Duration { return 3*l.beat() + limits.RoundTrip }

// Gap is how long without a message counts as a break in contact.
func (l Length) Gap() time.Duration { return l.Silence() / 3 }

// beat is how often a directory's leader asks for the lease.
func (l Length) beat() time.Duration { return l.lasts() / 20 }

// overdue is how long a sender waits for its usual peer before it tries others as well.
func (l Length) overdue() time.Duration { return 2*l.beat() + l.beat()/2 }

// shareEvery is how often a node with a lease renews it. The leader pays this for every node, so in
// a large region it is every fourth beat and not every second, for a tenth of the lease less in hand.
func (l Length) shareEvery(near *directory.Topology) time.Duration {
	const largeRegion = 128
	if near != nil && len(near.Members) > largeRegion {
		return l.slowestShare()
	}
	return 2*l.beat() - l.beat()/2
}

func (l Length) slowestShare() time.Duration { return 4*l.beat() - l.beat()/2 }

// These do not depend on the lease's length.
const (
	// WordLasts is how long an operator's word is acted on. One that has waited longer, in a frozen
	// process perhaps, may no longer be true.
	WordLasts = 4 * time.Second

	// probeEvery is how often a node probes the link, and probeOverdue how long it waits for its usual partner.
	probeEvery   = 250 * time.Millisecond
	probeOverdue = 2*probeEvery + probeEvery/2
	// witnessMisses is how many pings in a row the witness may leave unanswered before a node counts it as out of reach.
	witnessMisses = 2
	// callers is how many of a region's nodes tell the witness that they run, while its lease is not being renewed.
	callers = 16
	// contactTimeout is how long after they last answered the witness and the other region's directory count as up.
	contactTimeout = 2 * time.Second
	// listen is how long a leader that has just woken leaves for news of a later failover term to reach it.
	listen = 500 * time.Millisecond
	// vouchShown is the least time for which a vouch stands, so that every shard sees it.
	vouchShown = 3 * time.Second
)
