package replica

// A state machine and its keys have one writer at a time: a job that applies entries, a checkpoint that settles them,
// or whatever replaces or erases them. The loop never waits for that writer. What needs the state machine next joins a
// queue, and Raft goes on meanwhile.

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
