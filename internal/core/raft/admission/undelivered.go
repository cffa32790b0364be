package admission

import (
	"math"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// The outbox is one more queue that is first come, first served, and a write that must reach the other region waits behind all of it.
// A flood can be committed here much faster than the link carries it or the other region applies it. So the outboxes have a window too:
// what they have lately delivered in lagTime. Beyond it, the credentials that have at least an even share of it wait.
//
// To hold a local write for the other region's sake has a price, since a slow region then slows a healthy one. It is therefore
// done only where somebody gains by it: on a node that has lately had a write wait for delivery, and more than one credential write.
const (
	// lagTime is no shorter than it takes to notice a cut, so that a steady writer is not held when one begins.
	lagTime = time.Second
	// leastUndelivered is where the window starts from. It then doubles with each round trip.
	leastUndelivered = 1024
	// lately is long, because the first write to wait for delivery finds whatever lag there already is.
	lately = 10 * time.Minute
)

// outboxes counts the writes that the node has committed and the other region does not yet have.
type outboxes struct {
	undelivered   Cost
	undeliveredBy map[quota.Account]Cost
	// delivered is a sum that forgets with a time constant of lagTime. It changes only at a delivery, so it outlasts a stall.
	delivered   float64
	deliveredAt machine.Instant

	lastWriter                quota.Account
	sharedUntil, awaitedUntil machine.Instant
}

// Undelivered is a committed write that counts against its credential, until End is called.
type Undelivered struct {
	control    *Control
	credential quota.Account
	cost       Cost
}

// AwaitsDelivery tells that a write's answer waits for the other region.
func (c *Control) AwaitsDelivery() { c.outboxes.awaitedUntil = c.m.Now().Add(lately) }

// EnterOutbox counts the pass's write as undelivered.
func (p Pass) EnterOutbox() Undelivered {
	c, credential := p.writes.control, p.tenant.credential
	o := &c.outboxes
	if credential != o.lastWriter && o.lastWriter != (quota.Account{}) {
		o.sharedUntil = c.m.Now().Add(lately)
	}
	o.lastWriter = credential
	o.undelivered += p.cost
	o.undeliveredBy[credential] += p.cost
	return Undelivered{c, credential, p.cost}
}

// End is called once the write is delivered, or is no longer to count. The next sweep admits the writes that were held for it.
func (u Undelivered) End(delivered bool) {
	o := &u.control.outboxes
	o.undelivered -= u.cost
	if o.undeliveredBy[u.credential] -= u.cost; o.undeliveredBy[u.credential] == 0 {
		delete(o.undeliveredBy, u.credential)
	}
	if delivered {
		now := u.control.m.Now()
		o.delivered = o.delivered*math.Exp(-float64(now.Sub(o.deliveredAt))/float64(lagTime)) + float64(u.cost)
		o.deliveredAt = now
	}
}

// heldForLag reports whether a credential's writes must wait until more has been delivered.
func (c *Control) heldForLag(credential quota.Account) bool {
	o := &c.outboxes
	if o.undelivered <= max(leastUndelivered, Cost(o.delivered)) || c.m.Now() >= min(o.sharedUntil, o.awaitedUntil) {
		return false
	}
	own := o.undeliveredBy[credential]
	return own > allowance && own*Cost(len(o.undeliveredBy)) >= o.undelivered
}
