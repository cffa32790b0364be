package shard

import (
	"cmp"

	"tidewell.dev/homeport/internal/core/shard/keyspace"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
	"tidewell.dev/homeport/internal/release"
	pb "tidewell.dev/homeport/proto/homeportv1"
)

// view is what readers off the loop know of a shard. It is never changed once published.
type view struct {
	*ownership.ShardState
	keys           keyspace.Keys
	dictionaries   *keyspace.Dictionaries // of the same bank
	ready, leading bool
	history        uint64
	takeovers      []*takeoverRecord
	losses         []*shardpb.LossRecord
	strandedOpen   uint64
	strandedStates uint32
	// idempotencyGeneration is the newest.
	idempotencyGeneration uint32
	heldGenerations       *shardpb.HeldGenerations
	// oldKeys ends the writes whose keys have expired, or are about to.
	oldKeys *shardpb.LogEnds
	// doubts names the writes whose keys are answered from only for a tenant that this region owns.
	doubts  *shardpb.KeyDoubts
	sending sendersKeys
	// delivered is how far the replicas know that the other region has the outbox.
	delivered uint64
	// common is the offset of the outbox after which a salvage begins.
	common            uint64
	salvagesCompactly bool
	// interruptions rises whenever the records stop being fit to show. A read counts only if there
	// was none while it ran, so nobody sees a tenant half undone or half replaced.
	interruptions uint64
	// purges rises whenever a tenant's records are dropped, so that a read which has found it live starts over.
	purges       uint64
	hasDeletions bool
	level        release.Level
}

func (v *view) readable() bool { return v.ready && v.Readable() }

// withheld refuses what comes from the other region while the inbox may be behind what it once showed.
func (v *view) withheld(from pb.Region) *pb.Error {
	if from == v.Region || !v.Regaining() {
		return nil
	}
	return pb.Errorf(pb.Code_CODE_NOT_CAUGHT_UP, "%s restarted and is catching up with %s; try again, or read there", v.Region.Name(), v.Region.Other().Name())
}

// trueOwner corrects the owner in a tenant's row for a takeover whose entry is still on its way, or that has yet to claim it.
func (v *view) trueOwner(recorded pb.Region) pb.Region {
	if v.CatchingUp() {
		return v.Region.Other()
	}
	return cmp.Or(v.Claimant, recorded)
}

// Terms is how far a shard has followed the takeovers. A lease covers the shard only if it has missed none.
type Terms struct {
	Term ownership.Term
	// Forgotten and TakeoverID are as in its ShardState.
	Forgotten, TakeoverID uint64
	// EpochBumps is the count for which it has raised its epochs.
	EpochBumps uint64
}

// Terms is safe from any goroutine. A read that begins later shows records that are no older.
func (s *shared) Terms() Terms {
	v := s.behind.Load()
	return Terms{Term: ownership.Term(v.GetTerm()), Forgotten: v.GetForgottenTerm(), TakeoverID: v.GetTakeoverId(), EpochBumps: v.GetOutbox().GetEpochBumps()}
}

// publish makes the loop's state both views.
func (s *Shard) publish() { s.behind.Store(s.publishAhead(true, false)) }

// publishAhead publishes the state that the store is about to have. Unless restated, only the
// ends of the logs have changed. If interrupted, the records were unfit to show on the way there.
func (s *Shard) publishAhead(restated, interrupted bool) *view {
	was := s.ahead.Load()
	v := *was
	v.sending, v.delivered = sendersKeysOf(s.state), s.KnownDelivered()
	if a := s.ShardState(); restated {
		state := s.state.CloneVT()
		v.ShardState, v.takeovers, v.strandedOpen, v.strandedStates = state.ShardState, state.Takeovers, state.StrandedOpen, state.StrandedStates
		v.keys, v.dictionaries, v.ready, v.leading = s.keys, s.dictionaries, s.status.Ready, s.status.Leading
		v.heldGenerations, v.oldKeys = state.HeldGenerations, furthest(furthest(state.KeysExpired, state.KeysExpiring), oldInboxKeys(state))
		v.history = s.group.History()
		v.purges, v.hasDeletions = s.purges, state.HasDeletions
		v.level = levelOf(state)
		v.doubts = doubtsOfNonOwner(state)
		v.common, v.salvagesCompactly = state.Common, salvagesCompactly(state)
		v.losses, v.idempotencyGeneration = state.Losses, state.IdempotencyGeneration
	} else {
		v.ShardState = &ownership.ShardState{
			Region: a.Region, Term: a.Term, ForkOffset: a.ForkOffset, Phase: a.Phase, Waiting: a.Waiting, MayHaveShown: a.MayHaveShown,
			ForgottenTerm: a.ForgottenTerm, TakeoverId: a.TakeoverId, Claimant: a.Claimant, ForkClosedAt: a.ForkClosedAt,
			Outbox: endingAt(was.Outbox, a.Outbox.End), Inbox: endingAt(was.Inbox, a.Inbox.End),
		}
	}
	if interrupted || !v.readable() {
		v.interruptions++
	}
	s.ahead.Store(&v)
	return &v
}

func endingAt(l *ownership.Log, end uint64) *ownership.Log {
	if l.End == end {
		return l
	}
	return &ownership.Log{Trimmed: l.Trimmed, End: end, Spans: l.Spans, Strandings: l.Strandings, EpochBumps: l.EpochBumps}
}
