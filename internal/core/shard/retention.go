package shard

import (
	"cmp"
	"math"

	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Tick makes a command of a tick. Its WindowBytes is the shard's share of ReplayWindowBytes, or zero for no bound.
func (s *Shard) Tick(t *shardpb.Tick) *shardpb.Command {
	t.LoggedBytes, s.logged = s.logged, 0
	t.Backlog = s.backlogToStore()
	t.WindowBytes = cmp.Or(t.WindowBytes, math.MaxUint64)
	return &shardpb.Command{Body: &shardpb.Command_Tick{Tick: t}}
}

// ReplayWindowBytes bounds the replay windows of all the node's replicas. They share a sixteenth
// of its disk, so that a bulk load cannot fill it with entries that both regions already have. They
// get less when it is nearly full, as after a long cut, which is just when the inbox grows fastest.
func (s *Shard) ReplayWindowBytes() uint64 {
	p := s.Group.Pressure()
	if p.DiskTotal == 0 {
		return math.MaxUint64
	}
	return min(p.DiskTotal/16, p.DiskFree/8)
}

// RetainedBytes returns what the replay window held at the last tick.
func (s *Shard) RetainedBytes() uint64 {
	milestones := s.state.Milestones
	if len(milestones) == 0 {
		return 0
	}
	return milestones[len(milestones)-1].LoggedBytes - milestones[0].LoggedBytes
}

// Abandoned reports whether the outbox has been dropped for a deposed region's re-seed, which is yet to end.
func (s *Shard) Abandoned() bool { return s.state.DeliveredBeforeAbandoning != nil }

// Retains reports whether either log has entries, which ticks will in time trim. It also does while a region is
// deposed, when the outbox may be dropped at every tick and the idempotency records must still age, as they must while
// some are dated. So must closed items.
func (s *Shard) Retains() bool {
	retains := func(l *ownership.Log) bool { return l.Trimmed < l.End }
	return retains(s.ShardState().Outbox) || retains(s.ShardState().Inbox) || s.state.HeldGenerations != nil ||
		apply.AwaitsEmptying(s.state) ||
		len(s.state.InboxKeys.GetBrackets())+len(s.state.OutboxKeys.GetBrackets()) > 0 || len(s.state.LogPurges) > 0
}
