package router

import (
	"time"

	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A planned stop leaves no write's outcome unknown. The node hands its groups over, asks the region's other nodes to
// pass it nothing more, and goes on answering until they and the other region have stopped sending it changes.
//
// A new leader, in either region, has an entry that is on the link sent again from its start. A large write for both
// regions has no time for that. So the node hands over only once it has answered those, and starts no more of them.

const (
	drainPeriod = 50 * time.Millisecond
	// drainQuiet outlasts a round trip of the link, in which the other region learns of the new leaders.
	drainQuiet = 6 * drainPeriod
	// stoppingFor is how long a notice holds. By then the directory has marked the node down.
	stoppingFor = 5 * time.Second
)

// Drain calls done once the node could stop without leaving a change unanswered. That may be never.
func (r *Router) Drain(host *replica.Host, done func()) {
	d := &r.jobs
	d.stopping = true
	if d.holdingLead > 0 {
		d.m.After(drainPeriod, func() { r.Drain(host, done) })
		return
	}
	host.Resign()
	r.leaderWatch.announceStop()
	d.lastChange = d.m.Now()
	var check func()
	check = func() {
		if host.HandingOver() || d.openChanges > 0 {
			d.lastChange = d.m.Now()
		}
		if d.m.Now().Sub(d.lastChange) < drainQuiet {
			d.m.After(drainPeriod, check)
			return
		}
		r.leaderWatch.announceStop()
		done()
	}
	check()
}

// noteChange counts a job that may change something, until finish answers it.
func (d *dispatcher) noteChange(j *job) {
	if j.changes() {
		j.counted = true
		d.openChanges++
		d.lastChange = j.began
	}
	if j.isLargeWrite() {
		d.largeWritesUntil.Store(int64(j.began.Add(limits.LongestWrite())))
	}
	if j.needsSteadyLead() && !d.stopping {
		j.holdsLead = true
		d.holdingLead++
	}
}

func (j *job) needsSteadyLead() bool { return j.isLargeWrite() && j.GetRequest().GetCommit().GetBoth() }

// TookLargeWrite reports whether one has come within limits.LongestWrite, from a client or from another node.
// Safe from any goroutine.
func (r *Router) TookLargeWrite() bool {
	return r.jobs.m.Now() < machine.Instant(r.jobs.largeWritesUntil.Load())
}

func (w *leaderWatch) announceStop() {
	topology := w.directory.Near()
	if topology == nil {
		return
	}
	for _, m := range topology.Members {
		if !m.Down && m.Name != w.m.Self().Name {
			w.m.Send(m.Peer, machine.TopicStopping, nil)
		}
	}
}

func (w *leaderWatch) hearStops() {
	w.stoppingUntil = map[machine.Peer]machine.Instant{}
	w.m.Handle(machine.TopicStopping, func(from machine.Sender, _ []byte) {
		w.stoppingUntil[from.Peer] = w.m.Now().Add(stoppingFor)
		w.m.After(stoppingFor, func() {
			if w.m.Now() >= w.stoppingUntil[from.Peer] {
				delete(w.stoppingUntil, from.Peer)
			}
		})
	})
}

// shuns reports whether a job should not be passed to a node. One that has given notice may be back and leading
// before that runs out, so it is tried once the shard's other replicas have each declined twice.
func (w *leaderWatch) shuns(peer machine.Peer, j *job, replicas int) bool {
	until, stopping := w.stoppingUntil[peer]
	return w.replaced(peer) || stopping && w.m.Now() < until && j.hops < 2*replicas
}
