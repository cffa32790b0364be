package router

import (
	"tidewell.dev/homeport/internal/core/raft/admission"
	"tidewell.dev/homeport/internal/core/shard"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

const (
	// replayCost is that of one item of a bulk replay, which reads more than a write does, and stores the item again.
	replayCost = 3
	// mostStepItems keeps an idle node's step short, since a client may arrive just after it has begun.
	mostStepItems = 256
)

// admitReplayStep proposes a step of a bulk replay when there is capacity to spare, so that it yields to clients.
func (w *writer) admitReplayStep(j *job, s *shard.Shard) {
	turns := w.admission.Spare
	// Only the shard that would finish last needs steps so long. Shorter ones keep clients waiting less.
	await, parts := turns.Await, admission.Cost(2)
	if w.local.hasMostOpen(s) {
		await, parts = turns.AwaitAhead, 1
	}
	await(func() {
		if !j.answered() && w.mayReplay(j, s) {
			cost := min(turns.Room()/parts, replayCost*mostStepItems)
			j.stepItems = uint32(cost / replayCost)
			turns.Begin(cost)
			w.propose(j, s, func(r shard.Result) { turns.End(cost, r.Took) })
		}
	})
}

// hasMostOpen reports whether no other shard that this node leads has more open items.
func (l *localReplicas) hasMostOpen(s *shard.Shard) bool {
	for other := range l.all {
		if other.Status().Leading && other.State().GetStrandedOpen() > s.State().GetStrandedOpen() {
			return false
		}
	}
	return true
}

// mayReplay is to such a step what mayPropose is to every proposal.
func (w *writer) mayReplay(j *job, s *shard.Shard) bool {
	switch {
	case s.LacksMoreThanDictionaries(): // The step names no items, and a lost one would hold every replica.
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_CONFLICT,
			"some of its data is damaged; replay its writes by their ids, or try again once the alarm has ended"))
	case !s.ShardState().LedgerComplete() && w.lease.Standing().LinkUp: // Items would be filed behind the steps.
		w.jobs.refuse(j, pb.Errorf(pb.Code_CODE_UNAVAILABLE,
			"%s has yet to hand over all its stranded writes", w.region.Other().Name()))
	default:
		return w.mayPropose(j, s)
	}
	return false
}

// replayStep spares a run the wait for the other region while that keeps up, since the run would stand still meanwhile.
func (w *writer) replayStep(j *job) *shardpb.Command {
	step := j.GetRequest().GetReplayStep()
	if step.AwaitDelivery && w.mirror.KeptUpSinceAsked(j.Group) {
		step = step.CloneVT()
		step.AwaitDelivery = false
	}
	replay := &shardpb.ReplayClean{Step: step, Actor: j.Actor, Items: j.stepItems, MayAwaitDelivery: w.lease.Standing().LinkUp}
	return &shardpb.Command{Body: &shardpb.Command_ReplayClean{ReplayClean: replay}}
}
