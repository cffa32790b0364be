package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

// driftShare is the inverse of how far two clocks may drift apart: one percent each way.
const driftShare = 50

// farClock follows another process's clock from the readings that it sends. A reading can only
// arrive late, so each gives a lower bound, and the best bound is kept.
type farClock struct {
	life uint64
	// The far clock read at least reading when this one read at.
	reading, at machine.Instant
	roundTrip   time.Duration
}

func (c *farClock) observe(life uint64, reading, now machine.Instant) {
	if life != c.life || reading > c.atLeast(now) {
		c.life, c.reading, c.at = life, reading, now
	}
}

// observeRoundTrip follows the least sample, and creeps up in case the route has changed.
func (c *farClock) observeRoundTrip(sample time.Duration) {
	if c.roundTrip == 0 || sample < c.roundTrip {
		c.roundTrip = max(sample, 1)
	} else {
		c.roundTrip = min(sample, c.roundTrip+100*time.Microsecond)
	}
}

// atLeast returns the least that the far clock can read at an instant of this one.
func (c *farClock) atLeast(t machine.Instant) machine.Instant {
	elapsed := t.Sub(c.at)
	return c.reading.Add(elapsed - elapsed/driftShare)
}

// when estimates what this clock read when the far one gave a reading.
func (c *farClock) when(reading, now machine.Instant) machine.Instant {
	return now.Add(-c.atLeast(now).Sub(reading) - c.roundTrip/2)
}
