package replica

import "tidewell.dev/homeport/internal/limits"

// How long to wait for a silent node is a trade. Its tenants wait that long when it has died. But if
// it was only short of CPU, an election leaves the writes in flight with unknown outcomes, for nothing.
// No one figure suits every machine, so each peer is judged by its own record: one that has always been
// punctual is given up quickly, and one that has lately been late and come back gets longer.
const (
	steadyDownAfter   = ticks(limits.SteadyDownAfter / tick)
	unsteadyDownAfter = ticks(limits.UnsteadyDownAfter / tick)
	// A peer is unsteady, for unsteadyFor, once it has broken a silence from shortestHiccup to
	// longestHiccup. Heartbeats alone leave shorter ones, and a longer one was an outage.
	shortestHiccup = nodeHeartbeatEvery + 2
	longestHiccup  = 2 * second
	unsteadyFor    = 300 * second

	longestWithoutHeartbeat = 3 * second / 2
)

// punctuality is a peer's record.
type punctuality struct {
	lastHeard         ticks
	lastNodeHeartbeat ticks
	unsteadyUntil     ticks
}

func (r *punctuality) noteMessage(now ticks) {
	if silence := now - r.lastHeard; r.lastHeard != 0 && shortestHiccup <= silence && silence <= longestHiccup {
		r.unsteadyUntil = now + unsteadyFor
	}
	r.lastHeard = now
}

func (r *punctuality) overdue(now ticks) bool {
	if now < r.unsteadyUntil {
		return now-r.lastHeard > unsteadyDownAfter
	}
	return now-r.lastHeard > steadyDownAfter
}

// hear notes a message other than a heartbeat. That keeps a peer up for a while, but only a heartbeat can bring it up.
//
// Heartbeats share their connection with the lease and with the directory's Raft messages. If that one is stuck while
// entries still arrive by theirs, the peer must count as down soon enough for another to renew the lease.
func (p *peer) hear() {
	if p.heard && p.host.now-p.lastNodeHeartbeat <= longestWithoutHeartbeat {
		p.noteMessage(p.host.now)
	}
}
