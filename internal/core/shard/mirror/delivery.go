package mirror

import (
	"time"

	"github.com/gammazero/deque"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
)

// waiter is a caller who waits for an entry to be delivered.
type waiter struct {
	offset   uint64
	deadline machine.Instant
	done     func(delivered bool)
}

// AwaitDelivery calls done once the other region durably has an entry, written under the given
// term, or once it is clear that this node will not learn so by the deadline.
func (mr *Mirror) AwaitDelivery(id uint32, term ownership.Term, offset uint64, deadline machine.Instant, done func(delivered bool)) {
	switch s := mr.stream(id); {
	case s == nil || s.posture.term != uint64(term):
		done(false)
	case offset <= s.delivered:
		by, _ := s.shard.ShardState().Outbox.StrandedBy(offset)
		done(by == 0)
	default:
		mr.admission.AwaitsDelivery()
		s.waiters = append(s.waiters, waiter{offset, deadline, done})
	}
}

// release answers the waiters that are delivered or overdue.
func (s *stream) release() {
	waiters, now := s.waiters, s.m.Now()
	s.waiters = nil
	s.counted.review(s.delivered, s.flowing(), now)
	for _, w := range waiters {
		if w.offset <= s.delivered || now >= w.deadline {
			w.done(w.offset <= s.delivered)
		} else {
			s.waiters = append(s.waiters, w)
		}
	}
}

// stalledAfter is how long a stream may deliver nothing before clients stop waiting for it. They are first held a second
// into a stall, so this ends before their requests time out.
const stalledAfter = 3 * time.Second

// counted is the stream's writes that count as undelivered in admission, which holds a flood back by them.
//
// They count only while the stream keeps up. The backlog of a cut, a stall or a change of leader is no client's doing, and
// clients must not wait while it drains. So the stream then follows one write at a time, until one is delivered promptly.
type counted struct {
	writes  deque.Deque[countedWrite]
	keepsUp bool
	// sample is the offset of the one write, or zero. since is when it was written, or when the writes that count last moved.
	sample uint64
	since  machine.Instant
}

type countedWrite struct {
	offset uint64
	admission.Undelivered
}

// Committed tells of the entry that an admitted write has made in a shard's outbox.
func (mr *Mirror) Committed(id uint32, offset uint64, pass admission.Pass) {
	s := mr.stream(id)
	if s == nil || !s.flowing() || offset <= s.delivered {
		return
	}
	c := &s.counted
	if c.keepsUp = c.keepsUp || offset == s.delivered+1; c.writes.Len() == 0 && c.sample == 0 {
		c.since = s.m.Now()
	}
	if c.keepsUp {
		c.writes.PushBack(countedWrite{offset, pass.EnterOutbox()})
	} else if c.sample == 0 {
		c.sample = offset
	}
}

// review takes how far the outbox has been delivered.
func (c *counted) review(delivered uint64, flowing bool, now machine.Instant) {
	if c.sample != 0 && c.sample <= delivered {
		c.sample, c.keepsUp = 0, now.Sub(c.since) < limits.PeerShardLostAfter
	}
	for c.writes.Len() > 0 && c.writes.Front().offset <= delivered {
		c.writes.PopFront().End(true)
		c.since = now
	}
	if !flowing || c.writes.Len() > 0 && now.Sub(c.since) >= stalledAfter {
		c.forget()
	}
}

func (c *counted) forget() {
	for c.writes.Len() > 0 {
		c.writes.PopFront().End(false)
	}
	c.sample, c.keepsUp = 0, false
}
