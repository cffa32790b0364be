package health

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
)

// Timing calls finds only the faults that somebody thought of. So a node is also judged by the outcome: whether the
// entries that it was given get committed, applied and sent. An entry counts against the node only while its peers
// stand ready and have nothing to do, since overload holds up all of a cell.
const (
	// stalledAfter is how long an entry may wait on this node alone, before the node is Hung whatever the reason.
	stalledAfter = limits.StaleAfter
	// A commit is overdue after this long, which is half of what TCP waits before it sends a lost packet again.
	overdueAfter = 100 * time.Millisecond
	// leastCommitRate, in bytes a second, allows for entries that queue on a network which is merely full.
	leastCommitRate = 4 << 20
	// A network that commits this many is full and not faulty: it is a third of 12 Mbit/s, for three receivers. Lost
	// packets leave far less.
	narrowCommitRate = 512 << 10
	// Lost packets delay only some commits. So one period with an overdue commit outweighs this many without.
	overdueWeight = 8
	// Between them some answers are prompt, whereas a queue delays all. So only this much counts after each prompt one.
	longestRun = 3 * period
	// Only a leader commits, so once it has given way nothing can show that it is mended. It is tried again after this.
	shortestDistrust = time.Minute
	longestDistrust  = 4 * shortestDistrust
)

// Owed is what a node has yet to do with its entries, as far as no peer holds that up.
type Owed struct {
	// Applying is how long some replica has waited to apply what is committed, while a peer had applied all of that.
	Applying time.Duration
	// Sending is how long it has been getting one piece of a backlog ready for the other region.
	Sending time.Duration
	// Committing is how long the node has waited as a leader for any follower's answer, though a majority of the group
	// stood ready. Bytes is the size of all that it has proposed and not yet applied.
	Committing time.Duration
	Bytes      int64
}

// progress decides whether a node gets its entries through.
type progress struct {
	// These are the longest of this period. The first covers sending, and the second leaves out what the entries' size
	// accounts for.
	applying, committing time.Duration
	// unexplained says that in this period a commit has waited for longer than a burst of entries can account for.
	unexplained bool
	// burst is how long the largest recent one would take on a narrow network, and burstLeft what is left of that.
	// The slower follower and the other region are still being sent it after it has been committed.
	burst, burstLeft time.Duration
	// overdueFor rises with each period in which a commit is overdue, and falls slowly with each other.
	overdueFor time.Duration
	runLeft    time.Duration // of longestRun
	// distrust follows a finding that the node commits badly, and has lasted for distrustedFor.
	distrust      rest
	distrustedFor time.Duration
}

func (p *progress) sample(o Owed) {
	p.applying = max(p.applying, o.Applying, o.Sending)
	p.committing = max(p.committing, o.Committing-time.Duration(o.Bytes)*time.Second/leastCommitRate)

	p.burstLeft -= limits.RaftTick
	takes := time.Duration(o.Bytes) * time.Second / narrowCommitRate
	// What piles up behind a commit that is already late is an effect of the wait, and cannot explain it.
	if o.Committing <= overdueAfter && (takes >= p.burst || p.burstLeft <= 0) {
		p.burst, p.burstLeft = takes, takes
	}
	p.unexplained = p.unexplained || o.Committing > p.burst
}

func (p *progress) answered(after time.Duration) {
	if after < overdueAfter {
		p.runLeft = longestRun
	}
}

// review takes in one period. It reports whether the node has stopped applying or sending, and whether it commits so
// badly that it must stop leading.
func (p *progress) review(elapsed time.Duration, own Waits, peers []Peer) (unapplied, uncommitted bool) {
	applying, committing, unexplained := p.applying, p.committing, p.unexplained
	p.applying, p.committing, p.unexplained = 0, 0, false

	p.distrust.left -= elapsed
	p.distrustedFor += elapsed
	if !p.distrusted() {
		p.distrustedFor = 0
	}
	overdue := committing >= max(overdueAfter, worseFactor*commitTime(own, peers))
	if overdue && unexplained && p.runLeft > 0 {
		p.runLeft -= elapsed
		p.overdueFor = min(p.overdueFor+elapsed, sickAfter)
	} else {
		p.overdueFor = max(p.overdueFor-elapsed/overdueWeight, 0)
	}
	// A peer can report a stall only afterwards. By then it has been counted against this node, in whole periods.
	if held := longestHeldUp(peers); held >= overdueAfter {
		p.overdueFor = max(p.overdueFor-held-period, 0)
	}
	stalled := overdue && committing >= stalledAfter
	if stalled || p.overdueFor == sickAfter {
		p.distrust.extend(shortestDistrust, longestDistrust, shortestDistrust)
		// If every node has led as badly, the fault is the network's, and to go on changing leaders would only add to
		// it.
		uncommitted = stalled || !allSlow(peers)
	}
	return applying >= stalledAfter, uncommitted
}

func (p *progress) distrusted() bool { return p.distrust.resting() }

// commitTime returns the longest that a commit should take, by the waits that the nodes have timed. A leader's own
// round trips are left out, since they are what is in question.
func commitTime(own Waits, peers []Peer) time.Duration {
	longest := func(c Cause) time.Duration { return max(own[c].Longest, slowestOf(peers, c).Longest) }
	return longest(Loop) + longest(Disk) + slowestOf(peers, Network).Longest
}

func longestHeldUp(peers []Peer) (longest time.Duration) {
	for _, p := range peers {
		longest = max(longest, p.HeldUp)
	}
	return longest
}

func allSlow(peers []Peer) bool {
	return !slices.ContainsFunc(peers, func(p Peer) bool { return !p.Slow })
}
