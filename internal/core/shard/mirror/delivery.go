package mirror

import (
	"tidewell.dev/homeport/internal/core/shard/ownership"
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
		s.waiters = append(s.waiters, waiter{offset, deadline, done})
	}
}

// release answers the waiters that are delivered or overdue.
func (s *stream) release() {
	waiters, now := s.waiters, s.m.Now()
	s.waiters = nil
	s.reviewCounted(now)
	for _, w := range waiters {
		if w.offset <= s.delivered || now >= w.deadline {
			w.done(w.offset <= s.delivered)
		} else {
			s.waiters = append(s.waiters, w)
		}
	}
}
