package mirror

import (
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/raft/replica"
	"tidewell.dev/homeport/internal/core/region/failover"
	"tidewell.dev/homeport/internal/core/region/lease"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// A shard sends its stranded writes only once it has undone them all. If a node's shards took turns, all would finish at about
// the same time, and the survivor would have nothing to file until then. So the shard with least to undo goes first.
// If there is room for a second step, that goes to the shard with most, which would otherwise be left to finish alone.
// Among shards with as much to undo, or with nothing, the step that has waited longest goes first.

// step proposes one step of a long task after another. It yields to this node's clients.
func (s *stream) step(command func(entries uint32) *shardpb.Command) {
	s.stepCosting(apply.UndoStepEntries, command)
}

// stepCosting is for a step that is worth so many entries of a backlog.
func (s *stream) stepCosting(cost admission.Cost, command func(entries uint32) *shardpb.Command) {
	s.tending = true
	s.nextStep, s.nextStepCost = command, cost
	s.mirror.stepsAsked++
	s.nextStepNumber = s.mirror.stepsAsked
	s.mirror.admission.Spare.Await(s.mirror.takeStep)
}

// withdrawStep gives up a step that waits for its turn, if the region's writes wait for this shard. Its task goes on
// later.
func (s *stream) withdrawStep(standing lease.Standing) {
	if s.nextStep == nil {
		return
	}
	switch failover.Decide(s.facts(standing)) {
	case failover.Wait, failover.Rejoin:
		return
	case failover.CarryOn:
		if !s.mayRaiseEpochs(standing) {
			return
		}
	default:
	}
	s.nextStep = nil
	s.tending = false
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
	least := !mr.steppingLeast
	mr.steppingLeast = true
	s.shard.Propose(command, func(r shard.Result) {
		mr.steppingLeast = mr.steppingLeast && !least
		s.chargeStep(command, r.LoggedBytes)
		s.stepped(r) // first, so that its next step can have the next turn
		turns.End(cost, r.Took)
	})
}

func (mr *Mirror) nextToStep() (next *stream) {
	var first waitingStep
	for _, s := range mr.streams {
		if s.nextStep == nil {
			continue
		}
		step := waitingStep{toUndo: s.shard.ToUndo(), number: s.nextStepNumber}
		if next == nil || step.goesBefore(first, mr.steppingLeast) {
			next, first = s, step
		}
	}
	return next
}

// waitingStep is what decides a step's place in the line: what its shard has left to undo, and when it was asked for.
type waitingStep struct{ toUndo, number uint64 }

func (w waitingStep) goesBefore(other waitingStep, mostFirst bool) bool {
	switch {
	case w.toUndo == other.toUndo:
		return w.number < other.number
	case mostFirst:
		return w.toUndo > other.toUndo
	default:
		return w.toUndo < other.toUndo
	}
}

// stepIndexes builds and clears them. While there is no room to build, it only clears, at the pace of a client's
// deletes.
func (s *stream) stepIndexes() {
	if s.shard.State().BuiltFrom != nil {
		s.shard.PublishDelivery()
	}
	switch now := s.m.Now(); {
	case s.heldForLag() || s.awaitsLastStep():
	case s.shard.BuildingDue():
		s.stepCosting(shard.IndexStepCost, s.shard.IndexStep)
	case s.shard.ClearingDue() && now >= s.sweep.notBefore:
		s.stepCosting(shard.IndexStepCost, s.shard.ClearStep)
	}
}

// chargeStep counts what a step on indexes or their records has added to the outbox.
func (s *stream) chargeStep(command *shardpb.Command, bytes int) {
	if bytes == 0 || command.GetIndexStep() == nil && command.GetExpire() == nil {
		return
	}
	s.steppedThrough = s.shard.ShardState().Outbox.End
	s.mirror.Committed(s.shard.ID, s.steppedThrough, s.mirror.admission.PassForSteps().ForEntry(bytes))
	if space := s.shard.Space(); space.Full && command.GetIndexStep() != nil {
		s.sweep.notBefore = s.m.Now().Add(space.TimeToDelete(replica.DiskCopies * bytes))
	}
}

// heldForLag reports whether a step that adds to the outbox must wait for the link, as a flood of writes would.
func (s *stream) heldForLag() bool { return s.flowing() && s.mirror.admission.HoldsSteps() }

// awaitsLastStep holds a build while its shard has a backlog, whose entries are not counted. An expiry has a time to
// keep, and goes on then as clients' deletes do.
func (s *stream) awaitsLastStep() bool {
	return s.flowing() && !s.counted.keepsUp && s.steppedThrough > s.delivered
}
