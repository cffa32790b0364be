package mirror

import (
	"math"
	"slices"
	"time"

	"tidewell.dev/homeport/internal/alarm"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
)

// A node's replicas share two budgets: one for the logs that a deposed region has yet to get, and one for the replay window.
// Each may have whatever the others do not need, and never less than an even share.

// The logs for a deposed region take at most one part in logsShare of the room that there would be without them. Once
// that region is back they may take two, since it may be about to take them, which would spare it a re-seed.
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

// shareOfWindow returns how much of the node's replay window a shard may have. The largest shard's share does for all,
// since any other is over its own share just if it is over that one. So the ticks of one heartbeat work it out once.
func (mr *Mirror) shareOfWindow(total uint64) uint64 {
	if mr.account.windowShare == 0 {
		var needs []uint64
		for _, counts := range mr.account.counts {
			needs = append(needs, counts.retained)
		}
		slices.Sort(needs)
		mr.account.windowShare = max(shareOf(total, needs[:len(needs)-1]), 1)
	}
	return mr.account.windowShare
}

// logShares is how large a shard's backlog for a deposed region may be, as of the last heartbeat.
type logShares struct {
	// The first holds while the peer shard is silent, and is within Config.BudgetBytes too.
	ifSilent, ifHeard uint64
	// recentRoom is the most room that the node would have had without its backlogs since roomSince, and earlierRoom
	// the same for the second before. Room dips between measurements, and no log is abandoned for that.
	recentRoom, earlierRoom int64
	roomSince               machine.Instant
}

// shareLogBudget runs at every heartbeat. The largest backlog's share does for all, since any other is over its own
// share just if it is over that one.
func (mr *Mirror) shareLogBudget(standing lease.Standing) {
	shares := &mr.account.logShares
	shares.ifSilent, shares.ifHeard = math.MaxUint64, math.MaxUint64
	if standing.Deposed != mr.region.Other() || len(mr.streams) == 0 {
		return
	}
	var needs []uint64
	for _, k := range mr.replicas {
		needs = append(needs, uint64(k.shard.BacklogBytes()))
	}
	slices.Sort(needs)
	others := needs[:len(needs)-1]
	shares.ifSilent = shareOf(mr.config.BudgetBytes, others)
	if space, known := spaceOf(mr.streams); known {
		room := shares.steadyRoom(mr.m.Now(), space.Room.Writes+mr.account.held) - space.Kept
		part := uint64(max(room, space.Kept) / logsShare)
		shares.ifSilent = min(shares.ifSilent, shareOf(part, others))
		shares.ifHeard = shareOf(2*part, others)
	}
}

// steadyRoom takes the room that there is now, and returns the most of the last second or two.
func (l *logShares) steadyRoom(now machine.Instant, room int64) int64 {
	if now.Sub(l.roomSince) >= 2*time.Second {
		l.recentRoom = 0
	}
	if now.Sub(l.roomSince) >= time.Second {
		l.earlierRoom, l.recentRoom = l.recentRoom, 0
		l.roomSince = now
	}
	l.recentRoom = max(l.recentRoom, room)
	return max(l.recentRoom, l.earlierRoom)
}

// logOverBudget reports whether the shard keeps more for a deposed region than it should.
func (s *stream) logOverBudget() bool {
	shares, held := s.mirror.account.logShares, uint64(s.shard.BacklogBytes())
	if s.heardWithin(limits.PeerShardLostAfter) {
		return held > shares.ifHeard
	}
	return held > shares.ifSilent
}

// mayAbandonLog reports whether the shard may leave its peer shard to be re-seeded. That holds for as long as the other
// region is deposed, also once it has rejoined and has only the log left to take.
func (s *stream) mayAbandonLog() bool {
	standing := s.mirror.lease.Standing()
	return standing.MayAbandonLog && standing.Deposed == s.mirror.region.Other() &&
		(s.shard.ShardState().ForkOpen() || s.shard.Level() >= release.Rolling)
}

func (s *stream) mustAbandonLog() bool { return s.logOverBudget() && s.mayAbandonLog() }

// countOwed has a tick count the backlog, and abandon it if it must.
func (s *stream) countOwed(tick *shardpb.Tick) {
	held, counted := uint64(s.shard.BacklogBytes()), s.shard.State().OwedBytes
	tick.OwedBytes, tick.BudgetBytes = held-min(counted, held), math.MaxUint64
	open := s.shard.ShardState().ForkOpen()
	// What follows an abandoned log is of no use until the re-seed's snapshot has been made.
	useless := s.shard.Abandoned() && held > 0 && open && !s.heardWithin(limits.PeerShardLostAfter)
	if s.mustAbandonLog() || useless && s.mayAbandonLog() {
		tick.OwedBytes, tick.BudgetBytes = max(tick.OwedBytes, 1), 0
		tick.Delivered = 0 // Any delivery would have the tick count from nothing.
		tick.AbandonsAfterRejoin = !open
	}
}

// logAlarms tells of a log that is over its budget, and may not be abandoned.
func (s *stream) logAlarms() []string {
	if !s.logOverBudget() || s.mirror.lease.Standing().MayAbandonLog {
		return nil
	}
	here := s.mirror.region
	return []string{alarm.LogOverBudget.Sayf("%[1]s keeps all that it writes for %[2]s, and will refuse writes once "+
		"that fills its disks. Start or mend %[2]s, or see `homeport vouch gone --region %[1]s`",
		here.Name(), here.Other().Name())}
}
