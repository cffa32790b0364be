package shard

import (
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/limits"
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
	return max(min(s.nextToUndoBytes(entries), apply.UndoStepBytes), s.nextToUndoBytes(1))
}

// MatchStep is like UndoStep, for the matching of older items that is under way while State.MatchFrom is set.
func MatchStep(items uint32) *shardpb.Command {
	return &shardpb.Command{Body: &shardpb.Command_MatchStep{MatchStep: newStep(items)}}
}

func newStep(entries uint32) *shardpb.Step {
	return &shardpb.Step{Entries: entries, Ballast: make([]byte, apply.UndoStepBallast)}
}
