package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// Verdict is what a shard must do on hearing its peer shard's state.
type Verdict int

// The verdicts.
const (
	// CarryOn changes nothing.
	CarryOn Verdict = iota
	// Confirm ends the wait after a restart.
	Confirm
	// Rejoin adopts the peer shard's term and undoes the outbox back to the fork offset.
	Rejoin
	// Reseed adopts the peer shard's term and has everything replaced by the peer shard's snapshot.
	Reseed
	// Surrender stops serving, and asks the peer shard to take this one shard over.
	Surrender
	// TakeOver answers a surrender. The peer shard has fenced itself, so only the lease of an earlier founding of its
	// region is waited out.
	TakeOver
	// AwaitChoice keeps the shard from serving until an operator has chosen between two sides of a fork.
	AwaitChoice
)

// Reconcile judges a peer shard's state, b. It is fresh if the peer shard gave it after committing this shard's
// incarnation. It is for two shards of one history. fork.go has the rule for others.
//
// A shard state may arrive very late, so a shard only ever judges itself, and only by what stays true:
// if the peer shard once held an entry of this log that is not here now, this shard has lost it.
//
// The first row that fits gives the verdict. A takeover is open until the survivor has been sent all that it stranded.
//
//	This shard                        The peer shard                          Verdict    This shard is then
//	--------------------------------  --------------------------------------  ---------  -----------------------
//	is undoing                        (any)                                   CarryOn    undoing
//	is damaged (see LetDownBy)        has lost what it was counted on for     Surrender  surrendered
//	is East's, and is blank           is blank, and surrendered to its term   TakeOver   sound, in a new round
//	is unfit, or has given up and     has surrendered                         Surrender  surrendered
//	  ranks lower (see outranks)
//	has lost what it was counted on   is damaged, and has surrendered         CarryOn    unchanged
//	  for
//	(any)                             has surrendered to this shard's term    TakeOver   sound, in a new round
//	(any)                             has surrendered to another term         CarryOn    unchanged
//	has an open takeover that must    is in no later term                     Surrender  surrendered
//	  give way (see yieldsTo)
//	is in no later term               has an open takeover that must give way CarryOn    unchanged
//	is in an earlier term, is intact  has an open takeover                    Rejoin     undoing
//	  and can undo to the fork offset
//	is being re-seeded in that term   has an open takeover                    CarryOn    unchanged
//	has rejoined that term, intact    has an open takeover                    (go to the last two rows)
//	is in no later term               has an open takeover                    Reseed     salvaging, then seeding
//	has surrendered                   (any)                                   Surrender  surrendered
//	is in an earlier term             (any)                                   Surrender  surrendered
//	is being re-seeded                is in the same term                     Surrender  surrendered
//	lacks entries (see lacks)         is in the same term, not being seeded   Surrender  surrendered
//	has halted while it is behind     is in the same term, and can re-seed it Surrender  surrendered
//	awaits confirmation, and is not   answers this incarnation                Confirm    no longer waiting
//	  being re-seeded
//	(any)                             (any)                                   CarryOn    unchanged
//
// A shard that has already surrendered to the peer shard's term gets CarryOn in place of a second Surrender. One that
// is undoing or seeding becomes sound by finishing that work, which needs no verdict.
func (a Side) Reconcile(b *ShardState, fresh bool) Verdict {
	switch {
	case a.Phase == Phase_PHASE_UNDOING:
		return CarryOn // records left half undone would be of no use if the peer shard then lost its own
	case a.LetDownBy(b):
		return a.surrenderTo(b) // which ends a re-seed that has begun
	case b.Phase == Phase_PHASE_SURRENDERED:
		return a.reconcileAfterSurrender(b)
	case a.Term >= b.Term && a.yieldsTo(b, a.BeforeThirdRelease):
		return Surrender
	case b.Term >= a.Term && b.yieldsTo(a.ShardState, a.BeforeThirdRelease):
		return CarryOn // unconfirmed, until the peer shard surrenders
	case b.Term >= a.Term && b.ForkOpen():
		if v := a.reconcileWithSurvivor(b); v != CarryOn || a.reseeding() {
			return v
		}
	case a.Phase == Phase_PHASE_SURRENDERED:
		return a.surrenderTo(b)
	case b.Term > a.Term:
		// The peer shard has seen this region rejoin that term, or make it. This disk is from before.
		return Surrender
	case b.Term == a.Term &&
		(a.reseeding() || !b.reseeding() && (a.lacks(b) || a.HaltedBehind() && b.CanReseed(a.ShardState))):
		// A halted inbox will never regain what it has forgotten, and no takeover may strand that.
		return Surrender
	}
	// A peer shard that has itself gone back confirms again, or this shard would await entries that are lost.
	if (a.Waiting || a.Regaining() && a.MayHaveShown > b.Outbox.End) && fresh && !a.reseeding() {
		return Confirm
	}
	return CarryOn
}

// ReconcileWithoutUndo is Reconcile for a shard that has lost some of its writes, or what would undo them. It gives up
// a rejoin only for a survivor that is ready to re-seed it.
func (a Side) ReconcileWithoutUndo(b *ShardState, fresh bool) Verdict {
	if a.Phase == Phase_PHASE_UNDOING && b.Term >= a.Term && b.ForkOpen() && b.Writable() {
		return Reseed
	}
	return a.Reconcile(b, fresh)
}

