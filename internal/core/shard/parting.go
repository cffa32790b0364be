package shard

import "tidewell.dev/homeport/internal/core/shard/shardpb"

// After a takeover, one log is cut off, and a tenant's first stranded write shows where they all left its order. After
// a fork, both logs are, and a seq no longer tells what a stranded write came after:
//
//	the side that is kept:    seq 1, with the key K, in East's log
//	the side that gives way:  another seq 1 in East's log; a move; seq 2, the retry under K, in West's log
//
// West's branch begins after seq 1, but never had the write with K. Only that write's place in its log says so.

// PartedAt returns the last entry of each log that this shard shares with the survivor that is re-seeding it, or nil
// if the survivor has all of this shard's inbox.
func (s *Shard) PartedAt() *shardpb.LogEnds {
	if s.state.InboxCommon == s.ShardState().Inbox.End {
		return nil
	}
	return furthest(&shardpb.LogEnds{}, endsOf(s.region, s.state.Common, s.state.InboxCommon))
}

// noteParting keeps where the logs parted with the branch of an item that has just been filed.
func (l *ledgerWriter) noteParting(c *change, item *shardpb.Item, at *shardpb.LogEnds) {
	if at == nil {
		return
	}
	l.editWatch(c, item.Write.Tenant, func(w *shardpb.Watch) {
		if f := findFork(w, item); f != nil && f.PartedAt == nil {
			f.PartedAt = at
		}
	})
}
