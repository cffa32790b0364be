package replica

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// A write waits for a follower's log, and never for what it applies. So a follower's worker gives way to whatever else
// the node has to do, after each stint. It stops doing so after a time, or a node that is full would never apply.
const longestWayTime = lumpTime / 2

// stints paces one worker. The zero value never gives way.
type stints struct {
	m           machine.Machine
	next, until machine.Instant
}

// stintsFor runs on the loop.
func (h *Host) stintsFor(jobs []*applyJob) *stints {
	for _, job := range jobs {
		if job.group.leader == nil {
			return &stints{}
		}
	}
	return &stints{m: h.m, until: h.m.Now().Add(longestWayTime)}
}

// GiveWay is for a state machine in the middle of a long proposal. It runs on the worker that applies that.
func (g *Group) GiveWay() {
	if j := g.applier.running; j != nil {
		j.giveWayIfDue()
	}
}

// giveWayIfDue leaves that out of the job's own time.
func (j *applyJob) giveWayIfDue() { j.began = j.began.Add(j.stints.giveWayIfDue()) }

// giveWayIfDue returns how long that took.
func (s *stints) giveWayIfDue() time.Duration {
	if s.m == nil {
		return 0
	}
	began := s.m.Now()
	if began < s.next || began >= s.until {
		return 0
	}
	s.m.GiveWay()
	now := s.m.Now()
	s.next = now.Add(machine.Stint)
	return now.Sub(began)
}

// GivingWay is for one long piece of work in a job, on a leader too. The function that it returns is giveWayIfDue.
func GivingWay(m machine.Machine) func() time.Duration {
	return (&stints{m: m, until: m.Now().Add(longestWayTime)}).giveWayIfDue
}
