package ownership

import pb "tidewell.dev/homeport/proto/homeportv1"

// Verdict is what a shard must do on hearing its twin's account.
type Verdict int

// The verdicts.
const (
	// CarryOn changes nothing.
	CarryOn Verdict = iota
	// Confirm ends the wait after a restart.
	Confirm
	// Rejoin adopts the twin's term and undoes the outbox back to the cut.
	Rejoin
	// Reseed adopts the twin's term and has everything replaced by the twin's snapshot.
	Reseed
	// Surrender stops serving, and asks the twin to take this one shard over.
	Surrender
	// TakeOver answers a surrender. It need not wait out a lease: the twin has fenced itself.
	TakeOver
)

// Meet judges a twin's account, b. It is fresh if the twin gave it knowing this shard's incarnation.
//
// An account may arrive very late, so a shard only ever judges itself, and only by what stays true:
// if the twin once held an entry of this log that is not here now, this shard has lost it.
//
// The first row that fits gives the verdict. A takeover is open until the survivor has been sent all that it stranded.
//
//	This shard                        The peer shard                          Verdict    This shard is then
//	--------------------------------  --------------------------------------  ---------  -----------------------
//	is undoing                        (any)                                   CarryOn    undoing
//	is damaged (see LetDownBy)        has lost what it was counted on for     Surrender  surrendered
//	is unfit, or has given up and     has surrendered                         Surrender  surrendered
//	  holds less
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
//	awaits confirmation, and is not   answers this incarnation                Confirm    no longer waiting
//	  being re-seeded
//	(any)                             (any)                                   CarryOn    unchanged
//
// A shard that has already surrendered to the peer shard's term gets CarryOn in place of a second Surrender. One that is
// undoing or seeding becomes sound by finishing that work, which needs no verdict.
func (a *Account) Meet(b *Account, fresh bool) Verdict {
	switch {
	case a.Phase == Phase_PHASE_UNDOING:
		return CarryOn // records left half undone would be of no use if the twin then lost its own
	case a.LetDownBy(b):
		return a.surrenderTo(b) // which ends a re-seed that has begun
	case b.Phase == Phase_PHASE_SURRENDERED:
		return a.meetSurrender(b)
	case a.Term >= b.Term && a.yieldsTo(b):
		return Surrender
	case b.Term >= a.Term && b.yieldsTo(a):
		return CarryOn // unconfirmed, until the twin surrenders
	case b.Term >= a.Term && b.CutOpen():
		if v := a.meetRuler(b); v != CarryOn || a.reseeding() {
			return v
		}
	case a.Phase == Phase_PHASE_SURRENDERED:
		return a.surrenderTo(b)
	case b.Term > a.Term:
		// The twin has seen this region rejoin that term, or make it. This disk is from before.
		return Surrender
	case b.Term == a.Term && (a.reseeding() || !b.reseeding() && a.lacks(b)):
		return Surrender
	}
	// A twin that has itself gone back confirms again, or this shard would await entries that are lost.
	if (a.Waiting || a.Regaining() && a.MayHaveShown > b.Outbox.End) && fresh && !a.reseeding() {
		return Confirm
	}
	return CarryOn
}

// MeetWithoutUndo is Meet for a shard that has lost some of its writes, or what would undo them. It gives up a rejoin only
// for a ruler that is ready to re-seed it.
func (a *Account) MeetWithoutUndo(b *Account, fresh bool) Verdict {
	if a.Phase == Phase_PHASE_UNDOING && b.Term >= a.Term && b.CutOpen() && b.Writable() {
		return Reseed
	}
	return a.Meet(b, fresh)
}

// meetRuler judges a twin that has taken over and awaits this shard's rejoin.
func (a *Account) meetRuler(b *Account) Verdict {
	// What the ruler has salvaged reaches this shard's ledger only with a snapshot.
	intact := a.Phase == Phase_PHASE_SOUND && !a.Halted && !a.lacks(b) && a.Inbox.End >= b.SalvagedAt
	switch {
	case b.Term > a.Term && intact && !a.Hollow && b.Outbox.Extends(a.Inbox) && b.Cut >= max(a.UndoFloor, a.SalvagedAt, a.IrreversibleAt):
		return Rejoin
	case b.Term == a.Term && (a.reseeding() || intact && a.Cut == b.Cut):
		return CarryOn
	default:
		return Reseed
	}
}

func (a *Account) meetSurrender(b *Account) Verdict {
	switch {
	case a.unfit() || a.Phase >= Phase_PHASE_SURRENDERED && !a.outranks(b):
		// A shard that awaits a snapshot has given up too, so its old records may not replace better ones.
		return a.surrenderTo(b)
	case b.SurrenderedTo == a.Term && !b.LetDownBy(a):
		return TakeOver
	default:
		return CarryOn // a surrender that was already answered, or was made to other disks than these
	}
}

func (a *Account) surrenderTo(b *Account) Verdict {
	if a.Phase == Phase_PHASE_SURRENDERED && a.SurrenderedTo == b.Term {
		return CarryOn
	}
	return Surrender
}

// yieldsTo reports whether a shard that has taken over must give way whatever the terms. The twin has
// trimmed entries that never came here, or that were lost with this region's disks. So its records
// are the only copy of those writes, while all that this one would give up can still go to the ledger.
//
// It gives way too if it has restarted, and the twin has raised its epochs for a doubt that these disks never
// saw. They were lost with their takeover and have been put back, and the twin has gone on under higher epochs.
func (a *Account) yieldsTo(b *Account) bool {
	putBack := a.Waiting && b.Outbox.Doubts > a.Outbox.Doubts
	return a.Phase == Phase_PHASE_SOUND && a.CutOpen() && b.Phase == Phase_PHASE_SOUND && (b.trimmedPast(a) || putBack) && !a.trimmedPast(b)
}

// trimmedPast reports whether a's records are the only copy of some entries, of either log. Say East writes, West
// trims those entries from its inbox, and East takes over on empty disks. A salvage could not save them.
func (a *Account) trimmedPast(b *Account) bool {
	return a.Outbox.Common(b.Inbox) < a.Outbox.Trimmed || a.Inbox.Common(b.Outbox) < a.Inbox.Trimmed
}

// lacks reports whether the logs cannot bring this shard level with its twin: it has forgotten
// entries of its own that the twin has, or needs entries that the twin has trimmed.
func (a *Account) lacks(b *Account) bool {
	return !a.Outbox.Extends(b.Inbox) || a.Inbox.End < b.Outbox.Trimmed
}

// outranks picks which of two shards that have both surrendered is kept: the one that has more.
func (a *Account) outranks(b *Account) bool {
	mine, theirs := a.Outbox.End+a.Inbox.End, b.Outbox.End+b.Inbox.End
	return b.unfit() || mine > theirs || mine == theirs && a.Region == pb.East
}

func (a *Account) reseeding() bool {
	return a.Phase == Phase_PHASE_SALVAGING || a.Phase == Phase_PHASE_SEEDING
}
