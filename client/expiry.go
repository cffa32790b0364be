package client

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// An attempt that the client has given up may still be in a socket, and TCP delivers it after a cut of any length:
//
//  1. The link is cut. A write to West's tenant is sent to West, gets no answer, and is refused to its caller.
//  2. West's own clients write the same record.
//  3. The link heals, and the first write arrives and overwrites theirs.
//
// So every attempt at a change has an expiry, on the clock of the node that it is sent to. Each batch of answers brings
// a reading of that clock, and no two clocks need agree. And a call that has given an attempt up does not end before
// that attempt has expired. So once a call has ended, nothing of it starts any more, and what its caller does next
// cannot be overtaken.
//
// Only a caller that leaves early is not made to wait: by its context, by Close, or because it asked for one attempt
// only.

// attemptTime returns how long an attempt that leaves now has to start. It is no less than a node would give it, unless
// a fence or a cut has sent it to the other region: it then has the time of any write that crosses the link.
func (k *call) attemptTime(now time.Time) time.Duration {
	left, forSize := k.expiry.Sub(now), limits.TimeForSize(len(k.encoded))
	switch {
	case k.once:
		return left
	case k.detoured:
		return min(left, limits.RemoteWriteWait+forSize)
	case k.traits.roams && !k.traits.staysOnceSent || k.tenant != "":
		return min(left, limits.WriteWait+forSize)
	}
	return min(left, limits.OrderStartWait+forSize)
}

// end gives the caller the result, once no attempt that was given up could change anything.
func (k *call) end(result Result) {
	k.label(&result)
	if k.straysUntil.IsZero() || k.once || k.over() || result.Err == nil && k.traits.appliedOnce {
		k.done(result)
		return
	}
	time.AfterFunc(time.Until(k.straysUntil), func() { k.done(result) })
}

// noteStray records that the latest attempt was sent, and will not be waited for.
func (k *call) noteStray() {
	if k.traits.writes {
		k.unknown = true
		if k.attemptExpiry.After(k.straysUntil) {
			k.straysUntil = k.attemptExpiry
		}
	}
}

// nodeClock is what one connection has shown of its node's clock. The node's lock guards it.
type nodeClock struct {
	machine.PeerClock
	readAt time.Duration
	asked  bool // a ping has been sent for a new reading
}

func (c *nodeClock) observe(reading int64) {
	c.readAt, c.asked = clock(), false
	if reading != 0 {
		c.Observe(1, machine.Instant(reading), machine.Instant(c.readAt))
	}
}

// at returns the least that the node's clock can read at an instant of the client's. It is zero for a node of a release
// that does not tell.
func (c *nodeClock) at(t time.Duration) int64 {
	if c.BootID == 0 {
		return 0
	}
	return int64(c.AtLeast(machine.Instant(t)))
}

// staleFor reports whether the last reading is so old that the allowance for drift would take a good part of some
// attempt's time.
func (c *nodeClock) staleFor(calls []*call, now time.Duration, wall time.Time) bool {
	age := now - c.readAt
	return age > ticksToAvoid*tick &&
		slices.ContainsFunc(calls, func(k *call) bool { return k.traits.writes && age > 4*k.attemptTime(wall) })
}
