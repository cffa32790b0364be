package client

import (
	"sync/atomic"
	"time"
)

// A packet costs a node far more than a request in it does, so a busy client sends batches to a timetable. The gap
// between them is the node's to choose, since only it knows how many clients it has and how many cores are to spare.
// A write can only go to the leader. A read can go to any replica, so it boards whichever batch is about to leave for
// one of them, and the replicas share one timetable.
//
// A batch that follows an answer carries TCP's acknowledgement of that, and is acknowledged by the next answer. One
// that follows another batch makes the node's kernel send a packet of its own. So it takes two places in the timetable,
// and a leader that answers once a round is sent about one batch a round. See journal/decisions/one-packet-for-one.md.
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
	first, was := len(n.queue) == 1, n.leavesAt()
	if first {
		n.due, n.table, n.releases = never, nil, n.region.crowd.releases.Load()
		n.boarding.Store(true)
	}
	if k.traits.ofRecords && !k.hasToken && !n.hasReads.Load() {
		n.hasReads.Store(true)
	}
	now := k.started.Sub(programStart)
	switch allAboard := n.region.crowd.join(k); {
	case allAboard || !k.inCrowd():
		n.due = 0
		if allAboard {
			n.region.releaseOthers(n)
		}
	case first || k.traits.writes && n.table != &n.writes:
		now = clock()
		n.table, n.gap = n.timetableFor(k)
		n.due = min(n.due, n.table.book(now, n.gap))
	}
	if n.region.crowd.allWait() { // A second gap would gather nothing.
		n.unanswered = false
	}
	// The alarm may be a millisecond late in a process that has idle threads, which is several short gaps.
	switch leaves := n.leavesAt(); {
	case now >= leaves || len(n.queue) == n.ample():
		n.signal()
	case first || leaves < was:
		n.alarm.Reset(leaves - now)
	}
}

// timetableFor returns the one that a call goes by, and its gap. A read that is sent to the leader for its token
// travels with the writes.
func (n *node) timetableFor(k *call) (*timetable, time.Duration) {
	replicas, _ := n.region.routes.Load().replicas(k.tenant)
	if k.traits.writes || k.hasToken && len(replicas) > 1 && replicas[0] == n {
		return &n.writes, time.Duration(n.askedGaps.writes.Load())
	}
	return &n.firstOf(replicas).reads, time.Duration(n.askedGaps.reads.Load())
}

// leavesAt returns when the queue leaves unless it is ample, or the node answers first. The lock is held.
func (n *node) leavesAt() time.Duration {
	if n.unanswered && n.due != 0 {
		return n.due + n.gap
	}
	return n.due
}

// noteAnswer lets the queue leave on the heels of a packet from the node, if it is nearly due. The lock is held.
func (n *node) noteAnswer(now time.Duration) {
	waited := n.unanswered
	n.unanswered = false
	switch {
	case len(n.queue) == 0:
	case now >= n.due-n.gap/2:
		n.due = 0
		n.signal()
	case waited:
		n.alarm.Reset(n.due - now)
	}
}

// noteDeparture follows each batch. The lock is held.
func (n *node) noteDeparture(now time.Duration) {
	if n.unanswered && n.table != nil {
		n.table.book(now, n.gap)
	}
	n.unanswered = true
	n.hasReads.Store(false)
	n.alarm.Stop()
}

const never = time.Duration(1<<63 - 1)

// wait returns how much longer the queue stays. The lock is held.
func (n *node) wait(now time.Duration) time.Duration {
	if len(n.queue) >= n.ample() || n.releases != n.region.crowd.releases.Load() {
		return 0
	}
	return n.leavesAt() - now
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
