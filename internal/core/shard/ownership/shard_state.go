package ownership

import (
	"slices"

	pb "tidewell.dev/homeport/proto/homeportv1"
)

// NewShardState returns the state of a shard that has formed from nothing.
func NewShardState(region pb.Region) *ShardState {
	return &ShardState{Region: region, Term: uint64(FirstTerm), Waiting: true, Hollow: true, Outbox: &Log{}, Inbox: &Log{}}
}

// Log returns the outbox or the inbox, by the region that writes it.
func (a *ShardState) Log(origin pb.Region) *Log {
	if origin == a.Region {
		return a.Outbox
	}
	return a.Inbox
}

// Position returns the full name of an entry that the shard has.
func (a *ShardState) Position(origin pb.Region, offset uint64) Position {
	span := a.Log(origin).SpanAt(offset)
	return Position{Origin: origin, Incarnation: span.Incarnation, Offset: offset, Term: Term(span.Term), Key: KeyOf(span.TokenKey)}
}

// Readable reports whether the shard may show its records, and exchange entries with its peer shard.
func (a *ShardState) Readable() bool { return a.Phase == Phase_PHASE_SOUND && !a.Waiting }

// Regaining reports whether the inbox may hold less than it did before the shard restarted.
func (a *ShardState) Regaining() bool { return a.Inbox.End < a.MayHaveShown }

// Behind reports whether the inbox may lack entries that it had acknowledged before it restarted, and is to be sent them again.
func (a *ShardState) Behind() bool { return a.Regaining() && !a.ForgotNothing }

// HaltedBehind reports whether it is behind, and will never catch up.
func (a *ShardState) HaltedBehind() bool { return a.Halted && a.Behind() }

// MayBeOld reports whether the records would do for a takeover, but that they may lack what the shard once had.
func (a *ShardState) MayBeOld() bool {
	return a.MayTakeOver() && (a.Behind() || a.Waiting && !a.Proved || a.Forked || a.Phase == Phase_PHASE_SURRENDERED)
}

// Writable reports whether it may add to its outbox. A deposed shard may not until its inbox has
// brought it the takeover, since until then its records say that it still owns tenants.
func (a *ShardState) Writable() bool { return a.Readable() && !a.Halted && !a.CatchingUp() }

// OutOfEpochs reports whether moves and takeovers have added all that they may, so that writes await a new generation.
func (a *ShardState) OutOfEpochs() bool { return a.Outbox.EpochBumps < a.AwaitedEpochBumps }

// MayTakeOver reports whether its records will do for its region's takeover. They will not once a
// re-seed has begun: the survivor may have filed their last writes, and replayed them.
func (a *ShardState) MayTakeOver() bool {
	return !a.unfit() && (a.Phase == Phase_PHASE_SOUND || a.Phase == Phase_PHASE_SURRENDERED)
}

// AwaitsSeed reports whether only the peer shard's snapshot, or else an operator, can make it sound again.
func (a *ShardState) AwaitsSeed() bool {
	return a.Phase >= Phase_PHASE_SURRENDERED && !a.MayTakeOver() && !a.halfUndone() && !a.Damaged
}

// halfUndone reports whether the records still show some writes that the outbox calls stranded. If the undo
// was given up, only the peer shard's snapshot can put that right, and no operator's word will do instead.
func (a *ShardState) halfUndone() bool {
	stranding, _ := a.Outbox.NextToUndo()
	return stranding != nil
}

// unfit reports whether the records are of no use to either region.
func (a *ShardState) unfit() bool { return a.Hollow || a.Damaged || a.halfUndone() }

// CanReseed reports whether the shard could replace its peer shard, and lose nothing that the peer shard's logs cannot hand over.
func (a *ShardState) CanReseed(peerShard *ShardState) bool {
	return !a.unfit() && !peerShard.TrimmedPast(a)
}

// Entrust returns what a shard's replicas, which have these summaries, share with the other region.
func Entrust(peer *ShardState, summaries []*ShardState) *Entrusted {
	e, longest := &Entrusted{}, uint64(0)
	for _, a := range summaries {
		if length := a.Outbox.End + a.Inbox.End; length > longest {
			longest, e.SecondBank = length, a.SecondBank
		}
		e.OutboxOffset, e.InboxOffset = max(e.OutboxOffset, a.Outbox.Common(peer.Inbox)), max(e.InboxOffset, a.Inbox.Common(peer.Outbox))
	}
	e.OutboxIncarnation, e.InboxIncarnation = peer.Inbox.SpanAt(e.OutboxOffset).Incarnation, peer.Outbox.SpanAt(e.InboxOffset).Incarnation
	return e
}

