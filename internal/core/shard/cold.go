package shard

import (
	"math"

	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// coolLogs names the entries that both regions have. They are as large as their records, and only a reader of a log
// who is far behind will ask for them.
func (s *Shard) coolLogs(b storage.Batch) {
	state := s.work.state
	if state.GetShardState() == nil {
		return // It has not been loaded.
	}
	outbox, inbox := s.bank(state).log(s.region), s.bank(state).log(s.region.Other())
	b.Cool(
		engine.Range{Start: outbox.key(0), End: outbox.key(state.ShardState.UndoFloor + 1)},
		engine.Range{Start: inbox.key(0), End: inbox.key(math.MaxUint64)})
}
