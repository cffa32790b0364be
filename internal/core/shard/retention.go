package shard

import (
	"cmp"
	"math"
	"slices"
	"time"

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

// LogReach returns a time, as of the last tick, within which the logs have every entry.
func (s *Shard) LogReach() (reach time.Duration, trimmed bool) {
	a, since := s.ShardState(), s.state.AgeMs
	hasTrimmed := func(m *shardpb.Milestone) bool {
		return m.OutboxEnd >= a.Outbox.Dropped() && m.InboxEnd >= a.Inbox.Dropped()
	}
	trimmed = a.Outbox.Dropped() > 0 || a.Inbox.Dropped() > 0
	if first := slices.IndexFunc(s.state.Milestones, hasTrimmed); !trimmed {
		since = 0
	} else if first >= 0 {
		since = s.state.Milestones[first].AgeMs
	}
	return time.Duration(s.state.AgeMs-since) * time.Millisecond, trimmed
}

// Abandoned reports whether the outbox has been dropped for a deposed region's re-seed, which is yet to end.
func (s *Shard) Abandoned() bool { return s.state.DeliveredBeforeAbandoning != nil }

// Retains reports whether either log has entries, which ticks will in time trim. It also does while a region is
// deposed, when the outbox may be dropped at every tick and the idempotency records must still age, as they must while
// some are dated. So must closed items.
func (s *Shard) Retains() bool {
	retains := func(l *ownership.Log) bool { return l.Dropped() < l.End }
	return retains(s.ShardState().Outbox) || retains(s.ShardState().Inbox) || s.state.HeldGenerations != nil ||
		apply.AwaitsEmptying(s.state) ||
		len(s.state.InboxKeys.GetBrackets())+len(s.state.OutboxKeys.GetBrackets()) > 0 || len(s.state.LogPurges) > 0
}
