package api

import (
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/lab"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/threads"
)

const (
	// A stream is busy if it brings busyBatches in one activeStreamsPeriod.
	activeStreamsPeriod = 250 * time.Millisecond
	busyBatches         = 4
	// These are the units of machine.Gap. A write's wait matters more.
	unitReadGap  = time.Millisecond
	unitWriteGap = 600 * time.Microsecond
	longestGap   = 25 * time.Millisecond
)

// activeStreams chooses the gap that the node asks each client to leave between its batches of one kind.
//
// A client knows only its own rate. Forty-eight that each send a modest 500 batches a second bring a node
// twelve times the packets of four that carry the same reads. So the node counts them, for machine.Gap.
//
// It counts streams and not batches, so a caller that ignores the gap does not widen it for the others.
type activeStreams struct {
	unit time.Duration
	// slack returns how many processors the process may use, and how many of them are to spare.
	slack func() (processors int, spare float64)
	// streams were busy in the last period that had any.
	streams atomic.Int64
	// fullUntil is a machine.Instant, shortly after the machine last had no more than fullShare to spare.
	fullUntil atomic.Int64

	mu    sync.Mutex
	tally periodCount // of busy streams
}

const fullShare = 0.25

func newActiveStreams(unit time.Duration) *activeStreams {
	return &activeStreams{unit: unit, slack: func() (int, float64) { return threads.Limit(), threads.Spare() }}
}

// periodCount counts something afresh in each activeStreamsPeriod.
type periodCount struct {
	period machine.Instant
	count  int
}

// add counts one more. If that begins a period, it returns the count of the period before.
func (c *periodCount) add(now machine.Instant) (before int, began bool) {
	period := now / machine.Instant(activeStreamsPeriod)
	if began = period > c.period; began {
		if period == c.period+1 {
			before = c.count
		}
		*c = periodCount{period: period}
	}
	c.count++
	return before, began
}

// noteBatch counts a batch against its stream's count.
func (c *activeStreams) noteBatch(stream *periodCount, now machine.Instant) {
	if stream.add(now); stream.count != busyBatches {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	streams, began := c.tally.add(now)
	if !began {
		return
	}
	c.streams.Store(int64(streams))
	if processors, spare := c.slack(); spare <= fullShare*float64(processors) {
		c.fullUntil.Store(int64(now.Add(4 * activeStreamsPeriod)))
	}
}

// fillMachine reports whether there are busy streams, on a machine that has little time to spare.
func (c *activeStreams) fillMachine(now machine.Instant) bool { return int64(now) < c.fullUntil.Load() }

func (c *activeStreams) asked() time.Duration {
	_, spare := c.slack()
	name, unit := "r", "ur"
	if c.unit == unitWriteGap {
		name, unit = "w", "uw"
	}
	return lab.Ms(name, min(machine.Gap(lab.Ms(unit, c.unit), max(1, int(c.streams.Load())), spare), lab.Ms("longest", longestGap)))
}
