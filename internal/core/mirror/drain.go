package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/admission"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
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

// drain is a backlog, from when the shard fell behind until its lag is short again. How far it has
// got rides with each batch and tick into the shard's state, so the next leader keeps the deadline.
type drain struct {
	term  uint64
	spent time.Duration
	left  uint64 // entries
	// running is false while the twin is out of reach, and until this leader has first met it.
	running bool

	// What this leader has proposed so far.
	entries int
	cost    admission.Cost
}

func drainOf(d *shardpb.Drain) drain {
	return drain{term: d.GetTerm(), spent: time.Duration(d.GetSpentMs()) * time.Millisecond, left: d.GetLeft()}
}

func (d *drain) encode() *shardpb.Drain {
	if d.spent == 0 {
		return nil
	}
	return &shardpb.Drain{Term: d.term, SpentMs: uint64(d.spent.Milliseconds()), Left: d.left}
}

// owed counts the time since the last pulse, and returns the pace that would end the backlog on time.
//
// It is worked out afresh from what is left. Backlogs are skewed and streams take equal turns, so
// the largest falls behind at first, and must inherit the pace of those that end.
func (s *stream) owed(elapsed time.Duration) float64 {
	d, a, flowing := &s.drain, s.shard.Account(), s.flowing()
	if d.term != a.Term || flowing && s.marks.lag(s.m.Now()) < searchAfter {
		*d = drain{term: a.Term}
		return 0
	}
	if undoing := a.CutOpen() && s.heardWithin(lostAfter); !flowing && !undoing {
		d.running = false
		return 0
	}
	d.advance(elapsed, s.missing())
	switch {
	case !flowing:
		return 0
	case a.CutOpen():
		return d.pace(fileWithin)
	default:
		return d.pace(drainWithin)
	}
}

// advance notes what is left. Entries that were added during a break have all their time still to
// come, and the backlog's is the mean. So a change of leader gives back next to nothing, and a long cut next to all.
func (d *drain) advance(elapsed time.Duration, left uint64) {
	if !d.running && left > d.left {
		d.spent = time.Duration(float64(d.spent) * float64(d.left) / float64(left))
	}
	d.running, d.spent, d.left = true, d.spent+elapsed, left
}

// pace returns the cost a second that ends the drain once it has taken so long.
func (d *drain) pace(within time.Duration) float64 {
	cost := float64(d.left) * float64(d.cost+1) / float64(d.entries+1)
	return cost / max(within-d.spent, lastStretch).Seconds()
}
