package mirror

import "tidewell.dev/homeport/internal/core/shard/ownership"

// While its fork is open, a survivor waits for no delivery: the change feed shows its writes at once, and its quotas
// and deletions are answered at once. A takeover must not strand those, so the deposed region gets back the right to
// take over only once it has them all.

// outageEnd is where the two outboxes ended when this leader first knew that both shards were past the rejoin.
type outageEnd struct{ own, peers uint64 }

// rejoined reports whether each of the two shards has the entry with which the other opened the term.
func (s *stream) rejoined() bool {
	a := s.shard.ShardState()
	return s.flowing() && !a.ForkOpen() && a.Outbox.SpanAt(s.delivered).Term == a.Term
}

func (s *stream) noteOutageEnd() {
	if s.outageEnd == nil && s.rejoined() {
		s.outageEnd = &outageEnd{own: s.shard.ShardState().Outbox.End, peers: s.peerShardEnd}
	}
}

// outageDelivered reports whether both shards have all that either wrote while the last takeover's fork was open.
func (s *stream) outageDelivered() bool {
	a, end := s.shard.ShardState(), s.outageEnd
	switch ownership.Term(a.Term).Survivor() {
	case a.Region:
		return end != nil && s.delivered >= end.own && !s.mustNoteOutageDelivered()
	case a.Region.Other():
		return end != nil && a.Inbox.End >= min(end.peers, s.peerShardEnd)
	default:
		return true
	}
}

// mustNoteOutageDelivered reports whether only this leader knows that the deposed region has those writes. From the
// reinstatement on they are safe only if the log says so, and a cut may keep any leader from learning it again.
func (s *stream) mustNoteOutageDelivered() bool {
	end := s.outageEnd
	return end != nil && s.delivered >= end.own && s.shard.KnownDelivered() < end.own &&
		s.mirror.lease.Standing().Deposed == s.mirror.region.Other()
}
