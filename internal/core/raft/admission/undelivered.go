package admission

import (
	"math"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// A flood can be committed here much faster than the link carries it, or the other region applies it. Every second of that lag is
// writes that a takeover would strand, and a write that must reach the other region waits behind all of them. So the outboxes
// have a window too: what they have lately delivered in lagTime.
//
// A tenant may have as much undelivered as is left of that window. One that floods alone thus takes half, and any number take
// no more than the whole. A tenant or a credential with less than half an even share never waits, since it is not the cause.
const (
	lagTime = time.Second
	// leastUndelivered is where the window starts from.
	leastUndelivered = 512
	// It is promptWidening times as wide while every write is delivered within promptLag, so that it opens quickly for a sudden load.
	promptLag      = 250 * time.Millisecond
	promptWidening = 6
	// One shard can be slow while the others deliver much, and keep the window wide. So beyond overdueLag a tenant also waits
	// if it has one part in overdueShare of all that is undelivered.
	overdueLag   = 1250 * time.Millisecond
	overdueShare = 4
)

// outboxes counts the writes that the node has committed and the other region does not yet have.
type outboxes struct {
	undelivered  Cost
	admitted     Cost // and will be undelivered
	byTenant     map[quota.Account]Cost
	byCredential map[quota.Account]credentialsPart
	Lag

	// delivered is a sum, and pause the longest time between two deliveries. Both forget with a time constant of lagTime.
	// They change only at a delivery, so they outlast a stall.
	delivered   float64
	pause       time.Duration
	deliveredAt machine.Instant
}

type credentialsPart struct{ undelivered, tenants Cost }

// Undelivered is a committed write that counts against its tenant, until End is called.
type Undelivered struct {
	control            *Control
	tenant, credential quota.Account
	cost               Cost
}

// Lag is how the Undelivered writes fare.
type Lag struct {
	// Oldest is the age of the oldest.
	Oldest time.Duration
	// Silent says that some wait for a peer shard that is not heard. Nobody is held then, since the link may be cut.
	Silent bool
}

// SetLag is to be called many times a second.
func (c *Control) SetLag(lag Lag) { c.outboxes.Lag = lag }

// ForEntry returns a pass that is only for EnterOutbox, and counts the entry that its write has made. That of an add or
// a merge has the whole document.
func (p Pass) ForEntry(bytes int) Pass {
	p.cost = max(p.cost, CostOf(1, bytes))
	return p
}

// EnterOutbox counts the pass's write as undelivered.
func (p Pass) EnterOutbox() Undelivered {
	u := Undelivered{p.writes.control, p.tenant.account, p.tenant.credential, p.cost}
	u.count(u.cost)
	return u
}

// End is called once the write is delivered, or is no longer to count. The next sweep admits the writes that were held for it.
func (u Undelivered) End(delivered bool, now machine.Instant) {
	u.count(-u.cost)
	if delivered {
		u.control.outboxes.deliver(u.cost, now)
	}
}

func (u Undelivered) count(change Cost) {
	o := &u.control.outboxes
	o.undelivered += change
	was, part := o.byTenant[u.tenant], o.byCredential[u.credential]
	part.undelivered += change
	if was == 0 {
		part.tenants++
	}
	if was+change == 0 {
		part.tenants--
		delete(o.byTenant, u.tenant)
	} else {
		o.byTenant[u.tenant] = was + change
	}
	if part.tenants == 0 {
		delete(o.byCredential, u.credential)
	} else {
		o.byCredential[u.credential] = part
	}
}

func (o *outboxes) deliver(cost Cost, now machine.Instant) {
	if pause := now.Sub(o.deliveredAt); pause > 0 {
		left := math.Exp(-float64(pause) / float64(lagTime))
		o.delivered *= left
		o.pause = max(time.Duration(float64(o.pause)*left), min(pause, o.Oldest)) // A link with nothing to carry has not paused.
		o.deliveredAt = now
	}
	o.delivered += float64(cost)
}

// window widens while nothing is delivered, so that whoever keeps to their former pace does not wait for a stall in the other region.
func (o *outboxes) window(now machine.Instant) Cost {
	pause := max(o.pause, min(now.Sub(o.deliveredAt), o.Oldest))
	window := max(leastUndelivered, Cost(o.delivered*float64(lagTime+2*pause)/float64(lagTime)))
	if o.Oldest < promptLag {
		return promptWidening * window
	}
	return window
}

// heldForLag reports whether a tenant's next write must wait until more has been delivered.
func (c *Control) heldForLag(t *tenant, next waiter) bool {
	o := &c.outboxes
	// Writes that are admitted count too, or all that were held would be let through at once.
	// But not those of a shard that drains a backlog. Their deliveries do not widen the window, so they would fill it.
	all := o.undelivered + o.admitted
	if o.Silent || o.Oldest < overdueLag && 2*all < max(leastUndelivered, Cost(o.delivered)) {
		return false
	}
	own, part := o.byTenant[t.account]+t.allowed+t.excess, o.byCredential[t.credential]
	switch {
	case part.undelivered <= allowance, !next.AddsToLag():
		return false
	case 2*part.undelivered*Cost(len(o.byCredential)) < o.undelivered:
		return false
	case 2*(own+next.cost)*part.tenants < part.undelivered:
		return false
	case o.Oldest > overdueLag+c.m.Now().Sub(o.deliveredAt) && own > leastUndelivered && own*overdueShare >= o.undelivered:
		return true
	default:
		return own >= o.window(c.m.Now())-all
	}
}

// steps is the account of the entries that no client waits for: those that build or clear an index, or expire records.
var steps = quota.AccountOf("the node's steps", "")

// PassForSteps is only for EnterOutbox. It counts such an entry as a write of one more tenant.
func (c *Control) PassForSteps() Pass {
	return Pass{writes: &c.writes, tenant: &tenant{queueName: queueName{account: steps}, credential: steps}}
}

// HoldsSteps reports whether the next such entry must wait until more has been delivered. Nobody waits for steps, so
// their window never opens faster than the deliveries show that it may.
func (c *Control) HoldsSteps() bool {
	o := &c.outboxes
	own, window := o.byTenant[steps], max(leastUndelivered, Cost(o.delivered))
	return own > 0 && (o.Oldest >= overdueLag || own >= window-o.undelivered)
}
