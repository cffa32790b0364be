package mirror

import (
	"cmp"
	"time"

	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/machine"
)

// The receiver of a backlog paces it for the sake of its own clients (receive.go). But a region that has just returned
// has none, while the sender has those of both. So the sender spaces its reads of long backlogs too.

// sendingPace is that of a node. As much as clients add to the backlogs is not paced, so those always shrink.
type sendingPace struct {
	notBefore machine.Instant
	// written is how much of backlogs.written has been allowed for.
	written uint64
}

// awaitSendingPace takes a turn to read so many bytes, and returns how long it is until then.
func (s *stream) awaitSendingPace(bytes int) time.Duration {
	if s.counted.keepsUp || s.shard.ShardState().Outbox.End < s.next+shortBacklog {
		return 0
	}
	mr, now := s.mirror, s.m.Now()
	pace := &mr.sendingPace
	added := int(min(mr.backlogs.written-pace.written, leastWindowBytes))
	free := min(added, bytes)
	pace.written = mr.backlogs.written - uint64(added-free)

	cost := (bytes - free) / cmp.Or(s.bytesPerCost, recordBytes)
	turn := max(now, pace.notBefore)
	pace.notBefore = turn.Add(time.Duration(float64(cost) / mr.admission.SendingPace() * float64(time.Second)))
	return turn.Sub(now)
}

func (s *stream) noteFetched(batch *shardpb.Batch) {
	bytes := batch.SizeVT()
	s.bytesPerCost = bytes / int(admission.CostOf(len(batch.Entries), bytes))
}
