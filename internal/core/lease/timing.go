package lease

import (
	"time"

	"tidewell.dev/homeport/internal/core/directory"
)

// Safety rests on these.
const (
	// length is how long a lease lasts, from when it was asked for. It outlasts two failed elections
	// in a directory.
	length = 5 * time.Second
	// waitOut is how long a grantor waits to be sure that a lease is over. Its clock may be 1% fast
	// and the holder's 1% slow, which takes a little over 2%.
	waitOut = length + length/20
)

// discount shortens what is left of a lease as it passes from a clock that may be 1% fast to one
// that may be 1% slow.
func discount(remaining time.Duration) time.Duration { return remaining - remaining/50 }

// These decide only how soon things happen.
const (
	// Silence is how long both the accuser and the witness must have missed a region before it is
	// taken over unasked. It exceeds waitOut, so that region has stopped writing by then anyway.
	Silence = 6 * time.Second
	// Gap is how long without a message counts as a break in contact.
	Gap = 2 * time.Second

	// WordLasts is how long an operator's word is acted on. One that has waited longer, in a frozen
	// process perhaps, may no longer be true.
	WordLasts = 4 * time.Second

	// beat is how often a directory's leader asks for the lease, and a node probes the link.
	beat = 250 * time.Millisecond
	// overdue is how long a sender waits for its usual peer before it tries others as well.
	overdue = 2*beat + beat/2
	// linkTimeout is how long after an answered probe was sent the link counts as up.
	linkTimeout = 1600 * time.Millisecond
	// listen is how long a leader that has just woken leaves for news of a later reign to reach it.
	listen = 500 * time.Millisecond
	// voteWait is how long an operator's order waits for the witness's vote.
	voteWait = 1500 * time.Millisecond
	// vouchShown is the least time for which a vouch stands, so that every shard sees it.
	vouchShown = 3 * time.Second
)

// shareEvery is how often a node with a lease renews it. The leader pays this for every node, so in
// a large region it is every fourth beat and not every second, for half a second less in hand.
func shareEvery(near *directory.Atlas) time.Duration {
	const largeRegion = 128
	if near != nil && len(near.Members) > largeRegion {
		return 4*beat - beat/2
	}
	return 2*beat - beat/2
}
