package machine

// driftShare is the inverse of how far two clocks may drift apart: one percent each way.
const driftShare = 50

// PeerClock follows another process's clock from the readings that it sends. A reading can only
// arrive late, so each gives a lower bound, and the best bound is kept. With it a message can expire on
// its receiver's own clock, and no two clocks need agree.
type PeerClock struct {
	// BootID is that of the process, or zero until it has been heard.
	BootID uint64
	// Its clock read at least reading when this one read at.
	reading, at Instant
}

// Observe notes a reading that has just arrived.
func (c *PeerClock) Observe(bootID uint64, reading, now Instant) {
	if bootID != c.BootID || reading > c.AtLeast(now) {
		*c = PeerClock{bootID, reading, now}
	}
}

// AtLeast returns the least that the other clock can read at an instant of this one.
func (c *PeerClock) AtLeast(t Instant) Instant {
	elapsed := t.Sub(c.at)
	return c.reading.Add(elapsed - elapsed/driftShare)
}
