package admission

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

const (
	// allowance is what a tenant may have under way, for each credential, without waiting for spare capacity.
	allowance = 48
	// Beyond it, small writes go at assuredPace or better, until their assuredWindow is full.
	// The others' latency cannot be the only judge: they are also slowed by the tenant's reads, and by
	// its retries, and then holding back its writes helps nobody and would never end. The pace bounds
	// what a flood can take of a fast machine, and the window what it can take of a slow one.
	assuredPace        = 16_000
	leastAssuredWindow = 256
	// Bulk commits are assured this share of the time that the node has for applying. Latency alone cannot tell
	// an import that hurts from one that merely runs while something else does, and would starve both.
	assuredBulkShare = 1.0 / 8
	// A write waits for up to timeout, which rides out a stall or the burst after a takeover. But waiting
	// does not cure an overload, and then a write waits for shortTimeout.
	timeout      = quota.BurstTimeout
	shortTimeout = 40 * time.Millisecond
	sweepPeriod  = 20 * time.Millisecond
)

// Writer is a client's write. Exactly one of its methods is called, once.
type Writer interface {
	// Admit lets it go ahead. It must end the pass, whether it proposes or not.
	Admit(Pass)
	// Shed refuses it.
	Shed()
	// MayRead returns the most bytes of records that applying it can read.
	MayRead() int
	// AddsToLag reports whether it would count as undelivered once it is committed.
	AddsToLag() bool
	// Forwarded reports whether it comes from the other region.
	Forwarded() bool
}

// Pass is an admitted write's place in a window.
type Pass struct {
	writes  *writes
	tenant  *tenant
	cost    Cost
	mayRead int
	excess  bool
	// outbound is its part of outboxes.admitted.
	outbound Cost
	// asked is set if the write is one by which latency is judged.
	asked machine.Instant
	// admitted is set if the write had few before it (round_time.go).
	admitted machine.Instant
}

// writes is the turn queue of clients' writes. What waits in it is bounded by time, and by the memory that
// the node's quota accounts may hold.
type writes struct {
	control *Control
	tenants map[queueName]*tenant // with anything waiting or under way
	// line has those whose next write fits their allowance. Credentials take turns in it, or one that named
	// 4,000 tenants would put 4,000 writes in front of each of the others'.
	line           quota.Queue[*tenant]
	flying, window Cost
	roundTime      roundTime
	// For the other tenants: one turn queue for small writes, and one for bulk commits.
	excess, bulk *pacedQueue

	probations map[quota.Account]*probation // of the tenants and credentials that have lately made costly writes
	mayReadBy  map[quota.Account]int        // each credential's risky writes that are under way

	waiting   int                         // writes, of all tenants
	waitingBy map[quota.Account]*arrivals // the same, of each credential that has any
	// For the next sweep: those credentials, in a fixed order, and the tenants that are held.
	credentials []*arrivals
	onHold      []*tenant
	backlog     quota.Backlog
	serving     bool
	sweeping    bool
}

// queueName names a queue by its quota account, which is one tenant under one credential. A queue is first come, first served, so two
// credentials that shared one would share a flood. For the same reason a quota account's bulk commits, which are each more than its
// allowance, are kept apart from its other writes: its buyers would wait for as long as its import is held back.
type queueName struct {
	account quota.Account
	bulk    bool
}

// tenant is one of the two queues that a tenant has under a credential.
type tenant struct {
	queueName
	credential               quota.Account
	waiting                  []waiter
	allowed, excess          Cost // under way
	mayRead                  int  // by the writes under way
	inLine, inExcess, onHold bool
	// forwardedEnd is the place in waiting just after the last forwarded write, or zero.
	forwardedEnd int
}

// enqueue has the tenant's writes from the two regions take turns. A forwarded write expires long before a local one,
// so behind a long queue of those it would never be served.
func (t *tenant) enqueue(next waiter) {
	at := len(t.waiting)
	if next.Forwarded() {
		at = min(at, t.forwardedEnd+1)
		t.forwardedEnd = at + 1
	}
	t.waiting = slices.Insert(t.waiting, at, next)
}

type waiter struct {
	Writer
	cost            Cost
	asked, deadline machine.Instant
}

// Write admits or sheds a tenant's write under a credential, perhaps at once. It admits none after its deadline.
func (c *Control) Write(credential, name string, cost Cost, deadline machine.Instant, writer Writer) {
	w := &c.writes
	now, queue := c.m.Now(), queueName{quota.AccountOf(credential, name), cost > allowance}
	c.wrote = now
	t := w.tenants[queue]
	if t == nil {
		t = &tenant{queueName: queue, credential: quota.AccountOf(credential, "")}
		w.tenants[queue] = t
	}
	next := waiter{writer, cost, now, deadline}
	if w.line.Empty() && len(t.waiting) == 0 && w.hasRoom() && t.allowed+cost <= allowance && !w.held(t, next) {
		w.admit(t, next)
		return
	}
	t.enqueue(next)
	w.waiting++
	w.arrive(t, next)
	w.place(t)
	w.serve()
	w.sweepSoon()
}

