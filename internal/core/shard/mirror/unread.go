package mirror

import (
	"time"

	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A batch that closes a lost item of the ledger holds every replica until it is made void, and that takes the word of all three
// (replica/void.go). So while one is down, the leader reads a batch's items before it proposes the batch. If one is lost,
// only the link waits, and only until the item has been repaired or set aside.

const rereadAfter = 200 * time.Millisecond

// hold takes the next batch.
func (s *stream) hold(batch *shardpb.Batch) {
	if len(s.unread) == 0 && !s.shard.MayStopOn(batch) {
		s.held = append(s.held, batch)
		s.feed()
	} else if s.unread = append(s.unread, batch); len(s.unread) == 1 {
		s.readItems(batch)
	}
}

// readItems is for the first unread batch, and goes on to the others.
func (s *stream) readItems(batch *shardpb.Batch) {
	isFirst := func() bool { return len(s.unread) > 0 && s.unread[0] == batch }
	if !isFirst() {
		return
	}
	var readable bool
	s.mirror.readers.read(func() { readable = s.shard.CanReadItemsOf(batch) }, func() {
		switch {
		case !isFirst():
		case !readable && s.shard.MayStopOn(batch):
			s.m.After(rereadAfter, func() { s.readItems(batch) })
		default:
			s.held, s.unread[0], s.unread = append(s.held, batch), nil, s.unread[1:]
			if len(s.unread) > 0 {
				s.readItems(s.unread[0])
			}
			s.feed()
		}
	})
}

// holding reports whether some batches have been accepted and not yet proposed.
func (s *stream) holding() bool { return len(s.held)+len(s.unread) > 0 }
