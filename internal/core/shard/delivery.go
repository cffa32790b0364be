package shard

import (
	"sync"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Delivered tells the leader how far the other region has the outbox. Its next proposal tells the replicas.
func (s *Shard) Delivered(offset uint64) {
	if offset > s.KnownDelivered() {
		s.delivery = &shardpb.Delivery{Term: s.ShardState().Term, Offset: offset}
	}
}

// RecordDelivery tells the replicas at once that the other region has an entry of that term. If that region should
// forget the entry, only this record shows that it had it (fork.go in package ownership). Nor does anything else show
// that a move on a returning disk was done (apply/settings_lost.go).
func (s *Shard) RecordDelivery(term ownership.Term, offset uint64, done func(recorded bool)) {
	recorded := func() bool { return s.ShardState().Term == uint64(term) && s.KnownDelivered() >= offset }
	if recorded() {
		done(true)
		return
	}
	if s.delivery.GetTerm() != uint64(term) || s.delivery.GetOffset() < offset {
		s.delivery = &shardpb.Delivery{Term: uint64(term), Offset: offset}
	}
	s.Propose(&shardpb.Command{Body: &shardpb.Command_NoteDelivery{NoteDelivery: &shardpb.Step{}}},
		func(Result) { done(recorded()) })
}

// NewBatch labels a run of a shard's outbox for the link.
func (s *Shard) NewBatch(first uint64, entries [][]byte) *shardpb.Batch {
	return reads.NewBatch(s.ShardState(), cache.SendersKeysOf(s.state), first, entries)
}

// KnownDelivered returns how far the replicas know that the other region has the outbox.
func (s *Shard) KnownDelivered() uint64 { return apply.KnownDelivered(s.state) }

// batchRoom holds an encoded batch of the link's usual size.
type batchRoom [32 << 10]byte

var batchRooms = sync.Pool{New: func() any { return new(batchRoom) }}

// replicateBatch does not hurry: the batch has been on the link for far longer than it will wait here.
func (s *Shard) replicateBatch(c *shardpb.Command) error {
	room := batchRooms.Get().(*batchRoom)
	defer batchRooms.Put(room)
	return s.Group.ProposeUnhurried(codec.Append(room[:0], c))
}

// PublishDelivery has a leader tell its replicas now what it knows the other region to have.
func (s *Shard) PublishDelivery() {
	if d := s.delivery; d != nil {
		s.RecordDelivery(ownership.Term(d.Term), d.Offset, func(bool) {})
	}
}
