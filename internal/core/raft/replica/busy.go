package replica

import "tidewell.dev/homeport/internal/core/health"

// A state machine and its keys have one writer at a time: a job that applies entries, a checkpoint that settles them,
// or whatever replaces or erases them. The loop never waits for that writer. What needs the state machine next joins a
// queue, and Raft goes on meanwhile.

// stuckFor is how long a leader's state machine may be busy with one job before the leader gives way.
const stuckFor = 3 * ticks(health.HungAfter/tick)

func (g *Group) busy() bool { return g.busySince != 0 }

// whenIdle calls f, perhaps at once, when no worker has the state machine and all earlier callers have had their turn.
func (g *Group) whenIdle(f func()) {
	if g.busy() {
		g.queued = append(g.queued, f)
	} else {
		f()
	}
}

// occupy has the state machine to itself from now, which must be within whenIdle, until done has returned.
func (g *Group) occupy(start func(work, done func()), work func() error, done func(error)) {
	var err error
	g.busySince = g.host.now
	start(g.host.whileOpen(func() { err = work() }), func() {
		if !g.host.closed {
			done(err)
			g.release()
		}
	})
}

// release gives the state machine to whatever is queued, or else to the next committed entries.
func (g *Group) release() {
	g.busySince = 0
	for len(g.queued) > 0 && !g.busy() {
		next := g.queued[0]
		g.queued = g.queued[1:]
		next()
	}
	if len(g.applier.committed) > 0 {
		g.applier.applySoon()
		g.host.turnSoon()
	}
}

// watchWorkers runs once a tick. A read that hangs stops neither the loop nor its heartbeats, so the peers would
// never notice it. Nor can the leader hand over in the usual way, which begins by applying all that it has proposed.
func (h *Host) watchWorkers() {
	for _, g := range h.rota.Stirred() {
		if g.busy() && g.lead != nil && g.node != nil && h.now-g.busySince > stuckFor && g.elector.replaceable() {
			g.replicator.stepDown("it cannot apply its entries")
		}
	}
}
