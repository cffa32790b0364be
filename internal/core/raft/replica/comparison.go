package replica

import (
	"encoding/binary"
	"slices"

	"tidewell.dev/homeport/internal/core/raft/replica/replicapb"
)

// This file carries a comparison out. divergence.go says what follows from one.

const (
	// A comparison that settles nothing is repeated after a pause, which doubles between these.
	shortestComparisonPause = 2 * second
	longestComparisonPause  = 600 * second
	// joinWait is how long Compare waits for a voter to reach its entry.
	joinWait = 10 * second
)

// Compared is what a comparison found.
type Compared struct {
	// Differing are the voters whose state is not the leader's. Unread are those, the leader included, that are down,
	// behind or damaged.
	Differing, Unread []string
}

// comparisons is what a leader keeps of those that it proposes. One runs at a time.
type comparisons struct {
	nonce      uint64 // of the last
	running    bool
	proposedAt ticks
	pause      ticks
	// callers wait for the one that runs, and later ones for the next.
	callers, later []func(Compared, error)
}

// Compare has a leader's voters compare all their keys. The state machine must be a Checksummer.
func (g *Group) Compare(done func(Compared, error)) {
	g.stir()
	if !g.established() {
		done(Compared{}, ErrNotLeader)
		return
	}
	g.lead.comparisons.later = append(g.lead.comparisons.later, done)
}

// failComparisons is for the end of a leadership.
func (ck *checker) failComparisons() {
	c := &ck.lead.comparisons
	for _, done := range slices.Concat(c.callers, c.later) {
		ck.host.m.Soon(func() { done(Compared{}, ErrNotLeader) })
	}
}

// tendComparisons runs once a tick, while the replica is an established leader.
func (ck *checker) tendComparisons() {
	c := &ck.lead.comparisons
	if !c.running {
		ck.compareIfWanted()
		return
	}
	found, ended := ck.outcome()
	if !ended {
		return
	}
	for _, done := range c.callers {
		ck.host.m.Soon(func() { done(found, nil) })
	}
	c.running, c.callers = false, nil
}

func (ck *checker) outcome() (found Compared, ended bool) {
	own, mayJoin := ck.compared, ck.host.now < ck.lead.comparisons.proposedAt+joinWait
	if own == nil || own.Nonce != ck.lead.comparisons.nonce {
		return Compared{Unread: ck.membership().GetVoters()}, !mayJoin
	}
	for _, node := range ck.membership().GetVoters() {
		s, _ := ck.prover.standingOf(node)
		theirs := ck.partIn(s)
		switch {
		case alike(own, reconciled(own, theirs)):
		case s.GetDiverged(), likenessOf(own, theirs) == otherState:
			found.Differing = append(found.Differing, node)
		case ck.host.Up(node) && (theirs == nil && mayJoin || theirs.GetScanning()):
			return Compared{}, false
		default:
			found.Unread = append(found.Unread, node)
		}
	}
	return found, true
}

// compareIfWanted repeats a comparison unasked only if it may end otherwise than the last one did: every voter is up,
// or one has missed the last, or could not read all its keys then.
func (ck *checker) compareIfWanted() {
	wanted, allUp := ck.wantsComparison(), true
	missed, unread := false, wasUnread(ck.compared)
	for _, node := range ck.membership().GetVoters() {
		if node != ck.host.name {
			s, _ := ck.prover.standingOf(node)
			wanted = wanted || s.GetWantsComparison()
			missed = missed || s.GetWantsComparison() && ck.partIn(s) == nil && ck.host.Up(node)
			unread = unread || wasUnread(ck.partIn(s))
			allUp = allUp && ck.host.Up(node)
		}
	}
	switch c := &ck.lead.comparisons; {
	case len(c.later) > 0:
		ck.proposeComparison()
	case !wanted:
		c.pause = 0
	case missed && c.pause != 0 && ck.host.now >= c.proposedAt+shortestComparisonPause:
		ck.proposeComparison()
	case c.pause == 0 || (allUp || unread) && ck.host.now >= c.proposedAt+c.pause:
		c.pause = min(max(2*c.pause, shortestComparisonPause), longestComparisonPause)
		ck.proposeComparison()
	}
}

func wasUnread(part *replicapb.Comparison) bool {
	return part != nil && part.Keys == 0 && !part.Scanning
}

func (ck *checker) proposeComparison() {
	c, nonce := &ck.lead.comparisons, ck.host.m.Random()|1
	if ck.node.Propose(binary.BigEndian.AppendUint64([]byte{kindComparison}, nonce)) != nil {
		return
	}
	c.nonce, c.running = nonce, true
	c.proposedAt = ck.host.now
	c.callers, c.later = c.later, nil
	ck.pipeline.touch()
	ck.wake()
}

// takePart runs when a comparison is the last entry that is applied.
func (ck *checker) takePart(nonce uint64) {
	state, can := ck.state.(Checksummer)
	if !can || !ck.comparable() {
		return
	}
	ck.endScan()
	memory := state.ChecksumOfMemory()
	ck.compared = &replicapb.Comparison{
		Nonce: nonce, Running: max(1, ck.applied.Checksum+memory), Scanning: true, Adopts: true,
		Proposed: ck.lead != nil && ck.lead.comparisons.nonce == nonce, Agreed: ck.agreedIn == ck.applied.Term,
	}
	ck.sequel = &sequel{from: runningChecksum(ck.applied), keepUntil: ck.host.now + joinWait}
	ck.beginScan(state, memory)
}
