package shard

import (
	"time"

	"tidewell.dev/homeport/internal/ownership"
	"tidewell.dev/homeport/internal/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// generationAge is how long receipts go into one generation. They are dropped when the next one ends,
// so each is kept for one to two of these. The margin is for a leader whose clock runs fast.
const generationAge = time.Hour + 2*time.Minute

// tick ages the shard and drops what has outlived its use. A shard's age is the sum of what its
// leaders' monotonic clocks saw, which errs only toward keeping things, whatever the calendar does.
func (c *change) tick(t *shardpb.Tick) {
	a, state := c.account, c.state
	if t.Term != a.Term || !a.Readable() {
		return
	}
	c.restated = true
	state.AgeMs += t.ElapsedMs
	state.LagMs = t.LagMs
	state.Milestones = append(state.Milestones, &shardpb.Milestone{AgeMs: state.AgeMs, OutboxEnd: a.Outbox.End, InboxEnd: a.Inbox.End})
	expired := func(m *shardpb.Milestone) bool { return m.AgeMs+t.RetentionMs <= state.AgeMs }
	for len(state.Milestones) > 1 && expired(state.Milestones[1]) {
		state.Milestones = state.Milestones[1:]
	}

	if state.OwedBytes += t.OwedBytes; t.Delivered > a.UndoFloor {
		state.OwedBytes = 0
	}
	c.raiseUndoFloor(t.Delivered)
	if oldest := state.Milestones[0]; expired(oldest) {
		c.trim(c.here, min(oldest.OutboxEnd, a.UndoFloor))
		c.trim(c.here.Other(), oldest.InboxEnd)
	}
	if t.OwedBytes > 0 && state.OwedBytes > t.BudgetBytes && a.CutOpen() {
		// Only a deposed region is left to be re-seeded. For any other, writes are refused once the disk fills.
		c.raiseUndoFloor(a.Outbox.End)
		c.trim(c.here, a.Outbox.End)
	}

	// While a region is deposed its stranded writes are yet to be matched with their retries.
	if state.AgeMs-state.GenerationBeganMs >= uint64(generationAge.Milliseconds()) && !a.CutOpen() && !a.CatchingUp() {
		c.deleteRange(c.start(tableReceipts, 0), c.receipt(state.ReceiptGeneration, keyHash{}))
		state.ReceiptGeneration++
		state.GenerationBeganMs = state.AgeMs
	}
}

// raiseUndoFloor drops what undoes the entries that the other region has: no cut can fall below them.
func (c *change) raiseUndoFloor(offset uint64) {
	if a := c.account; offset > a.UndoFloor {
		c.deleteRange(c.undo(a.UndoFloor+1), c.undo(offset+1))
		a.UndoFloor = offset
	}
}

func (c *change) trim(origin pb.Region, through uint64) {
	if log := c.account.Log(origin); through > log.Trimmed {
		c.deleteRange(c.entry(origin, log.Trimmed+1), c.entry(origin, through+1))
		log.Trimmed = through
	}
}

// Retains reports whether either log has entries, which ticks will in time trim.
func (s *Shard) Retains() bool {
	retains := func(l *ownership.Log) bool { return l.Trimmed < l.End }
	return retains(s.Account().Outbox) || retains(s.Account().Inbox)
}
