package client

import "sync/atomic"

// ticksToForget is for how long a crowd is remembered at least, and half of how long at most.
const ticksToForget = 20

// crowd knows when it is useless for a region's batches to wait.
//
// A pool of workers makes no further call until one is answered. So once as many calls are queued as have lately been
// under way at once, nobody else is coming, and all batches leave. Where calls arrive of their own accord, one soon
// overlaps a batch that left in this way. The crowd then counts as larger, until only the gap makes batches leave.
type crowd struct {
	underWay, queued atomic.Int32
	// largest is the most that were under way, and earlier is the same for the period before.
	largest, earlier atomic.Int32
	// releases counts the times that all batches were told to leave.
	releases atomic.Uint32
	ticks    int
}

// inCrowd is false for a long poll, and for what is about no tenant. Those are few, and do not wait for a batch.
func (k *call) inCrowd() bool { return k.tenant != "" && k.poll == nil }

// join counts a call that has been queued, and reports whether all callers now wait for a batch to leave.
func (c *crowd) join(k *call) (allAboard bool) {
	if !k.inCrowd() {
		return false
	}
	if underWay := c.underWay.Add(1); underWay > c.largest.Load() {
		c.largest.Store(underWay) // It may race, and is only a guide.
	}
	return c.queued.Add(1) >= max(c.largest.Load(), c.earlier.Load())
}

// allWait reports whether as many calls are under way as have lately been at once.
func (c *crowd) allWait() bool { return c.underWay.Load() >= max(c.largest.Load(), c.earlier.Load()) }

// depart counts calls that have left a queue.
func (c *crowd) depart(calls ...*call) { c.queued.Add(-countCrowd(calls)) }

// leave counts calls whose attempts have ended. Some may be nil.
func (c *crowd) leave(calls ...*call) { c.underWay.Add(-countCrowd(calls)) }

func countCrowd(calls []*call) (count int32) {
	for _, k := range calls {
		if k != nil && k.inCrowd() {
			count++
		}
	}
	return count
}

// age runs once a tick.
func (c *crowd) age() {
	if c.ticks++; c.ticks%ticksToForget == 0 {
		c.earlier.Store(c.largest.Swap(c.underWay.Load()))
	}
}

// releaseOthers has the batches for all nodes but one leave at once. That one's lock is held.
func (r *region) releaseOthers(but *node) {
	if int(r.crowd.queued.Load()) <= len(but.queue) {
		return
	}
	r.crowd.releases.Add(1)
	for _, n := range r.routes.Load().nodes {
		if n.boarding.Load() {
			n.signal()
		}
	}
}
