package client

import (
	"sync/atomic"
	"time"
)

// A packet costs a node far more than a request in it does, so a busy client sends batches to a
// timetable. A write can only go to the leader. A read can go to any replica, so it boards whichever
// batch is about to leave for one of them, and the replicas share one timetable.
const (
	usualGap         = 2 * time.Millisecond
	shortestWriteGap = 500 * time.Microsecond
	// The gap between reads widens as their answers slow down: the node is then short of CPU, and fewer packets save some.
	widestGap = 3 * time.Millisecond
	// So many batches may leave ahead of time, so that a client that is seldom busy never waits.
	spareBatches = 3
	// A batch of so many leaves at once. Its packet is then a small part of its cost, and a node makes a batch's reads
	// one after another, so each further one would only delay the rest.
	ampleRequests = 96
)

var programStart = time.Now()

// clock is a monotonic time that fits in an atomic integer.
func clock() time.Duration { return time.Since(programStart) }

// timetable spaces batches out. It holds when the next would leave if none had left ahead of time.
type timetable struct{ next atomic.Int64 }

// book returns when a new batch leaves.
func (t *timetable) book(now, gap time.Duration) time.Duration {
	for {
		was := t.next.Load()
		slot := max(time.Duration(was), now)
		// A batch that leaves early for another reason keeps its slot, so bookings could run far ahead.
		if t.next.CompareAndSwap(was, int64(min(slot, now+spareBatches*gap)+gap)) {
			return slot - spareBatches*gap
		}
	}
}

// schedule sees that the queue leaves in time for the call that has just joined it. The lock is held.
func (n *node) schedule(k *call) {
	first := len(n.queue) == 1
	if !first && (n.writing || !k.traits.writes) && len(n.queue) != n.ample() {
		return
	}
	now := clock()
	replicas, _ := n.region.routes.Load().replicas(k.tenant)
	due := now
	switch {
	case n.alone(replicas):
	case k.traits.writes:
		due = n.writes.book(now, n.writeGap())
	default:
		due = n.firstOf(replicas).reads.book(now, n.readGap())
	}
	if first || due < n.due {
		n.due = due
	}
	n.writing = k.traits.writes || n.writing && !first
	n.boarding.Store(true)
	n.signal()
}

// ample returns how many requests make a batch leave early. A node that asks for a wide gap has no packets to spare.
func (n *node) ample() int {
	if time.Duration(max(n.askedGaps.reads.Load(), n.askedGaps.writes.Load())) > usualGap {
		return batchRequests
	}
	return ampleRequests
}

// writeGap is in proportion to the time that writes take. Where that is short, packets are cheap.
func (n *node) writeGap() time.Duration {
	own := min(max(shortestWriteGap, n.writeSpeed.get()/5), usualGap)
	return max(own, time.Duration(n.askedGaps.writes.Load()))
}

// readGap is the client's own choice, unless the node is so busy that it asks for more.
func (n *node) readGap() time.Duration {
	own := min(max(usualGap, 2*n.speed.get()), widestGap)
	return max(own, time.Duration(n.askedGaps.reads.Load()))
}

// alone reports whether the call is the only one under way to its replicas. Nothing would join it.
func (n *node) alone(replicas []*node) bool {
	owed := n.owed.Load()
	for _, other := range replicas {
		if other != n {
			owed += other.owed.Load()
		}
	}
	return owed <= 1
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
