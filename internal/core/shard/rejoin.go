package shard

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
)

// One step of an undo stops at either bound, so that memory and the wait of other shards are bounded too.
// A shard takes one step at a time, so small steps would leave the busiest waiting for Raft.
const (
	UndoStepEntries = 2048
	undoStepBytes   = 1 << 20
	// Raft bounds by their bytes the commands that a replica may fall behind by, and applies at once. A step
	// carries ballast, or a replica that lagged would undo everything in one commit.
	undoStepBallast = 64 << 10
)

// mostStepBytes returns the memory that a step may need, if the shard is taking steps. The last entry that a step takes may have
// overwritten many documents, which it then holds as records, in the outbox and in the ledger.
func mostStepBytes(state *shardpb.State) int {
	if state.ShardState.Phase != ownership.Phase_PHASE_UNDOING && state.MatchFrom == nil {
		return 0
	}
	return 3 * limits.StrandedContextBytes
}

// UndoStep returns the command for the next step, of at most so many entries. Zero means UndoStepEntries.
func UndoStep(entries uint32) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_UndoStep{UndoStep: newStep(entries)}}
}

// ToUndo returns how many entries the shard's rejoin has yet to undo.
func (s *Shard) ToUndo() (entries uint64) {
	for _, stranding := range s.ShardState().Outbox.Strandings {
		entries += stranding.ToUndo
	}
	return entries
}

// UndoStepBytes returns about what the entries hold that the next step would take, if it may take so many.
func (s *Shard) UndoStepBytes(entries uint32) int64 {
	return max(min(s.nextToUndoBytes(entries), undoStepBytes), s.nextToUndoBytes(1))
}

// MatchStep is like UndoStep, for the matching of older items that is under way while State.MatchFrom is set.
func MatchStep(items uint32) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_MatchStep{MatchStep: newStep(items)}}
}

func newStep(entries uint32) *shardpb.Step {
	return &shardpb.Step{Entries: entries, Ballast: make([]byte, undoStepBallast)}
}

func roomOf(step *shardpb.Step) page {
	return page{cmp.Or(int(step.Entries), UndoStepEntries), undoStepBytes}
}

// undoStep files and undoes some stranded entries, newest first. Its progress is in the same commit
// as its work, so any leader carries on where the last stopped.
func (rc *recovery) undoStep(c *change, step *shardpb.Step) {
	a := c.shardState
	if a.Phase != ownership.Phase_PHASE_UNDOING {
		return
	}
	c.restated = true
	outbox := rc.undos.unwind(c)
	stranding, offset := a.Outbox.NextToUndo()
	room := roomOf(step)
	for ; stranding != nil && !room.full(); stranding, offset = a.Outbox.NextToUndo() {
		e, kept, size := outbox.take(stranding, offset)
		if c.Err != nil {
			return
		}
		rc.effects.retract(c, e)
		c.keepUndoneSettings(e)
		c.keepUndoneQuotaKey(a.Position(c.here, offset), e)
		e.Undo = kept
		rc.ledger.file(c, stranding, a.Position(c.here, offset), e)
		stranding.ToUndo--
		room.take(size)
	}
	if outbox.close(); stranding == nil {
		a.Phase = ownership.Phase_PHASE_SOUND
		rc.outbox.append(c, &shardpb.Entry{Kind: shardpb.Kind_KIND_REJOIN, ForkOffset: a.ForkOffset})
	}
}
