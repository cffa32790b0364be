package mirror

import (
	"math"
	"slices"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A node's replicas share two budgets: one for the logs that a deposed region has yet to get, and one for the replay window.
// Each may have whatever the others do not need, and never less than an even share.

// The logs for a deposed region take at most one part in logsShare of the room that there would be without them.
// So they give way before a client is refused, even one that wrote them all (shard/undelivered.go).
const logsShare = 3

// shareOf returns how much of a total one may have, if each of the others gets what it needs, but no more than that one.
func shareOf(total uint64, othersNeed []uint64) uint64 {
	slices.Sort(othersNeed)
	sharers := uint64(len(othersNeed) + 1)
	for _, need := range othersNeed {
		if need >= total/sharers {
			break
		}
		total -= need
		sharers--
	}
	return total / sharers
}

func (s *stream) shareOf(total uint64, need func(*shard.Shard) uint64) uint64 {
	var others []uint64
	for id, k := range s.mirror.replicas {
		if id != s.shard.ID {
			others = append(others, need(k.shard))
		}
	}
	return shareOf(total, others)
}

// logBudget returns how much of the outbox may be kept for a deposed region.
func (s *stream) logBudget() uint64 {
	if s.shard.Abandoned() {
		return 0 // The rest is of no use to a peer shard that must be re-seeded.
	}
	total := s.mirror.config.BudgetBytes
	if space := s.shard.Space(); space.Kept > 0 {
		room := space.Room.Writes - space.Kept
		for _, k := range s.mirror.replicas {
			room += int64(k.shard.OwedBytes())
		}
		total = min(total, uint64(max(room/logsShare, space.Kept/logsShare)))
	}
	return s.shareOf(total, (*shard.Shard).OwedBytes)
}

// countOwed has a tick count what is kept for a deposed region that is silent, and abandon that if it may.
func (s *stream) countOwed(tick *shardpb.Tick, standing lease.Standing) {
	tick.OwedBytes, tick.BudgetBytes = s.grown, math.MaxUint64
	if !standing.MayAbandonLog {
		return
	}
	tick.BudgetBytes = s.logBudget()
	if s.shard.OwedBytes() > tick.BudgetBytes {
		tick.OwedBytes = max(s.grown, 1) // Only a tick that adds something abandons, and writes may be refused by now.
	}
}

// logAlarms tells of a log that is over its budget, and may not be abandoned.
func (s *stream) logAlarms() []string {
	standing, here := s.mirror.lease.Standing(), s.mirror.region
	kept := s.shard.ShardState().Alone(standing.Deposed) && !standing.MayAbandonLog && !standing.LinkUp
	if !kept || s.shard.OwedBytes() <= s.logBudget() {
		return nil
	}
	return []string{alarm.LogOverBudget.Sayf("%[1]s keeps all that it writes for %[2]s, and will refuse writes once "+
		"that fills its disks. Start %[2]s, or see `homeport vouch gone --region %[1]s`", here.Name(), here.Other().Name())}
}
