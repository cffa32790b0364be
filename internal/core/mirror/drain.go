package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/admission"
	"tidewell.dev/homeport/internal/machine"
)

// A backlog yields to clients, but only so far that it ends in time.
const (
	drainWithin = 250 * time.Second
	// Stranded entries are more urgent. Until the last is filed this region carries the other's
	// clients too, and has nobody to fail over to. It includes the time that the twin takes to undo them.
	fileWithin = 120 * time.Second
	// lastStretch is the time that is given to a backlog which is nearly due, or overdue.
	lastStretch = 3 * time.Second
)

// drain is a backlog, from when the stream fell behind until its lag is short again.
type drain struct {
	began machine.Instant
	// What has been proposed so far.
	entries int
	cost    admission.Cost
}

// owed returns the pace that would end the stream's backlog on time.
//
// It is worked out afresh from what is left. Backlogs are skewed and streams take equal turns, so
// the largest falls behind at first, and must inherit the pace of those that end.
func (s *stream) owed() float64 {
	d, a, now := &s.drain, s.shard.Account(), s.m.Now()
	if !s.flowing() && a.CutOpen() && s.heardWithin(lostAfter) {
		return 0 // the twin is back, and undoing
	}
	if !s.flowing() || s.marks.lag(now) < searchAfter {
		*d = drain{began: now}
		return 0
	}
	within := drainWithin
	if a.CutOpen() {
		within = fileWithin
	}
	return d.pace(max(s.twinEnd, a.Inbox.End)-a.Inbox.End, within, now)
}

// pace returns the cost a second that ends so many more entries within a time of the drain's beginning.
func (d *drain) pace(entries uint64, within time.Duration, now machine.Instant) float64 {
	cost := float64(entries) * float64(d.cost+1) / float64(d.entries+1)
	return cost / max(within-now.Sub(d.began), lastStretch).Seconds()
}
