package mirror

import (
	"slices"
	"time"

	"tidewell.dev/homeport/internal/limits"
	"tidewell.dev/homeport/internal/machine"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// A backlog takes room as it arrives, and gives most of it back later: a tick trims the inbox, and a checkpoint frees that.
// On disks that a cut has nearly filled, it could meanwhile take all the room that clients' writes have. So it waits for
// room to come back, and ticks come sooner. Tenants with backlogs of their own have left it some (shard/undelivered.go).
const (
	// shortTickPeriod is for a shard whose disks are short of room.
	shortTickPeriod = time.Second
	// roomAwaitedFor is several times what it takes for room to come back, once the node's own backlogs have stopped moving.
	// If none has by then, the disks are full of records. The backlog then goes first, since until it arrives its writes are in one region only.
	roomAwaitedFor = 20 * time.Second
)

// roomWait is a stream's wait for room on the disks.
type roomWait struct {
	// roomAwaitedSince is when its backlog began to wait, or zero if there has been room since.
	roomAwaitedSince machine.Instant
}

// awaitsRoom reports whether the batches that are held must stay so, for the sake of clients' writes.
func (s *stream) awaitsRoom() bool {
	now := s.m.Now()
	if len(s.held) > 0 && s.held[0].StrandedBy != 0 {
		return !s.mayFile(s.held[0].SizeVT())
	}
	if !s.lagProbes.farBehind(now) || !s.heardWithin(limits.PeerShardLostAfter) {
		return false
	}
	space := s.shard.Space()
	yields := space.Short() && slices.ContainsFunc(s.mirror.streams, s.yieldsTo)
	if space.Room.Writes-s.mirror.account.reserveToCome(space) >= space.Kept/2 && !yields {
		s.roomAwaitedSince = 0
		return false
	}
	if s.roomAwaitedSince == 0 {
		s.roomAwaitedSince = now
	}
	return now.Sub(max(s.roomAwaitedSince, s.mirror.backlogs.movedAt)) < roomAwaitedFor
}

// yieldsTo gives scarce room to the shortest backlog. The other region may be able to free nothing of a backlog until
// all of it has arrived, and it needs that room to take ours.
func (s *stream) yieldsTo(other *stream) bool {
	return other.holding() && other.missing() < s.missing() && other.lagProbes.farBehind(s.m.Now())
}

// keepRoomForHeal has the tenants with a backlog leave room for the other region's.
func (mr *Mirror) keepRoomForHeal(streams []*stream, lent int64) {
	var growth int64
	for _, s := range streams {
		if !s.shard.ShardState().ForkOpen() { // A deposed region's backlog adds no records.
			growth += s.shard.UndeliveredGrowth()
		}
	}
	for _, s := range streams {
		s.shard.KeepRoom(growth+lent, s.mayAbandonLog())
	}
}

// retention returns how long the logs keep what both regions have. That gives way to a backlog or a rejoin which waits
// for room, and to clients' writes well before any is refused.
func (s *stream) retention() time.Duration {
	mr := s.mirror
	waits := func(s *stream) bool { return s.holding() && s.awaitsRoom() }
	if mr.rejoinNeedsRoom() || slices.ContainsFunc(mr.restless(), waits) {
		return 0
	}
	if s.shard.Level() < release.Rolling {
		return mr.config.RetentionBeforeUpgrade
	}
	if space := s.shard.Space(); space.Room.Writes < 2*space.Kept {
		return min(mr.config.Retention, limits.BriefRetention)
	}
	return mr.config.Retention
}

func (s *stream) reportLogReach(report *pb.ShardStatus) {
	if s.shard.Level() >= release.Rolling {
		reach, trimmed := s.shard.LogReach()
		reach += min(s.m.Now().Sub(s.ticked), s.tickPeriod())
		report.LogReachSeconds, report.LogsTrimmed = reach.Seconds(), trimmed
	}
}

// tickPeriod differs by shard on a node with many, whose ticks would otherwise all come at once.
func (s *stream) tickPeriod() time.Duration {
	if !s.mirror.rota.Rests() {
		return tickPeriod
	}
	const steps = 64
	return tickPeriod + (longestTick-tickPeriod-longestRest-limits.Rest)*time.Duration(s.shard.ID%steps)/steps
}

func (s *stream) tickDue() bool {
	since := s.m.Now().Sub(s.ticked)
	if since >= min(s.tickPeriod(), s.mirror.config.Retention/2) {
		return true
	}
	mr := s.mirror
	return since >= shortTickPeriod &&
		(s.shard.ShortOfRoom() || mr.latelyFiled() || mr.rejoinNeedsRoom() || s.mustAbandonLog())
}