// reconcileWithSurvivor judges a peer shard that has taken over and awaits this shard's rejoin.
func (a *ShardState) reconcileWithSurvivor(b *ShardState) Verdict {
	// What the survivor has salvaged reaches this shard's ledger only with a snapshot.
	intact := a.Phase == Phase_PHASE_SOUND && !a.Halted && !a.lacks(b) && a.Inbox.End >= b.SalvagedAt
	switch {
	case b.Term > a.Term && intact && !a.Hollow && b.Outbox.Extends(a.Inbox) && b.ForkOffset >= max(a.UndoFloor, a.SalvagedAt, a.IrreversibleAt):
		return Rejoin
	case b.Term == a.Term && (a.reseeding() || intact && a.ForkOffset == b.ForkOffset):
		return CarryOn
	default:
		return Reseed
	}
}

func (a *ShardState) reconcileAfterSurrender(b *ShardState) Verdict {
	switch {
	case a.blank() && b.blank() && a.Region == pb.East && b.SurrenderedTo == a.Term:
		return TakeOver // neither has anything to keep, or to send
	case a.unfit() || a.Phase >= Phase_PHASE_SURRENDERED && !a.outranks(b):
		// A shard that awaits a snapshot has given up too, so its old records may not replace better ones.
		return a.surrenderTo(b)
	case b.SurrenderedTo == a.Term && !b.LetDownBy(a):
		return TakeOver
	default:
		return CarryOn // a surrender that was already answered, or was made to other disks than these
	}
}

func (a *ShardState) surrenderTo(b *ShardState) Verdict {
	if a.Phase == Phase_PHASE_SURRENDERED && a.SurrenderedTo == b.Term {
		return CarryOn
	}
	return Surrender
}

// yieldsTo reports whether a shard that has taken over must give way whatever the terms. The peer shard has trimmed
// entries that never came here, or that were lost with this region's disks. So its records are the only copy of those
// writes, which could reach the ledger only in part, while all that this one would give up can go there whole. That
// does not count if the peer shard is on former disks, whose writes were lost before this shard's were made.
//
// It gives way too if it has restarted, and the peer shard has raised its epochs for an epoch bump that these disks
// never saw. They were lost with their takeover and have been put back, and the peer shard has gone on under higher
// epochs. A peer shard that has rejoined this very takeover has not gone on without it: its raise has yet to arrive
// here. Nor does a bump outweigh the only copy of some writes, on disks that lack nothing which both regions had:
//
//  1. East takes over, abandons its log, and goes down.
//  2. West is recovered alone. Its shards raise their epochs, and East is back before they have taken over.
//
// And it gives way if it was vouched for as current, and the peer shard shows that word false: these disks lack entries
// that both regions had. Some may have been acknowledged for that reason, as no write of a region that is alone can be.
func (a *ShardState) yieldsTo(b *ShardState, beforeThirdRelease bool) bool {
	forgot := !a.Outbox.Extends(b.Inbox) || b.Outbox.Common(a.Inbox) < b.UndoFloor
	irreplaceable := a.TrimmedPast(b) && !forgot && !beforeThirdRelease
	missedBump := b.Outbox.EpochBumps > a.Outbox.EpochBumps && !irreplaceable
	peerPutBack := !b.Outbox.Extends(a.Inbox)
	vouchedFalsely := a.PresumedCurrent && forgot && !peerPutBack
	putBack := (a.Waiting && missedBump || vouchedFalsely) && !b.rejoined(a)
	onlyCopy := b.TrimmedPast(a) && !a.TrimmedPast(b) && !peerPutBack
	return a.Phase == Phase_PHASE_SOUND && a.ForkOpen() && b.Phase == Phase_PHASE_SOUND && (onlyCopy || putBack)
}

// rejoined reports whether the shard has the entry with which the survivor took over. To be in its term is not enough,
// because a region that has lost a takeover with its disks may make another under the same term.
func (a *ShardState) rejoined(survivor *ShardState) bool {
	return a.Term == survivor.Term && a.heardThisTerm() && survivor.Outbox.Extends(a.Inbox)
}

// TrimmedPast reports whether a's records are the only copy of some entries, of either log. Say East writes, West
// trims those entries from its inbox, and East takes over on empty disks. A salvage could not save them.
func (a *ShardState) TrimmedPast(b *ShardState) bool {
	return a.Outbox.Common(b.Inbox) < a.Outbox.Trimmed || a.Inbox.Common(b.Outbox) < a.Inbox.Trimmed
}

// lacks reports whether the logs cannot bring this shard level with its peer shard: it has forgotten
// entries of its own that the peer shard has, or needs entries that the peer shard has trimmed.
func (a *ShardState) lacks(b *ShardState) bool {
	return !a.Outbox.Extends(b.Inbox) || a.Inbox.End < b.Outbox.Trimmed
}

// outranks picks which of two shards that have both surrendered is kept: the one that has more.
func (a *ShardState) outranks(b *ShardState) bool {
	mine, theirs := a.Outbox.End+a.Inbox.End, b.Outbox.End+b.Inbox.End
	return b.unfit() || mine > theirs || mine == theirs && a.Region == pb.East
}

// blank reports whether the shard formed from nothing, has given up, and has held nothing since.
func (a *ShardState) blank() bool {
	return a.Hollow && !a.Damaged && a.Phase == Phase_PHASE_SURRENDERED && a.Outbox.End == 0 && a.Inbox.End == 0
}

func (a *ShardState) reseeding() bool {
	return a.Phase == Phase_PHASE_SALVAGING || a.Phase == Phase_PHASE_SEEDING
}
