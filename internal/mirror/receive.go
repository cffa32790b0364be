package mirror

import (
	"tidewell.dev/homeport/internal/mirror/mirrorpb"
	"tidewell.dev/homeport/internal/shard"
	"tidewell.dev/homeport/internal/shard/shardpb"
)

// receiver proposes the twin's batches to the inbox without waiting for each to be applied.
type receiver struct {
	// proposed is the last offset of the batches whose proposals are still out, if any are.
	proposed  uint64
	proposals int
	// acknowledged is the end of the inbox as the twin was last told.
	acknowledged uint64
	gap          *mirrorpb.Gap
	lag          lag
}

func (s *stream) accept(b *mirrorpb.Beat) {
	for _, batch := range b.Batches {
		if s.ended || s.shard.Account().Halted {
			return
		}
		expected := s.shard.Account().Inbox.End + 1
		if s.proposals > 0 {
			expected = s.proposed + 1
		}
		if batch.First != expected {
			s.gap = &mirrorpb.Gap{Attempt: b.Attempt, Expected: expected}
			s.peer.data.Kick()
			return
		}
		s.proposed = expected + uint64(len(batch.Entries)) - 1
		s.proposals++
		s.shard.Propose(&shardpb.Command{Body: &shardpb.Command_Batch{Batch: batch}}, func(shard.Result) { s.proposals-- })
	}
}
