package api

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/system/threads"
)

const (
	// A stream is busy if it brings busyBatches in one activeStreamsPeriod.
	activeStreamsPeriod = 250 * time.Millisecond
	busyBatches         = 8
	// An idle machine asks for these gaps when it has as many busy streams as processors. A write's wait matters more.
	unitReadGap  = 1400 * time.Microsecond
	unitWriteGap = time.Millisecond
	longestGap   = 12 * time.Millisecond
	// A machine counts as having at least leastIdle of its processors' time to spare.
	leastIdle = 0.25
)

// activeStreams chooses the gap that the node asks each client to leave between its batches of one kind.
//
// A client knows only its own rate. Forty-eight that each send a modest 500 batches a second bring a node
// twelve times the packets of four that carry the same reads. A wider gap costs waiting in proportion to the gap,
// and saves packets in proportion to streams/gap. The sum is least when the gap grows as the root of the streams.
//
// What a packet adds to everybody's wait also grows as the square of 1/idle, where idle is the share of the machine's
// processors that is left. So the best gap grows as 1/idle. That is the whole machine's, since a packet can cost its
// kernel and its host more than it costs the process. See journal/decisions/gaps-follow-the-machine.md.
//
// It counts streams and not batches, so a caller that ignores the gap does not widen it for the others.
type activeStreams struct {
	unit time.Duration
	// slack returns how many processors the process may use, and how many of them are to spare.
	slack func() (processors int, spare float64)
	gap   atomic.Int64
	// fullUntil is a machine.Instant, shortly after the machine last had no more than leastIdle to spare.
	fullUntil atomic.Int64

	mu    sync.Mutex
	tally periodCount // of busy streams
}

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
	processors, spare := c.slack()
	idle := spare / float64(processors)
	gap := float64(c.unit) * math.Sqrt(float64(streams)/float64(processors)) / max(idle, leastIdle)
	c.gap.Store(int64(min(gap, float64(longestGap))))
	if idle <= leastIdle {
		c.fullUntil.Store(int64(now.Add(4 * activeStreamsPeriod)))
	}
}

// fillMachine reports whether there are busy streams, on a machine that has little time to spare.
func (c *activeStreams) fillMachine(now machine.Instant) bool { return int64(now) < c.fullUntil.Load() }

func (c *activeStreams) asked() time.Duration { return time.Duration(c.gap.Load()) }
