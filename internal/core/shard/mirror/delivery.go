package mirror

import (
	"tidewell.dev/homeport/internal/core/shard/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/machine"
)

// waiter is a caller who waits until the peer shard has an entry.
type waiter struct {
	entry ownership.Position
	// since, unless zero, is when a round trip of the link must have begun to count as proof.
	since    machine.Instant
	deadline machine.Instant
	done     func(delivered bool)
}

// AwaitDelivery calls done once the other region durably has an entry that is in force here, or once it is clear that
// this node will not learn so by the deadline. If afresh is set, what that region said before the call does not count.
func (mr *Mirror) AwaitDelivery(
	id uint32, entry ownership.Position, afresh bool, deadline machine.Instant, done func(delivered bool),
) {
	s := mr.stream(id)
	if s == nil {
		done(false)
		return
	}
	w := waiter{entry: entry, deadline: deadline, done: done}
	if afresh && (entry.Origin != mr.region || entry.Offset <= s.delivered) {
		w.since = mr.m.Now()
	}
	if s.satisfies(w) {
		done(true)
	} else {
		s.waiters = append(s.waiters, w)
		s.lagProbes.stir()
		mr.beEager()
	}
}

func (s *stream) satisfies(w waiter) bool {
	switch {
	case w.since != 0 && (!s.flowing() || s.roundTrip.began < w.since):
		return false
	case w.entry.Origin == s.mirror.region:
		return w.entry.Offset <= s.delivered
	default:
		return w.entry.Offset <= s.peerKeeps
	}
}

// hearOutbox learns how much of this inbox the peer shard still has in its outbox.
func (s *stream) hearOutbox(b *mirrorpb.Beat) {
	inbox := s.shard.ShardState().Inbox
	s.peerKeeps = min(b.OutboxEnd, inbox.End)
	if !inbox.Has(b.OutboxIncarnation, s.peerKeeps) {
		s.peerKeeps = 0
	}
}

// release answers the waiters that are satisfied or overdue.
func (s *stream) release() {
	waiters, now := s.waiters, s.m.Now()
	s.waiters = nil
	s.reviewCounted(now)
	for _, w := range waiters {
		if delivered := s.satisfies(w); delivered || now >= w.deadline {
			w.done(delivered)
		} else {
			s.waiters = append(s.waiters, w)
		}
	}
}
