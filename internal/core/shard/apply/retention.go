package apply

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"tidewell.dev/homeport/internal/core/shard/cache"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// tick ages the shard and drops what has outlived its use. A shard's age is the sum of what its
// leaders' monotonic clocks saw, which errs only toward keeping things, whatever the calendar does.
func (ap *Applier) tick(c *Change, t *shardpb.Tick) {
	a, state := c.ShardState, c.State
	if t.Term != a.Term || !a.Readable() {
		return
	}
	c.Restated = true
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
	for len(state.Milestones) > mostMilestones && c.Allows(release.Rolling) {
		state.Milestones = withoutClosest(state.Milestones, t)
	}

	ap.undos.dropUndos(c)
	ap.ledger.endWatches(c)
	if oldest := state.Milestones[0]; expired(oldest) {
		// An entry's retention counts from its delivery, unless what waited for that is more than the window may hold.
		through := oldest.Delivered
		if logged-oldest.LoggedBeforeUndelivered > t.WindowBytes {
			through = oldest.OutboxEnd
		}
		ap.logs.trim(c, c.Here, min(through, ap.undos.unneeded(c)))
		ap.logs.trim(c, c.Here.Other(), oldest.InboxEnd)
	}
	ap.purgeLogs(c)
	if t.OwedBytes > 0 && state.OwedBytes > t.BudgetBytes && (a.ForkOpen() || t.AbandonsAfterRejoin) {
		// Only a deposed region is left to be re-seeded. For any other, writes are refused once the disk fills.
		again := state.DeliveredBeforeAbandoning != nil && c.AfterFirstRelease && a.ForkOpen()
		state.DeliveredBeforeAbandoning = proto.Uint64(KnownDelivered(state))
		ap.undos.raiseUndoFloor(c, a.Outbox.End)
		ap.undos.dropUndos(c)
		if !again { // Later entries stay for the replay window, or the change feed would be nothing but resets.
			ap.logs.trim(c, c.Here, c.abandonedThrough(logged, t.WindowBytes))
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
	if c.holdGenerations(); state.AgeMs-state.GenerationBeganMs >= uint64(cache.GenerationAge.Milliseconds()) && !unmatched {
		c.nextGeneration()
	}
	ap.outbox.announceExpiry(c)
}

// abandonedThrough returns how far an outbox is trimmed as it is abandoned. To drop the older half of what is owed is
// enough to have the peer re-seeded. Consumers may still be reading the rest, so what the replay window can hold of it stays.
func (c *Change) abandonedThrough(logged, windowBytes uint64) uint64 {
	end := c.ShardState.Outbox.End
	if !c.Allows(release.AbandonsOlderHalf) {
		return end
	}
	half := end - (end-min(KnownDelivered(c.State), end))/2
	fits := func(m *shardpb.Milestone) bool { return logged-m.LoggedBytes <= windowBytes }
	oldest := c.State.Milestones[slices.IndexFunc(c.State.Milestones, fits)] // This tick's own does.
	return max(half, oldest.OutboxEnd)
}

// addMilestone notes where the logs end, and returns the bytes that have ever been logged.
func (c *Change) addMilestone(grownBytes uint64) (logged uint64) {
	a, state := c.ShardState, c.State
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

// mostMilestones keeps the state small, though the logs reach back thousands of ticks. They are then trimmed in steps
// of at most about a thirtieth of their retention, and of their window.
const mostMilestones = 64

// withoutClosest drops the milestone whose neighbours are closest, by age and by bytes.
func withoutClosest(milestones []*shardpb.Milestone, t *shardpb.Tick) []*shardpb.Milestone {
	step := func(i int) float64 {
		before, after := milestones[i-1], milestones[i+1]
		return max(float64(after.AgeMs-before.AgeMs)/float64(max(t.RetentionMs, 1)),
			float64(after.LoggedBytes-before.LoggedBytes)/float64(max(t.WindowBytes, 1)))
	}
	closest := 1
	for i := 2; i < len(milestones)-1; i++ {
		if step(i) < step(closest) {
			closest = i
		}
	}
	return slices.Concat(milestones[:closest], milestones[closest+1:])
}

// mayTrim is false in a reassembled state, since the other region is known to have only what the checkpoints had
// trimmed. And it is in an audit, which needs the entries.
func (c *Change) mayTrim() bool { return c.holes == nil && !c.ShardState.Damaged && !c.auditing }

func (l *logStore) trim(c *Change, origin pb.Region, through uint64) {
	log := c.ShardState.Log(origin)
	if through <= log.Dropped() || !c.mayTrim() {
		return
	}
	l.drop(c, c.Log(origin), log.Dropped(), through)
	if through < log.Trimmed {
		log.ShownAfter = new(through)
	} else {
		log.Trimmed, log.ShownAfter = through, nil
	}
}