// End gives the place back. Only the latency of commits is watched.
func (p Pass) End(committed bool) {
	w, t, c := p.writes, p.tenant, p.writes.control
	p.risk(-1)
	c.outboxes.admitted -= p.outbound
	if p.excess {
		t.excess -= p.cost
		w.excessQueue(t).End(p.cost, 0)
	} else {
		t.allowed, w.flying = t.allowed-p.cost, w.flying-p.cost
		if committed && p.asked != 0 {
			c.latencyTarget.observe(c.m.Now().Sub(p.asked))
		}
		if committed && p.admitted != 0 {
			w.roundTime.observe(c.m.Now().Sub(p.admitted))
		}
		c.finish(p.cost)
	}
	w.place(t)
	w.serve()
}

// ready reports whether a tenant has a write that may go when its turn comes.
func (w *writes) ready(t *tenant) bool { return len(t.waiting) > 0 && !w.held(t, t.waiting[0]) }

func (t *tenant) fits() bool { return t.allowed+t.waiting[0].cost <= allowance }

func (w *writes) take(t *tenant) waiter {
	first := pop(&t.waiting)
	t.forwardedEnd = max(0, t.forwardedEnd-1)
	w.waiting--
	of := w.waitingBy[t.credential]
	if of.waiting--; of.waiting == 0 {
		delete(w.waitingBy, t.credential)
	}
	return first
}

// place puts a tenant in the line for its next write, or forgets one that has nothing left.
func (w *writes) place(t *tenant) {
	switch {
	case len(t.waiting) == 0:
		if t.allowed+t.excess == 0 && w.tenants[t.queueName] == t {
			delete(w.tenants, t.queueName)
		}
	case !w.ready(t):
		if !t.onHold {
			t.onHold, w.onHold = true, append(w.onHold, t)
		}
	case t.fits():
		if !t.inLine {
			t.inLine = true
			w.line.Push(t.credential, t)
		}
	case !t.inExcess:
		t.inExcess = true
		w.excessQueue(t).awaitAs(t.credential, func() { w.serveExcess(t) })
	}
}

func (w *writes) serve() {
	if w.serving {
		return
	}
	w.serving = true
	for !w.line.Empty() && w.hasRoom() {
		t, _ := w.line.Pop(w.line.Next())
		w.shedLate(t)
		t.inLine = false
		if w.ready(t) && t.fits() {
			w.admit(t, w.take(t))
		}
		w.place(t)
	}
	w.serving = false
	if w.line.Empty() {
		w.backlog = quota.Backlog{} // Whatever still waits is beyond some tenant's allowance.
	} else {
		w.backlog.Observe(w.waiting, w.control.m.Now())
		w.control.contended = true
	}
}

func (w *writes) issuePass(t *tenant, next waiter) Pass {
	pass := Pass{writes: w, tenant: t, cost: next.cost, mayRead: next.MayRead()}
	pass.risk(1)
	if next.AddsToLag() {
		pass.outbound = next.cost
		w.control.outboxes.admitted += next.cost
	}
	return pass
}

func (w *writes) admit(t *tenant, next waiter) {
	pass := w.issuePass(t, next)
	// A tenant that floods or imports must not be protected from itself.
	if !t.inExcess && t.excess == 0 && t.allowed+next.cost <= allowance/4 {
		pass.asked = next.asked
	}
	if w.light() {
		pass.admitted = w.control.m.Now()
		w.roundTime.sampledAt = pass.admitted
	}
	t.allowed, w.flying = t.allowed+next.cost, w.flying+next.cost
	next.Admit(pass)
}

func (w *writes) serveExcess(t *tenant) {
	w.shedLate(t)
	t.inExcess = false
	if w.ready(t) && !t.fits() {
		next := w.take(t)
		pass := w.issuePass(t, next)
		pass.excess = true
		t.excess += next.cost
		w.excessQueue(t).beginAt(w.excessPace(t), next.cost)
		next.Admit(pass)
	}
	w.place(t)
	w.serve()
}

func (w *writes) excessQueue(t *tenant) *pacedQueue {
	if t.bulk {
		return w.bulk
	}
	return w.excess
}

// assuredWindow follows the time that a write takes, as the window does (round_time.go). That covers two such times, so
// a quarter of it lets busy tenants have half of what the node does. A fixed one would cap their rate when rounds are slow.
// The window stops growing at longestWindowTime, so beyond that it goes by the time itself.
func (w *writes) assuredWindow() Cost {
	return max(leastAssuredWindow, w.window/4, Cost(w.control.capacity*w.roundTime.mean.Seconds()/2))
}

// excessPace is the turn queue's own pace, or what is assured if that is more.
func (w *writes) excessPace(t *tenant) float64 {
	switch turns := w.excessQueue(t); {
	case w.control.strained || !t.bulk && turns.flying >= w.assuredWindow():
		return turns.pace
	case t.bulk:
		return max(turns.pace, min(assuredBulkShare*w.control.speed, restingPace))
	default:
		return max(turns.pace, assuredPace)
	}
}
