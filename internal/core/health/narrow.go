package health

import (
	"slices"
	"time"
)

// narrowness decides whether a node loses large packets, as with a wrong MTU. One bad path has two ends, so it takes
// bad paths to two peers, and a good one from a peer to somebody else.
type narrowness struct{ narrowFor time.Duration }

// review takes in one period. Nodes learn of a fault that they all share up to a second apart, so it must last.
func (n *narrowness) review(elapsed time.Duration, peers []Peer) (narrow bool) {
	allBad := len(peers) > 1 && !slices.ContainsFunc(peers, func(p Peer) bool { return !p.LosesLarge })
	if allBad && slices.ContainsFunc(peers, func(p Peer) bool { return p.PassesLarge }) {
		n.narrowFor += elapsed
	} else {
		n.narrowFor = 0
	}
	return n.narrowFor >= sickAfter
}
