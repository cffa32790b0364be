package process

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/clock"
)

const (
	// mostLateness is how long after it was expected the loop may end a turn, before callers have to wait for it.
	mostLateness = 20 * time.Millisecond
	// longestRest bounds how long the loop sleeps. It cannot be late for a message that nobody has yet read from its socket.
	longestRest = 50 * time.Millisecond
)

// precedence lets callers run only while the loop is on time.
//
// Go has no priorities. A goroutine that finds data in its socket at every read keeps its thread for 10 ms, and
// whatever the network poller wakes goes to the back of the same queue. With 300 such callers on one thread, each hop of
// a heartbeat takes three seconds. No goroutine could notice that and act on it, since it would be in that queue too.
// So each caller looks for itself, at every read and write. Once the loop is late they all stop within one request,
// the queue empties, and the loop, the peers' connections and the workers have the process to themselves.
type precedence struct {
	expected atomic.Int64 // the machine.Instant by which the loop should end its next turn
	waiting  atomic.Bool  // some caller is, or is about to

	mu     sync.Mutex
	onTime chan struct{} // closed when the loop ends a turn; nil unless some caller waits
}

// YieldToLoop returns at once unless the loop is late, and otherwise when it no longer is. Whoever serves a caller
// or a stranger calls it between pieces of that work, and holds nothing that the loop needs. Safe from any goroutine.
func (p *precedence) YieldToLoop() {
	for p.late() {
		p.mu.Lock()
		if p.onTime == nil {
			p.onTime = make(chan struct{})
		}
		onTime := p.onTime
		p.waiting.Store(true)
		p.mu.Unlock()
		if p.late() { // or the loop may have looked at waiting too early
			<-onTime
		}
	}
}

func (p *precedence) late() bool {
	return clock.Now().Sub(machine.Instant(p.expected.Load())) > mostLateness
}

// expectAt is called by the loop after each turn, with the latest instant at which it will begin the next.
func (p *precedence) expectAt(t machine.Instant) {
	if p.expected.Store(int64(t)); p.waiting.Load() {
		p.mu.Lock()
		defer p.mu.Unlock()
		close(p.onTime)
		p.onTime = nil
		p.waiting.Store(false)
	}
}
