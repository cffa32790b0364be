package mirror

import (
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A shard sends its stranded writes only once it has undone them all. If a node's shards took turns, all would finish at about
// the same time, and the survivor would have nothing to file until then. So the shard with least to undo goes first.

// step proposes one step of a long task after another. It yields to this node's clients.
func (s *stream) step(command func(entries uint32) *shardpb.Command) {
	s.stepCosting(apply.UndoStepEntries, command)
}

// stepCosting is for a step that is worth so many entries of a backlog.
func (s *stream) stepCosting(cost admission.Cost, command func(entries uint32) *shardpb.Command) {
	s.tending = true
	s.nextStep, s.nextStepCost = command, cost
	s.mirror.admission.Spare.Await(s.mirror.takeStep)
}

// undo takes the next step of a rejoin, if there is room for one.
func (s *stream) undo() {
	if entries := s.entriesToUndo(); entries > 0 {
		s.step(func(uint32) *shardpb.Command { return shard.UndoStep(entries) })
	}
}

// takeStep uses a turn of spare capacity. There is one for each step that waits.
func (mr *Mirror) takeStep() {
	s, turns := mr.nextToStep(), mr.admission.Spare
	if s == nil {
		return
	}
	command, cost := s.nextStep(mr.config.UndoStepEntries), s.nextStepCost
	s.nextStep = nil
	turns.Begin(cost)
	s.shard.Propose(command, func(r shard.Result) {
		s.stepped(r) // first, so that its next step can have the next turn
		turns.End(cost, r.Took)
	})
}

func (mr *Mirror) nextToStep() (next *stream) {
	for _, s := range mr.streams {
		if s.nextStep != nil && (next == nil || s.shard.ToUndo() < next.shard.ToUndo()) {
			next = s
		}
	}
	return next
}
