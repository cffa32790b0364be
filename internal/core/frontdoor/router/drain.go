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
// The same goes for changes of credentials, since only the directory's leader that made one can tell when it has
// spread. At the link's other end, a node waits for an entry that has long been arriving.

const (
	drainPeriod = 50 * time.Millisecond
	// drainQuiet outlasts a round trip of the link, in which the other region learns of the new leaders.
	drainQuiet = 6 * drainPeriod
	// stoppingFor is how long a notice holds. By then the directory has marked the node down.
	stoppingFor = 5 * time.Second
)

// Drain calls done once the node could stop without leaving a change unanswered. That may be never.
func (r *Router) Drain(host *replica.Host, done func()) {
	r.jobs.stopping = true
	r.Mirror.NoteStop()
	r.drain(host, r.m.Now().Add(limits.LongestWrite()/2), done)
}

// NeedsSteadyLead reports whether a handover just now might leave some change's outcome unknown.
func (r *Router) NeedsSteadyLead() bool { return r.jobs.holdingLead > 0 || r.Mirror.AwaitsSlowEntry() }

// drain waits for entries only until those that were on the link at first have had all their time. The other region
// may never stop sending more.
func (r *Router) drain(host *replica.Host, arrivedBy machine.Instant, done func()) {
	d := &r.jobs
	if d.holdingLead > 0 || d.m.Now() < arrivedBy && r.Mirror.AwaitsSlowEntry() {
		d.m.After(drainPeriod, func() { r.drain(host, arrivedBy, done) })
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
	if j.isLargeWrite() || j.changesCredentials() {
		d.slowJobsUntil.Store(int64(j.began.Add(limits.LongestWrite())))
	}
	if j.needsSteadyLead() && !d.stopping {
		j.holdsLead = true
		d.holdingLead++
	}
}

func (j *job) needsSteadyLead() bool {
	return j.isLargeWrite() && j.GetRequest().GetCommit().MayAwaitOtherRegion() || j.changesCredentials()
}

func (j *job) changesCredentials() bool {
	return j.GetRequest().GetPutCredential() != nil || j.GetRequest().GetRevokeCredential() != nil
}

// leavesToNextLeader reports whether the job has come too late for this node to start it.
func (d *dispatcher) leavesToNextLeader(j *job) bool {
	return d.stopping && j.needsSteadyLead() && !j.holdsLead
}

// MayStopSlowly reports whether a large write or a change of credentials has come within limits.LongestWrite, from a
// client, from another node or as an entry on the link. Safe from any goroutine.
func (r *Router) MayStopSlowly() bool {
	now, arriving := r.m.Now(), r.Mirror.SlowEntryAt()
	return now < machine.Instant(r.jobs.slowJobsUntil.Load()) ||
		arriving != 0 && now.Sub(arriving) < limits.LongestWrite()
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
