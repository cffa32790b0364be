package router

import (
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// A far write expires on the link, but it may be held up for as long on its way to the shard's
// leader, and cross after a heal. So that hop has an expiry too, on the clock of the leader's process.

// nearClock is the last reading of another node's clock, and when it arrived.
type nearClock struct {
	life        uint64
	reading, at machine.Instant
}

// atLeast returns the least that the other clock can read at an instant of this one. They may drift
// apart by two percent.
func (c nearClock) atLeast(t machine.Instant) (life uint64, reading int64) {
	elapsed := t.Sub(c.at)
	return c.life, int64(c.reading.Add(elapsed - elapsed/50))
}

// farDeadline returns when to give up on a far write, and whether it may be sent at all. One that is
// declined goes back with a fresh reading, and comes again if its client is still waiting.
func (r *Router) farDeadline(j *job) (deadline machine.Instant, timely bool) {
	deadline = min(j.deadline, j.began.Add(limits.FarWriteWait))
	if j.source != nearNode {
		return deadline, true
	}
	expiry := machine.Instant(j.Expiry)
	return min(deadline, expiry), j.Life == r.m.Self().Life && expiry.Sub(r.m.Now()) >= limits.FarWriteWait/2
}
