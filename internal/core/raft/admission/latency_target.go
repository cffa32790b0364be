package admission

import (
	"math"
	"time"
)

const (
	// Writes are within a bound while no more than the share tail of them exceed it. A higher
	// percentile would take seconds to measure.
	tail = 0.05
	// tolerance is how much slower than usual clients may be made, for the sake of other work.
	tolerance = 1.4
	// unnoticed is a latency that is within the target whatever is usual.
	unnoticed = 3 * time.Millisecond

	// What one review may multiply the pace by.
	fastestRise  = 1.04
	hardestBrake = 0.75
	// unwatchedRise is for a period in which no client wrote.
	unwatchedRise = 1.5
)

// latencyTarget compares the latency of clients' writes with what it is when nothing waits to be admitted.
// That takes in whatever slows them: processors, disks, compaction, and both followers.
type latencyTarget struct {
	// What is usual is kept apart for cuts, in which a node has nothing to receive and is faster.
	usual, otherwise time.Duration
	cut              bool
	// Since the last review.
	writes, unusual, slow int
}

func (c *latencyTarget) observe(latency time.Duration) {
	c.writes++
	if latency > c.usual {
		c.unusual++
	}
	if latency > max(unnoticed, time.Duration(tolerance*float64(c.usual))) {
		c.slow++
	}
}

// review ends a period, and returns what to multiply the pace by.
//
// What is usual is learned by the same rule as the pace, only more slowly. So it is the bound at
// which a node's everyday stalls would just hold the pace steady, and they are not blamed on a flood.
func (c *latencyTarget) review(calm, cut bool) float64 {
	was := *c
	c.writes, c.unusual, c.slow, c.cut = 0, 0, 0, cut
	if cut != was.cut {
		c.usual, c.otherwise = c.otherwise, c.usual
		return 1
	}
	if was.writes == 0 {
		return unwatchedRise
	}
	if calm {
		c.usual = max(unnoticed/2, time.Duration(float64(c.usual)/math.Sqrt(verdict(was.unusual, was.writes))))
	}
	return verdict(was.slow, was.writes)
}

func verdict(over, writes int) float64 {
	return max(hardestBrake, 1+(fastestRise-1)*(1-float64(over)/float64(writes)/tail))
}
