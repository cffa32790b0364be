package threads

import "runtime/metrics"

// Go's collector and sweeper cannot be made to give way. On one thread they keep the network waiting for 10 ms at a
// time, for about a tenth of a second in all. So a process has a second thread from just before a collection until it is over.
const (
	// Go begins to collect a heap that is quick to mark when 95% of its room for garbage is used.
	nearlyDue = 0.92
	// sweepPeriods is how long the thread stays afterwards.
	sweepPeriods = 4
	// Less garbage than leastRoom is soon swept, and comes round too often for a thread to be worth it.
	leastRoom = 128 << 20
)

// collector foresees collections.
type collector struct {
	cycles      uint64
	periodsLeft int
}

// mayRun is called once a period, and reports whether Go may collect or sweep in the next.
func (c *collector) mayRun() bool {
	heap := [...]metrics.Sample{
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"},
	}
	metrics.Read(heap[:])
	return c.observe(heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64(), heap[3].Value.Uint64())
}

func (c *collector) observe(cycles, live, goal, used uint64) bool {
	c.periodsLeft = max(c.periodsLeft-1, 0)
	room := float64(goal) - float64(live)
	if room >= leastRoom && (cycles != c.cycles || float64(used) > float64(live)+nearlyDue*room) {
		c.periodsLeft = sweepPeriods
	}
	c.cycles = cycles
	return c.periodsLeft > 0
}
