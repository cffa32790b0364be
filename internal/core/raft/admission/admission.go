// Package admission decides when a node's leaders may propose, so that Raft's queues stay short.
//
// Whatever has been proposed is first come, first served, on three machines, and shares their loops
// and syncs with heartbeats and leases. So work waits here instead, where it can still be put in a fair
// order, or refused. There are five turn queues, each with a window of what it may have under way:
//
//   - Clients' writes, within each tenant's allowance. Credentials take turns, and within each its tenants (writes.go).
//   - The small writes that a tenant sends beyond its allowance.
//   - Bulk commits, each of which is more than an allowance.
//   - What the other region's clients are writing now.
//   - What can wait: catch-up, re-seeds, undo and moves.
//
// The second, the third and the last use spare capacity. The second and the third each have a pace, which follows
// the latency of the first (latency_target.go). The last follows the cores that are to spare (share.go).
// A tenant whose writes outrun their delivery to the other region waits in whichever turn queue it is (undelivered.go).
//
// Invariants:
//   - A node with room adds no waiting, and an idle one sets no timer.
//   - No turn queue is ever shut to everybody for long: each may always have one piece of work under way, of any size.
//   - Only clients' writes are refused, and those before they are proposed.
//   - Nothing here bears on what is right, only on when it happens.
package admission

import (
	"time"

	"tidewell.dev/homeport/internal/core/frontdoor/quota"
	"tidewell.dev/homeport/internal/machine"
)

// Cost is work, in units of about one small write.
type Cost int

// CostOf estimates the work of replicating and applying some records.
func CostOf(records, bytes int) Cost { return Cost(max(records, 1) + bytes/bytesPerCost) }

const bytesPerCost = 2048

const (
	// period is how often the window and the pace are reviewed.
	period = 100 * time.Millisecond

	// The window is what the node has lately finished in windowTime. By Little's law that is then
	// how long work takes in an overload, however fast the machines are.
	windowTime  = 40 * time.Millisecond
	leastWindow = 384
	// capacityDecay is slow, so that the window outlasts a stall and lets what piled up through.
	capacityDecay = 0.97
)

// Control is one node's admission. It runs on the loop.
type Control struct {
	// Live is for the other region's entries as they are written, and Spare for what can wait.
	Live, Spare *TurnQueue

	m             machine.Machine
	conditions    func() Conditions
	writes        writes
	latencyTarget latencyTarget
	outboxes      outboxes

	window     Cost
	speed      float64       // of applying, in cost a second
	applying   time.Duration // as of the last review
	spareCores float64       // the same
	restraint  float64       // divides the bounds of what can wait (share.go)
	neededPace float64       // see SetNeededPace
	capacity   float64       // the highest recent throughput, a second
	finished   Cost          // since the last review
	contended  bool          // since then, something found a window full or a pace spent
	strained   bool
	reviewed   machine.Instant
	wrote      machine.Instant // when a client's write last asked to be admitted
}

// Conditions is what admission must be told of its node.
type Conditions struct {
	// Strained says that the store is falling behind, and Cut that the link is down.
	Strained, Cut bool
	// Applying is the time that the node has spent so far on applying what it proposed.
	Applying time.Duration
	// SpareCores is how many the fullest node of the cell has lately left idle. It is negative while reads queue at one.
	SpareCores float64
}

// New returns a node's admission.
func New(m machine.Machine, conditions func() Conditions) *Control {
	c := &Control{m: m, conditions: conditions, window: leastWindow, restraint: 1, reviewed: m.Now()}
	c.latencyTarget = latencyTarget{usual: unnoticed, otherwise: unnoticed}
	c.Live, c.Spare = &TurnQueue{control: c}, &TurnQueue{control: c, yields: true}
	c.writes = writes{control: c, tenants: map[queueName]*tenant{}, waitingBy: map[quota.Account]*arrivals{}, excess: c.pacedQueue()}
	c.writes.probations, c.writes.mayReadBy = map[quota.Account]*probation{}, map[quota.Account]int{}
	c.writes.bulk = c.pacedQueue()
	c.writes.window = leastWindow
	c.outboxes = outboxes{byTenant: map[quota.Account]Cost{}, byCredential: map[quota.Account]credentialsPart{}}
	return c
}

// finish counts work as done.
func (c *Control) finish(cost Cost) {
	c.finished += cost
	now := c.m.Now()
	elapsed := now.Sub(c.reviewed)
	if elapsed < period {
		return
	}
	c.capacity = max(c.capacity*capacityDecay, float64(c.finished)/elapsed.Seconds())
	c.window = max(leastWindow, Cost(c.capacity*windowTime.Seconds()))
	c.writes.window = max(leastWindow, Cost(c.capacity*c.writes.roundTime.review().Seconds()))
	conditions := c.conditions()
	c.speed, c.applying = float64(c.finished)/max(conditions.Applying-c.applying, time.Microsecond).Seconds(), conditions.Applying
	c.finished, c.reviewed, c.spareCores = 0, now, conditions.SpareCores
	c.reviewRestraint(conditions.SpareCores < 0 || c.writes.backlog.Stands(now), elapsed)

	factor := c.latencyTarget.review(!c.contended && c.Spare.line.Empty() && c.writes.excess.line.Empty() && c.writes.bulk.line.Empty(), conditions.Cut)
	c.contended, c.strained = false, conditions.Strained
	if c.strained {
		factor = hardestBrake
	}
	c.writes.excess.adjust(factor, elapsed)
	c.writes.bulk.adjust(factor, elapsed)
}
