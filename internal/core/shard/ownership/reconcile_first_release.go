package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// This file is how release 0.1.0 judged a peer shard. It must not change, and can go once no folder of that release is
// opened. It chose between forks by their dates, which no leader does now. But its commands are applied again:
//
//  1. Under 0.1.0 a shard surrenders to the other side of a fork, is re-seeded, and acknowledges writes.
//  2. One replica makes a checkpoint. The cluster is upgraded, and the other two apply step 1 again.
//  3. By today's rules they would not surrender. They would keep the other history, under the same Raft index.

// ReconcileAsFirstRelease is Reconcile for a command that release 0.1.0 proposed.
func (a *ShardState) ReconcileAsFirstRelease(b *ShardState, fresh bool) Verdict {
	switch {
	case a.Phase == Phase_PHASE_UNDOING:
		return CarryOn
	case a.LetDownBy(b):
		return a.surrenderTo(b)
	case b.supersedes(a):
		return a.surrenderTo(b)
	case b.Phase == Phase_PHASE_SURRENDERED:
		return a.onceAfterSurrender(b)
	case a.Phase == Phase_PHASE_SOUND && a.supersedes(b):
		return CarryOn
	case a.Term >= b.Term && a.onceYieldedTo(b):
		return Surrender
	case b.Term >= a.Term && b.onceYieldedTo(a):
		return CarryOn
	case b.Term >= a.Term && b.ForkOpen():
		if v := a.reconcileWithSurvivor(b); v != CarryOn || a.reseeding() {
			return v
		}
	case a.Phase == Phase_PHASE_SURRENDERED:
		return a.surrenderTo(b)
	case b.Term > a.Term:
		// The peer shard has seen this region rejoin that term, or make it. This disk is from before.
		return Surrender
	case b.Term == a.Term && (a.reseeding() || !b.reseeding() && (a.lacks(b) || a.HaltedBehind() && b.CanReseed(a))):
		// A halted inbox will never regain what it has forgotten, and no takeover may strand that.
		return Surrender
	}
	// A peer shard that has itself gone back confirms again, or this shard would await entries that are lost.
	if (a.Waiting || a.Regaining() && a.MayHaveShown > b.Outbox.End) && fresh && !a.reseeding() {
		return Confirm
	}
	return CarryOn
}

func (a *ShardState) onceAfterSurrender(b *ShardState) Verdict {
	switch {
	case a.blank() && b.blank() && a.Region == pb.East && b.SurrenderedTo == a.Term:
		return TakeOver
	case a.unfit() || a.Phase >= Phase_PHASE_SURRENDERED && !a.onceOutranked(b):
		// A shard that awaits a snapshot has given up too, so its old records may not replace better ones.
		return a.surrenderTo(b)
	case b.SurrenderedTo == a.Term && !b.LetDownBy(a):
		return TakeOver
	default:
		return CarryOn
	}
}

func (a *ShardState) onceOutranked(b *ShardState) bool {
	mine, theirs := a.Outbox.End+a.Inbox.End, b.Outbox.End+b.Inbox.End
	return b.unfit() || a.supersedes(b) || mine > theirs || mine == theirs && a.Region == pb.East
}

func (a *ShardState) onceYieldedTo(b *ShardState) bool {
	forgot := !a.Outbox.Extends(b.Inbox) || b.Outbox.Common(a.Inbox) < b.UndoFloor
	missedBump := b.datedLater(a) || b.Outbox.EpochBumps > a.Outbox.EpochBumps && !a.datedLater(b)
	peerPutBack := !b.Outbox.Extends(a.Inbox) && a.bumpedLater(b)
	vouchedFalsely := a.PresumedCurrent && forgot && (!peerPutBack || b.metSinceBumpOf(a))
	putBack := (a.Waiting && missedBump || vouchedFalsely || a.onFormerMachines(b)) && !b.rejoined(a)
	onlyCopy := b.TrimmedPast(a) && !a.TrimmedPast(b) && !peerPutBack
	return a.Phase == Phase_PHASE_SOUND && a.ForkOpen() && b.Phase == Phase_PHASE_SOUND && (onlyCopy || putBack)
}

func (a *ShardState) supersedes(b *ShardState) bool {
	// The other region may have written nothing in a's history. It has then still acknowledged entries that b lacks.
	outboxForked := a.metSinceBumpOf(b) && a.Outbox.Common(b.Inbox) < a.UndoFloor
	forked := outboxForked || !b.Outbox.Extends(a.Inbox) && (a.lacks(b) || a.Term < b.Term)
	rejoinedLost := a.Term == b.Term && b.heardThisTerm() && a.bumpedLater(b)
	takingOver := b.ForkOpen() || a.ForkOpen() && a.Term >= b.Term && !rejoinedLost
	if !forked || takingOver || !a.MayTakeOver() {
		return false
	}
	current := a.knownCurrent() && !a.onFormerMachines(b)
	if current == (b.knownCurrent() && !b.onFormerMachines(a)) {
		return a.bumpedLater(b)
	}
	return current && (a.bumpedLater(b) || a.Term >= b.Term)
}

func (a *ShardState) onFormerMachines(b *ShardState) bool {
	return a.Inbox.End < a.ProvedBefore && !a.Outbox.Extends(b.Inbox) && b.bumpedLater(a)
}

func (a *ShardState) metSinceBumpOf(b *ShardState) bool {
	return b.Inbox.bumpedApartFrom(a.Outbox) && datedInOrder(b.Inbox.BumpedUnixMs, a.MetUnixMs)
}

func (a *ShardState) bumpedLater(b *ShardState) bool {
	return a.datedLater(b) || a.Inbox.EpochBumps > b.Inbox.EpochBumps && !b.datedLater(a)
}

func (a *ShardState) datedLater(b *ShardState) bool {
	mine, theirs := a.Inbox.BumpedUnixMs, max(b.Outbox.BumpedUnixMs, b.Inbox.BumpedUnixMs)
	return a.Inbox.bumpedApartFrom(b.Outbox) && (b.Inbox.bumpedApartFrom(a.Outbox) || b.Outbox.bumpedApartFrom(a.Inbox)) &&
		datedInOrder(theirs, mine)
}

func datedInOrder(earlierUnixMs, laterUnixMs int64) bool {
	const firstUnixMs, lastUnixMs = 1_735_689_600_000, 2_524_608_000_000
	return firstUnixMs <= earlierUnixMs && earlierUnixMs < laterUnixMs && laterUnixMs < lastUnixMs
}

func (l *Log) bumpedApartFrom(other *Log) bool { return l.BumpedOffset > l.Common(other) }

func (a *ShardState) knownCurrent() bool { return (!a.Waiting || a.Proved) && !a.PresumedCurrent }
