package api

import (
	"math"
	"sync"
	"sync/atomic"
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// A stream is busy if it brings busyBatches of reads in one activeStreamsPeriod.
	activeStreamsPeriod = 250 * time.Millisecond
	busyBatches         = 8
	// unitGap is asked for when there are as many busy streams as processors.
	unitGap    = 1400 * time.Microsecond
	longestGap = 8 * time.Millisecond
)

// activeStreams chooses the gap that the node asks each client to leave between its batches of reads.
//
// A client knows only its own rate. Forty-eight that each send a modest 500 batches a second bring a node
// twelve times the packets of four that carry the same reads. A wider gap costs waiting in proportion to the gap,
// and saves packets in proportion to streams/gap. The sum is least when the gap grows as the root of the streams.
//
// It counts streams and not batches, so a caller that ignores the gap does not widen it for the others.
type activeStreams struct {
	processors int
	gap        atomic.Int64

	mu    sync.Mutex
	tally periodCount // of busy streams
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

// noteBatch counts a batch of reads against its stream's count.
func (c *activeStreams) noteBatch(stream *periodCount, now machine.Instant) {
	if stream.add(now); stream.count != busyBatches {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if busy, began := c.tally.add(now); began {
		c.gap.Store(int64(min(float64(unitGap)*math.Sqrt(float64(busy)/float64(c.processors)), float64(longestGap))))
	}
}

func (c *activeStreams) readGap() time.Duration { return time.Duration(c.gap.Load()) }
