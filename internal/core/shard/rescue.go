package shard

import (
	"slices"

	"tidewell.dev/homeport/internal/codec"
	"tidewell.dev/homeport/internal/core/shard/apply"
	"tidewell.dev/homeport/internal/core/shard/ledger"
	"tidewell.dev/homeport/internal/core/shard/ownership"
	"tidewell.dev/homeport/internal/core/shard/reads"
	"tidewell.dev/homeport/internal/core/shard/salvage"
	"tidewell.dev/homeport/internal/core/shard/shardpb"
)

// Rescue implements replica.Rescuer. It files nothing until the shard has all that the other region has of either log.
func (s *Shard) Rescue(writes [][]byte, done func(ok, hadFirst bool)) {
	rescue := &shardpb.Rescue{}
	var settled, hadFirst, more bool
	var unlisted []*shardpb.LossRecord
	now := s.M.Wall().UnixMilli()
	// Once the other region has taken an entry of this incarnation, it has no entry of this log that is not here. A vouch proves no such thing.
	a := s.ShardState()
	agreed := a.Outbox.Head().Incarnation == a.Incarnation && a.UndoFloor >= a.Outbox.Head().First && !a.ForkOpen()
	lastDecisionsArrived := a.UndoFloor >= min(s.decisionsSentAt, a.Outbox.End)
	s.M.Go(func() {
		read := s.Look(func(r *reads.Reading) {
			var others []*shardpb.Item // decisions, tenants and lists of keys
			for _, write := range writes {
				item := &shardpb.Item{}
				r.Check(item.UnmarshalVT(write))
				r.Check(apply.CheckKind(item.Write.GetKind())) // If that is unknown, the replica keeps its file.
				if item.Known == nil {
					rescue.Items = append(rescue.Items, item)
				} else if item.Diverged != nil || !salvage.Covers(r.View.ShardState, item.Known) {
					others = append(others, item)
				}
			}
			if r.Err != nil || !r.View.Writable() {
				return
			}
			unlisted = slices.Concat(r.UnlistedLosses(others, now), r.UnlistedDivergences(others, now))
			if others = slices.DeleteFunc(others, reads.OnlyNamesLogs); unlisted != nil || slices.ContainsFunc(slices.Concat(rescue.Items, others), r.View.MayYetArrive) {
				return
			}
			rescue.Items = r.WithoutShared(rescue.Items)
			had := r.ReachedOutbox(rescue.Items)
			rescue.Items, hadFirst = slices.DeleteFunc(rescue.Items[had:], r.Has), had > 0
			others = slices.DeleteFunc(others, func(item *shardpb.Item) bool { return ledger.IsCreation(item) && r.HasCreation(item) })
			if settled = (agreed || len(rescue.Items)+len(others) == 0) && r.DecompressRescued(rescue); settled {
				deletes, moreDeletes := r.LostDeletes(others)
				rescue.Items = slices.Concat(r.View.LostCreations(others), rescue.Items, deletes)
				rescue.Items = r.WithoutDeleted(rescue.Items)
				var keyed []*shardpb.Item
				rescue.Decisions, keyed, rescue.Deferred = r.LostDecisions(others)
				rescue.Deferred = append(rescue.Deferred, r.ListsToKeep(others)...)
				more = moreDeletes || len(rescue.Decisions)+len(rescue.Deferred) > 0
				// Keys are passed on once. The regions drop their records at different times, so this one might never see them kept.
				rescue.Decisions, more = append(rescue.Decisions, keyed...), more || len(keyed) > 0 && !lastDecisionsArrived
			}
		})
		settled = settled && read
	}, func() {
		if unlisted != nil {
			s.Propose(&shardpb.Command{Body: &shardpb.Command_Losses{Losses: &shardpb.Losses{Records: unlisted}}}, func(Result) { done(false, false) })
			return
		}
		if !lastDecisionsArrived {
			rescue.Decisions = nil
		}
		if !settled || len(rescue.Items)+len(rescue.Decisions)+len(rescue.Deferred) == 0 {
			done(settled && !more, hadFirst)
			return
		}
		s.Propose(&shardpb.Command{Body: &shardpb.Command_Rescue{Rescue: rescue}}, func(r Result) {
			if len(rescue.Decisions) > 0 {
				s.decisionsSentAt = s.ShardState().Outbox.End
			}
			done(r.Response == nil && !more, hadFirst)
		})
	})
}

// Holdings implements replica.Auditor, as do HasGaps, Lacks and Owed. A reassembled state may name entries that it does
// not have, so it claims only those that the other region has.
func (s *Shard) Holdings() []byte {
	a := s.ShardState()
	outbox, inbox := a.Outbox, a.Inbox
	if e := a.Entrusted; s.state.Replay != nil || a.Damaged {
		outbox = logThrough(outbox, e.GetOutboxIncarnation(), e.GetOutboxOffset())
		inbox = logThrough(inbox, e.GetInboxIncarnation(), e.GetInboxOffset())
	}
	return codec.Encode(&ownership.ShardState{Region: s.Region, Outbox: outbox, Inbox: inbox})
}

// logThrough describes a log that ends with one entry, as well as another version of that log can.
func logThrough(l *ownership.Log, incarnation, offset uint64) *ownership.Log {
	through := &ownership.Log{End: offset, Spans: l.Spans}
	if l.SpanAt(offset).Incarnation != incarnation {
		through.Spans = []*ownership.Span{{First: 1, Incarnation: incarnation}}
	}
	through.Strandings = slices.DeleteFunc(slices.Clone(l.Strandings), func(s *ownership.Stranding) bool {
		return s.Last > offset && !salvage.HasGaps(s)
	})
	return through
}

// SetAsideTrimmed returns a function that must succeed before a piece of a snapshot is proposed, or nil if none is needed. That function blocks.
func (s *Shard) SetAsideTrimmed(piece *shardpb.Seed) func() error {
	own, survivor := s.ShardState(), piece.GetState().GetShardState()
	if survivor == nil || own.LetDownBy(survivor) || !own.TrimmedPast(survivor) {
		return nil
	}
	own, view, from := own.CloneVT(), s.Ahead.Load(), *s.source(s.Group.Store()).Keyspace()
	return func() error {
		return apply.SetAsideTrimmed(&s.Shared, from, own, piece, func() bool { return view.Ready && s.Ahead.Load() == view })
	}
}
