package peers

import "tidewell.dev/homeport/internal/limits"

// How long to wait for a silent node is a trade. Its tenants wait that long when it has died. But if
// it was only short of CPU, an election leaves the writes in flight with unknown outcomes, for nothing.
// No one figure suits every machine, so each peer is judged by its own record: one that has always been
// punctual is given up quickly, and one that has lately been late and come back gets longer.
const (
	steadyDownAfter   = Ticks(limits.SteadyDownAfter / limits.RaftTick)
	unsteadyDownAfter = Ticks(limits.UnsteadyDownAfter / limits.RaftTick)
	// A peer is unsteady, for UnsteadyFor, once it has broken a silence from shortestHiccup to
	// LongestHiccup. Heartbeats alone leave shorter ones, and a longer one was an outage.
	shortestHiccup = HeartbeatEvery + 2
	LongestHiccup  = 2 * Second
	UnsteadyFor    = 300 * Second

	longestWithoutHeartbeat = 3 * Second / 2
)

// punctuality is a peer's record.
type punctuality struct {
	lastHeard         Ticks
	lastNodeHeartbeat Ticks
	unsteadyUntil     Ticks
}

func (r *punctuality) noteMessage(now Ticks) {
	if silence := now - r.lastHeard; r.lastHeard != 0 && shortestHiccup <= silence && silence <= LongestHiccup {
		r.unsteadyUntil = now + UnsteadyFor
	}
	r.lastHeard = now
}

func (r *punctuality) overdue(now Ticks) bool {
	if now < r.unsteadyUntil {
		return now-r.lastHeard > unsteadyDownAfter
	}
	return now-r.lastHeard > steadyDownAfter
}

// NoteMessage notes a message other than a heartbeat. That keeps a peer up for a while, but only a heartbeat can bring it up.
//
// Heartbeats share their connection with the lease and with the directory's Raft messages. If that one is stuck while
// entries still arrive by theirs, the peer must count as down soon enough for another to renew the lease.
func (p *Peer) NoteMessage() {
	if p.heard && p.set.now()-p.lastNodeHeartbeat <= longestWithoutHeartbeat {
		p.noteMessage(p.set.now())
	}
}

// SpokeWithin reports whether the peer's present process has been heard so lately.
func (p *Peer) SpokeWithin(d Ticks) bool { return p.lastHeard != 0 && p.set.now()-p.lastHeard <= d }
