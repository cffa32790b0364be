package client

import (
	"sync/atomic"
	"time"
)

// A packet costs a node far more than a request in it does, so a busy client sends batches to a timetable. The gap
// between them is the node's to choose, since only it knows how many clients it has and how many cores are to spare.
// A write can only go to the leader. A read can go to any replica, so it boards whichever batch is about to leave for
// one of them, and the replicas share one timetable.
const (
	// So many batches may leave ahead of time, so that a client that is seldom busy never waits.
	spareBatches = 8
	// A batch of so many leaves at once. Its packet is then a small part of its cost, and a node makes a batch's reads
	// one after another, so each further one would only delay the rest.
	ampleRequests = 96
	// A node that asks for more than wideGap has no packets to spare, and gets batches of any size.
	wideGap = 2 * time.Millisecond
)

var programStart = time.Now()

// clock is a monotonic time that fits in an atomic integer.
func clock() time.Duration { return time.Since(programStart) }

// timetable spaces batches out. It holds when the next would leave if none had left ahead of time.
type timetable struct{ next atomic.Int64 }

// book returns when a new batch leaves, which is within one gap.
func (t *timetable) book(now, gap time.Duration) time.Duration {
	for {
		was := t.next.Load()
		// A batch that leaves early for another reason keeps its slot, so bookings could run far ahead.
		slot := min(max(time.Duration(was), now), now+(spareBatches+1)*gap)
		if t.next.CompareAndSwap(was, int64(slot+gap)) {
			return slot - spareBatches*gap
		}
	}
}

// schedule sees that the queue leaves in time for the call that has just joined it. The lock is held.
func (n *node) schedule(k *call) {
	first, was := len(n.queue) == 1, n.due
	if first {
		n.due, n.writing, n.releases = never, false, n.region.crowd.releases.Load()
		n.boarding.Store(true)
	}
	switch allAboard := n.region.crowd.join(k); {
	case allAboard || !k.inCrowd():
		n.due = 0
		if allAboard {
			n.region.releaseOthers(n)
		}
	case k.traits.writes && !n.writing:
		n.due, n.writing = min(n.due, n.writes.book(clock(), time.Duration(n.askedGaps.writes.Load()))), true
	case first:
		replicas, _ := n.region.routes.Load().replicas(k.tenant)
		n.due = n.firstOf(replicas).reads.book(clock(), time.Duration(n.askedGaps.reads.Load()))
	}
	// The sender's timer may be a millisecond late in a process that has idle threads, which is several short gaps.
	if first || n.due < was || len(n.queue) == n.ample() || k.started.Sub(programStart) >= n.due {
		n.signal()
	}
}

const never = time.Duration(1<<63 - 1)

// wait returns how much longer the queue stays. The lock is held.
func (n *node) wait(now time.Duration) time.Duration {
	if len(n.queue) >= n.ample() || n.releases != n.region.crowd.releases.Load() {
		return 0
	}
	return n.due - now
}

// ample returns how many requests make a batch leave early.
func (n *node) ample() int {
	if time.Duration(max(n.askedGaps.reads.Load(), n.askedGaps.writes.Load())) > wideGap {
		return batchRequests
	}
	return ampleRequests
}

// firstOf returns the replica that keeps the timetable of reads for them all: the one with the lowest address.
func (n *node) firstOf(replicas []*node) *node {
	for _, other := range replicas {
		if other.address < n.address {
			n = other
		}
	}
	return n
}
