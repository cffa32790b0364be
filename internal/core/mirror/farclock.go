package mirror

import "tidewell.dev/homeport/internal/machine"

// driftShare is the inverse of how far two clocks may drift apart: one percent each way.
const driftShare = 50

// farClock follows another process's clock from the readings that it sends. A reading can only
// arrive late, so each gives a lower bound, and the best bound is kept.
type farClock struct {
	life uint64
	// The far clock read at least reading when this one read at.
	reading, at machine.Instant
}

func (c *farClock) observe(life uint64, reading, now machine.Instant) {
	if life != c.life || reading > c.atLeast(now) {
		c.life, c.reading, c.at = life, reading, now
	}
}

// atLeast returns the least that the far clock can read at an instant of this one.
func (c *farClock) atLeast(t machine.Instant) machine.Instant {
	elapsed := t.Sub(c.at)
	return c.reading.Add(elapsed - elapsed/driftShare)
}
