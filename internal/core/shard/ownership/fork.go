package ownership

import (
	"math/bits"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// No guess undoes what both regions had. Two shards can each hold such writes that the other lacks:
//
//  1. Both regions go on from old disks, and acknowledge writes that both have.
//  2. East is put back on its former disks. They have entries that West has forgotten, and lack the writes of step 1.
//
// The disks, the messages and the calendars are the same if step 1 was a rehearsal on copies, while the former disks
// served the real clients. Only an operator knows which it was. So the shard that serves goes on, the other waits, and
// the operator chooses. The loser is re-seeded, which puts its writes in the ledger.

// Side is one of two shards that may have forked.
type Side struct {
	*ShardState
	// Delivered is how far the shard knows the other region to have had its outbox.
	// No write is acknowledged as being in both regions until this is durable.
	Delivered uint64
	// BeforeThirdRelease has it judged as release 0.2.0 did, for a command of that release.
	BeforeThirdRelease bool
}

// forgot reports whether a lacks an entry that b knows both regions to have had.
func (a Side) forgot(b Side) bool {
	return !a.Outbox.Extends(b.Inbox) || b.Outbox.Common(a.Inbox) < b.Delivered
}

// ForkedFrom reports whether it would take a guess to say which of two shards gives way. It is symmetric.
func (a Side) ForkedFrom(b Side) bool {
	if a.beyondUse() || b.beyondUse() {
		return false // there is nothing to choose
	}
	return a.forgot(b) && b.forgot(a) || a.tookOverUnawares(b) || b.tookOverUnawares(a) ||
		a.missedRecovery(b) || b.missedRecovery(a) || a.doubtsTakeover(b) || b.doubtsTakeover(a)
}

// missedRecovery reports whether a has served all along, and b has turned up with entries from behind a recovery that a
// never saw. If a has had no write since the disks were copied, it seems only to have forgotten those. But it has not
// restarted, so they were made by copies of both regions, which may have been a rehearsal.
//
// If a has restarted too, or rests on a vouch, nothing says whether a is on old disks or b on such copies.
func (a Side) missedRecovery(b Side) bool {
	neitherRemembers := (a.Waiting || a.PresumedCurrent) && b.Waiting && b.MayHaveForgotten()
	turnedUp := b.Forked || neitherRemembers || (b.Waiting || b.PresumedCurrent) && a.stayedCurrent()
	return a.neverSawRecovery(b, turnedUp) && a.forgot(b)
}

// doubtsTakeover reports whether a would have to give way to a takeover that may have been a rehearsal:
//
//  1. Copies of East's disks are recovered alone, on the word that West is down. They take over, and write.
//  2. East is started on them, and meets West.
//
// A true survivor that has lost power has the same disks. One that remembers is believed, unless a has run all along.
func (a Side) doubtsTakeover(b Side) bool {
	turnedUp := b.Forked || b.Waiting && (b.MayHaveForgotten() || a.Readable() && a.stayedCurrent())
	wins := b.ForkOpen() && b.Term >= a.Term && !b.yieldsTo(a.ShardState, a.BeforeThirdRelease)
	return a.neverSawRecovery(b, turnedUp) && wins
}

// neverSawRecovery reports whether b carries a recovery that a had no part in, and has turned up or was chosen against.
func (a Side) neverSawRecovery(b Side, turnedUp bool) bool {
	// A vouch is itself a later recovery. So is the choice of a's side, which must not end the fork before b gives way.
	another := b.Recovery != nil && b.Recovery.UnixMs != a.Recovery.GetUnixMs()
	unseen := b.Recovery.laterThan(a.Recovery) || a.PresumedCurrent && another
	missed := turnedUp && unseen || a.WasKeptOver(b.ShardState)
	return missed && !a.BeforeThirdRelease
}

// MerelyHasMore reports whether to keep a's side of a fork would undo nothing that both regions had.
func (a Side) MerelyHasMore(b Side) bool {
	return b.forgot(a) && !a.forgot(b) && !b.tookOverUnawares(a) && !b.MerelyTookOver(a)
}

// MerelyTookOver reports whether a's side of a fork would have stayed in force unasked, had it not restarted.
func (a Side) MerelyTookOver(b Side) bool {
	return b.doubtsTakeover(a) && !a.tookOverUnawares(b) && (!a.forgot(b) || !b.forgot(a))
}

// stayedCurrent reports whether the shard is known to have forgotten nothing, on nobody's word.
func (a Side) stayedCurrent() bool {
	return !a.MayHaveForgotten() && !a.PresumedCurrent && !a.PresumedIntact
}

func (a Side) beyondUse() bool { return a.unfit() && a.Phase != Phase_PHASE_UNDOING }

// tookOverUnawares reports whether a's open takeover would undo what both regions had, though no word gave that up:
//
//  1. West's machines are cut off, run on, and take East over.
//  2. Both regions go on elsewhere, from copies of their disks, and share writes.
//  3. East returns to the machines of step 1. It lacks nothing that they had delivered, and is in an earlier term.
//
// Nor may the survivor give way unasked: step 2 may have been a rehearsal, and it may have served for days.
func (a Side) tookOverUnawares(b Side) bool {
	if a.Phase != Phase_PHASE_SOUND || b.Phase != Phase_PHASE_SOUND || !a.ForkOpen() || a.GaveUpPeer {
		return false
	}
	rejoinedAnother := a.Term == b.Term && a.Outbox.Common(b.Inbox) < min(a.Outbox.End, b.Inbox.End)
	return (a.Term > b.Term || rejoinedAnother) && a.forgot(b) && !a.yieldsTo(b.ShardState, a.BeforeThirdRelease)
}

// SideName names a shard's side of a fork. It changes if the shard takes over, is re-seeded, or writes after a restart.
func (a *ShardState) SideName() uint64 {
	outbox, inbox := a.Outbox.Head(), a.Inbox.Head()
	return (outbox.Incarnation ^ bits.RotateLeft64(inbox.Incarnation, 1) + outbox.Term<<1) | 1
}

// WasKeptOver reports whether an operator chose a's side. If both were chosen at once, East's stands.
func (a *ShardState) WasKeptOver(b *ShardState) bool {
	return a.KeptOver == b.SideName() && (a.Region == pb.East || b.KeptOver != a.SideName())
}

// prevails reports whether b is to give way to a, from which it has forked.
//
// Unasked, it does so only as a region that has returned on former disks: it has restarted since it last served, and a
// carries a later recovery. That is not enough if a has restarted too, since the disks of a rehearsal also carry one.
func (a Side) prevails(b Side) bool {
	if a.WasKeptOver(b.ShardState) || b.WasKeptOver(a.ShardState) {
		return a.WasKeptOver(b.ShardState)
	}
	current := a.stayedCurrent() && !a.Forked
	restarted := b.Waiting && !b.Forked
	return current && restarted && a.Recovery.laterThan(b.Recovery)
}

// AwaitsChoice reports whether two shards have forked, and only an operator can say which is kept.
func (a Side) AwaitsChoice(b Side) bool {
	return a.ForkedFrom(b) && !a.prevails(b) && !b.prevails(a)
}

// ReconcileFork is Reconcile for two shards that have forked, unless a is undoing.
func (a Side) ReconcileFork(b Side, fresh, peerHoldsLease bool) Verdict {
	switch {
	case a.prevails(b):
		return a.keepSide(b, fresh)
	case b.prevails(a):
		return a.giveWay(b)
	case a.Forked:
		return CarryOn
	case !a.Readable():
		return AwaitChoice
	case b.Readable() && peerHoldsLease && (a.PresumedCurrent || !b.PresumedCurrent):
		return AwaitChoice // If both went on, a tenant that was moved in one history would have two writers.
	default:
		return CarryOn
	}
}

func (a Side) keepSide(b Side, fresh bool) Verdict {
	switch {
	case b.Phase == Phase_PHASE_SURRENDERED && b.SurrenderedTo == a.Term:
		return TakeOver
	case a.Waiting && fresh && (a.reseeds(b) || a.Phase == Phase_PHASE_SOUND && b.Phase == Phase_PHASE_UNDOING):
		return Confirm
	default:
		return CarryOn
	}
}

func (a Side) giveWay(b Side) Verdict {
	switch {
	case b.reseeds(a):
		return CarryOn
	case b.Phase == Phase_PHASE_SOUND && b.ForkOpen() && b.Term > a.Term:
		return Reseed
	default:
		return a.surrenderTo(b.ShardState)
	}
}

func (a Side) reseeds(b Side) bool {
	return a.Phase == Phase_PHASE_SOUND && a.ForkOpen() && a.Term == b.Term && b.reseeding()
}
