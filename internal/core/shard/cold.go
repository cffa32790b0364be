package shard

import (
	"math"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/storage"
	"tidewell.dev/homeport/internal/core/storage/engine"
)

// coolLogs names the entries that both regions have. They are as large as their records, and only a reader of a log
// who is far behind will ask for them.
func (s *worker) coolLogs(b storage.Batch) {
	state := s.work.state
	if state.GetShardState() == nil {
		return // It has not been loaded.
	}
	outbox := keyspace.BankOf(s.prefix, state).Log(s.region)
	inbox := keyspace.BankOf(s.prefix, state).Log(s.region.Other())
	b.Cool(
		engine.Range{Start: outbox.Key(0), End: outbox.Key(state.ShardState.UndoFloor + 1)},
		engine.Range{Start: inbox.Key(0), End: inbox.Key(math.MaxUint64)})
}
