package quota

import (
	"time"

	"tidewell.dev/homeport/internal/machine"
)

const (
	// BurstTimeout is how long work may wait its turn, unless there is an overload.
	BurstTimeout = 2500 * time.Millisecond
	// A burst has all arrived within burstTime. The Go client spreads its retries over a second and a half.
	burstTime    = 2 * time.Second
	samplePeriod = 500 * time.Millisecond
	// standingTime is longer than a queue lasts on a node that keeps up, and leaves most of burstTime to make room.
	standingTime = 250 * time.Millisecond
	// An overload is over when nothing has waited for calmTime. Shedding empties a queue for a moment too, and
	// if that counted, a flood would be taken for a new burst every two seconds.
	calmTime = 500 * time.Millisecond
)

// Backlog tells a burst from an overload, by whether the work that waits is shrinking.
//
// How much waits does not tell. When a region takes over, the writes of the last seven seconds arrive
// together: that is a long queue, but it shrinks from then on, and each is worth its wait. At three times
// what a node can do the queue only grows, and waiting just makes every answer late. The zero value is ready.
type Backlog struct {
	standing              bool
	since, sampled, stood machine.Instant
	length                int // when it was sampled
	overloaded            bool
}

// Observe takes the amount that waits now, in any unit.
func (b *Backlog) Observe(length int, now machine.Instant) {
	if b.overloaded && now.Sub(b.stood) >= calmTime || !b.overloaded && length == 0 {
		*b = Backlog{}
	}
	switch {
	case length == 0:
		return
	case !b.standing:
		*b = Backlog{standing: true, since: now, sampled: now, length: length}
	case now.Sub(b.sampled) >= samplePeriod:
		b.overloaded = b.overloaded || now.Sub(b.since) >= burstTime && length >= b.length
		b.sampled, b.length = now, length
	}
	b.stood = now
}

// Stands reports whether work has been waiting without a break for a while. That comes before any overload.
func (b *Backlog) Stands(now machine.Instant) bool {
	return b.standing && now.Sub(b.since) >= standingTime && now.Sub(b.stood) < standingTime
}

// Overloaded reports whether work should be shed rather than kept waiting.
func (b *Backlog) Overloaded() bool { return b.overloaded }