// LetDownBy reports whether a damaged shard gave way because the other region had some entries, and that region has since lost them.
// The shard may be unable to hand those over, so it keeps its keys, and neither side goes on with the re-seed:
//
//  1. East deletes a record. West receives the delete, and East trims its entry.
//  2. East is damaged on every replica, finds that West has all that it has trimmed, and gives way.
//  3. West returns on older disks. Only the absence of the record in East still tells of the delete, and West's snapshot would bring it back.
func (a *ShardState) LetDownBy(peer *ShardState) bool {
	e := a.Entrusted
	kept := peer.Inbox.Has(e.GetOutboxIncarnation(), e.GetOutboxOffset()) && peer.Outbox.Has(e.GetInboxIncarnation(), e.GetInboxOffset())
	return a.Damaged && (!kept || a.TrimmedPast(peer))
}

// Dropped returns the last offset that no reader can be shown.
func (l *Log) Dropped() uint64 {
	if l.ShownAfter != nil {
		return *l.ShownAfter
	}
	return l.Trimmed
}

// Summary returns as little of the shard state as names each log's entries. It names the trimmed ones too: both regions may
// lose all the later ones, and nothing else would then say which of their records this replica once had, and has deleted.
func (a *ShardState) Summary() *ShardState {
	summary := func(l *Log) *Log {
		s := &Log{Trimmed: l.Trimmed, End: l.End}
		for _, span := range l.Spans {
			s.Spans = append(s.Spans, &Span{First: span.First, Incarnation: span.Incarnation})
		}
		return s
	}
	return &ShardState{Region: a.Region, Outbox: summary(a.Outbox), Inbox: summary(a.Inbox)}
}

// SalvagedBy reports whether the survivor has every entry that this shard still holds, in a log or filed
// as stranded. Only then may the survivor's snapshot replace the shard.
func (a *ShardState) SalvagedBy(survivor *ShardState) bool {
	return survivor.Inbox.accountsFor(a.Outbox) && survivor.Outbox.accountsFor(a.Inbox)
}

func (l *Log) accountsFor(held *Log) bool {
	for offset := max(held.Common(l), held.Trimmed) + 1; offset <= held.End; offset++ {
		if l.StrandingOf(held.SpanAt(offset).Incarnation, offset) == nil {
			return false
		}
	}
	return true
}

// CatchingUp reports whether the shard is deposed and has not yet applied the takeover itself, with all its claims.
func (a *ShardState) CatchingUp() bool {
	return Term(a.Term).Survivor() != a.Region && (!a.heardThisTerm() || a.Claimant.Valid())
}

// ForkOpen reports whether the shard has taken over and has not yet been sent all that was stranded.
func (a *ShardState) ForkOpen() bool {
	return Term(a.Term).Survivor() == a.Region && !a.heardThisTerm()
}

// LedgerComplete reports whether the shard has filed all that the takeovers which it knows of have stranded.
func (a *ShardState) LedgerComplete() bool { return a.Phase == Phase_PHASE_SOUND && !a.ForkOpen() }

// Each side opens a term with one entry: the survivor with its takeover, the deposed with its rejoin.
func (a *ShardState) heardThisTerm() bool { return a.Inbox.Head().Term >= a.Term }

// Fate is what became of the write that a token names.
type Fate int

// The fates.
const (
	Served Fate = iota
	NotYet
	Stranded
	Lost
)

// Fate judges a token's position. It may be called on a replica that lags: every answer but NotYet
// rests on something that later entries do not take back.
func (a *ShardState) Fate(p Position) Fate {
	log := a.Log(p.Origin)
	switch stranding := log.StrandingOf(p.Incarnation, p.Offset); {
	case stranding.GetLost():
		return Lost
	case stranding != nil:
		return Stranded
	case log.Has(p.Incarnation, p.Offset):
		return Served
	case p.Offset <= log.End && p.Term <= Term(log.Head().Term):
		// Another entry has its offset. That says nothing of a later term: West may have taken over on old
		// disks, and used offsets again that East has. Its write stays, and East's entry is the one that will go.
		return Lost
	case p.Incarnation != log.Head().Incarnation && log.hadIncarnation(p.Incarnation):
		return Lost // its incarnation ended short of it
	case p.Term < Term(log.Head().Term):
		return Lost // so did its term
	case p.Origin != a.Region && a.ForkOpen() && p.Term < Term(a.Term):
		return Stranded // past the fork offset, though the ledger does not have it yet
	default:
		return NotYet
	}
}

func (l *Log) hadIncarnation(incarnation uint64) bool {
	return slices.ContainsFunc(l.Spans, func(s *Span) bool { return s.Incarnation == incarnation })
}
