package shard

import (
	"cmp"
	"math"
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tick ages the shard and drops what has outlived its use. A shard's age is the sum of what its
// leaders' monotonic clocks saw, which errs only toward keeping things, whatever the calendar does.
func (ap *applier) tick(c *change, t *shardpb.Tick) {
	a, state := c.shardState, c.state
	if t.Term != a.Term || !a.Readable() {
		return
	}
	c.restated = true
	state.AgeMs += t.ElapsedMs
	state.OwedBytes += t.OwedBytes
	state.Backlog = t.Backlog.CloneVT()
	ap.undos.deliver(c, t.Term, t.Delivered)
	logged := c.addMilestone(t.LoggedBytes)
	expired := func(m *shardpb.Milestone) bool {
		return m.AgeMs+t.RetentionMs <= state.AgeMs || logged-m.LoggedBytes > t.WindowBytes
	}
	for len(state.Milestones) > 1 && expired(state.Milestones[1]) {
		state.Milestones = state.Milestones[1:]
	}

	ap.undos.dropUndos(c)
	ap.ledger.endWatches(c)
	if oldest := state.Milestones[0]; expired(oldest) {
		// An entry's retention counts from its delivery, unless what waited for that is more than the window may hold.
		through := oldest.Delivered
		if logged-oldest.LoggedBeforeUndelivered > t.WindowBytes {
			through = oldest.OutboxEnd
		}
		ap.logs.trim(c, c.here, min(through, ap.undos.unneeded(c)))
		ap.logs.trim(c, c.here.Other(), oldest.InboxEnd)
	}
	ap.purgeLogs(c)
	if t.OwedBytes > 0 && state.OwedBytes > t.BudgetBytes && (a.ForkOpen() || t.AbandonsAfterRejoin) {
		// Only a deposed region is left to be re-seeded. For any other, writes are refused once the disk fills.
		again := state.DeliveredBeforeAbandoning != nil && c.afterFirstRelease && a.ForkOpen()
		state.DeliveredBeforeAbandoning = proto.Uint64(knownDelivered(state))
		ap.undos.raiseUndoFloor(c, a.Outbox.End)
		ap.undos.dropUndos(c)
		if !again { // Later entries stay for the replay window, or the change feed would be nothing but resets.
			ap.logs.trim(c, c.here, a.Outbox.End)
		}
	}

	if t.OutboxLost {
		ap.logs.abandonOutbox(c)
	}

	c.ageKeys()
	if state.KeysDue == nil && a.UndoFloor >= state.KeysExpiringAt {
		c.completeExpiry()
	}
	// Idempotency records do not expire while older items are being matched with their retries.
	unmatched := a.CatchingUp() || state.MatchFrom != nil
	if c.holdGenerations(); state.AgeMs-state.GenerationBeganMs >= uint64(generationAge.Milliseconds()) && !unmatched {
		c.nextGeneration()
	}
	ap.outbox.announceExpiry(c)
}

// addMilestone notes where the logs end, and returns the bytes that have ever been logged.
func (c *change) addMilestone(grownBytes uint64) (logged uint64) {
	a, state := c.shardState, c.state
	m := &shardpb.Milestone{
		AgeMs: state.AgeMs, OutboxEnd: a.Outbox.End, InboxEnd: a.Inbox.End, LoggedBytes: grownBytes, Delivered: a.UndoFloor,
	}
	if n := len(state.Milestones); n > 0 {
		m.LoggedBytes += state.Milestones[n-1].LoggedBytes
		m.LoggedBeforeUndelivered = state.Milestones[n-1].LoggedBeforeUndelivered
	}
	state.Milestones = append(state.Milestones, m)
	for _, earlier := range slices.Backward(state.Milestones) {
		if earlier.OutboxEnd <= m.Delivered {
			m.LoggedBeforeUndelivered = earlier.LoggedBytes
			break
		}
	}
	return m.LoggedBytes
}

// trim does nothing in a reassembled state, since the other region is known to have only what the checkpoints had
// trimmed. Nor does it in an audit, which needs the entries.
func (l *logStore) trim(c *change, origin pb.Region, through uint64) {
	if log := c.shardState.Log(origin); through > log.Trimmed && c.holes == nil && !c.shardState.Damaged && !c.auditing {
		l.drop(c, c.Log(origin), log.Trimmed, through)
		log.Trimmed = through
	}
}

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
	p := s.group.Pressure()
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
		awaitsEmptying(s.state) ||
		len(s.state.InboxKeys.GetBrackets())+len(s.state.OutboxKeys.GetBrackets()) > 0 || len(s.state.LogPurges) > 0
}
