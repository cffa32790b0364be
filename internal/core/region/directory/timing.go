package directory

import (
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// tick is how often a node looks at its replicas, and so how soon it reports a new leader.
	tick = 100 * time.Millisecond
	// silentBeats is how many beats may pass before the other end of a session counts as silent.
	silentBeats = 3
	// suspicionWait is how long a node has to answer the controller once a neighbour has missed it.
	suspicionWait = time.Second
	// planGap is the longest that the controller goes without looking for something to do.
	planGap = time.Second
	// remoteWait is how long a controller that is catching up on credentials listens for the other region
	// before it takes the link to be cut.
	remoteWait = 2 * time.Second
	// frozenAfter is how long a node may go without a tick before it drops its credential lease.
	frozenAfter = time.Second
)

// beat is the time between a node's reports. The controller hears 200 a second at most, however large
// the region. A death is still noticed quickly, because the dead node's neighbours report it.
func beat(members int) time.Duration {
	return max(500*time.Millisecond, time.Duration(members)*5*time.Millisecond)
}

// silence is how long a live node may go unheard.
func silence(members int) time.Duration { return silentBeats * beat(members) }

// credentialLeaseLength is how long a node judges callers without word from a controller. Up to two beats of it are
// gone when the controller falls silent, and the rest outlasts two failed elections, as the region's lease does.
func credentialLeaseLength(members int) time.Duration {
	return limits.CredentialLease + 2*beat(members)
}

// publishGap is the least time between two editions, each of which costs a message to every node.
func publishGap(members int) time.Duration {
	return max(20*time.Millisecond, time.Duration(members)*500*time.Microsecond)
}

// cooldown lets something happen once in a while. The zero value lets it happen now.
type cooldown struct{ next machine.Instant }

// due reports whether it is time, and if so lets gap pass before it is time again.
func (p *cooldown) due(now machine.Instant, gap time.Duration) bool {
	if now < p.next {
		return false
	}
	p.next = now.Add(gap)
	return true
}
